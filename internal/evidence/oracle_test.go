package evidence_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/evidence"
)

// The oracle enumerates every sequence of actions on every layout of the protection. For each, it draws the kinds of
// indicator, one wrong indicator, the times, the sensing delays and the reports that have arrived.
var (
	maxStepCount = flag.Int("oracle-steps", 3, "length of the longest sequence of actions")
	roundCount   = flag.Int("oracle-rounds", 1, "number of draws for each sequence and layout")
	firstRound   = flag.Int("oracle-seed", 1, "seed of the first round")
)

var settings = evidence.Settings{SenseTime: senseTime, MaxTripTime: tripTime}

// leader holds the reports and the baselines of one history.
type leader struct {
	*plant
	state     *truth
	events    [controllerCount][]sensedEvent
	trackers  [controllerCount]*evidence.Tracker
	fedCounts [controllerCount]int
	// sampledAt has the true time of each report. A switch sends nothing from silentFrom on.
	sampledAt, silentFrom [controllerCount]time.Duration
	reports               [controllerCount]*evidence.Report
	baselines             [segmentCount][controllerCount]evidence.Baseline
	// isPrompt means that every report is current, and that the positions are known exactly.
	isPrompt bool
	// judged lists the segments that the history judges.
	judged []int
	*tally
}

// tally counts the checks of each property, and keeps one example of each that failed.
type tally struct {
	counts   map[string]int
	failures map[string]string
	history  func() string
	// stopAt is a property whose first failure ends a round.
	stopAt string
}

func (l *leader) check(property string, segment int, holds bool, reason evidence.Reason) {
	if l.counts[property]++; !holds && l.failures[property] == "" {
		l.failures[property] = fmt.Sprintf("%s\n  segment %d is %v at %v; sampled at %v\n  sensed %v",
			l.history(), segment, reason, l.state.now, l.sampledAt, l.changes)
	}
}

// receiveReports gives each switch that is not silent a later report, with a drawn age and drawn time bounds.
func (l *leader) receiveReports() {
	drawDelay := func(limit time.Duration) time.Duration {
		if l.isPrompt || l.random.IntN(2) == 0 {
			return 0
		}
		return time.Duration(l.random.Int64N(int64(limit) + 1))
	}
	for sw := range controllerCount {
		at := min(l.state.now-drawDelay(2*tripTime), l.silentFrom[sw])
		for _, period := range l.emptyPeriods[sw] {
			if period[0] <= at && at < period[1] {
				at = period[0]
			}
		}
		if at <= l.sampledAt[sw] {
			continue
		}
		for ; l.fedCounts[sw] < len(l.events[sw]) && l.events[sw][l.fedCounts[sw]].time <= at; l.fedCounts[sw]++ {
			sensed := &l.events[sw][l.fedCounts[sw]]
			l.trackers[sw].AddEvent(sensed.cabinet, sensed.event)
		}
		last := &l.events[sw][l.fedCounts[sw]-1]
		l.sampledAt[sw], l.reports[sw] = at, &evidence.Report{
			Counters: l.trackers[sw].GetCounters(), SampledAt: last.event.Time + at - last.time,
			FlagResetAt:  l.getFlagResetTime(sw, at, last),
			SampledAfter: at - drawDelay(time.Second), ReceivedAt: at + drawDelay(l.state.now-at),
		}
	}
}

// getFlagResetTime returns Report.FlagResetAt for the true time at. last is the latest event then.
func (l *leader) getFlagResetTime(sw int, at time.Duration, last *sensedEvent) time.Duration {
	resetAt := time.Duration(0)
	for _, period := range l.latchPeriods[sw] {
		if period[0] <= at && at < period[1] {
			return evidence.Never
		} else if period[0] <= at {
			resetAt = period[1]
		}
	}
	return last.event.Time + resetAt - last.time
}

func getZone(segment int) int {
	if segment == tail {
		return trunk
	}
	return segment
}

func (l *leader) getSection(segment int) int {
	if l.isProtective[joint] && (segment == tail || segment >= downstream) {
		return 1
	}
	return 0
}

