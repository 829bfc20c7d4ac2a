package advice

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// willBeClosed returns the position of sw once every unfinished plan is done.
func (a *Advisor) willBeClosed(sw grid.SwitchIndex) bool {
	if _, step := a.current.FindStep(sw); step != nil && !a.current.HasDefect(sw, step.Close) && !a.isSilent(sw) {
		return step.Close
	}
	return a.current.IsClosed(sw)
}

// FindRestoringPlan returns the unfinished plan that gives supply to a dead segment,
// or nil. Of several on its path, it returns one that waits for approval, or else the last.
func (a *Advisor) FindRestoringPlan(segment grid.SegmentIndex) *statepb.Plan {
	if restoring, ok := a.restoringPlans[segment]; ok {
		return restoring
	}
	isJoined := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.current.IsDead(far) && a.willBeClosed(sw)
	}
	var entries []grid.SegmentIndex
	for _, member := range a.walker.Walk(isJoined, segment).Segments {
		a.restoringPlans[member] = nil
		for _, sw := range a.model.Segments[member].Switches {
			if closing, _ := a.current.FindStep(sw); closing != nil && a.willBeClosed(sw) && !a.current.IsDead(a.model.Switches[sw].Across(member)) {
				a.restoringPlans[member], entries = closing, append(entries, member)
			}
		}
	}
	supplied := a.walker.Walk(isJoined, entries...)
	for i, member := range supplied.Segments {
		if sw := supplied.Parents[i]; sw != grid.None {
			restoring := a.restoringPlans[a.model.Switches[sw].Across(member)]
			if closing, _ := a.current.FindStep(sw); closing != nil && restoring.State != statepb.PlanState_PLAN_STATE_PROPOSED {
				restoring = closing
			}
			a.restoringPlans[member] = restoring
		}
	}
	return a.restoringPlans[segment]
}

// ListRestored returns the dead segments to which the remaining steps of an unfinished plan give supply.
func (a *Advisor) ListRestored(active *statepb.Plan) []grid.SegmentIndex {
	if active.NeedsApproval { // What an operator reviews belongs to the plan's version.
		return slices.DeleteFunc(state.ConvertIndexes[grid.SegmentIndex](active.Pickups), func(segment grid.SegmentIndex) bool { return !a.current.IsDead(segment) })
	}
	isRestored := func(segment grid.SegmentIndex) bool {
		return a.current.IsDead(segment) && a.FindRestoringPlan(segment).GetId() == active.Id
	}
	var sides []grid.SegmentIndex
	for _, step := range active.Steps {
		if step.Close && state.IsUnfinished(step) {
			sides = append(sides, a.model.Switches[step.Switch].Segments[:]...)
		}
	}
	sides = slices.DeleteFunc(sides, func(side grid.SegmentIndex) bool { return !isRestored(side) })
	return a.walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return isRestored(far) }, sides...).Segments
}

// NameStep returns "open ID" or "close ID".
func NameStep(model *grid.Model, step *statepb.Step) string {
	if step.Close {
		return "close " + model.Switches[step.Switch].ID
	}
	return "open " + model.Switches[step.Switch].ID
}
