package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
)

// A passed test ends an interruption, and a failed one does not. So a retest reaches as many suspects as it may.

// retestEdge is a dead segment, and the switch through which a retest would reach it.
type retestEdge struct {
	segment grid.SegmentIndex
	entry   grid.SwitchIndex
}

// retestScope is what one retest may reach.
type retestScope struct {
	retestCandidate
	suspects []grid.SegmentIndex
	// retriesJoints permits joints that have failed to move.
	retriesJoints bool
	// refused lists the switches through which the test may not extend.
	refused []grid.SwitchIndex
}

// findRetestRegion returns, in breadth-first order, the dead segments that scope could test. A joint leads only
// toward suspects. A switch that has a line test leads nowhere, since it can test its far side with no interruption.
func (v *planView) findRetestRegion(scope retestScope) (region []retestEdge) {
	canTest := func(segment grid.SegmentIndex) bool {
		return v.contains(segment) && v.CanEnergize(segment) && !v.isSearchExhausted(scope.retestCandidate, segment)
	}
	staysClosed := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.Draft.MayBeClosed(sw) && (!v.MayTestLine(sw) || !v.CanOpen(sw)) && canTest(far) &&
			!slices.Contains(scope.refused, sw)
	}
	var joined []grid.SegmentIndex // One joint suffices for each closed section.
	tree := v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !v.isJoint(sw) {
			return staysClosed(sw, far)
		}
		if !canTest(far) || slices.Contains(joined, far) || slices.Contains(scope.refused, sw) ||
			v.Draft.HasDefect(sw, true) && (!scope.retriesJoints || !v.canRetryJoint(sw, far)) {
			return false
		}
		joined = append(joined, v.Walker.Walk(staysClosed, far).Segments...)
		return true
	}, scope.interrupted...)
	leadsToSuspect := map[grid.SegmentIndex]bool{}
	for index, segment := range slices.Backward(tree.Segments) {
		entry := tree.Parents[index]
		if entry == grid.None {
			break
		}
		if leadsToSuspect[segment] || slices.Contains(scope.suspects, segment) {
			leadsToSuspect[v.Model.Switches[entry].Across(segment)] = true
		} else if !v.Draft.MayBeClosed(entry) {
			continue
		}
		region = append(region, retestEdge{segment, entry})
	}
	slices.Reverse(region)
	return region
}

// retestSelection is a retest, the dead segments that it tests, and the opens that must enclose those first.
type retestSelection struct {
	release.Retest
	tested []grid.SegmentIndex
	opens  []grid.SwitchIndex
}

// selectRetest adds each segment of the region of scope in turn, unless the test would then be refused or would be
// certain to fail.
func (v *planView) selectRetest(scope retestScope, region []retestEdge) (selected retestSelection) {
	var entries []grid.SwitchIndex
	for len(region) > 0 {
		edge := region[0]
		if region = region[1:]; slices.Contains(selected.tested, edge.segment) {
			continue
		}
		extended := v.encloseRetest(scope.retestCandidate, append(entries, edge.entry))
		if slices.Contains(extended.tested, edge.segment) && len(extended.Joints) > 0 &&
			v.canRetest(extended.tested, scope.interrupted) &&
			v.releaser.CheckRetest(extended.Retest, extended.opens) == nil {
			selected, entries = extended, append(entries, edge.entry)
			continue
		}
		// Another joint may lead to the segments beyond.
		scope.refused = append(scope.refused, edge.entry)
		region = v.findRetestRegion(scope)
	}
	return selected
}

// encloseRetest returns the retest that reaches the dead segments behind entries, and those that no operable switch
// separates from them.
func (v *planView) encloseRetest(candidate retestCandidate, entries []grid.SwitchIndex) retestSelection {
	selected := retestSelection{Retest: release.Retest{Tester: candidate.tester}}
	reached := v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		switch {
		case sw == candidate.tester:
			return false
		case slices.Contains(entries, sw):
			return true
		case v.IsClosed(sw) && v.CanOpen(sw):
			selected.opens = append(selected.opens, sw)
			return false
		}
		return v.IsClosed(sw)
	}, candidate.interrupted...)
	selected.tested = reached.Segments[len(candidate.interrupted):]
	selected.Joints = slices.DeleteFunc(reached.Parents[len(candidate.interrupted):], v.IsClosed)
	return selected
}

// canRetest reports that the segments may be energized, and that no failed set proves that their test would fail.
func (v *planView) canRetest(tested, interrupted []grid.SegmentIndex) bool {
	reached := slices.Concat(tested, interrupted)
	isUnreached := func(segment grid.SegmentIndex) bool { return !slices.Contains(reached, segment) }
	// Admission decides on a lateral whose fuse has blown while its trunk is live. It lies outside the area.
	isForbidden := func(segment grid.SegmentIndex) bool {
		isBlown := v.Draft.IsDead(segment) && v.Draft.Laterals.Contains(segment) && slices.Contains(interrupted, segment)
		return !isBlown && !v.CanEnergize(segment)
	}
	return !slices.ContainsFunc(reached, isForbidden) &&
		!slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
			// Leaving out a member that has passed, and has lost its supply since, does not change the outcome.
			changesOutcome := func(segment grid.SegmentIndex) bool {
				return isUnreached(segment) && (!v.Draft.IsDead(segment) || !slices.Contains(set.Exonerated, segment))
			}
			return set.IsRepeatable() && !slices.ContainsFunc(set.Reached, changesOutcome) ||
				set.IsOpen() && len(set.Suspects) > 1 && !slices.ContainsFunc(set.Suspects, isUnreached)
		})
}
