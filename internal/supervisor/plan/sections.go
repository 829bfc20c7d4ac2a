package plan

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// minGain is the smallest reduction of the cost for which the forest changes.
const minGain = 1e-3

// split gives the subtree of a node its own close, at entry. That is the node's own switch, or a tie into the subtree.
type split struct {
	segment grid.SegmentIndex
	entry   grid.SwitchIndex
	// gain estimates the reduction of the cost.
	gain float64
}

// chooseSections rearranges the pickups of s for the least cost, without changing which segments they energize.
// If it returns restrictions, s is invalid, and the plan must be made again with them.
func (p *Planner) chooseSections(s *sequence) *restrictions {
	f := &p.forest
	*f = forest{Planner: p, Conditions: p.options.Conditions, members: f.members[:0], nodes: f.nodes, sections: f.sections}
	for _, step := range s.pickups {
		p.switches.get(step.Switch).startsSection = true
		f.addMembers(p.findChild(step.Switch))
	}
	f.loadRisks()
	f.buildTrees()
	deadline := p.work + p.options.WorkLimit
	f.splitSections(deadline)
	for f.joinSections(deadline) {
		f.splitSections(deadline)
	}
	if f.cost >= forbiddenCost {
		return new(f.listRestrictions())
	}
	if suspects := f.listLastSuspects(); len(suspects) > 0 {
		return &restrictions{segments: suspects}
	}
	// The opens around the segments that a transfer passes through are still needed.
	s.opens = slices.DeleteFunc(s.opens, func(step Step) bool {
		return !slices.ContainsFunc(p.model.Switches[step.Switch].Segments[:], p.isEnergizedForTransfer)
	})
	opens, closes := f.listSteps()
	s.opens, s.pickups = append(s.opens, opens...), closes
	slices.SortFunc(s.opens, func(a, b Step) int { return cmp.Compare(a.Switch, b.Switch) })
	s.opens = slices.Compact(s.opens)
	return nil
}

// isEnergizedForTransfer reports a dead segment that a close among the transfers energizes. It is valid after addMembers.
func (p *Planner) isEnergizedForTransfer(index grid.SegmentIndex) bool {
	s := p.getSegment(index)
	return s.isDead && s.isEnergized() && !s.isPickedUp
}

// transfersThroughSuspect reports whether a close among the transfers energizes a segment that Conditions restricts.
func (p *Planner) transfersThroughSuspect() bool {
	c := p.options.Conditions
	return slices.ContainsFunc(c.FailedTests, func(test FailedTest) bool {
		return slices.ContainsFunc(test.Certain, p.isEnergizedForTransfer) || slices.ContainsFunc(test.Possible, p.isEnergizedForTransfer)
	}) || slices.ContainsFunc(p.outage, func(index grid.SegmentIndex) bool {
		return p.isEnergizedForTransfer(index) && (callOptional(c.NeedsLineTest, index) ||
			callOptional(c.IsDeadClosed, p.segments.get(index).parent))
	})
}

// addMembers adds an energized segment and all that it supplies.
func (f *forest) addMembers(index grid.SegmentIndex) {
	s := f.segments.get(index)
	if s.isPickedUp {
		return
	}
	s.isPickedUp, f.members = true, append(f.members, index)
	for _, e := range s.edges {
		if e.index != s.parent && f.switches.get(e.index).isClosed {
			f.addMembers(e.across)
		}
	}
}

// hasWorkLeft exempts the removal of forbidden closes from deadline.
func (f *forest) hasWorkLeft(deadline int) bool { return f.work < deadline || f.cost >= forbiddenCost }

// splitSections applies the split with the highest gain that keeps the limits, until none reduces the cost.
func (f *forest) splitSections(deadline int) {
	var unprofitable []split
	for f.hasWorkLeft(deadline) {
		best := f.findBestSplit(unprofitable)
		if best.entry == grid.None {
			break
		}
		n, cost := f.nodes[f.segments.get(best.segment).node], f.cost
		startedSection, moveCount := f.switches.get(n.entry).startsSection, len(f.trail)
		if best.entry != n.entry && !f.moveSubtree(&n, best.entry) {
			f.undoMoves(moveCount)
			continue
		}
		f.switches.get(best.entry).startsSection = true
		if f.buildTrees(); f.cost < cost-minGain {
			continue
		}
		unprofitable = append(unprofitable, split{segment: best.segment, entry: best.entry})
		f.undoMoves(moveCount)
		f.switches.get(n.entry).startsSection = startedSection
		f.buildTrees()
	}
}

// moveSubtree supplies the subtree of n through entry, and reports whether that keeps the limits. If it
// does not, later attempts through the same switch, or from elsewhere onto the same feeder, must be smaller.
func (f *forest) moveSubtree(n *node, entry grid.SwitchIndex) bool {
	s := f.segments.get(n.segment)
	previous := s.feeder
	f.applyMove(n.entry)
	f.applyMove(entry)
	v := f.evaluateFeeder(s.feeder)
	switch limit := 1 + n.size*3/4; {
	case v.isFeasible:
	case s.feeder != previous && !f.isInSubtree(v.segment, s.node):
		f.feeders[s.feeder].sizeLimit = limit
	default:
		f.switches.get(entry).sizeLimit = limit
	}
	return v.isFeasible
}

// getSizeLimit returns a size that a subtree of the feeder previous must stay below, to be moved through entry onto feeder.
func (f *forest) getSizeLimit(previous, feeder grid.FeederIndex, entry grid.SwitchIndex) int64 {
	limit := cmp.Or(f.switches.get(entry).sizeLimit, unlimitedCapacity)
	if feeder != previous {
		limit = min(limit, f.getHeadroom(feeder), cmp.Or(f.getFeeder(feeder).sizeLimit, unlimitedCapacity))
	}
	return limit - 1
}

