package restore

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A switch with no line test never energizes a suspect of a failed test. Where no other switch
// reaches the suspects, a retest divides them from further upstream. journal/bugs/retests.md has the measurements.

const (
	// usualInterruptionCount is how often retests may interrupt one segment for the suspects of one incident, whatever
	// they achieve. One interruption finds a fault, and the next restores the suspects that it has cut off. Each
	// further one requires that the last has left fewer suspects. A repair report starts a new search.
	usualInterruptionCount = 2
	// After maxRetestsPerOutage retests have started for one segment, whatever they interrupted, the next ones are
	// paced.
	maxRetestsPerOutage = 8
)

// retestCandidate is a switch that can test dead segments, and the live segments that its open interrupts.
type retestCandidate struct {
	tester        grid.SwitchIndex
	interrupted   []grid.SegmentIndex
	customerCount int
	// repairedMS is the log time of the latest repair report in the area or among interrupted.
	repairedMS uint64
	// isLastInterruption reports that retests have already interrupted a segment of interrupted for the suspects, so
	// that the next should be the last.
	isLastInterruption bool
}

// retestSuspects starts retests, or adds to d the opens that they need, for the suspects that no step tests.
func (r *Restorer) retestSuspects(d *decision) {
	suspects, lastSuspects := r.listUntestedSuspects(d)
	if !r.retestSegments(d, suspects) && !r.retestSegments(d, lastSuspects) {
		r.transferToTester(d, suspects)
	}
}

// mayStartRetest reports that retestSuspects may have something to do. It changes only d, so that a worker makes the
// searches that find nothing, which are nearly all.
func (r *Restorer) mayStartRetest(d *decision) bool {
	if d.approvalFrom < len(d.steps) || d.bid != nil {
		return false
	}
	if r.Draft.HasUtilityAllowance() { // Each worker's admission would sum the load of the whole utility.
		return true
	}
	suspects, lastSuspects := r.listUntestedSuspects(d)
	for _, targets := range [...][]grid.SegmentIndex{suspects, lastSuspects} {
		isPending := false
		for _, selected := range r.iterateRetests(d, targets) {
			if isPending = true; selected != nil {
				return true
			}
		}
		if isPending {
			return false
		}
	}
	acceptTransfer := func(_, _ grid.SwitchIndex, _ release.Authority) bool { return true }
	suspect, _ := r.chooseTransferToTester(d, suspects, acceptTransfer)
	return suspect != grid.None
}

// listUntestedSuspects returns the segments of d that a retest may serve, and those that it serves only if there is no
// other.
func (r *Restorer) listUntestedSuspects(d *decision) (suspects, lastSuspects []grid.SegmentIndex) {
	for _, set := range d.failedSets {
		switch {
		case !set.IsOpen() || len(set.Awaited) > 0:
		case len(set.Suspects) > 1:
			suspects = append(suspects, set.Suspects...)
		// The last suspect is healthy only if the fault was temporary. It gets a retest only if the outage has had none.
		case findPace(r.termView, selectRetests, set.Suspects[0]).count == 0:
			lastSuspects = append(lastSuspects, set.Suspects[0])
		}
	}
	for index, segment := range d.area {
		if d.segments[index].verdict == estimate.Unproved || d.isRemainingSuspect(segment) {
			suspects = append(suspects, segment)
		}
	}
	return suspects, lastSuspects
}

// isRemainingSuspect reports a suspect that is probably healthy, since a known fault or a repair explains each of its tests, or they are unanswered.
func (v *planView) isRemainingSuspect(segment grid.SegmentIndex) bool {
	s := v.getSegment(segment)
	return s.verdict == estimate.Clear && s.needsLineTest && !s.holdsFault && !slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
		return (set.IsOpen() || len(set.Awaited) > 0) && slices.Contains(set.Suspects, segment)
	})
}

// startRetest paces the retests for one segment as transfers are paced, once there have been maxRetestsPerOutage.
func (r *Restorer) startRetest(candidate retestCandidate, selected retestSelection) {
	r.Counters["retest_started"]++
	r.releaser.StartSequence(statepb.Purpose_PURPOSE_RETEST, selected.ListSteps(),
		slices.Sorted(slices.Values(selected.tested)))
	for _, segment := range selected.tested {
		r.putPace(selectRetests, segment, r.getPace(findPace(r.termView, selectRetests, segment).count+1,
			maxRetestsPerOutage))
	}
	for _, segment := range candidate.interrupted {
		searches := r.Draft.Segment(segment).RetestInterruptions
		if slices.ContainsFunc(searches, candidate.precedesRepair) {
			r.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
				record.RetestInterruptions = slices.DeleteFunc(slices.Clone(searches), candidate.precedesRepair)
			})
		}
	}
}

