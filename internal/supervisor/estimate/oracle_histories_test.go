package estimate_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// This file is the oracle's model of the grid and of promise 1. It uses nothing of the estimator, the plant or the auditor.

const (
	sourceCount = 2
	// maxElements bounds both the switches and the segments, those of the sources included.
	maxElements = 7
	// A history has at most maxFaults at a time, and maxDefects defective indicators, which may be others in each step.
	maxFaults    = 3
	maxDefects   = 2
	maxLineTests = 4
	// maxMoves counts the move of a step, a trip for each fault, and one that opens a loop.
	maxMoves = 2 + maxFaults
)

// bitSet holds switches or segments.
type bitSet uint8

func newBitSet[T ~int | ~int32](index T) bitSet { return 1 << index }

func (s bitSet) hasAny(other bitSet) bool { return s&other != 0 }
func (s bitSet) countMembers() int        { return bits.OnesCount8(uint8(s)) }

func (s bitSet) iterateMembers(yield func(int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros8(uint8(s))); s &= s - 1 {
	}
}

func (s bitSet) listSubsets(maxSize int) []bitSet {
	subsets := []bitSet{0}
	for subset := s; subset != 0; subset = (subset - 1) & s {
		if subset.countMembers() <= maxSize {
			subsets = append(subsets, subset)
		}
	}
	return subsets
}

const sources bitSet = 1<<sourceCount - 1

type network struct {
	*grid.Model
	segments, remote bitSet
	sides            [maxElements]bitSet // by switch
}

// drawNetwork returns a feeder of 2 to 4 segments, a feeder of one, and 1 or 2 ties.
func drawNetwork(random *rand.Rand) (*network, error) {
	file := grid.Network{
		Sources: []grid.SourceRecord{{ID: "t0", Bus: "b0", KV: 12}, {ID: "t1", Bus: "b1", KV: 12}},
		Feeders: []grid.FeederRecord{{ID: "f0", Breaker: "s0"}, {ID: "f1", Breaker: "s1"}},
	}
	segmentCount, lineTestShare := 5+min(random.IntN(5), 2), float64(random.IntN(3))/2
	addSwitch := func(from, to int, kind string, isTie bool) {
		if random.IntN(3) == 0 {
			from, to = to, from
		}
		if kind == "" && random.IntN(4) == 0 {
			kind = "recloser"
		}
		file.Switches = append(file.Switches, grid.SwitchRecord{
			ID: fmt.Sprint("s", len(file.Switches)), Kind: kind, From: fmt.Sprint("b", from), To: fmt.Sprint("b", to), NormallyOpen: isTie,
			LineTest: new(random.Float64() < lineTestShare), Remote: new(kind == "breaker" || random.IntN(10) > 0),
		})
	}
	for index := range segmentCount {
		file.Buses = append(file.Buses, grid.BusRecord{ID: fmt.Sprint("b", index)})
		switch {
		case index > 3:
			addSwitch(max(3+random.IntN(index-3), index-2), index, "", false)
		case index >= sourceCount:
			addSwitch(index-sourceCount, index, "breaker", false)
		}
	}
	addSwitch(2, segmentCount-1, "", true)
	if from, to := 2+random.IntN(segmentCount-2), 2+random.IntN(segmentCount-2); from != to {
		addSwitch(from, to, "", true)
	}
	model, err := file.Build()
	if err != nil {
		return nil, err
	}
	n := &network{Model: model, segments: (newBitSet(segmentCount) - 1) &^ sources}
	for index, device := range model.Switches {
		if n.sides[index] = newBitSet(device.Segments[0]) | newBitSet(device.Segments[1]); device.Remote {
			n.remote |= newBitSet(index)
		}
	}
	return n, nil
}

// findJoined returns segments and all that switches join to them.
func (n *network) findJoined(segments, switches bitSet) bitSet {
	for previous := bitSet(0); segments != previous; {
		previous = segments
		for sw := range switches.iterateMembers {
			if n.sides[sw].hasAny(segments) {
				segments |= n.sides[sw]
			}
		}
	}
	return segments
}

