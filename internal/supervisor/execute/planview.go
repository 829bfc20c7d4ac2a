package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// planView is the state for which one dead area is planned: released commands and
// all other plans count as done, which is how a logged plan reserves capacity.
type planView struct {
	loadView
	area []grid.SegmentIndex
	// ownPlans are the area's restoration plans, whose waiting steps are decided anew.
	ownPlans []uint64
	// steps are those decided so far, and positions their targets.
	steps     []plan.Step
	positions map[grid.SwitchIndex]bool
	excluded  map[grid.SegmentIndex]bool
	// testZone, when set, is the only set that may be energized, and only through a line test.
	testZone []grid.SegmentIndex
	// excludedTargets are the segments of testZone onto which no switch may close directly.
	excludedTargets []grid.SegmentIndex
	// limitedRetest is the view of a retest for which no supply has room, or nil.
	limitedRetest *planView
	// allowsApproval admits closes that touch a feeder in advisory mode.
	allowsApproval bool
	// isAutomaticOnly leaves the feeders in advisory mode as they stand, since their steps may never be approved.
	isAutomaticOnly bool
	// avoidsStuck leaves out the closes that only retry a stuck mechanism.
	avoidsStuck bool
	// hasLineTests means that every switch around the area has a line test.
	hasLineTests bool
}

func (l *Leader) newPlanView(area []grid.SegmentIndex) *planView {
	view := &planView{
		loadView: l.newLoadView(), area: area, hasLineTests: true,
		positions: map[grid.SwitchIndex]bool{}, excluded: map[grid.SegmentIndex]bool{},
	}
	for _, segment := range area {
		for _, id := range l.draft.PlansServing(segment) {
			if l.draft.ActivePlan(id).Purpose == statepb.Purpose_PURPOSE_RESTORATION && !slices.Contains(view.ownPlans, id) {
				view.ownPlans = append(view.ownPlans, id)
			}
		}
		for _, sw := range l.model.Segments[segment].Switches {
			view.hasLineTests = view.hasLineTests && (l.Links.HasLineTest(sw) || !l.model.Switches[sw].Remote)
		}
	}
	slices.Sort(view.ownPlans)
	view.excludeUnsettled()
	return view
}

// isUnsettled reports that awaited indications keep segment from being energized.
func (v *planView) isUnsettled(segment grid.SegmentIndex) bool {
	verdict := v.verdicts[segment]
	return !v.holdsFault(segment) && (verdict == locate.Pending || verdict == locate.Provisional && !v.hasLineTests)
}

// excludeUnsettled keeps out of the plan each closed region whose evidence is still
// arriving. Planning around the gap would cost operations and a second close.
func (v *planView) excludeUnsettled() {
	var unsettled []grid.SegmentIndex
	for _, segment := range v.area {
		if v.isUnsettled(segment) {
			unsettled = append(unsettled, segment)
		}
		if !v.isTagLossExcluded(segment, v.isWitnessChecked) {
			for _, sw := range v.model.Segments[segment].Switches {
				if !v.isSilent(sw) && !v.isWitnessChecked(sw) {
					v.requestStatus(sw, 0)
					unsettled = append(unsettled, segment)
				}
			}
		}
		if sw := v.findUnexplainedSwitch(segment); sw != grid.None {
			v.excluded[segment] = true
			if !v.isSilent(sw) {
				v.requestStatus(sw, v.Links.RoundTrip(sw))
				unsettled = append(unsettled, segment)
			}
		}
	}
	for _, segment := range v.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.draft.IsDead(far) && v.IsClosed(sw) && !v.holdsFault(far)
	}, unsettled...).Segments {
		v.excluded[segment] = true
	}
}

// findUnexplainedSwitch returns a switch that may join a dead segment to a live
// one, with no command in progress to explain that, or grid.None.
func (v *planView) findUnexplainedSwitch(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, sw := range v.model.Segments[segment].Switches {
		if _, reserved := v.getReservedPosition(sw); !reserved && v.isUnexplained(sw) {
			return sw
		}
	}
	return grid.None
}

func (v *planView) isUnexplained(sw grid.SwitchIndex) bool {
	segments := v.model.Switches[sw].Segments
	if planted.IsActive(planted.InDoubtAsOpen) && !v.draft.IsClosed(sw) {
		return false
	}
	return v.draft.MayBeClosed(sw) && v.draft.IsDead(segments[grid.From]) != v.draft.IsDead(segments[grid.To])
}

// getReservedPosition returns the target of a step that this view may not change.
func (v *planView) getReservedPosition(sw grid.SwitchIndex) (closed, reserved bool) {
	active, step := v.draft.FindStep(sw)
	if step == nil || v.isSilent(sw) {
		return false, false
	}
	if slices.Contains(v.ownPlans, active.Id) {
		return step.Close, step.State == statepb.StepState_STEP_STATE_RELEASED
	}
	// A close that waits for an approval reserves capacity only against others that do.
	if !v.allowsApproval && step.Close && active.State == statepb.PlanState_PLAN_STATE_PROPOSED && v.needsApproval(active, step) && isWaitingStep(step) {
		return false, true
	}
	return step.Close, !planted.IsActive(planted.NoReservation)
}

