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
	lateralBaselines      [controllerCount]evidence.LateralBaseline
	// isPrompt means that every report is current, and that the positions are known exactly.
	isPrompt bool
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
		t := evidence.Terminal{
			Switch: sw, Fuse: joint, IsFarZoneUnfused: getZone(sides[1-side]) != trunk,
			Side: side, Segment: sides[side], Section: l.getSection(sides[side]),
			Report:          l.reports[sw],
			LateralBaseline: l.lateralBaselines[sw], HasIndicator: l.indicators[sw] != absent,
			IsProtective: l.isProtective[sw], IsLatched: l.indicators[sw] == latched,
			ClosedUntil: l.state.closedUntil[sw][side], SupplyUntil: l.state.supplyUntil[sw][side],
			IsSilent:        l.silentFrom[sw] < l.state.now,
			ProtectionUntil: l.state.protectionUntil[sw][side],
		}
		if !l.isPrompt && l.random.IntN(8) == 0 {
			t.ClosedUntil, t.SupplyUntil, t.ProtectionUntil = l.state.now, l.state.now, l.state.now
		}
		if far := sides[1-side]; far != source {
			t.ListBeyond = func() []evidence.Terminal { return l.listTerminals(far, sw) }
		}
		terminals = append(terminals, t)
	}
	return terminals
}

// zoneSwitches has the order of listTerminals.
var zoneSwitches = []int{entry, branch, tie, exit}

// judgeZone applies the proofs that are due, and compares each judgement with the plant.
func (l *leader) judgeZone() {
	z := evidence.Zone{Settings: settings, Terminals: l.listTerminals(trunk, noSwitch)}
	z.EnergizedBy = max(l.state.energizedAt[trunk], l.state.energizedAt[tail])
	for _, segment := range []int{trunk, tail} {
		for index, sw := range zoneSwitches {
			t := &z.Terminals[index]
			t.Baseline = l.baselines[segment][sw]
			t.Baseline = t.SettleBefore(l.state.provedAt[segment], settings)
			l.baselines[segment][sw] = t.Baseline
		}
		if l.state.isLive[segment] {
			continue
		}
		result := z.Assess(segment, l.getSection(segment))
		reason := result.Reason
		l.checkSegment(segment, reason)
		if reason == evidence.UnseenTrip && l.state.isShown[segment] {
			hasTripped := func(sw int) bool { return l.state.hasTripped[sw] }
			l.check(
				"a shown fault has tripped a tripper",
				segment,
				slices.ContainsFunc(result.Trippers, hasTripped),
				reason,
			)
		}
		for index, sw := range zoneSwitches {
			if t := &z.Terminals[index]; reason == evidence.NoReason && t.Segment == segment {
				l.baselines[segment][sw] = t.SettleAll()
			}
		}
	}
	l.checkLaterals(&z)
}

func (l *leader) checkSegment(segment int, reason evidence.Reason) {
	verdict, s := reason.GetVerdict(), l.state
	l.counts["reason "+reason.String()]++
	// Only its own terminal can tell of a segment that an unmarked open has cut off.
	isHidden := s.hasOpenedJoint && segment == tail && l.silentFrom[exit] < l.now
	if s.isShown[segment] && !isHidden {
		l.check("a shown fault is never clear", segment, verdict != evidence.Clear, reason)
	}
	isIdeal := l.wrongSwitch == noSwitch && l.indicators == [controllerCount]indicator{} && !s.hasNewCabinet
	isUndivided := isIdeal && !l.isProtective[joint] && !s.hasOpenedJoint
	hasSilentSwitch := slices.ContainsFunc(zoneSwitches, func(sw int) bool { return l.silentFrom[sw] < s.now })
	if isUndivided && s.isShown[segment] && !hasSilentSwitch {
		l.check("a located fault allows no line test", segment, verdict >= evidence.Incomplete, reason)
	}
	if isIdeal && !s.hasCloseTrips && !s.hasHadZoneFault && l.isPrompt {
		l.check("a healthy zone is not located", segment, verdict != evidence.Located, reason)
	}
	if !isUndivided || !l.isPrompt || s.now < l.now {
		return
	}
	if s.isShown[segment] {
		l.check("complete reports locate a shown fault", segment, verdict == evidence.Located, reason)
	} else if !s.hasCloseTrips && !s.hasHadZoneFault {
		l.check("complete reports clear a healthy zone", segment, verdict == evidence.Clear, reason)
	}
}

// checkLaterals requires the counts between two baselines to show whether a trip's current ended in the zone.
func (l *leader) checkLaterals(z *evidence.Zone) {
	result := z.JudgeLaterals()
	reason, next := result.Reason, result.Baselines
	if next == nil {
		return
	}
	from, until := l.lateralBaselines[entry].TakenAt, next[0].TakenAt
	endedCount := 0
	for _, at := range l.state.lateralTrips {
		if from < at && at <= until {
			endedCount++
		}
	}
	if l.wrongSwitch == noSwitch && endedCount > 0 {
		isCovered := reason.GetVerdict() == evidence.Suspect || result.LeftOverCount >= endedCount
		l.check("current that ended in the zone is not balanced", trunk, isCovered, reason)
	}
	if l.wrongSwitch == noSwitch && l.indicators == [controllerCount]indicator{} && !l.state.hasHadZoneFault {
		l.check("correct counts of a healthy zone do not contradict", trunk, reason != evidence.Contradiction, reason)
	}
	isUncounted := func(kind indicator) bool { return kind == undirected || kind == latched }
	if l.wrongSwitch == noSwitch && l.isPrompt && !l.state.hasHadZoneFault &&
		!slices.ContainsFunc(l.indicators[:], isUncounted) &&
		l.state.exitSet != 1<<branch|1<<exit {
		l.check("a healthy zone has no lateral incident", trunk, reason != evidence.EntryLeftOver, reason)
	}
	for index, baseline := range next {
		l.lateralBaselines[zoneSwitches[index]] = baseline
	}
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
	for sw := range controllerCount {
		l.events[sw], l.trackers[sw], l.silentFrom[sw] = p.listEvents(sw), evidence.NewTracker(senseTime), p.now
		if !l.isPrompt && random.IntN(4) == 0 {
			l.silentFrom[sw] = states[random.IntN(len(states))].now
		}
	}
	for index := range states {
		// A leader that is absent logs no proof.
		if l.state = &states[index]; index == 0 || index == len(states)-1 || random.IntN(3) > 0 {
			l.receiveReports()
			l.judgeZone()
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
	const minCheckCount, propertyCount = 100, 9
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
