package restore

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/planted"
)

// planView is the state for which one dead area is planned: released commands and
// all other plans count as done, which is how a logged plan reserves capacity.
type planView struct {
	term.LoadView
	termServices
	releaser *release.Releaser
	estimate *estimate.Estimate
	// area is sorted, and segments has an element for each of its members.
	area     []grid.SegmentIndex
	segments []segmentView
	// failedSets are the area's sets that a close could repeat.
	failedSets []*estimate.FailedSet
	// faultsPerSecond is the rate at which one segment is expected to fail.
	faultsPerSecond float64
	recentFaults    faultHistory
	reservations    utilityReservations
	// backupAt is when the next backup open is due, or 0.
	backupAt, returnDeadline time.Duration
	// ownPlans are the area's restoration plans, whose waiting steps are decided anew.
	ownPlans []uint64
	// steps are those decided so far, and positions their targets.
	steps     []plan.Step
	positions map[grid.SwitchIndex]bool
	// refused lists the switches whose planned closes the estimator has refused.
	refused []grid.SwitchIndex
	// refusedTesters lists those whose refused close counted on a line test that the model denies. They may still close as switches with none.
	refusedTesters []grid.SwitchIndex
	// postponed lists the stuck switches that the present run of the planner may not move.
	postponed []grid.SwitchIndex
	// allowsApproval admits closes that touch a feeder in advisory mode.
	allowsApproval bool
	// isAutomaticOnly leaves the feeders in advisory mode as they stand, since their steps may never be approved.
	isAutomaticOnly bool
	// avoidsStuck leaves out the closes that only retry a stuck mechanism.
	avoidsStuck bool
	// ignoresOrders omits the load that open switching orders reserve.
	ignoresOrders bool
	// ignoresMarks takes every open mark as proved.
	ignoresMarks bool
	// avoidsTies permits only closes that restore the normal supply.
	avoidsTies bool
	// avoidsShots permits no close that leaves a recloser unblocked, and hasAvoidedShots means that it has refused one.
	avoidsShots, hasAvoidedShots bool
	// usesLastSupplies plans as if each segment had one supply left with no line test.
	usesLastSupplies bool
	// keepsCuts permits no open that is not logged already.
	keepsCuts bool
	// keepsCloses permits no close of a switch that has no logged step.
	keepsCloses bool
	// keepsStuckClosed counts a stuck switch as closed until a retry has opened it.
	keepsStuckClosed bool
	// maxRelation is the highest of the segments that may be energized.
	maxRelation faultRelation

	// workLimit is plan.Options.WorkLimit.
	workLimit             int
	work, plannerRunCount int
}

// segmentView is what the estimate allows for one segment of the area.
type segmentView struct {
	verdict estimate.Verdict
	// lostAfter is the new value of term.SegmentTimes.LostAfter.
	lostAfter time.Duration
	// holdsFault means that it is, or lies in, the zone of a known fault.
	holdsFault, needsLineTest, isExcluded bool
	// awaitsEvidence means that it is excluded only until the reports of its closed region have arrived.
	awaitsEvidence bool
	relation       faultRelation
	// bordersUntestedSwitch means that a switch with no line test could energize its dead section.
	bordersUntestedSwitch bool
}

func (r *Restorer) newPlanView(area []grid.SegmentIndex) *planView {
	v := &planView{
		LoadView: r.NewLoadView(r.Now), termServices: r.termServices, releaser: r.releaser, estimate: r.NewEstimate(),
		area:     area,
		segments: make([]segmentView, len(area)), positions: map[grid.SwitchIndex]bool{},
		faultsPerSecond: r.faultRate.getPerSegment(r.termView), recentFaults: r.recentFaults,
	}
	for index, segment := range area {
		v.segments[index] = v.readSegment(segment)
		v.segments[index].lostAfter = v.BoundLossTime(v.estimate, segment)
		for _, id := range v.Draft.PlansServing(segment) {
			if v.Draft.ActivePlan(id).Purpose == statepb.Purpose_PURPOSE_RESTORATION && !slices.Contains(v.ownPlans, id) {
				v.ownPlans = append(v.ownPlans, id)
			}
		}
	}
	v.GetLossTime, v.reservations = v.getLossTime, r.reservations
	slices.Sort(v.ownPlans)
	v.returnDeadline = v.findReturnDeadline()
	v.markUntestedSections()
	v.excludeUnsettled()
	return v
}