// listTerminals returns the terminals of the zone of segment, but for the switch skipped.
func (l *leader) listTerminals(segment, skipped int) (terminals []evidence.Terminal) {
	for sw, sides := range switchSides[:controllerCount] {
		side := slices.IndexFunc(sides[:], func(s int) bool { return getZone(s) == getZone(segment) })
		if side < 0 || sw == skipped {
			continue
		}
		far := sides[1-side]
		t := evidence.Terminal{
			Switch: sw, Fuse: joint, IsAtSource: isSource(far),
			IsFarZoneUnfused: getZone(far) != trunk && (far != downstream || !l.hasFarFuse),
			Side:             side, Segment: sides[side], FarSegment: far, Section: l.getSection(sides[side]),
			Report:       l.reports[sw],
			HasIndicator: l.indicators[sw] != absent,
			IsProtective: l.isProtective[sw], IsLatched: l.indicators[sw] == latched,
			ClosedUntil: l.state.closedUntil[sw][side], SupplyUntil: l.state.supplyUntil[sw][side],
			IsSilent:        l.isSilent(sw),
			ProtectionUntil: l.state.protectionUntil[sw][side],
		}
		if !l.isPrompt && l.random.IntN(8) == 0 {
			t.ClosedUntil, t.SupplyUntil, t.ProtectionUntil = l.state.now, l.state.now, l.state.now
		}
		if !isSource(far) {
			t.ListBeyond = func() []evidence.Terminal { return l.listTerminals(far, sw) }
		}
		terminals = append(terminals, t)
	}
	return terminals
}

func (l *leader) isSilent(sw int) bool { return l.silentFrom[sw] < l.state.now || l.state.isEmpty[sw] }

// judgeSegments applies the proofs that are due, and compares each judgement with the plant.
func (l *leader) judgeSegments() {
	for _, segment := range l.judged {
		z := evidence.Zone{Settings: settings, Terminals: l.listTerminals(segment, noSwitch), IsEnclosed: true}
		if z.EnergizedBy = l.state.energizedAt[segment]; getZone(segment) == trunk {
			z.EnergizedBy = max(l.state.energizedAt[trunk], l.state.energizedAt[tail])
		}
		for index := range z.Terminals {
			t := &z.Terminals[index]
			t.Baseline = l.baselines[segment][t.Switch]
			t.Baseline = t.SettleBefore(l.state.provedAt[segment], settings)
			l.baselines[segment][t.Switch] = t.Baseline
		}
		if l.state.isLive[segment] {
			continue
		}
		result := z.Assess(segment, l.getSection(segment))
		l.counts["reason "+result.Reason.String()]++
		l.checkSafety(segment, result)
		l.checkPrecision(segment, result.Reason)
		for index := range z.Terminals {
			if t := &z.Terminals[index]; result.Reason == evidence.NoReason && t.Segment == segment {
				l.baselines[segment][t.Switch] = t.SettleAll()
			}
		}
	}
}

// hasIdealEquipment reports that every indicator is directional and correct, and that nothing has failed or been lost.
func (l *leader) hasIdealEquipment() bool {
	return l.wrongSwitch == noSwitch && l.failedSwitch == noSwitch && l.indicators == [controllerCount]indicator{} &&
		!l.state.hasNewCabinet
}

func (l *leader) isUndivided() bool { return !l.isProtective[joint] && !l.state.hasOpenedJoint }

func (l *leader) checkSafety(segment int, result evidence.Judgement) {
	s, reason := l.state, result.Reason
	// Only its own terminal can tell of a segment that an unmarked open has cut off.
	isHidden := s.hasOpenedJoint && segment == tail && (l.silentFrom[exit] < l.now || len(l.emptyPeriods[exit]) > 0)
	if !s.isShown[segment] || isHidden {
		return
	}
	l.check("a shown fault is never clear", segment, reason != evidence.NoReason, reason)
	if reason == evidence.UnseenTrip {
		hasOpened := func(sw int) bool { return s.openUntil[sw] >= s.shownAt[segment] }
		l.check("a shown fault lies behind a tripper", segment, slices.ContainsFunc(result.Trippers, hasOpened), reason)
	}
	hasSilentSwitch := slices.ContainsFunc(l.listTerminals(segment, noSwitch), func(t evidence.Terminal) bool {
		return t.IsSilent
	})
	if l.hasIdealEquipment() && l.isUndivided() && !hasSilentSwitch {
		l.check("a located fault allows no line test", segment, reason.GetVerdict() >= evidence.Incomplete, reason)
	}
}