func (c retestCandidate) precedesRepair(search *statepb.RetestInterruptions) bool {
	return search.ReleasedMs < c.repairedMS
}

// isSearchExhausted reports that candidate may not interrupt its customers again for the incident of target.
func (v *planView) isSearchExhausted(candidate retestCandidate, target grid.SegmentIndex) bool {
	count, latest := v.countInterruptions(candidate, target)
	return count >= usualInterruptionCount && !v.hasSearchProgressed(latest, target)
}

// hasSearchProgressed reports that the search for target has fewer suspects than at the interruption latest, or that a
// line test of target has failed since. No later test may reach all the segments of that one.
func (v *planView) hasSearchProgressed(latest *statepb.RetestInterruptions, target grid.SegmentIndex) bool {
	return v.releaser.CountSuspects(target) < latest.SuspectCount ||
		slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
			return !set.IsUnanswered && set.IsRepeatable() && set.Restricts(target) &&
				set.ReleasedAt > time.Duration(latest.ReleasedMs)*time.Millisecond
		})
}

// countInterruptions returns the highest interruption count among candidate.interrupted for the incident of target,
// and the record of the latest interruption, which is nil if count is 0.
func (v *planView) countInterruptions(
	candidate retestCandidate, target grid.SegmentIndex,
) (count uint32, latest *statepb.RetestInterruptions) {
	for _, segment := range candidate.interrupted {
		for _, search := range v.Draft.Segment(segment).RetestInterruptions {
			if search.Incident != v.Draft.Segment(target).Incident || candidate.precedesRepair(search) {
				continue
			}
			if count = max(count, search.Count); search.ReleasedMs >= latest.GetReleasedMs() {
				latest = search
			}
		}
	}
	return count, latest
}

// bordersStep reports that a step has been decided or logged for a switch of segment whose controller answers.
func (v *planView) bordersStep(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		_, isDecided := v.positions[sw]
		return isDecided || v.Draft.IsReserved(sw) && !v.Contacts.IsSilent(sw)
	})
}

// retestSegments tests as many of suspects as it can, in one retest for each tester. It reports whether a retest has
// started, or waits for other steps.
func (r *Restorer) retestSegments(d *decision, suspects []grid.SegmentIndex) (isPending bool) {
	for candidate, selected := range r.iterateRetests(d, suspects) {
		if isPending = true; selected == nil {
			continue
		}
		if len(selected.opens) == 0 {
			r.startRetest(candidate, *selected)
		}
		for _, sw := range selected.opens {
			d.addSteps(plan.Step{Switch: sw})
		}
		d.approvalFrom = len(d.steps)
		d.proposals = d.listProposals()
	}
	return isPending
}

// iterateRetests yields each tester that can test some of suspects with its retest, or with nil if that must wait for
// other steps. Joints that have failed to move come last.
func (r *Restorer) iterateRetests(
	d *decision, suspects []grid.SegmentIndex,
) iter.Seq2[retestCandidate, *retestSelection] {
	return func(yield func(retestCandidate, *retestSelection) bool) {
		d.allowsApproval, d.isAutomaticOnly = false, true
		candidates := d.listRetestCandidates(suspects)
		if len(candidates) == 0 {
			return
		}
		searched := d.listSearchedSegments()
		isBusy := func(edge retestEdge) bool {
			return d.bordersStep(edge.segment) || d.isAwaitingInterruption(edge.segment) ||
				slices.Contains(searched, edge.segment) || r.Now < findPace(r.termView, selectRetests, edge.segment).notBefore
		}
		isSuspect := func(segment grid.SegmentIndex) bool { return slices.Contains(suspects, segment) }
		for _, retriesJoints := range []bool{false, true} {
			for _, candidate := range candidates {
				// A retest that started before its region has settled would leave a part of it to another interruption.
				scope := retestScope{retestCandidate: candidate, suspects: suspects, retriesJoints: retriesJoints}
				region := d.findRetestRegion(scope)
				if slices.ContainsFunc(candidate.interrupted, d.bordersStep) || slices.ContainsFunc(region, isBusy) {
					if !yield(candidate, nil) {
						return
					}
				} else if selected := d.selectRetest(scope, region); slices.ContainsFunc(selected.tested, isSuspect) {
					if !yield(candidate, &selected) {
						return
					}
					searched = d.listSearchedSegments()
				}
			}
		}
	}
}

