package plan

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// The cost of a forest is in seconds of outage of one segment. journal/expected-time.md has the measurements behind these values.
const (
	// An operation costs minOperationCost, and operationDelay for each restorable segment beyond
	// smallOutageSize. In a large outage, its datagrams delay the other commands under the same collector.
	minOperationCost = 0.05
	operationDelay   = 0.01
	smallOutageSize  = 40
	// energizedFaultCost is the cost of a close that energizes a hidden fault.
	energizedFaultCost = 200
	// provedFaultCost replaces it for the fault of a failed test. A higher value would
	// remove one segment for each test, which is too slow for a large set.
	provedFaultCost = 10
	// uneliminatedShare scales both without Conditions.EliminatesSuspects, since a failed test then only defers such a close.
	uneliminatedShare = 0.05
	// sharedLastSupplyCost is the cost of each segment whose hidden fault could lock out a healthy one until a repair report.
	sharedLastSupplyCost = 200
	// roundsPerHalving is the number of further rounds of an open and a close for each halving of a failed section.
	roundsPerHalving = 0.7
	// priorWeight discounts the delay from a prior probability. Many segments of a section that fails cannot be restored at all.
	priorWeight = 0.5
)

// forbiddenCost marks a close that Conditions forbids. It exceeds any sum of the other costs.
const forbiddenCost = 1e9

// forest holds the supply trees of the pickups. Each tree is divided into
// sections: the sets of segments that one close energizes. Times are in seconds.
type forest struct {
	*Planner
	*Conditions
	// members lists the segments that the pickups energize.
	members []grid.SegmentIndex
	// nodes is in depth-first order, and so is sections.
	nodes    []node
	sections []section
	// suspectSets lists the sets that no single close may energize.
	suspectSets []suspectSet
	// unprovedSets lists, for each Possible set, the segments that no later close has proved healthy.
	unprovedSets [][]grid.SegmentIndex
	cost         float64
}

// node is one segment of a forest.
type node struct {
	segment grid.SegmentIndex
	entry   grid.SwitchIndex // the switch through which it is supplied
	// parent is grid.None for the root of a tree. The node's subtree ends before end.
	parent, end, section int32
	size                 int64 // of the whole subtree
	// totals covers the subtree within the node's section, without entry.
	totals
}

// totals summarizes a connected part of a section.
type totals struct {
	segmentCount, probability float64
	// untestedCost is the cost of energizing the part without a line test, and lockoutCost adds to it for each segment but one.
	untestedCost, lockoutCost float64
	// retryTime sums, over the segments, the time of one open and one close.
	retryTime float64
	// openTime and deadCloseTime are the longest of those moves that the part's close waits for.
	openTime, deadCloseTime float64
}

type section struct {
	head int32 // its first node
	// supplyTime is when its close could start but for its own opens, and endTime when it is expected to be live.
	supplyTime, endTime float64
}

func (f *forest) getOperationCost() float64 {
	return minOperationCost + operationDelay*float64(max(0, len(f.active)-smallOutageSize))
}

func (f *forest) getOpenTime(index grid.SwitchIndex) float64 {
	return (f.model.Switches[index].GetOpenTime(f.OpenTime) + f.RoundTrip).Seconds()
}

func (f *forest) getCloseTime(index grid.SwitchIndex) float64 {
	return f.model.Switches[index].GetCloseTime(f.CloseTime).Seconds()
}

func (f *forest) canTest(index grid.SwitchIndex) bool {
	if f.HasLineTest != nil {
		return f.HasLineTest(index)
	}
	return f.model.Switches[index].LineTest
}

// getBypassCost returns the untestedCost of a switch inside a section. A line test
// that a dead close bypasses must be replaced by that of the section's close.
func (f *forest) getBypassCost(index grid.SwitchIndex) float64 {
	if f.model.Switches[index].LineTest && (!f.switches.get(index).wasClosed || callOptional(f.IsDeadClosed, index)) {
		return forbiddenCost
	}
	return 0
}

// getUntestedCost returns the cost of energizing t through entry that a line test would avoid.
func (f *forest) getUntestedCost(entry grid.SwitchIndex, t *totals) float64 {
	if f.canTest(entry) {
		return 0
	}
	return t.untestedCost + t.lockoutCost*(t.segmentCount-1)
}

// computeEndTime returns the expected time at which a section has supply. A hidden fault
// costs one more close, and a search whose rounds grow with the logarithm of the section's size.
func (f *forest) computeEndTime(entry grid.SwitchIndex, supplyTime float64, t *totals) float64 {
	closeTime := f.getCloseTime(entry)
	endTime := max(supplyTime, t.openTime+t.deadCloseTime) + closeTime
	if t.probability > 0 {
		searchTime := roundsPerHalving * math.Log(t.segmentCount) * math.Log2E * t.retryTime / t.segmentCount
		endTime += t.probability * (closeTime + f.RoundTrip.Seconds() + searchTime)
	}
	return endTime
}

// getSupplyTime returns when a close that an energized segment supplies could start.
func (f *forest) getSupplyTime(index grid.SegmentIndex) float64 {
	if s := f.segments.get(index); s.isPickedUp {
		return f.sections[f.nodes[s.node].section].endTime + f.SupplyDelay.Seconds()
	}
	return max(0, f.getPendingTime(index)+(f.SupplyDelay-f.RoundTrip).Seconds())
}