// findBoundary returns the switches that have exactly one side among segments.
func (n *network) findBoundary(segments bitSet) (boundary bitSet) {
	for sw := range n.Switches {
		if (n.sides[sw] & segments).countMembers() == 1 {
			boundary |= newBitSet(sw)
		}
	}
	return boundary
}

// history is all of a history that its future and promise 1 depend on.
type history struct {
	closed, faults bitSet
	// shown and located are subsets of faults.
	shown, located bitSet
	// indicated holds the zones that the flags of a trip entered and did not leave, until a repair or a lasting supply.
	indicated bitSet
	// isolating holds the switches that may open under their grants.
	isolating                        bitSet
	outageCounts, energizationCounts [maxElements]uint8
	failedTests                      [maxLineTests]failedTest
}

// failedTest holds the segments that a test reached, and those of them that have had no lasting supply and no repair since.
type failedTest struct {
	reached, suspects bitSet
	// unenergized is empty once a close can no longer repeat the test.
	unenergized bitSet
}

func (h *history) removeFaults(segments bitSet) {
	h.faults, h.shown, h.located = h.faults&^segments, h.shown&^segments, h.located&^segments
	for segment := range segments.iterateMembers {
		h.energizationCounts[segment] = 0
	}
}

// clearSegments follows a repair or a lasting supply.
func (h *history) clearSegments(segments bitSet) {
	h.indicated &^= segments
	for i := range h.failedTests {
		h.failedTests[i].suspects &^= segments
	}
}

const (
	violationShown      = "energizes a shown fault"
	violationFourthTime = "energizes a fault a fourth time"
	violationLocated    = "tests a located fault"
	violationRepeat     = "repeats a failed test"
)

// findViolation returns how closing sw onto target breaks promise 1, or "". A fault may appear on a dead segment at any time.
func (n *network) findViolation(h *history, sw int, target bitSet) string {
	reached := n.findJoined(target, h.closed)
	if !n.Switches[sw].LineTest {
		for segment := range reached.iterateMembers {
			if h.shown.hasAny(newBitSet(segment)) {
				return violationShown
			} else if h.energizationCounts[segment] >= 3 {
				return violationFourthTime
			}
		}
		return ""
	}
	if reached.hasAny(h.located) {
		return violationLocated
	}
	for _, test := range h.failedTests {
		if test.unenergized != 0 && test.reached&^reached == 0 {
			return violationRepeat
		}
	}
	return ""
}

// sensation is what one switch senses of one move. It is zero if the switch records no event.
type sensation struct {
	isEvent, isClosed, hasSag, hasFailedTest bool
	isLive                                   [2]bool
	outageCounts                             [2]uint8
	// cause is CauseNone unless the switch itself moved.
	cause   switchio.Cause
	passage switchio.Direction
}

// observation holds what each switch in contact senses of a step's own move, and of each trip that follows.
type observation [maxMoves][maxElements]sensation

// branch is a history in the middle of a step.
type branch struct {
	history
	observation
	// The indicators in missing flag no passage, and those in flagging flag every loss of voltage. Those in the other two have shown that they do not.
	missing, flagging, notMissing, notFlagging bitSet
	// balances holds the forward passages that each switch has flagged in the step, less the reverse ones.
	balances [maxElements]int8
	// idle is the switch of a loop that has carried no current in the step's earlier trips.
	idle bitSet
	// loopMisses holds the indicators that missed a trip which only opened a loop.
	loopMisses bitSet
	// rarity counts the unlikely things that have happened in the step.
	rarity int
}

func (n *network) senseState(h *history, sw int) sensation {
	s, live := sensation{isEvent: true, isClosed: h.closed.hasAny(newBitSet(sw))}, n.findJoined(sources, h.closed)
	for side, segment := range n.Switches[sw].Segments {
		s.isLive[side], s.outageCounts[side] = live.hasAny(newBitSet(segment)), h.outageCounts[segment]
	}
	return s
}

