package estimate_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/switchio"
)

// The oracle draws a network and, step by step, what the supervisor does and whom it hears. At each step it enumerates
// all that can happen unseen, groups the histories by their observations, and compares the estimator with every group.
// Then it goes on with one group, which holds every history that agrees with the records so far.

var (
	firstSeed = flag.Uint64("oracle-seed", 1, "first seed of TestEstimateMatchesOracle")
	seedCount = flag.Uint64("oracle-seeds", 300, "number of seeds of TestEstimateMatchesOracle")
)

const stepCount = 8

// The results of a comparison that are correct. The estimator refuses the last ones on purpose, although promise 1 would excuse the close.
const (
	resultAllowed         = "allowed"
	resultRefused         = "refused: "
	resultIndicatedZone   = "deliberate: member of an unrepaired indicated zone"
	resultUntestedSuspect = "deliberate: untested close onto a suspect of a failed test"
	resultReportsAwaited  = "deliberate: reports are awaited"
	resultEventsLost      = "deliberate: events were lost or compacted, so the past is unknown"
)

// The estimator bounds what each silent switch, and each of two overlapping trips, has done by itself. So it misses a few proofs that combine several.
const (
	resultImprecise   = "imprecise: needless refusal, with a silent switch or overlapping trips"
	maxImpreciseShare = 0.002
	// In a loop, the proofs that need a single supply do not hold, and few replace them.
	resultLoop   = "imprecise: needless refusal after a loop"
	maxLoopShare = 0.01
)

// tally counts the results, and holds the first example of each kind of mismatch.
type tally struct {
	counts     map[string]int
	mismatches map[string]string
}

// group holds the histories that agree with one state of the records.
type group struct {
	*records
	histories []history
	isMember  map[history]bool
	observed  observation
	rarity    int
	// allowsTrip means that the estimator allows an untested close onto a fault of the first history.
	allowsTrip          bool
	hasOverlappingTrips bool
}

func (g *group) addHistory(h history) {
	if !g.isMember[h] {
		g.isMember[h], g.histories = true, append(g.histories, h)
	}
}

type oracle struct {
	*network
	*tally
	seed          uint64
	random        *rand.Rand
	memory        estimate.Memory
	current       *group
	inContact     bitSet
	testCount     int
	hasLostEvents bool
	// rarityBase is how much less often the run goes on with a group, for each unit of its rarity.
	rarityBase float64
	// repeatsTrips makes the run close onto a hidden fault for as long as the estimator allows.
	repeatsTrips bool
	// startsWithLoop makes the run begin with a tie closed by hand.
	startsWithLoop bool
}

func runOracle(t *testing.T, first, count uint64) *tally {
	results := &tally{map[string]int{}, map[string]string{}}
	for seed := first; seed < first+count; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		n, err := drawNetwork(random)
		if err != nil {
			t.Fatal(err)
		}
		o := &oracle{
			network: n, tally: results, seed: seed, random: random, inContact: n.remote, rarityBase: float64(1 + seed%3), repeatsTrips: seed%8 == 0, startsWithLoop: seed%5 == 0,
			current: &group{records: &records{}, histories: make([]history, 1)},
		}
		for sw, device := range n.Switches {
			o.current.switches[sw] = estimate.SwitchRecord{IsClosed: !device.NormallyOpen, HasLineTest: device.LineTest}
			if !device.NormallyOpen {
				o.current.histories[0].closed |= newBitSet(sw)
			}
			if device.Remote {
				o.current.addStatus(sw, time.Second, []switchio.Event{{Time: readCabinetClock(sw, time.Second), Closed: !device.NormallyOpen, Live: [2]bool{true, true}}})
				o.current.addStatus(sw, reportDelay, nil)
			}
		}
		for index := range time.Duration(stepCount) {
			o.playStep(drawTiming(random, (index+1)*stepInterval))
		}
	}
	return results
}