// canStartSection reports whether the View permits a close of the switch, and the open before it if the switch is closed.
func (f *forest) canStartSection(index grid.SwitchIndex) bool {
	return f.canMove(index) && (!f.switches.get(index).wasClosed || f.view.CanClose(index))
}

// findBestSplit returns the split with the highest gain. Its entry is grid.None if no split gains.
func (f *forest) findBestSplit(unprofitable []split) split {
	best := split{entry: grid.None, gain: minGain}
	undivided := slices.DeleteFunc(slices.Clone(f.suspectSets), func(set suspectSet) bool { return !f.isEnergizedAtOnce(set) })
	considerSplit := func(root int32, entry grid.SwitchIndex, supply grid.SegmentIndex) {
		n, gain := &f.nodes[root], f.estimateGain(root, entry, supply)
		for _, set := range undivided {
			isFirstInside := f.isInSubtree(set.segments[0], root)
			if slices.ContainsFunc(set.segments, func(index grid.SegmentIndex) bool { return f.isInSubtree(index, root) != isFirstInside }) {
				gain += forbiddenCost
			}
		}
		if gain > best.gain && f.canMove(n.entry) && f.canStartSection(entry) && !slices.Contains(unprofitable, split{segment: n.segment, entry: entry}) {
			best = split{n.segment, entry, gain}
		}
	}
	for i := range int32(len(f.nodes)) {
		n := &f.nodes[i]
		if f.sections[n.section].head != i {
			considerSplit(i, n.entry, f.nodes[n.parent].segment)
		}
		for _, e := range f.segments.get(n.segment).edges {
			feeder := f.getSupplyFeeder(f.getSegment(e.across), e.index)
			if f.switches.get(e.index).isClosed || feeder == grid.None {
				continue
			}
			sizeLimit := f.getSizeLimit(f.segments.get(n.segment).feeder, feeder, e.index)
			for root := i; root != grid.None && f.nodes[root].section == n.section; root = f.nodes[root].parent {
				if f.isInSubtree(e.across, root) || f.nodes[root].size >= sizeLimit {
					break
				}
				considerSplit(root, e.index, e.across)
			}
		}
	}
	return best
}

// estimateGain assumes that the sections below the two parts move in time with them.
func (f *forest) estimateGain(root int32, entry grid.SwitchIndex, supply grid.SegmentIndex) float64 {
	n := &f.nodes[root]
	s := &f.sections[n.section]
	head := &f.nodes[s.head]
	moved, movedCount, supplyTime := n.totals, float64(n.end-root), f.getSupplyTime(supply)
	gain := f.getUntestedCost(head.entry, &head.totals)
	if root != s.head {
		if f.switches.get(n.entry).wasClosed {
			moved.openTime, gain = max(moved.openTime, f.getOpenTime(n.entry)), gain-2*f.getOperationCost()
		}
		rest := head.totals
		rest.addPart(&moved, -1)
		rest.untestedCost -= f.getBypassCost(n.entry)
		saving := s.endTime - f.computeEndTime(head.entry, s.supplyTime, &rest)
		gain += saving*(float64(head.end-s.head)-movedCount) - f.getUntestedCost(head.entry, &rest)
		if f.isInSubtree(supply, s.head) {
			supplyTime -= saving
		}
	}
	f.work += 3
	return gain + (s.endTime-f.computeEndTime(entry, supplyTime, &moved))*movedCount - f.getUntestedCost(entry, &moved)
}

// joinSections tries to join each section to the one that supplies it, the deepest first. It reports whether that reduced the cost.
func (f *forest) joinSections(deadline int) (hasChanged bool) {
	for i := int32(len(f.nodes)) - 1; i >= 0 && f.hasWorkLeft(deadline); i-- {
		if f.switches.get(f.nodes[i].entry).startsSection && f.joinUpward(i, f.cost-minGain) {
			hasChanged = true
		}
	}
	return hasChanged
}

// joinUpward joins the section that starts at head to the one above it, and goes on toward
// a close with a line test. It keeps the result, and returns true, once the cost is below maxCost.
func (f *forest) joinUpward(head int32, maxCost float64) bool {
	n := f.nodes[head]
	w := f.switches.get(n.entry)
	if n.parent == grid.None || !w.wasClosed && !callOptional(f.CanCloseDead, n.entry) {
		return false
	}
	w.startsSection = false
	f.buildTrees()
	joined := f.sections[f.nodes[head].section].head
	if !f.closesDeadOntoSuspect(joined) && (f.cost < maxCost || !f.canTest(f.nodes[joined].entry) && f.joinUpward(joined, maxCost)) {
		return true
	}
	w.startsSection = true
	f.buildTrees()
	return false
}

// closesDeadOntoSuspect reports whether the section that starts at head has both a dead close and a segment that needs a line test.
func (f *forest) closesDeadOntoSuspect(head int32) bool {
	first := &f.nodes[head]
	hasDeadClose, hasSuspect := false, false
	for _, n := range f.nodes[head:first.end] {
		if n.section == first.section {
			hasDeadClose = hasDeadClose || n.segment != first.segment && !f.switches.get(n.entry).wasClosed
			hasSuspect = hasSuspect || f.segments.get(n.segment).untestedCost >= forbiddenCost
		}
	}
	return hasDeadClose && hasSuspect
}