// getPendingTime returns the time until the closes under way above an energized segment are read back.
func (f *forest) getPendingTime(index grid.SegmentIndex) float64 {
	s := f.segments.get(index)
	if !s.hasPendingTime && s.feeder != grid.None && f.GetRemainingTime != nil {
		s.pendingTime, s.hasPendingTime = max(f.GetRemainingTime(s.parent).Seconds(), f.getPendingTime(f.getParentSegment(index))), true
	}
	return s.pendingTime
}

// buildTrees sets nodes, sections and cost for the state under consideration.
func (f *forest) buildTrees() {
	f.nodes, f.sections, f.cost = f.nodes[:0], f.sections[:0], 0
	for _, index := range f.members {
		if !f.segments.get(f.getParentSegment(index)).isPickedUp {
			f.addNode(index, grid.None)
		}
	}
	for i := range f.sections {
		s := &f.sections[i]
		head := &f.nodes[s.head]
		s.supplyTime = f.getSupplyTime(f.getParentSegment(head.segment))
		s.endTime = f.computeEndTime(head.entry, s.supplyTime, &head.totals)
		f.cost += head.segmentCount*s.endTime + f.getUntestedCost(head.entry, &head.totals)
	}
	for _, set := range f.suspectSets {
		if f.isEnergizedAtOnce(set) {
			f.cost += forbiddenCost
		}
	}
	f.work += 4 * len(f.nodes)
}

// addNode appends the subtree of a segment, and adds its operations to cost.
func (f *forest) addNode(index grid.SegmentIndex, parent int32) {
	s, own := f.segments.get(index), int32(len(f.nodes))
	sectionIndex := int32(len(f.sections))
	if f.switches.get(s.parent).startsSection {
		f.sections = append(f.sections, section{head: own})
	} else {
		sectionIndex = f.nodes[parent].section
	}
	s.node, f.nodes = own, append(f.nodes, node{segment: index, entry: s.parent, parent: parent, section: sectionIndex, size: s.size})
	t := totals{segmentCount: 1, probability: s.probability, untestedCost: s.untestedCost, lockoutCost: s.lockoutCost}
	t.retryTime = f.getOpenTime(s.parent) + f.getCloseTime(s.parent) + f.RoundTrip.Seconds()
	for _, e := range s.edges {
		w := f.switches.get(e.index)
		if w.needsOpen() {
			t.openTime = max(t.openTime, f.getOpenTime(e.index))
			if !f.segments.get(e.across).isPickedUp || index < e.across {
				f.cost += f.getOperationCost()
			}
		} else {
			t.openTime = max(t.openTime, callOptional(f.GetRemainingTime, e.index).Seconds())
		}
		if !w.isClosed || e.index == s.parent {
			continue
		}
		childIndex := len(f.nodes)
		f.addNode(e.across, own)
		if f.nodes[own].size += f.nodes[childIndex].size; w.startsSection {
			continue
		}
		t.addPart(&f.nodes[childIndex].totals, 1)
		t.untestedCost += f.getBypassCost(e.index)
		if !w.wasClosed {
			t.deadCloseTime = max(t.deadCloseTime, f.getCloseTime(e.index)+f.RoundTrip.Seconds())
		}
	}
	if f.switches.get(s.parent).needsClose() {
		f.cost += f.getOperationCost()
	}
	f.nodes[own].totals, f.nodes[own].end = t, int32(len(f.nodes))
}

// addPart adds part to t if sign is 1, and removes it if sign is -1. A removal leaves the longest times unchanged.
func (t *totals) addPart(part *totals, sign float64) {
	t.segmentCount += sign * part.segmentCount
	t.probability += sign * part.probability
	t.untestedCost += sign * part.untestedCost
	t.lockoutCost += sign * part.lockoutCost
	t.retryTime += sign * part.retryTime
	t.openTime, t.deadCloseTime = max(t.openTime, part.openTime), max(t.deadCloseTime, part.deadCloseTime)
}

func (w *switchState) needsOpen() bool { return w.wasClosed && (!w.isClosed || w.startsSection) }

func (w *switchState) needsClose() bool { return w.isClosed && (!w.wasClosed || w.startsSection) }

// isInSubtree reports whether the subtree of the node root holds a segment.
func (f *forest) isInSubtree(index grid.SegmentIndex, root int32) bool {
	s := f.segments.get(index)
	return s.isPickedUp && s.node >= root && s.node < f.nodes[root].end
}

// listSteps returns the opens that the forest needs, possibly repeated, and its closes: the dead ones, then the others from the source outward.
func (f *forest) listSteps() (opens, closes []Step) {
	var deadCloses []Step
	for _, n := range f.nodes {
		for _, e := range f.segments.get(n.segment).edges {
			if f.switches.get(e.index).needsOpen() {
				opens = append(opens, Step{Switch: e.index})
			}
		}
		if w := f.switches.get(n.entry); w.startsSection {
			closes = append(closes, Step{Switch: n.entry, Close: true})
		} else if w.needsClose() {
			deadCloses = append(deadCloses, Step{Switch: n.entry, Close: true, Dead: true})
		}
	}
	return opens, slices.Concat(deadCloses, closes)
}
