package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// retest is a line test from upstream, after a dead close.
type retest struct {
	attempt
	// transfer gives the positions of the open and the close that first move live load to the tester's feeder, if any.
	transfer map[grid.SwitchIndex]bool
}

// findTesterAfterTransfer is findTesterUpstream for a transfer of the live section at which the present path begins.
func (s *safeSearch) findTesterAfterTransfer(closer int) (retest, bool) {
	start := s.model.Switches[s.pathSwitches[0]].Across(s.findTarget(s.pathSwitches[0]))
	isClosed := func(index grid.SwitchIndex) bool { return s.switches[index].closed }
	first := start
	for _, opened := range s.listSupplyPath(start) {
		moved := s.buildTree(opened, first, isClosed)
		if first = s.model.Switches[opened].Across(first); !s.isOperable(opened) || !s.mayInterrupt(moved.segments) {
			continue
		}
		for _, segment := range moved.segments {
			for _, tie := range s.model.Segments[segment].Switches {
				if found, isFound := s.findTesterThrough(moved, tie, segment, start, closer); isFound {
					return found, true
				}
			}
		}
	}
	return retest{}, false
}

// mayInterrupt reports that no tag, order or mode keeps automation from interrupting live segments.
func (s *safeSearch) mayInterrupt(segments []grid.SegmentIndex) bool {
	return !slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		s.watchers.subscribeWithPositions(s.subscription, segment)
		return s.isTagged(segment) || s.segments[segment].openOrderCount > 0 ||
			s.timeline.operations.notRestored[s.model.Segments[segment].Feeder].contains(s.now)
	})
}

// findTesterThrough returns the nearest tester of start once tie, at the member side, supplies moved.
// It returns false if there is none, or if the present path would then break a limit.
func (s *safeSearch) findTesterThrough(
	moved *tree, tie grid.SwitchIndex, side, start grid.SegmentIndex, closer int,
) (retest, bool) {
	far := s.model.Switches[tie].Across(side)
	if s.switches[tie].closed || !s.isOperable(tie) || s.isHeld(s.switches[tie].hold) || !s.segments[far].live ||
		moved.contains(far) || s.isSuppliedThroughTag(far) {
		return retest{}, false
	}
	reversed := s.buildTree(tie, side, moved.crosses)
	path := append(reversed.listPath(start), s.listSupplyPath(far)...)
	feeder := s.model.Switches[path[len(path)-1]].Heads
	if s.timeline.operations.notSupplying[feeder].contains(s.now) {
		return retest{}, false
	}
	target := start
	for _, tester := range path {
		if !s.hasLineTest[tester] || !s.isOperable(tester) {
			target = s.model.Switches[tester].Across(target)
			continue
		}
		found := retest{attempt{index: tester, target: target, isTest: true},
			map[grid.SwitchIndex]bool{moved.root: false, tie: true}}
		transferred := *s.pathSearch
		transferred.feeder, transferred.transfer = feeder, found.transfer
		return found, s.mayInterrupt(s.listInterrupted(found)) && transferred.isRetestWithinLimits(found, closer)
	}
	return retest{}, false
}

// listInterrupted returns the live segments that the open of the tester interrupts.
func (r *replay) listInterrupted(test retest) []grid.SegmentIndex {
	return r.buildTree(test.index, test.target, func(index grid.SwitchIndex) bool {
		return r.isClosedIn(&variant{positions: test.transfer}, index)
	}).segments
}