// expansion lists the successors of histories in one step.
type expansion struct {
	*network
	step
	yield func(*branch)
}

type stepKind int

const (
	stepFault stepKind = iota
	stepClose
	stepOpen
	stepGrantOpen
	stepRepair
	// stepReconnect ends the silence of a switch that has lost its events.
	stepReconnect
	// stepCloseLoop is a close by hand between two live sides.
	stepCloseLoop
)

// step is the part of a step that the supervisor knows in advance.
type step struct {
	kind stepKind
	sw   int
	// segment is the repaired one, or the target of a close.
	segment   int
	testIndex int
	inContact bitSet
}

// expandHistory lets any silent switch use its grant first.
func (x *expansion) expandHistory(h history) {
	for _, opened := range (h.isolating &^ x.inContact).listSubsets(maxElements) {
		next := h
		next.closed, next.isolating = h.closed&^opened, h.isolating&^opened
		x.applyStep(next)
	}
}

func (x *expansion) addLiveFaults(h history, moveIndex int) {
	for _, added := range (x.segments & x.findJoined(sources, h.closed)).listSubsets(min(2, maxFaults-h.faults.countMembers())) {
		b := branch{history: h, rarity: [...]int{3, 0, 1}[added.countMembers()]}
		b.faults |= added
		x.tripProtection(b, moveIndex)
	}
}

func (x *expansion) applyStep(h history) {
	b, isUnanswered := branch{history: h}, !x.inContact.hasAny(newBitSet(x.sw))
	if x.kind == stepGrantOpen || isUnanswered && (x.kind == stepOpen || x.kind == stepClose) {
		x.yield(&branch{history: h, rarity: 1})
	}
	switch x.kind {
	case stepFault:
		x.addLiveFaults(h, 1)
	case stepClose:
		// One fault may have appeared on a dead segment, or a temporary one may have gone.
		for _, changed := range x.findJoined(newBitSet(x.segment), h.closed).listSubsets(1) {
			b = branch{history: h, rarity: changed.countMembers()}
			b.removeFaults(changed)
			if b.faults = h.faults ^ changed; b.faults.countMembers() <= maxFaults {
				x.closeSwitch(b)
			}
		}
	case stepOpen:
		if x.applyMove(b, x.sw, switchio.CauseCommand); isUnanswered {
			x.addLiveFaults(h, 0) // A trip at that moment may look the same.
		}
	case stepGrantOpen:
		for sw := range (h.isolating & h.closed).iterateMembers {
			x.applyMove(b, sw, switchio.CauseGrant)
		}
	case stepRepair:
		b.removeFaults(newBitSet(x.segment))
		b.clearSegments(newBitSet(x.segment))
		for i, test := range b.failedTests {
			if test.reached.hasAny(newBitSet(x.segment)) {
				b.failedTests[i].unenergized = 0
			}
		}
		x.yield(&b)
	case stepCloseLoop:
		x.applyMove(b, x.sw, switchio.CauseManual)
	case stepReconnect:
		b.observation[0][x.sw] = x.senseState(&h, x.sw)
		x.yield(&b)
	}
}

func (x *expansion) closeSwitch(b branch) {
	reached := x.findJoined(newBitSet(x.segment), b.closed)
	if x.Switches[x.sw].LineTest && reached.hasAny(b.faults) {
		if b.failedTests[x.testIndex] = (failedTest{reached, reached, reached}); x.inContact.hasAny(newBitSet(x.sw)) {
			b.observation[0][x.sw] = x.senseState(&b.history, x.sw)
			b.observation[0][x.sw].hasFailedTest = true
		}
		x.yield(&b)
		return
	}
	for segment := range (reached & b.faults).iterateMembers {
		b.energizationCounts[segment]++
	}
	for i := range b.failedTests {
		b.failedTests[i].unenergized &^= reached
	}
	x.applyMove(b, x.sw, switchio.CauseCommand)
}

