package truth

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
)

// A suspect ends only for its own reason. So while nothing new is observed or reported, no log entry may change what is allowed
// for a dead segment, whatever it does to the events, the cabinets or the model. An indicator mark may only allow less.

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

type suspectState struct {
	inputs          map[grid.SwitchIndex]switchInput
	sequences       map[uint32]uint64 // by cabinet
	observations    map[grid.SwitchIndex]*estimate.Observation
	badMarks        map[grid.SwitchIndex]bool
	markCount       uint64
	repairedMS      uint64
	unansweredCount int
	observedAt      time.Duration
	// restrictions holds the latest ones by segment and bus, for each set of silent controllers.
	restrictions map[string][][]restriction
}

func newSuspectState() suspectState {
	return suspectState{
		inputs: map[grid.SwitchIndex]switchInput{}, sequences: map[uint32]uint64{}, observations: map[grid.SwitchIndex]*estimate.Observation{},
		badMarks: map[grid.SwitchIndex]bool{}, restrictions: map[string][][]restriction{},
	}
}

// hasLoggedHeartbeat reports that present extends earlier by a status with no event, and drops nothing.
func hasLoggedHeartbeat(earlier, present *estimate.Observation) bool {
	return earlier != nil && present.CompleteUntil > earlier.CompleteUntil && len(present.Anchors) > len(earlier.Anchors) && slices.Equal(earlier.Events, present.Events)
}

// readInputs returns the set of silent controllers, and whether the log has gained an observation or a report, or an indicator mark has changed.
func (c comparison) readInputs() (silence string, hasObservation, hasMark bool) {
	s, key := &c.suspects, make([]byte, len(c.switches))
	for sw := range grid.SwitchIndex(len(c.switches)) {
		index, exists := c.leader.Model.SwitchByID[c.model.Switches[sw].ID]
		if !exists {
			continue
		}
		record := c.leader.Draft.Switch(index)
		input := switchInput{max(record.Inferred.GetLogTimeMs(), s.inputs[sw].sightingMS), record.Pending.GetEpoch(), record.Closed, record.Unverified}
		hasObservation = hasObservation || input != s.inputs[sw] || record.Cabinet != 0 && record.Sequence != s.sequences[record.Cabinet]
		observation := c.leader.Draft.Observation(index)
		// A heartbeat may change a verdict only in this step. It starts no observationSettleTime, or a leader that logs many would never be checked.
		if hasLoggedHeartbeat(s.observations[sw], observation) {
			clear(s.restrictions)
		}
		s.observations[sw] = observation
		hasMark = hasMark || record.IndicatorBad != s.badMarks[sw]
		s.inputs[sw], s.sequences[record.Cabinet], s.badMarks[sw] = input, record.Sequence, record.IndicatorBad
		if c.leader.Contacts.IsSilent(index) || !c.leader.IsLogged(index) {
			key[sw] = 1
		}
	}
	// One step may set a mark and remove it.
	markCount := c.leader.Counters[observe.CounterIndicatorMarks]
	hasMark, s.markCount = hasMark || markCount > s.markCount, markCount
	var repairedMS uint64
	unansweredCount := 0
	for segment := range grid.SegmentIndex(len(c.segments)) {
		repairedMS += c.leader.Draft.Segment(c.convertSegment(segment)).RepairedMs
		for _, test := range c.leader.Draft.FailedTestsOf(c.convertSegment(segment)) {
			if test.Assumed {
				unansweredCount++
			}
		}
	}
	// A status with no event can answer a test.
	hasObservation, s.unansweredCount = hasObservation || unansweredCount != s.unansweredCount, unansweredCount
	hasObservation, s.repairedMS = hasObservation || repairedMS != s.repairedMS, repairedMS
	return string(key), hasObservation, hasMark
}

// checkSuspects compares the restriction of each dead segment with that at the last call.
func (c comparison) checkSuspects() {
	s := &c.suspects
	silence, hasObservation, hasMark := c.readInputs()
	earlier := s.restrictions[silence]
	if hasObservation {
		s.observedAt = c.now
	}
	if hasObservation || hasMark {
		clear(s.restrictions)
	}
	if c.now < s.observedAt+observationSettleTime {
		return
	}
	e, present := c.leader.NewEstimate(), make([][]restriction, len(c.segments))
	for segment := range grid.SegmentIndex(len(c.segments)) {
		if !c.segments[segment].isDead || !c.leader.Draft.IsDead(c.convertSegment(segment)) {
			continue
		}
		if present[segment] = c.listRestrictions(e, segment); earlier == nil {
			continue
		}
		if i := findForbiddenChange(earlier[segment], present[segment], hasMark); i >= 0 {
			c.fail("segment %q needed %s, and with no new observation or report needs %s", c.model.SegmentID(segment), restrictionNames[earlier[segment][i]], restrictionNames[present[segment][i]])
		}
	}
	s.restrictions[silence] = present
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

// listRestrictions returns the restriction of each bus of segment, which the leader's model may divide.
func (c comparison) listRestrictions(e *estimate.Estimate, segment grid.SegmentIndex) (restrictions []restriction) {
	for _, bus := range c.model.Segments[segment].Buses {
		restrictions = append(restrictions, getRestriction(e, c.leader.Model.GetSegmentOfBus(c.model.Buses[bus].ID)))
	}
	return restrictions
}

func getRestriction(e *estimate.Estimate, segment grid.SegmentIndex) restriction {
	switch verdict := e.GetVerdict(segment); {
	case verdict == estimate.Pending || verdict == estimate.Provisional:
		return restrictionUnknown
	case !verdict.AllowsLineTest() || e.HasFailedAlone(segment):
		return restrictionRepair
	case e.NeedsLineTest(segment):
		return restrictionLineTest
	}
	return restrictionNone
}
