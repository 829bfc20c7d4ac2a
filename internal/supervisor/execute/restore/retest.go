package restore

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A switch with no line test never energizes a suspect of a failed test. Where no other switch
// reaches the suspects, a retest divides them from further upstream. journal/retests.md has the measurements.

// maxRetestsPerOutage is enough to divide a failed set, and bounds the interruptions if retests keep failing.
const maxRetestsPerOutage = 8

// retestCandidate is a retest whose joint leads to the suspect target, and the live segments that it interrupts.
type retestCandidate struct {
	release.Retest
	target        grid.SegmentIndex
	interrupted   []grid.SegmentIndex
	customerCount int
}

// retestSuspects starts a retest, or adds to d the opens that one needs, for each failed set
// that no step divides, and for the unproved segments that no step tests.
func (r *Restorer) retestSuspects(d *decision) {
	if d.approvalFrom < len(d.steps) {
		return
	}
	isBusy := func(segment grid.SegmentIndex) bool {
		return d.bordersStep(segment) || d.isAwaitingInterruption(segment) || r.Now < r.findPace(selectRetests, segment).notBefore
	}
	for _, set := range d.failedSets {
		// The last suspect is healthy only if the fault was temporary. It gets a retest only if the outage has had none.
		if set.IsOpen() && (len(set.Suspects) > 1 || r.findPace(selectRetests, set.Suspects[0]).count == 0) &&
			len(set.Awaited) == 0 && !slices.ContainsFunc(set.Suspects, isBusy) {
			r.retestSegments(d, set.Suspects, max(1, len(set.Suspects)/2))
		}
	}
	var unproved []grid.SegmentIndex
	for index, segment := range d.area {
		if (d.segments[index].verdict == estimate.Unproved || d.isRemainingSuspect(segment)) && !isBusy(segment) {
			unproved = append(unproved, segment)
		}
	}
	r.retestSegments(d, unproved, len(unproved))
}

// isRemainingSuspect reports a suspect that is probably healthy, since a known fault or a repair explains each of its tests, or they are unanswered.
func (v *planView) isRemainingSuspect(segment grid.SegmentIndex) bool {
	s := v.getSegment(segment)
	return s.verdict == estimate.Clear && s.needsLineTest && !s.holdsFault && !slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
		return (set.IsOpen() || len(set.Awaited) > 0) && slices.Contains(set.Suspects, segment)
	})
}

// startRetest paces the retests for one segment as transfers are paced, once there have been maxRetestsPerOutage.
func (r *Restorer) startRetest(retest release.Retest, suspects []grid.SegmentIndex) {
	r.Counters["retest_started"]++
	r.releaser.StartSequence(statepb.Purpose_PURPOSE_RETEST, retest.ListSteps(), slices.Sorted(slices.Values(suspects)))
	for _, segment := range suspects {
		r.putPace(selectRetests, segment, r.getPace(r.findPace(selectRetests, segment).count+1, maxRetestsPerOutage))
	}
}

// bordersStep reports that a step has been decided or logged for a switch of segment whose controller answers.
func (v *planView) bordersStep(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		_, isDecided := v.positions[sw]
		return isDecided || v.Draft.IsReserved(sw) && !v.Contacts.IsSilent(sw)
	})
}

// retestSegments tests up to maxCount of suspects or, if those cannot be tested together, one.
func (r *Restorer) retestSegments(d *decision, suspects []grid.SegmentIndex, maxCount int) {
	d.allowsApproval, d.isAutomaticOnly = false, true
	for _, candidate := range d.listRetestCandidates(suspects) {
		for _, suspectCount := range slices.Compact([]int{maxCount, 1}) {
			tested, opens := d.selectTested(suspects, candidate.target, suspectCount)
			if !d.canRetest(tested, candidate.interrupted) || d.releaser.CheckRetest(candidate.Retest, opens) != nil {
				continue
			}
			if len(opens) == 0 {
				r.startRetest(candidate.Retest, suspects)
			}
			for _, sw := range opens {
				d.addSteps(plan.Step{Switch: sw})
			}
			d.approvalFrom = len(d.steps)
			d.proposals = d.listProposals()
			return
		}
	}
}