// applyMove makes the step's own move.
func (x *expansion) applyMove(b branch, sw int, cause switchio.Cause) {
	x.moveSwitch(b, 0, sw, cause, x.listRadialStates(b.closed)[0])
}

// listRadialStates returns each set of switches that may carry the current. In a loop, any one member may carry none.
func (n *network) listRadialStates(closed bitSet) (states []bitSet) {
	for sw := range closed.iterateMembers {
		if others := closed &^ newBitSet(sw); n.sides[sw]&^n.findJoined(sources, others) == 0 {
			states = append(states, others)
		}
	}
	if states == nil {
		return []bitSet{closed}
	}
	return states
}

// findSupplied returns the segments that have their supply through sw.
func (n *network) findSupplied(closed bitSet, sw int) bitSet {
	return n.findJoined(sources, closed) &^ n.findJoined(sources, closed&^newBitSet(sw))
}

// tripProtection trips the nearest protection of each live fault, in every order.
func (x *expansion) tripProtection(b branch, moveIndex int) {
	live := x.findJoined(sources, b.closed)
	if !b.faults.hasAny(live) {
		b.clearSegments(live)
		x.yield(&b)
		return
	}
	for _, carrying := range x.listRadialStates(b.closed) {
		next := b
		if next.idle = b.closed &^ carrying; b.idle != 0 && next.idle != 0 && next.idle != b.idle {
			continue
		}
		for sw := range x.findNearestProtection(carrying, b.faults&live).iterateMembers {
			x.moveSwitch(next, moveIndex, sw, switchio.CauseProtection, carrying)
		}
	}
}

func (n *network) findNearestProtection(carrying, faults bitSet) (nearest bitSet) {
	for fault := range faults.iterateMembers {
		best, bestCount := 0, maxElements
		for sw := range carrying.iterateMembers {
			if supplied := n.findSupplied(carrying, sw); n.Switches[sw].IsProtective() && supplied.hasAny(newBitSet(fault)) && supplied.countMembers() < bestCount {
				best, bestCount = sw, supplied.countMembers()
			}
		}
		nearest |= newBitSet(best)
	}
	return nearest
}

// move is the effect of one move on the network.
type move struct {
	sw                     int
	closedBefore, carrying bitSet
	// supplied holds what each switch supplied before the move, and lost the segments that the move cut off.
	supplied [maxElements]bitSet
	lost     bitSet
	passed   bitSet
}