// listSearchedSegments returns the suspects of each failed set whose search goes on with no new interruption.
func (v *planView) listSearchedSegments() (searched []grid.SegmentIndex) {
	isInProgress := func(segment grid.SegmentIndex) bool {
		if !v.Draft.IsDead(segment) { // Its supply is about to clear it.
			roundTrip := v.Links.RoundTrip(v.Model.Segments[segment].Switches[0])
			return v.Now < v.Times[segment].ChangedBefore+v.Settings.GetMaxTripTime()+roundTrip
		}
		return v.getSegment(segment).awaitsEvidence || v.awaitsTestExtent(segment) ||
			slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
				_, isDecided := v.positions[sw]
				active, step := v.Draft.FindStep(sw)
				return isDecided || step != nil && !release.IsAwaitingApproval(active, step) && !v.Contacts.IsSilent(sw)
			})
	}
	for _, set := range v.failedSets {
		if slices.ContainsFunc(set.Suspects, isInProgress) {
			searched = append(searched, set.Suspects...)
		}
	}
	return searched
}

// listRetestCandidates returns the testers that supply a joint to one of suspects, or to a segment that no operable
// switch separates from one that needs a line test. They are in the order of compareRetestCandidates.
func (v *planView) listRetestCandidates(suspects []grid.SegmentIndex) (candidates []retestCandidate) {
	enclosed, _ := v.findEnclosure(slices.DeleteFunc(slices.Clone(suspects), func(segment grid.SegmentIndex) bool {
		return !v.getSegment(segment).needsLineTest || !v.CanEnergize(segment)
	}))
	for _, target := range slices.Concat(suspects, enclosed) {
		for _, joint := range v.Model.Segments[target].Switches {
			supply := v.Model.Switches[joint].Across(target)
			if v.Draft.IsDead(supply) || !v.isJoint(joint) {
				continue
			}
			for _, tester := range v.listTesters(supply) {
				if !slices.ContainsFunc(candidates, func(other retestCandidate) bool {
					return other.tester == tester
				}) {
					candidates = append(candidates, v.newRetestCandidate(tester, suspects))
				}
			}
		}
	}
	slices.SortStableFunc(candidates, compareRetestCandidates)
	return candidates
}

// compareRetestCandidates orders by ascending customerCount. Candidates with isLastInterruption follow, upstream
// testers first: those reach the joints of the downstream ones too, which saves an interruption.
func compareRetestCandidates(a, b retestCandidate) int {
	switch {
	case a.isLastInterruption && b.isLastInterruption:
		return cmp.Compare(len(b.interrupted), len(a.interrupted))
	case a.isLastInterruption:
		return 1
	case b.isLastInterruption:
		return -1
	}
	return cmp.Compare(a.customerCount, b.customerCount)
}

func (v *planView) newRetestCandidate(tester grid.SwitchIndex, suspects []grid.SegmentIndex) retestCandidate {
	candidate := retestCandidate{tester: tester, interrupted: v.FindInterrupted(tester)}
	for _, segment := range candidate.interrupted {
		candidate.customerCount += v.Model.Segments[segment].Customers
	}
	for _, segment := range slices.Concat(v.area, candidate.interrupted) {
		candidate.repairedMS = max(candidate.repairedMS, v.Draft.Segment(segment).RepairedMs)
	}
	candidate.isLastInterruption = slices.ContainsFunc(suspects, func(target grid.SegmentIndex) bool {
		count, _ := v.countInterruptions(candidate, target)
		return count >= usualInterruptionCount-1
	})
	return candidate
}

// isJoint reports an open switch with no line test that a retest may close dead.
func (v *planView) isJoint(sw grid.SwitchIndex) bool {
	return !v.MayTestLine(sw) && !v.Draft.MayBeClosed(sw) && v.CanClose(sw)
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