func (v *planView) readSegment(segment grid.SegmentIndex) segmentView {
	verdict := v.estimate.GetVerdict(segment)
	for _, set := range v.estimate.ListFailedSets(segment) {
		if !set.IsVoid && !slices.Contains(v.failedSets, set) {
			v.failedSets = append(v.failedSets, set)
		}
	}
	return segmentView{verdict: verdict, holdsFault: verdict >= estimate.InZone || v.estimate.HasFailedAlone(segment),
		needsLineTest: v.estimate.NeedsLineTest(segment) || v.findUnblockable(segment) != grid.None}
}

func (v *planView) getLossTime(segment grid.SegmentIndex) time.Duration {
	if index, isInArea := slices.BinarySearch(v.area, segment); isInArea {
		return v.segments[index].lostAfter
	}
	return v.Times[segment].LostAfter
}

func (v *planView) contains(segment grid.SegmentIndex) bool {
	_, isInArea := slices.BinarySearch(v.area, segment)
	return isInArea
}

// listOuterSwitches returns the switches of segment outside the ordinary laterals. Only those can have a controller.
func (v *planView) listOuterSwitches(segment grid.SegmentIndex) []grid.SwitchIndex {
	return v.Draft.Laterals.ListOuterSwitches(v.Model, segment)
}

// joinsDead reports that sw counts as closed, and leads to the dead segment far. It excludes the unverified switches
// at which state.ListOutageSegments has ended the area, since those may join the whole utility.
func (v *planView) joinsDead(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	return v.Draft.IsDead(far) && v.IsClosed(sw) &&
		(!v.Draft.Switch(sw).Unverified || v.Draft.IsClosed(sw) || v.contains(far))
}

// getSegment returns the view of a segment. Changes to that of one outside the area are discarded.
func (v *planView) getSegment(segment grid.SegmentIndex) *segmentView {
	if index, isInArea := slices.BinarySearch(v.area, segment); isInArea {
		return &v.segments[index]
	}
	return &segmentView{isExcluded: true, holdsFault: v.Draft.HoldsKnownFault(segment)}
}

// isUnsettled reports that awaited indications keep segment from being energized in the best way.
func (v *planView) isUnsettled(segment grid.SegmentIndex) bool {
	s := v.getSegment(segment)
	return !s.holdsFault && (s.verdict == estimate.Pending && len(v.estimate.ListMissingReports(segment)) > 0 || s.verdict == estimate.Provisional && s.bordersUntestedSwitch)
}

// markUntestedSections sets bordersUntestedSwitch.
func (v *planView) markUntestedSections() {
	seeds := slices.DeleteFunc(slices.Clone(v.area), func(segment grid.SegmentIndex) bool {
		return !slices.ContainsFunc(v.listOuterSwitches(segment), func(sw grid.SwitchIndex) bool {
			return v.Model.Switches[sw].Remote && !v.Links.HasLineTest(sw)
		})
	})
	for _, segment := range v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.Draft.IsClosed(sw) && v.Draft.IsDead(far)
	}, seeds...).Segments {
		v.getSegment(segment).bordersUntestedSwitch = true
	}
}

// excludeUnsettled keeps out of the plan each closed region whose evidence is still
// arriving. Planning around the gap would cost operations and a second close.
func (v *planView) excludeUnsettled() {
	var unsettled []grid.SegmentIndex
	for index, segment := range v.area {
		unexplained := v.findUnexplainedSwitch(segment)
		v.segments[index].isExcluded = unexplained != grid.None
		// No report ends the doubt about a switch in its dead time.
		awaitsPosition := unexplained != grid.None && !v.Contacts.IsSilent(unexplained) && !v.Draft.MayReclose(unexplained)
		if v.isUnsettled(segment) || v.awaitsSourceDelay(segment) || v.awaitsReturn(segment) ||
			v.awaitsTestExtent(segment) || awaitsPosition ||
			len(v.listUncheckedWitnesses(segment)) > 0 {
			unsettled = append(unsettled, segment)
		}
	}
	for _, segment := range v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.joinsDead(sw, far) && !v.getSegment(far).holdsFault
	}, unsettled...).Segments {
		s := v.getSegment(segment)
		s.awaitsEvidence, s.isExcluded = !s.isExcluded, true
	}
}

// awaitsTestExtent reports a suspect beside a switch with no line test, of a failed test whose extent polls have yet to establish.
// A close now would have to test too few of the suspects, and each later retest would interrupt their customers.
func (v *planView) awaitsTestExtent(segment grid.SegmentIndex) bool {
	return v.getSegment(segment).bordersUntestedSwitch && slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool {
		return !set.IsUnanswered && len(set.Awaited) > 0 && slices.Contains(set.Suspects, segment)
	})
}