// moveSwitch moves sw while the switches in carrying carry the current, with every choice of wrong indications, and goes on to the trips that follow.
func (x *expansion) moveSwitch(b branch, moveIndex, sw int, cause switchio.Cause, carrying bitSet) {
	m, wasLive := move{sw: sw, closedBefore: b.closed, carrying: carrying}, x.findJoined(sources, b.closed)
	b.closed ^= newBitSet(sw)
	live, candidates := x.findJoined(sources, b.closed), bitSet(0)
	m.lost = wasLive &^ live
	for segment := range m.lost.iterateMembers {
		b.outageCounts[segment]++
	}
	var sensations [maxElements]sensation
	var directions [maxElements]switchio.Direction
	for index, device := range x.Switches {
		s, own := &sensations[index], newBitSet(index)
		*s, m.supplied[index] = x.senseState(&b.history, index), x.findSupplied(carrying, index)
		s.isEvent = index == sw || x.sides[index].hasAny(wasLive^live)
		if cause == switchio.CauseProtection && carrying.hasAny(own) {
			if s.hasSag = x.findJoined(x.sides[sw], m.closedBefore).hasAny(x.sides[index]); m.supplied[index].hasAny(b.faults & x.findSupplied(carrying, sw)) {
				m.passed |= own
			}
		}
		if x.sides[index].hasAny(m.lost) {
			candidates |= own
		}
		if index == sw || x.sides[index].hasAny(live) {
			b.isolating &^= own
		}
		// A flag has the direction of the supply or, at an open switch, points away from the side that lost voltage.
		from := newBitSet(device.Segments[grid.From])
		if directions[index] = switchio.Forward; m.supplied[index].hasAny(from) || m.supplied[index] == 0 && !m.lost.hasAny(from) {
			directions[index] = switchio.Reverse
		}
	}
	sensations[sw].cause = cause
	idle, defective := candidates&^m.passed, b.missing|b.flagging
	for _, added := range ((m.passed&^b.notMissing | idle&^b.notFlagging) & x.remote &^ defective).listSubsets(maxDefects - defective.countMembers()) {
		next, wrong := b, added|m.passed&b.missing|idle&b.flagging
		next.missing, next.notMissing = b.missing|m.passed&wrong, b.notMissing|m.passed&^wrong
		next.flagging, next.notFlagging = b.flagging|idle&wrong, b.notFlagging|idle&^wrong
		next.rarity += 3 * added.countMembers()
		for index := range x.inContact.iterateMembers {
			s := sensations[index]
			if (m.passed ^ wrong).hasAny(newBitSet(index)) {
				s.isEvent, s.passage = true, directions[index]
			}
			if s.isEvent {
				next.observation[moveIndex][index] = s
			}
		}
		if cause == switchio.CauseProtection {
			for index := range ((m.passed ^ wrong) & carrying & x.remote).iterateMembers {
				if next.balances[index]++; directions[index] == switchio.Reverse {
					next.balances[index] -= 2
				}
			}
			x.judgeTrip(&next, &m, wrong)
		}
		x.tripProtection(next, moveIndex+1)
	}
}

// judgeTrip applies the definitions of a shown and of a located fault.
func (x *expansion) judgeTrip(b *branch, m *move, wrong bitSet) {
	h, flagged := &b.history, m.passed^wrong|newBitSet(m.sw)
	if m.lost == 0 {
		b.loopMisses |= wrong
	}
	for index := range (x.findJoined(m.lost, m.closedBefore) &^ sources).iterateMembers {
		segment, upstream := newBitSet(index), bitSet(0)
		for sw, supplied := range m.supplied {
			if supplied.hasAny(segment) {
				upstream |= newBitSet(sw)
			}
		}
		isIndicated := func(boundary bitSet) bool { return boundary&flagged&m.carrying == boundary&upstream }
		boundary := x.findBoundary(x.findJoined(segment, h.closed&^x.remote))
		if h.faults.hasAny(segment&m.lost) && !boundary.hasAny(wrong|m.passed&^upstream) && !x.hasProtection(upstream&h.closed, m.lost) {
			if h.shown |= segment; wrong|b.loopMisses == 0 && boundary&^x.inContact == 0 {
				h.located |= segment
			}
		}
		// The controllers of a segment add up the passages of all recent trips, and count a trip with no flag as an entry.
		own := x.findBoundary(segment)
		if m.lost.hasAny(segment) && own&h.closed&^x.remote == 0 && own.hasAny(upstream&flagged) && x.sumBalances(b, index)+(own&wrong&newBitSet(m.sw)).countMembers() > 0 {
			h.isolating |= own & h.closed
		}
		if isIndicated(x.findBoundary(x.findJoined(segment, h.closed&^x.inContact))) {
			h.indicated |= segment
		}
	}
}

// sumBalances returns the flagged passages into a segment, less those out of it.
func (n *network) sumBalances(b *branch, segment int) (sum int) {
	for sw := range n.findBoundary(newBitSet(segment)).iterateMembers {
		if int(n.Switches[sw].Segments[grid.To]) == segment {
			sum += int(b.balances[sw])
		} else {
			sum -= int(b.balances[sw])
		}
	}
	return sum
}

// hasProtection reports that one of switches is protective, and lies between two of segments.
func (n *network) hasProtection(switches, segments bitSet) bool {
	for sw := range switches.iterateMembers {
		if n.Switches[sw].IsProtective() && n.sides[sw]&^segments == 0 {
			return true
		}
	}
	return false
}
