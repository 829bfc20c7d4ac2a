package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No close may repeat a failed line test, wherever the silent switches stand. One that
// reaches the tested segments only through such a switch is often safe in both positions.

// repeatsFailedTest reports whether a close onto segments, the adjacent one first, may repeat a line test that failed.
func (l *Leader) repeatsFailedTest(segments []grid.SegmentIndex) bool {
	for _, segment := range segments {
		for _, test := range l.draft.FailedTestsOf(segment) {
			if len(test.Certain) > 0 && isSubset(test.Certain, state.ConvertIndexes[int32](segments)) && !l.entersThroughRepair(test, segments) {
				return true
			}
		}
	}
	return false
}

// entersThroughRepair reports that a close onto segments reaches those of test only through silent switches, behind which
// a segment has been repaired. If one of them is open, the close stops there. If all are closed, test reached the repaired fault.
func (l *Leader) entersThroughRepair(test *statepb.FailedTest, segments []grid.SegmentIndex) bool {
	tree := l.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.MayBeClosed(sw) && slices.Contains(segments, far)
	}, segments[0])
	path := l.walker.TracePath(tree, grid.SegmentIndex(test.Certain[0]))
	return slices.ContainsFunc(l.walkJoins(test, func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return slices.Contains(test.Certain, int32(far)) || slices.Contains(path, sw) && l.isSilent(sw) && !l.wasClosedAfter(sw, test)
	}), func(reached int32) bool { return l.isRepairedSince(grid.SegmentIndex(reached), test) })
}

// planRetests supplies, in view, the failed sets that cannot be divided, from a side that repeats no test.
func (l *Leader) planRetests(view *planView) {
	for _, segment := range view.area {
		if !view.excluded[segment] || !slices.ContainsFunc(l.draft.FailedTestsOf(segment), func(test *statepb.FailedTest) bool {
			return len(test.Certain) > 0 && test.Certain[0] == int32(segment) && len(test.Segments) > len(test.Certain)
		}) {
			continue
		}
		zone := l.walkWithin(view, view.area, grid.None, segment)
		targets := slices.DeleteFunc(slices.Clone(zone), func(entry grid.SegmentIndex) bool {
			return !l.repeatsFailedTest(l.walkWithin(view, zone, grid.None, entry))
		})
		if len(targets) == len(zone) {
			continue
		}
		view.testZone, view.excludedTargets = zone, targets
		result := l.runPlanner(view, plan.Options{})
		if view.addSteps(result.Steps...); result.Limited && len(result.Steps) == 0 {
			limited := *view
			view.limitedRetest = &limited
		}
	}
	view.testZone, view.excludedTargets = nil, nil
}

// isCertainlyTestedBeyond reports that a failed test reached segment, and may have stopped at its switch sw.
func (l *Leader) isCertainlyTestedBeyond(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(l.draft.FailedTestsOf(segment), func(test *statepb.FailedTest) bool {
		return slices.Contains(test.Certain, int32(segment)) && l.isSilent(sw) && !slices.Contains(test.Certain, int32(l.model.Switches[sw].Across(segment)))
	})
}

// repeatsUnreportedTest reports that segments, in breadth-first order, include all those of a close that has expired
// without a report and without energizing them. Nothing may prove its switch open, if its neighbours are silent too.
func (l *Leader) repeatsUnreportedTest(segments []grid.SegmentIndex) bool {
	for index, segment := range segments {
		for _, sw := range l.model.Segments[segment].Switches {
			pending := l.draft.Switch(sw).Pending
			if !pending.GetClose() || pending.Energizes[0] != int32(segment) || l.isUnderWay(sw) || !l.hasEnergizedNothing(pending) {
				continue
			}
			// A failed test left the switch open, so a close on its supply side does not get past it.
			if slices.Contains(segments[:index], l.model.Switches[sw].Across(segment)) {
				continue
			}
			if l.mayHaveFailedTest(sw, pending) && !slices.ContainsFunc(state.ConvertIndexes[grid.SegmentIndex](pending.Energizes), func(tested grid.SegmentIndex) bool {
				return !slices.Contains(segments, tested) || l.draft.Segment(tested).RepairedVersion > pending.Epoch
			}) {
				return true
			}
		}
	}
	return false
}