// listUncheckedWitnesses returns the controllers in contact that could still rule out a lost tag on segment.
func (v *planView) listUncheckedWitnesses(segment grid.SegmentIndex) []grid.SwitchIndex {
	if v.IsTagLossExcluded(segment, v.Contacts.IsWitnessChecked) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.Model.Segments[segment].Switches), func(sw grid.SwitchIndex) bool {
		return v.Contacts.IsSilent(sw) || v.Contacts.IsWitnessChecked(sw)
	})
}

// findUnexplainedSwitch returns a switch that may join a dead segment to a live
// one, with no close in progress to explain that, or grid.None.
func (v *planView) findUnexplainedSwitch(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, sw := range v.Model.Segments[segment].Switches {
		if v.isUnexplained(sw) {
			if isClosed, _ := v.getReservedPosition(sw); !isClosed && !v.releaser.IsCancelled(sw) {
				return sw
			}
		}
	}
	return grid.None
}

func (v *planView) isUnexplained(sw grid.SwitchIndex) bool {
	segments := v.Model.Switches[sw].Segments
	if planted.IsActive(planted.InDoubtAsOpen) && !v.Draft.IsClosed(sw) {
		return false
	}
	return v.Draft.MayBeClosed(sw) &&
		v.Draft.LacksVoltage(segments[grid.From]) != v.Draft.LacksVoltage(segments[grid.To]) && !v.awaitsVoltage(sw)
}

// awaitsVoltage reports a commanded close so recent that sw may have yet to sense the voltage that it supplies. Its load still counts.
func (v *planView) awaitsVoltage(sw grid.SwitchIndex) bool {
	observation := v.Draft.Observation(sw)
	if len(observation.Events) == 0 || !v.Draft.IsClosed(sw) || v.Contacts.IsSilent(sw) {
		return false
	}
	last, sides := &observation.Events[len(observation.Events)-1], v.Model.Switches[sw].Segments
	return last.Closed && last.Epoch != 0 && observation.CompleteUntil-last.Time <= v.Settings.SenseTime &&
		last.Live == [2]bool{!v.Draft.IsDead(sides[grid.From]), !v.Draft.IsDead(sides[grid.To])}
}

// getReservedPosition returns the target of a step that this view may not change.
func (v *planView) getReservedPosition(sw grid.SwitchIndex) (isClosed, isReserved bool) {
	active, step := v.Draft.FindStep(sw)
	switch {
	case step == nil || v.Contacts.IsSilent(sw):
		return false, false
	case v.releaser.IsCancelled(sw):
		return false, true
	case slices.Contains(v.ownPlans, active.Id):
		return step.Close, step.State == statepb.StepState_STEP_STATE_RELEASED
	// A close that waits for an approval reserves capacity only against others that do.
	case !v.allowsApproval && step.Close && release.IsAwaitingApproval(active, step):
		return false, true
	}
	return step.Close, !planted.IsActive(planted.NoReservation)
}

// IsClosed implements plan.View.
func (v *planView) IsClosed(sw grid.SwitchIndex) bool {
	// No close is planned on a retry of the open.
	if v.keepsStuckClosed && v.Draft.Switch(sw).Stuck && v.Draft.IsClosed(sw) {
		return !v.isUnexplained(sw)
	}
	if isClosed, isDecided := v.positions[sw]; isDecided && !v.isFrozen(sw) {
		return isClosed
	}
	if !v.Draft.IsReserved(sw) && !v.Draft.IsInDoubt(sw) || v.avoidsStuck && v.Draft.Switch(sw).Stuck {
		return v.Draft.IsClosed(sw) && !v.isUnexplained(sw)
	}
	if isClosed, isReserved := v.getReservedPosition(sw); isReserved {
		return isClosed
	}
	if planted.IsActive(planted.InDoubtAsOpen) {
		return v.Draft.IsClosed(sw) && !v.isUnexplained(sw)
	}
	// An unverified tie between two live feeders is planned as open; admission waits for the proof.
	return (v.Draft.IsClosed(sw) || v.Draft.Switch(sw).Pending.GetClose() || v.Draft.IsInDoubt(sw) && v.IsDeadSwitch(sw) && v.Contacts.IsSilent(sw)) && !v.isUnexplained(sw)
}

// isFrozen reports a switch that the present pass may neither move nor count as moved.
func (v *planView) isFrozen(sw grid.SwitchIndex) bool {
	return v.isAutomaticOnly && v.touchesAdvisoryFeeder(sw)
}