func TestEstimateMatchesOracle(t *testing.T) {
	results := runOracle(t, *firstSeed, *seedCount)
	for _, name := range slices.Sorted(maps.Keys(results.counts)) {
		t.Logf("%9d %s", results.counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(results.mismatches)) {
		t.Errorf("%s: %s", name, results.mismatches[name])
	}
	for name, maxShare := range map[string]float64{resultImprecise: maxImpreciseShare, resultLoop: maxLoopShare} {
		if count := results.counts[name]; float64(count) > maxShare*float64(results.counts[resultAllowed]) {
			t.Errorf("%d results are %q, expected at most %v of the allowed closes", count, name, maxShare)
		}
	}
	for _, name := range []string{resultAllowed, resultRefused + violationShown, resultRefused + violationLocated, resultRefused + violationRepeat} {
		if results.counts[name] == 0 {
			t.Errorf("no comparison has the result %q", name)
		}
	}
}

func (o *oracle) newEstimate(r *records) *estimate.Estimate {
	o.memory.Reset()
	return o.memory.NewEstimate(o.Model, estimate.Settings{SenseTime: senseTime, MinTripTime: tripTime, UsualTripTime: 330 * time.Millisecond, MaxTripTime: 500 * time.Millisecond}, r)
}

// closeRequest is a close that admission would pass on to the estimator.
type closeRequest struct {
	sw, target int
	reached    bitSet
	hasSupply  bool
}

func (c closeRequest) listSegments() []grid.SegmentIndex {
	segments := []grid.SegmentIndex{grid.SegmentIndex(c.target)}
	for segment := range (c.reached &^ newBitSet(c.target)).iterateMembers {
		segments = append(segments, grid.SegmentIndex(segment))
	}
	return segments
}

func (o *oracle) listCloses(e *estimate.Estimate, r *records) (closes []closeRequest) {
	mayBeClosed := r.findMayBeClosed()
	for sw := range (o.inContact &^ mayBeClosed).iterateMembers {
		events := r.switches[sw].Events
		for side, target := range o.Switches[sw].Segments {
			c := closeRequest{sw, int(target), o.findJoined(newBitSet(target), mayBeClosed), events[len(events)-1].Live[1-side]}
			if !c.reached.hasAny(sources) && o.sides[sw]&^c.reached != 0 && !events[len(events)-1].Live[side] &&
				!slices.ContainsFunc(c.listSegments(), func(segment grid.SegmentIndex) bool { return !e.IsDead(segment) }) {
				closes = append(closes, c)
			}
		}
	}
	return closes
}

func (o *oracle) drawMember(s bitSet) int {
	return slices.Collect(s.iterateMembers)[o.random.IntN(s.countMembers())]
}

// drawStep returns a step that is possible now. A close is one that the estimator allows, and has supply.
func (o *oracle) drawStep(isFirst bool) (step, closeRequest) {
	r, e := o.current.records, o.newEstimate(o.current.records)
	closes := slices.DeleteFunc(o.listCloses(e, r), func(c closeRequest) bool {
		return !c.hasSupply || o.repeatsTrips && !c.reached.hasAny(o.current.histories[0].faults) || e.CheckEnergize(grid.SwitchIndex(c.sw), c.listSegments()) != nil
	})
	closed, dead := r.findMayBeClosed()&o.inContact, o.segments&^o.findJoined(sources, o.current.histories[0].closed)
	for {
		choice := o.random.IntN(30)
		if o.repeatsTrips && len(closes) > 0 && o.testCount < maxLineTests {
			choice = 30
		}
		switch {
		case isFirst && o.startsWithLoop && o.inContact&^closed != 0:
			return step{kind: stepCloseLoop, sw: o.drawMember(o.inContact &^ closed)}, closeRequest{}
		case isFirst || dead == 0 || choice < 1:
			return step{kind: stepFault}, closeRequest{}
		case choice < 3:
			return step{kind: stepGrantOpen}, closeRequest{}
		case choice < 5:
			return step{kind: stepRepair, segment: o.drawMember(dead)}, closeRequest{}
		case choice == 5 && o.inContact != o.remote:
			return step{kind: stepReconnect, sw: o.drawMember(o.remote &^ o.inContact)}, closeRequest{}
		case choice < 11 && closed != 0:
			return step{kind: stepOpen, sw: o.drawMember(closed)}, closeRequest{}
		case len(closes) > 0 && o.testCount < maxLineTests:
			c := closes[o.random.IntN(len(closes))]
			return step{kind: stepClose, sw: c.sw, segment: c.target, testIndex: o.testCount}, c
		}
	}
}

// beginStep draws a step and the controllers that fall silent, and records what the supervisor knows before any report.
func (o *oracle) beginStep(start time.Duration) (step, estimate.Test) {
	isFirst, r := start == stepInterval, o.current.records
	for o.inContact != 0 && ((isFirst || o.startsWithLoop && start == 2*stepInterval) && o.random.IntN(3) == 0 || o.random.IntN(20) == 0) {
		o.inContact &^= newBitSet(o.drawMember(o.inContact))
	}
	s, c := o.drawStep(isFirst)
	test := estimate.Test{ID: uint64(start), Switch: grid.SwitchIndex(s.sw), Segments: c.listSegments(), ReleasedAt: start - releaseLead, SettledAt: start + settleDelay}
	switch s.kind {
	case stepRepair:
		r.repairedAt[s.segment] = start
	case stepReconnect:
		o.inContact, o.hasLostEvents = o.inContact|newBitSet(s.sw), true
	case stepOpen, stepClose:
		command := &estimate.Command{CanOpen: true, CanInterrupt: true, Target: grid.None, ReleasedAt: test.ReleasedAt, SettledAt: test.SettledAt}
		if r.switches[s.sw].Command = command; s.kind == stepClose {
			command.CanOpen, command.CanInterrupt, command.CanClose, command.Target = false, false, true, test.Segments[0]
		}
		if test.IsUnanswered = o.random.IntN(10) == 0; test.IsUnanswered {
			o.inContact &^= newBitSet(s.sw)
		}
		if s.kind == stepClose && o.Switches[s.sw].LineTest {
			if o.testCount++; test.IsUnanswered {
				r.tests = append(slices.Clip(r.tests), test)
			}
		}
	default:
	}
	for sw := range o.Switches {
		r.switches[sw].IsSilent = !o.inContact.hasAny(newBitSet(sw))
		r.switches[sw].IsUnreachable = r.switches[sw].IsSilent
	}
	s.inContact = o.inContact
	return s, test
}

func (o *oracle) playStep(t *timing) {
	s, test := o.beginStep(t.start)
	var groups, partialGroups []*group
	byObservation, byRecords := map[observation]*group{}, map[string]*group{}
	x := expansion{o.network, s, func(b *branch) {
		g := byObservation[b.observation]
		if g == nil {
			g = &group{isMember: map[history]bool{}, observed: b.observation, rarity: b.rarity}
			g.hasOverlappingTrips = o.current.hasOverlappingTrips || b.observation[2] != [maxElements]sensation{}
			byObservation[b.observation], groups = g, append(groups, g)
		}
		g.rarity = min(g.rarity, b.rarity)
		g.addHistory(b.history)
	}}
	for _, h := range o.current.histories {
		x.expandHistory(h)
	}
	var completeDelays, partialDelays [maxElements]time.Duration
	for sw := range maxElements {
		completeDelays[sw], partialDelays[sw] = reportDelay, drawMilliseconds(o.random, -400, 80+o.random.IntN(100), o.random.IntN(400), 400)
	}
	previous, totalWeight := o.current.records, 0.0
	for _, g := range groups {
		o.counts["histories"] += len(g.histories)
		g.records = previous.addStep(s, t, &g.observed, &completeDelays, test)
		o.inferPositions(g, t.start+reportDelay+uplinkDelay)
		o.comparePositions(g)
		weight := math.Pow(o.rarityBase, -float64(g.rarity))
		if o.compareCloses(g, false); o.repeatsTrips && g.allowsTrip {
			weight *= 1e6
		}
		if totalWeight += weight; o.random.Float64()*totalWeight <= weight {
			o.current = g
		}
		if s.kind == stepReconnect {
			continue
		}
		partial := previous.addStep(s, t, &g.observed, &partialDelays, test)
		key := encodeNewEvents(previous, partial)
		if byRecords[key] == nil {
			byRecords[key] = &group{records: partial, isMember: map[history]bool{}}
			partialGroups = append(partialGroups, byRecords[key])
		}
		for _, h := range g.histories {
			byRecords[key].addHistory(h)
		}
	}
	for _, g := range partialGroups {
		o.compareCloses(g, true)
	}
	if o.removeVoidTests(o.current.records); o.seed%4 == 1 {
		o.compactEvents(o.current.records)
	}
}

// compactEvents keeps only the last event of each switch in contact between two live segments, as the leader does after a while.
func (o *oracle) compactEvents(r *records) {
	for sw := range o.inContact.iterateMembers {
		if record := &r.switches[sw]; len(record.Events) > 1 && record.Events[len(record.Events)-1].Live == [2]bool{true, true} && o.random.IntN(2) == 0 {
			record.Events, record.Anchors, o.hasLostEvents = record.Events[len(record.Events)-1:], slices.Clone(record.StatusAnchors[:]), true
		}
	}
}

func encodeNewEvents(previous, next *records) string {
	var key []byte
	for sw := range next.switches {
		key = fmt.Append(key, next.switches[sw].Events[len(previous.switches[sw].Events):])
	}
	return string(key)
}

// removeVoidTests forgets the tests that the estimator says no close can repeat, as the leader does.
func (o *oracle) removeVoidTests(r *records) {
	e := o.newEstimate(r)
	r.tests = slices.DeleteFunc(slices.Clone(r.tests), func(test estimate.Test) bool {
		return r.switches[test.Switch].Command == nil &&
			slices.ContainsFunc(e.ListFailedSets(test.Segments[0]), func(set *estimate.FailedSet) bool { return set.ID == test.ID && set.IsVoid })
	})
}

// inferPositions requires each position that the estimator infers to hold in every history, and records it as the leader does.
func (o *oracle) inferPositions(g *group, now time.Duration) {
	for sw := range (g.findMayBeClosed() &^ o.inContact).iterateMembers {
		inference := position.Infer(o.newEstimate(g.records).Timeline, grid.SwitchIndex(sw))
		if inference.Position == position.Unknown {
			continue
		}
		o.counts["inferred positions"]++
		record, isClosed := &g.switches[sw], inference.Position == position.Closed
		if index := slices.IndexFunc(g.histories, func(h history) bool { return h.closed.hasAny(newBitSet(sw)) != isClosed }); index >= 0 {
			o.addMismatch("unsound: infers a wrong position", g, fmt.Sprintf("s%d %+v", sw, inference), &g.histories[index])
		}
		hasTripped := !isClosed && record.Command == nil && o.Switches[sw].IsProtective()
		record.Sighting = &estimate.Sighting{IsClosed: isClosed, HasTripped: hasTripped, HasStayedOpen: inference.HasStayedOpen, LogTime: now}
		record.IsClosed, record.Command = isClosed, nil
	}
}

// comparePositions requires the estimate to allow every history's position of a switch that is closed, or whose sides are both measured.
func (o *oracle) comparePositions(g *group) {
	e, measured := o.newEstimate(g.records), sources
	for sw := range o.inContact.iterateMembers {
		measured |= o.sides[sw]
	}
	for sw := range o.Switches {
		positions := position.Get(e.Timeline, grid.SwitchIndex(sw))
		if index := slices.IndexFunc(g.histories, func(h history) bool {
			isClosed := h.closed.hasAny(newBitSet(sw))
			return isClosed && positions == position.Open || !isClosed && positions == position.Closed && o.sides[sw]&^measured == 0
		}); index >= 0 {
			o.addMismatch("unsound: excludes a position", g, fmt.Sprint("s", sw), &g.histories[index])
		}
	}
}

func (o *oracle) compareCloses(g *group, areReportsAwaited bool) {
	o.counts["groups"]++
	e := o.newEstimate(g.records)
	for _, c := range o.listCloses(e, g.records) {
		refusal, violation, example := e.CheckEnergize(grid.SwitchIndex(c.sw), c.listSegments()), "", &g.histories[0]
		for i := 0; i < len(g.histories) && violation == ""; i++ {
			example = &g.histories[i]
			violation = o.findViolation(example, c.sw, newBitSet(c.target))
		}
		switch {
		case refusal == nil && violation == "":
			o.counts[resultAllowed]++
			g.allowsTrip = g.allowsTrip || !o.Switches[c.sw].LineTest && c.hasSupply && c.reached.hasAny(g.histories[0].faults)
		case refusal == nil:
			o.addMismatch(fmt.Sprintf("unsound: %s (awaited=%t)", violation, areReportsAwaited), g, fmt.Sprintf("s%d onto %v, the first of which is %v", c.sw, c.listSegments(), e.GetVerdict(grid.SegmentIndex(c.target))), example)
		case violation != "":
			o.counts[resultRefused+violation]++
		case areReportsAwaited:
			o.counts[resultReportsAwaited]++
		case o.findDeliberateRefusal(g, c) != "":
			o.counts[o.findDeliberateRefusal(g, c)]++
		case o.startsWithLoop:
			o.counts[resultLoop]++
		case o.inContact.countMembers() < len(o.Switches) || g.hasOverlappingTrips:
			o.counts[resultImprecise]++
		default:
			o.addMismatch("needless refusal", g, fmt.Sprintf("s%d onto %v: %v", c.sw, c.listSegments(), refusal), example)
		}
	}
}

// findDeliberateRefusal returns the result that justifies refusing a close which breaks promise 1 in no history, or "".
func (o *oracle) findDeliberateRefusal(g *group, c closeRequest) string {
	for _, h := range g.histories {
		if h.indicated.hasAny(c.reached) {
			return resultIndicatedZone
		}
		if !o.Switches[c.sw].LineTest && slices.ContainsFunc(h.failedTests[:], func(test failedTest) bool { return test.suspects.hasAny(c.reached) }) {
			return resultUntestedSuspect
		}
	}
	if o.hasLostEvents {
		return resultEventsLost
	}
	return ""
}

// addMismatch keeps the shortest example of each name.
func (o *oracle) addMismatch(name string, g *group, subject string, example *history) {
	o.counts[name]++
	text := fmt.Sprintf("seed %d: %s\nhistory: closed %v, faults %v, shown %v, located %v\n%s", o.seed, subject, slices.Collect(example.closed.iterateMembers),
		slices.Collect(example.faults.iterateMembers), slices.Collect(example.shown.iterateMembers), slices.Collect(example.located.iterateMembers), o.formatRecords(g.records))
	if kept, isKnown := o.mismatches[name]; !isKnown || len(text) < len(kept) {
		o.mismatches[name] = text
	}
}

// Each seed has several trips in a loop, and refutes a rule that the first seeds accept.
func TestEstimateMatchesOracleInLoops(t *testing.T) {
	for _, seed := range []uint64{1655, 2130, 3490, 3775, 4735, 5675, 6975, 7340} {
		for name, example := range runOracle(t, seed, 1).mismatches {
			t.Errorf("%s: %s", name, example)
		}
	}
}
