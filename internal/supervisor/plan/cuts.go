package plan

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// cut is a closed switch whose opening would take load off an overloaded feeder or source.
type cut struct {
	index grid.SwitchIndex
	depth int32
	// rank is the highest rank of a segment that the switch supplies.
	rank float64
}

// The ranks of live segments. A candidate's rank is its mean priority, which is not negative.
const (
	unrelatedRank = -2 // not supplied through the element that is beyond its limit
	relatedRank   = -1
)

// subtree summarizes what a switch supplies.
type subtree struct {
	rank float64
	// hasLive reports a segment that must be supplied, and hasExit a switch that could still supply one.
	hasLive, hasExit bool
}

// branchOnCuts explores the ways to remove a violation. It orders the switches
// that may be opened, and finds the shortest prefix that is beyond the limits
// with all the others open. Some switch of that prefix must open, so each branch
// opens one and keeps the earlier ones closed. The order puts dead segments with
// high priority first, so the first branch is the greedy pickup, and live load
// moves only where a pickup needs the room.
func (p *Planner) branchOnCuts(loaded grid.FeederIndex, v verdict) {
	start := len(p.cuts)
	feeders := []grid.FeederIndex{loaded}
	if v.isUtilityWide {
		feeders = p.listPickupFeeders(loaded)
	} else if v.isSourceWide {
		feeders = p.model.Sources[p.model.Feeders[loaded].Source].Feeders
	}
	for _, feeder := range feeders {
		if head := p.findChild(p.model.Feeders[feeder].Breaker); head != grid.None {
			p.collectCuts(head, 0, v.segment, p.model.Segments[v.segment].Source != grid.None)
		}
	}
	cuts := p.cuts[start:]
	slices.SortFunc(cuts, func(a, b cut) int {
		if a.rank != b.rank {
			return cmp.Compare(b.rank, a.rank)
		}
		return cmp.Or(cmp.Compare(a.depth, b.depth), cmp.Compare(a.index, b.index))
	})
	cuts = cuts[:p.findInfeasiblePrefix(loaded, v, cuts)]
	for _, c := range cuts {
		p.switches.get(c.index).isFixed = true
	}
	for i := len(cuts) - 1; i >= 0; i-- {
		w := p.switches.get(cuts[i].index)
		transfersLeft := p.transfersLeft
		if w.isLive {
			p.transfersLeft--
		}
		if !p.shouldStop() {
			p.applyMove(cuts[i].index)
			p.searchBranch(loaded)
			p.undoMoves(len(p.trail) - 1)
		}
		p.transfersLeft, w.isFixed = transfersLeft, false
	}
	p.cuts = p.cuts[:start]
}

// collectCuts appends the switches that may be opened in the tree that starts at index.
func (p *Planner) collectCuts(index grid.SegmentIndex, depth int32, violated grid.SegmentIndex, isRelated bool) subtree {
	s := p.segments.get(index)
	isRelated = isRelated || index == violated
	tree := subtree{rank: unrelatedRank, hasLive: s.class == liveSegment}
	switch {
	case s.interruptionCount > 0:
		tree.rank = math.Inf(1)
	case !tree.hasLive:
		tree.rank = float64(s.weight) / max(p.model.Segments[index].KW, 1e-3)
	case isRelated:
		tree.rank = relatedRank
	}
	p.work += 3
	for _, e := range s.edges {
		if e.index == s.parent {
			continue
		}
		if p.switches.get(e.index).isClosed {
			child := p.collectCuts(e.across, depth+1, violated, isRelated)
			tree = subtree{max(tree.rank, child.rank), tree.hasLive || child.hasLive, tree.hasExit || child.hasExit}
		} else if p.options.MoveLiveLoad && !tree.hasExit {
			tree.hasExit = p.isClosable(e.index) && p.getSegment(e.across).class != unusableSegment
		}
	}
	w := p.switches.get(s.parent)
	switch {
	case w.isFixed || (tree.hasLive && !tree.hasExit):
	case w.isLive && p.transfersLeft == 0:
		p.needsMoreTransfers = true
	case p.canMove(s.parent) && (!w.isLive || p.canInterrupt(index)):
		p.cuts = append(p.cuts, cut{s.parent, depth, tree.rank})
	}
	return tree
}

// canInterrupt reports whether the View permits interrupting every live segment in the tree that starts at index.
func (p *Planner) canInterrupt(index grid.SegmentIndex) bool {
	s := p.segments.get(index)
	if s.class == liveSegment && !p.view.CanEnergize(index) {
		return false
	}
	p.work++
	for _, e := range s.edges {
		if e.index != s.parent && p.switches.get(e.index).isClosed && !p.canInterrupt(e.across) {
			return false
		}
	}
	return true
}

// findInfeasiblePrefix returns the smallest count such that the state is beyond
// a limit with only the first count cuts closed. A limit that is wider than
// violation does not count, since cuts lacks its other feeders.
func (p *Planner) findInfeasiblePrefix(loaded grid.FeederIndex, violation verdict, cuts []cut) int {
	closedCount := len(cuts)
	setClosedCount := func(count int) {
		// In these orders each segment is attached or detached once.
		for _, c := range cuts[min(count, closedCount):closedCount] {
			p.setOpen(c.index)
		}
		for i := count - 1; i >= closedCount; i-- {
			p.setClosed(cuts[i].index)
		}
		closedCount = count
	}
	low, high := 0, len(cuts)
	for low < high {
		middle := (low + high) / 2
		setClosedCount(middle)
		if v := p.evaluateFeeder(loaded); v.isFeasible || v.isSourceWide && !violation.isSourceWide ||
			v.isUtilityWide && !violation.isUtilityWide {
			low = middle + 1
		} else {
			high = middle
		}
	}
	setClosedCount(len(cuts))
	return low
}