func (v *planView) isAvailable(sw grid.SwitchIndex) bool {
	_, isReserved := v.getReservedPosition(sw)
	return !isReserved && v.Draft.Switch(sw).Pending == nil && v.releaser.IsOperable(sw) && !slices.Contains(v.postponed, sw)
}

// isOpening reports an open of the area's own plans that is under way. A plan may count on closing
// that switch after the read-back. It would otherwise route around each cut, with further cuts.
func (v *planView) isOpening(sw grid.SwitchIndex) bool {
	pending := v.Draft.Switch(sw).Pending
	return pending != nil && !pending.Close && slices.Contains(v.ownPlans, pending.Plan) && v.releaser.IsOperable(sw) && !v.Draft.Switch(sw).Stuck
}

// GetRecloseFactor implements plan.View.
func (v *planView) GetRecloseFactor(sw grid.SwitchIndex) float64 { return v.GetReservedFactor(sw) }

// CanOpen implements plan.View.
func (v *planView) CanOpen(sw grid.SwitchIndex) bool {
	segments := v.Model.Switches[sw].Segments
	if v.Draft.SwitchMode(sw) == state.Advisory && (v.Draft.Segment(segments[grid.From]).Held || v.Draft.Segment(segments[grid.To]).Held) {
		return false // An operator rejected the plan, its opens included.
	}
	if v.isKeptByReclosing(sw) {
		return false
	}
	_, isDecided := v.positions[sw]
	return !isDecided && (!v.keepsCuts || v.Draft.IsReserved(sw)) && !v.isFrozen(sw) && v.IsDeadSwitch(sw) && v.isAvailable(sw) && v.Draft.SwitchMode(sw) <= state.Advisory
}

// CanOpenUnderLoad implements plan.View.
func (v *planView) CanOpenUnderLoad(sw grid.SwitchIndex) bool {
	segments := v.Model.Switches[sw].Segments
	return !v.Draft.IsDead(segments[grid.From]) && !v.Draft.IsDead(segments[grid.To]) &&
		v.isAvailable(sw) && !v.Draft.Switch(sw).Stuck && v.Draft.SwitchMode(sw) == state.Automatic &&
		len(v.listSupplyModes(sw)) == 0 &&
		!v.HasTaggedSupply(v.IsClosed, sw)
}

// CanClose implements plan.View.
func (v *planView) CanClose(sw grid.SwitchIndex) bool {
	record := v.Draft.Switch(sw)
	if v.Draft.HasDefect(sw, true) && len(v.listDeadSides(sw)) == 0 {
		return false // Only a transfer closes it, and none interrupts customers for a retry.
	}
	return (v.isAvailable(sw) || v.isOpening(sw)) && !record.Held && (!v.avoidsStuck || !record.Stuck) && v.Draft.SwitchMode(sw) != state.Disabled &&
		(v.allowsApproval || !v.touchesAdvisoryFeeder(sw)) && !slices.Contains(v.refused, sw) && (!v.avoidsTies || v.releaser.IsNormalClose(sw)) &&
		(!v.keepsCloses || v.Draft.IsReserved(sw)) && !v.HasTaggedSupply(v.IsClosed, sw) && v.checkBlocks(sw) == nil &&
		!v.HasLostSupply(v.IsClosed, sw) && v.CheckSupplyLoad(v.IsClosed, sw) == nil &&
		!slices.ContainsFunc(v.listSupplyModes(sw), func(mode state.Mode) bool {
			return mode == state.Disabled || mode == state.Advisory && !v.allowsApproval
		})
}

// CanEnergize implements plan.View.
func (v *planView) CanEnergize(segment grid.SegmentIndex) bool {
	mode := v.Draft.SegmentMode(segment)
	if !v.Draft.IsDead(segment) {
		return !v.Draft.IsSegmentTagged(segment) && mode == state.Automatic
	}
	s := v.getSegment(segment)
	return !s.isExcluded && !s.holdsFault && s.verdict.AllowsLineTest() && (mode == state.Automatic || mode == state.Advisory && !v.isAutomaticOnly) &&
		!v.awaitsLockout(segment) && v.releaser.FindObstacle(segment, release.Automatic) == nil &&
		v.findMarkBefore(segment, forbidsLineTest) == grid.None
}

// addSteps decides steps. A close of a switch that an earlier step opens is left
// to a later round, when the open has been read back.
func (v *planView) addSteps(steps ...plan.Step) {
	for _, step := range steps {
		if _, isDecided := v.positions[step.Switch]; !isDecided {
			v.steps = append(v.steps, step)
		}
		v.positions[step.Switch] = step.Close
	}
}