func (v *planView) IsClosed(sw grid.SwitchIndex) bool {
	if closed, decided := v.positions[sw]; decided && !v.isLeftAlone(sw) {
		return closed
	}
	if !v.draft.IsReserved(sw) && !v.draft.IsInDoubt(sw) || v.avoidsStuck && v.draft.Switch(sw).Stuck {
		return v.draft.IsClosed(sw) && !v.isUnexplained(sw)
	}
	if closed, reserved := v.getReservedPosition(sw); reserved {
		return closed
	}
	if planted.IsActive(planted.InDoubtAsOpen) {
		return v.draft.IsClosed(sw) && !v.isUnexplained(sw)
	}
	// An unverified tie between two live feeders is planned as open; admission waits for the proof.
	isBetweenDead := !slices.ContainsFunc(v.model.Switches[sw].Segments[:], func(segment grid.SegmentIndex) bool { return !v.draft.IsDead(segment) })
	return (v.draft.IsClosed(sw) || v.draft.Switch(sw).Pending.GetClose() || v.draft.IsInDoubt(sw) && isBetweenDead && v.isSilent(sw)) && !v.isUnexplained(sw)
}

func (v *planView) isLeftAlone(sw grid.SwitchIndex) bool {
	return v.isAutomaticOnly && v.draft.SwitchMode(sw) == state.Advisory
}

func (v *planView) isAvailable(sw grid.SwitchIndex) bool {
	_, reserved := v.getReservedPosition(sw)
	return !reserved && v.draft.Switch(sw).Pending == nil && v.isOperable(sw)
}

func (v *planView) CanOpen(sw grid.SwitchIndex) bool {
	segments := v.model.Switches[sw].Segments
	_, decided := v.positions[sw]
	if v.draft.SwitchMode(sw) == state.Advisory && (v.draft.Segment(segments[grid.From]).Held || v.draft.Segment(segments[grid.To]).Held) {
		return false // An operator rejected the plan, its opens included.
	}
	return !decided && !v.isLeftAlone(sw) && v.draft.IsDead(segments[grid.From]) && v.draft.IsDead(segments[grid.To]) &&
		v.isAvailable(sw) && v.draft.SwitchMode(sw) <= state.Advisory
}

func (v *planView) CanOpenUnderLoad(sw grid.SwitchIndex) bool {
	segments := v.model.Switches[sw].Segments
	return !v.draft.IsDead(segments[grid.From]) && !v.draft.IsDead(segments[grid.To]) &&
		v.isAvailable(sw) && !v.draft.Switch(sw).Stuck && v.draft.SwitchMode(sw) == state.Automatic
}

func (v *planView) CanClose(sw grid.SwitchIndex) bool {
	record := v.draft.Switch(sw)
	return v.isAvailable(sw) && !record.Held && (!v.avoidsStuck || !record.Stuck) && v.draft.SwitchMode(sw) != state.Disabled &&
		(v.allowsApproval || v.draft.SwitchMode(sw) != state.Advisory) &&
		(v.testZone == nil || v.Links.HasLineTest(sw)) &&
		!slices.ContainsFunc(v.excludedTargets, func(segment grid.SegmentIndex) bool {
			return slices.Contains(v.model.Switches[sw].Segments[:], segment)
		})
}

func (v *planView) CanEnergize(segment grid.SegmentIndex) bool {
	if !v.draft.IsDead(segment) {
		return !v.draft.IsSegmentTagged(segment) && v.draft.SegmentMode(segment) == state.Automatic
	}
	if v.findObstacle(segment, v.hasLineTests || v.testZone != nil, statepb.Purpose_PURPOSE_RESTORATION) != "" || v.draft.SegmentMode(segment) > state.Advisory {
		return false
	}
	if v.isAutomaticOnly && v.draft.SegmentMode(segment) == state.Advisory {
		return false
	}
	if v.testZone != nil {
		return slices.Contains(v.testZone, segment) && v.findUnexplainedSwitch(segment) == grid.None
	}
	return !v.excluded[segment] && !v.holdsFault(segment)
}

func (v *planView) addOpen(sw grid.SwitchIndex) { v.addSteps(plan.Step{Switch: sw}) }

// addSteps decides steps. A close of a switch that an earlier step opens is left
// to a later round, when the open has been read back.
func (v *planView) addSteps(steps ...plan.Step) {
	for _, step := range steps {
		if _, decided := v.positions[step.Switch]; !decided {
			v.steps = append(v.steps, step)
		}
		v.positions[step.Switch] = step.Close
	}
}
