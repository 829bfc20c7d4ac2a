package truth

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
)

// A suspect ends only for its own reason. So while nothing new is observed or reported, no log entry may change what is allowed
// for a dead segment, whatever it does to the events, the cabinets or the model. An indicator mark may only allow less.
// The leader's log tells when it claims to have learned something. Only the trace can confirm that there was something to learn.

// observationSettleTime is how long after an observation the statuses that complete it may still change a verdict.
const observationSettleTime = 5 * time.Second

// restriction is what a close onto a segment needs.
type restriction uint8

const (
	restrictionUnknown restriction = iota
	restrictionNone
	restrictionLineTest
	restrictionRepair
)

var restrictionNames = [...]string{"", "nothing", "a line test", "a repair report"}

// switchInput is the part of a switch's record whose change is an observation.
type switchInput struct {
	sightingMS, pendingEpoch uint64
	isClosed, isUnverified   bool
}

// observation is a change of the leader's log at time at. It excuses a changed restriction if isPossible holds for that time.
type observation struct {
	at         time.Duration
	isPossible exemption
}

// snapshot holds the restrictions at one time, by segment and bus.
type snapshot struct {
	restrictions [][]restriction
	// firstObservation and firstMark index the first ones that can excuse a later change.
	firstObservation, firstMark int
}

type suspectState struct {
	inputs          map[grid.SwitchIndex]switchInput
	sequences       map[uint32]uint64 // by cabinet
	records         map[grid.SwitchIndex]loggedEvidence
	badMarks        map[grid.SwitchIndex]bool
	repairedMS      map[grid.SegmentIndex]uint64
	replayedAt      map[grid.SwitchIndex]time.Duration
	markCount       uint64
	unansweredCount int
	comparedAt      time.Duration
	// observations and marks ascend by time. The latter are those of indicators.
	observations, marks []observation
	// snapshots holds the latest one for each set of silent controllers.
	snapshots map[string]snapshot
}

func newSuspectState() suspectState {
	return suspectState{
		inputs: map[grid.SwitchIndex]switchInput{}, sequences: map[uint32]uint64{},
		records:  map[grid.SwitchIndex]loggedEvidence{},
		badMarks: map[grid.SwitchIndex]bool{}, repairedMS: map[grid.SegmentIndex]uint64{}, snapshots: map[string]snapshot{},
		replayedAt: map[grid.SwitchIndex]time.Duration{},
	}
}

// exemptAnyPossible applies if the trace confirms one of observations.
func exemptAnyPossible(observations []observation) exemption {
	return func(evidence audit.Evidence, _ time.Duration) bool {
		return slices.ContainsFunc(observations, func(o observation) bool { return o.isPossible(evidence, o.at) })
	}
}

// noteObservation records that the log has gained an observation. After the loss of a disk, it may also lose any, or gain it again.
func (c comparison) noteObservation(isPossible exemption) {
	c.suspects.observations = append(c.suspects.observations, observation{c.now, func(evidence audit.Evidence, at time.Duration) bool {
		return isPossible(evidence, at) || evidence.MayRecoverLostEntries(at)
	}})
}

// ObserveReplay takes the replay of an earlier datagram of the controller of sw. If the original was lost,
// the replay is a true report that no record of the trace announces.
func (m *Monitor) ObserveReplay(now time.Duration, sw grid.SwitchIndex) {
	m.suspects.replayedAt[sw] = now
}

// maxReplayDelay bounds the time from a replay to the leader's step that logs its events.
const maxReplayDelay = time.Second

// noteNewEvents is noteObservation for events that the log has gained from sw.
func (c comparison) noteNewEvents(sw grid.SwitchIndex) {
	replayedAt, isReplayed := c.suspects.replayedAt[sw]
	c.noteObservation(func(evidence audit.Evidence, at time.Duration) bool {
		return isReplayed && at <= replayedAt+maxReplayDelay || evidence.MayReportEvent(sw, at)
	})
}