// listRetestCandidates returns the retests that reach one of suspects, by ascending number of interrupted customers. Those with a defective joint come last.
func (v *planView) listRetestCandidates(suspects []grid.SegmentIndex) (candidates []retestCandidate) {
	for _, target := range suspects {
		for _, joint := range v.Model.Segments[target].Switches {
			supply := v.Model.Switches[joint].Across(target)
			if v.Draft.IsDead(supply) || v.MayTestLine(joint) || v.Draft.MayBeClosed(joint) || !v.CanClose(joint) ||
				v.Draft.HasDefect(joint, true) && !v.canRetryJoint(joint, target) {
				continue
			}
			for _, tester := range v.listTesters(supply) {
				candidate := retestCandidate{Retest: release.Retest{Tester: tester, Joint: joint}, target: target, interrupted: v.FindInterrupted(tester)}
				for _, segment := range candidate.interrupted {
					candidate.customerCount += v.Model.Segments[segment].Customers
				}
				if !slices.ContainsFunc(candidate.interrupted, v.bordersStep) {
					candidates = append(candidates, candidate)
				}
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b retestCandidate) int { return cmp.Compare(a.customerCount, b.customerCount) })
	hasDefect := func(candidate retestCandidate) bool { return v.Draft.HasDefect(candidate.Joint, true) }
	working := slices.DeleteFunc(slices.Clone(candidates), hasDefect)
	return append(working, slices.DeleteFunc(candidates, func(candidate retestCandidate) bool { return !hasDefect(candidate) })...)
}

// canRetryJoint reports that a retest of target may rely on a joint that has failed to move. Only the first of an outage may, since it can interrupt customers in vain.
func (v *planView) canRetryJoint(joint grid.SwitchIndex, target grid.SegmentIndex) bool {
	record := v.Draft.Segment(target)
	return record.Retests.GetIncident() != record.Incident && v.Now >= v.releaser.GetRetryTime(joint)
}

// listTesters returns the switches that can interrupt a live segment and report a line test, up to the nearest whose test the model confirms.
func (v *planView) listTesters(segment grid.SegmentIndex) (testers []grid.SwitchIndex) {
	for _, sw := range v.Walker.FindSupplyPath(v.Draft.IsClosed, segment) {
		if v.MayTestLine(sw) && v.CanOpenUnderLoad(sw) {
			if testers = append(testers, sw); v.Links.HasLineTest(sw) {
				break
			}
		}
	}
	return testers
}

// selectTested returns up to suspectCount suspects that closed switches join to target, with
// the segments that no operable switch separates from them, and the opens that enclose them.
func (v *planView) selectTested(suspects []grid.SegmentIndex, target grid.SegmentIndex, suspectCount int) (tested []grid.SegmentIndex, opens []grid.SwitchIndex) {
	tested = v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !v.IsClosed(sw) {
			return false
		}
		if v.CanOpen(sw) && (suspectCount <= 1 || !slices.Contains(suspects, far) || !v.CanEnergize(far)) {
			opens = append(opens, sw)
			return false
		}
		suspectCount--
		return true
	}, target).Segments
	return tested, opens
}

// canRetest reports that the segments may be energized, and that no failed set proves that their test would fail.
func (v *planView) canRetest(tested, interrupted []grid.SegmentIndex) bool {
	reached := slices.Concat(tested, interrupted)
	isUnreached := func(segment grid.SegmentIndex) bool { return !slices.Contains(reached, segment) }
	return !slices.ContainsFunc(reached, func(segment grid.SegmentIndex) bool { return !v.CanEnergize(segment) }) &&
		!slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
			// Leaving out a member that has passed, and has lost its supply since, does not change the outcome.
			changesOutcome := func(segment grid.SegmentIndex) bool {
				return isUnreached(segment) && (!v.Draft.IsDead(segment) || !slices.Contains(set.Exonerated, segment))
			}
			return set.IsRepeatable() && !slices.ContainsFunc(set.Reached, changesOutcome) || set.IsOpen() && len(set.Suspects) > 1 && !slices.ContainsFunc(set.Suspects, isUnreached)
		})
}

// reopenJoints opens each switch with no line test that divides the suspects of a failed set into those that were suspect
// before it, and the others. After a failed retest, the interrupted customers then get their supply back in one close.
func (v *planView) reopenJoints() {
	for _, set := range v.failedSets {
		if !set.IsOpen() {
			continue
		}
		for _, segment := range set.Suspects {
			for _, sw := range v.Model.Segments[segment].Switches {
				far := v.Model.Switches[sw].Across(segment)
				if !v.MayTestLine(sw) && slices.Contains(set.Suspects, far) &&
					v.wasSuspectBefore(segment, set) && !v.wasSuspectBefore(far, set) && v.IsClosed(sw) && v.CanOpen(sw) {
					v.addSteps(plan.Step{Switch: sw})
				}
			}
		}
	}
}

// wasSuspectBefore reports a reason, other than the set later, to expect a fault in segment.
func (v *planView) wasSuspectBefore(segment grid.SegmentIndex, later *estimate.FailedSet) bool {
	return v.getSegment(segment).verdict == estimate.Unproved || v.estimate.HasHadBriefSupply(segment) || slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
		return set.ID < later.ID && slices.Contains(set.Suspects, segment)
	})
}