// checkPrecision requires the verdicts that restoration needs.
func (l *leader) checkPrecision(segment int, reason evidence.Reason) {
	verdict, s := reason.GetVerdict(), l.state
	isHealthy := getZone(segment) == trunk && !s.hasHadZoneFault
	if l.hasIdealEquipment() && !s.hasCloseTrips && isHealthy && l.isPrompt {
		l.check("a healthy zone is not located", segment, verdict != evidence.Located, reason)
	}
	if !l.isPrompt || s.now < l.now || s.hasNewCabinet || s.hasOpenedJoint {
		return
	}
	if l.hasIdealEquipment() && l.isUndivided() && s.isShown[segment] {
		l.check("complete reports locate a shown fault", segment, verdict == evidence.Located, reason)
	} else if l.hasIdealEquipment() && l.isUndivided() && isHealthy && !s.hasCloseTrips {
		l.check("complete reports clear a healthy zone", segment, verdict == evidence.Clear, reason)
	}
	// With no count of the entries, an exit may be that of a fuse which blew just before.
	isUncounted := reason == evidence.EntriesUncounted && slices.Contains(l.indicators[:], absent)
	if s.faultCount <= 1 && l.wrongSwitch == noSwitch && l.failedSwitch == noSwitch && !l.isProtective[joint] &&
		!slices.Contains(l.indicators[:], latched) && !isUncounted && !s.hasCloseTrips && !s.hasHadLoop &&
		(s.faultCount == 0 || !l.isInIndicatedZone(segment, s.lastFault)) {
		l.check(
			"one fault leaves the other zones clear with any indicators",
			segment,
			verdict == evidence.Clear,
			reason,
		)
	}
}

// isInIndicatedZone reports that only switches with no indicator lie between two segments.
func (l *leader) isInIndicatedZone(segment, other int) bool {
	normal := newPlant(l.equipment, l.random)
	return slices.Contains(normal.listJoined(segment, func(sw int) bool {
		return sw >= controllerCount || l.indicators[sw] == absent
	}), other)
}

func (t *tally) runHistory(sequence []int, layout int, random *rand.Rand) {
	e := drawEquipment(layout, random)
	p, states := playHistory(sequence, e, random)
	if p == nil {
		return
	}
	t.counts["histories"]++
	t.history = func() string {
		var names []string
		for _, index := range sequence {
			names = append(names, actions[index].name)
		}
		return fmt.Sprintf("%q with %+v", names, e)
	}
	l := &leader{plant: p, tally: t, isPrompt: random.IntN(3) == 0}
	// A missed passage can mislead the proofs of any zone behind it, so such a history judges all.
	if l.judged = []int{upstream, outside, spur, downstream, end}; e.wrongSwitch == noSwitch || e.isFalse {
		l.judged = l.judged[random.IntN(len(l.judged)):][:1]
	}
	l.judged = append([]int{trunk, tail}, l.judged...)
	for sw := range controllerCount {
		l.events[sw], l.trackers[sw], l.silentFrom[sw] = p.listEvents(sw), evidence.NewTracker(senseTime), p.now
		if !l.isPrompt && random.IntN(4) == 0 && sw != e.failedSwitch {
			l.silentFrom[sw] = states[random.IntN(len(states))].now
		}
	}
	for index := range states {
		// A leader that is absent logs no proof.
		if l.state = &states[index]; index == 0 || index == len(states)-1 || random.IntN(3) > 0 {
			l.receiveReports()
			l.judgeSegments()
		}
	}
}

func newTally() *tally { return &tally{counts: map[string]int{}, failures: map[string]string{}} }

func (t *tally) runRound(round, stepCount int) {
	random := rand.New(rand.NewPCG(uint64(round), uint64(stepCount)))
	for sequence := range enumerateSequences(stepCount) {
		for layout := range layoutCount {
			t.runHistory(sequence, layout, random)
		}
		if t.failures[t.stopAt] != "" {
			return
		}
	}
}

func TestOracleConfirmsEachProof(t *testing.T) {
	const minCheckCount, propertyCount = 100, 7
	result := newTally()
	for round := *firstRound; round < *firstRound+*roundCount; round++ {
		for stepCount := 1; stepCount <= *maxStepCount; stepCount++ {
			result.runRound(round, stepCount)
		}
	}
	for property, example := range result.failures {
		t.Errorf("it is false that %s: %s", property, example)
	}
	frequentCount := 0
	for _, name := range slices.Sorted(maps.Keys(result.counts)) {
		t.Logf("%10d %s", result.counts[name], name)
		if result.counts[name] >= minCheckCount && name != "histories" && name[:7] != "reason " {
			frequentCount++
		}
	}
	if frequentCount != propertyCount {
		t.Errorf("%d properties were checked %d times, expected %d", frequentCount, minCheckCount, propertyCount)
	}
}