// readSwitchInputs notes what the log has gained about the switches, and returns the set of silent controllers.
func (c comparison) readSwitchInputs() (silence string) {
	// One step may set a mark and remove it.
	s, key, markCount := &c.suspects, make([]byte, len(c.switches)), c.leader.Counters[observe.CounterIndicatorMarks]
	hasMark := markCount > s.markCount
	for sw := range grid.SwitchIndex(len(c.switches)) {
		index := c.convertSwitch(sw)
		if index == grid.None {
			continue
		}
		record := c.leader.Draft.Switch(index)
		input := switchInput{max(c.getSightingMS(index), s.inputs[sw].sightingMS), record.Pending.GetEpoch(), record.Closed,
			record.Unverified}
		if input != s.inputs[sw] {
			c.noteObservation(audit.Evidence.MayLearnOfField)
		}
		if record.Cabinet != 0 && record.Sequence != s.sequences[record.Cabinet] {
			c.noteNewEvents(sw)
		}
		// A heartbeat may change a verdict only in this step. It starts no observationSettleTime, or a leader that logs many would never be checked.
		if hasLoggedHeartbeat(s.records[sw], c.getLoggedEvidence(index)) {
			clear(s.snapshots)
		}
		hasMark = hasMark || record.IndicatorBad != s.badMarks[sw]
		s.inputs[sw], s.sequences[record.Cabinet], s.badMarks[sw], s.records[sw] = input, record.Sequence,
			record.IndicatorBad, c.getLoggedEvidence(index)
		if c.isUnheard(index) || !c.leader.IsLogged(index) {
			key[sw] = 1
		}
	}
	if s.markCount = markCount; hasMark {
		s.marks = append(s.marks, observation{c.now, audit.Evidence.MayMarkIndicator})
	}
	return string(key)
}

// isUnheard reports a silent controller, or one that has yet to answer since its collector's return ended its silence.
func (c comparison) isUnheard(sw grid.SwitchIndex) bool {
	return c.leader.Contacts.IsSilent(sw) ||
		c.leader.Contacts.GetSilentSince(sw) > max(c.leader.Links.Link(sw).ReceivedAt, c.leader.Since)
}

// readSegmentInputs notes the repair reports and the answers to line tests that the log has gained.
func (c comparison) readSegmentInputs() {
	s, unansweredCount := &c.suspects, 0
	for segment := range grid.SegmentIndex(len(c.segments)) {
		if repairedMS := c.leader.Draft.Segment(c.convertSegment(segment)).RepairedMs; repairedMS != s.repairedMS[segment] {
			s.repairedMS[segment] = repairedMS
			c.noteObservation(func(evidence audit.Evidence, at time.Duration) bool {
				return evidence.MayBeReportedRepaired(segment, at)
			})
		}
		unansweredCount += c.countUnansweredTests(c.convertSegment(segment))
	}
	if unansweredCount != s.unansweredCount { // A status with no event can answer a test.
		s.unansweredCount = unansweredCount
		c.noteObservation(audit.Evidence.MayLearnOfField)
	}
}

// checkSuspects compares the restriction of each dead segment with its last snapshot.
func (c comparison) checkSuspects() {
	s, silence := &c.suspects, c.readSwitchInputs()
	c.readSegmentInputs()
	firstUnsettled := sort.Search(len(s.observations), func(i int) bool { return c.now < s.observations[i].at+observationSettleTime })
	if firstUnsettled < len(s.observations) && c.now < s.comparedAt+observationSettleTime {
		return
	}
	earlier, present := s.snapshots[silence], make([][]restriction, len(c.segments))
	for segment := range grid.SegmentIndex(len(c.segments)) {
		if !c.segments[segment].isDead || !c.leader.Draft.IsDead(c.convertSegment(segment)) {
			continue
		}
		if present[segment] = c.listRestrictions(segment); earlier.restrictions != nil {
			c.compareRestrictions(segment, earlier, present[segment])
		}
	}
	s.snapshots[silence], s.comparedAt = snapshot{present, firstUnsettled, len(s.marks)}, c.now
}

func (c comparison) compareRestrictions(segment grid.SegmentIndex, earlier snapshot, present []restriction) {
	before := earlier.restrictions[segment]
	i := findForbiddenChange(before, present, false)
	if i < 0 {
		return
	}
	exemptions := []exemption{exemptAnyPossible(c.suspects.observations[earlier.firstObservation:])}
	if findForbiddenChange(before, present, true) < 0 {
		exemptions = append(exemptions, exemptAnyPossible(c.suspects.marks[earlier.firstMark:]))
	}
	c.failUnlessExempt(exemptions, "segment %q needed %s, and with no new observation or report needs %s", c.model.SegmentID(segment), restrictionNames[before[i]], restrictionNames[present[i]])
}

// findForbiddenChange returns the index of a bus of one segment whose restriction may not change from earlier to present, or -1.
// A merge of the segment's parts may extend the strictest restriction to all of them.
func findForbiddenChange(earlier, present []restriction, hasMark bool) int {
	for i, before := range earlier {
		mayRise := hasMark || present[i] <= slices.Max(earlier) || slices.Contains(earlier, restrictionUnknown)
		if before != restrictionUnknown && present[i] != restrictionUnknown && (present[i] < before || !mayRise) {
			return i
		}
	}
	return -1
}
