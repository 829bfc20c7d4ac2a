package release

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// An approval covers the steps of one version of a plan, and the segments that its closes would energize at that version.

var errNotApproved = errors.New("the close would energize a segment that its approval does not cover")

// ApprovePlan approves the plan's present steps and pickups. Each close is still admitted when it is released.
func (r *Releaser) ApprovePlan(active *statepb.Plan) { r.approveSteps(active, false) }

// approveSteps approves active for an operator or, if isByReturn is set, for a return to normal.
func (r *Releaser) approveSteps(active *statepb.Plan, isByReturn bool) {
	approved := active.CloneVT()
	approved.ApprovedPickups = approved.Pickups
	for _, step := range approved.Steps {
		step.Approved, step.ApprovedByReturn = true, isByReturn && !isApprovedByOperator(step)
	}
	r.putPlan(approved)
	r.WakeSegments(approved.Segments)
}

// updateApproval logs a change of the pickups of a plan that needs an approval, which gives it a new version.
// If they exceed the approved ones, its closes wait for another approval, as they do once a return no longer covers them. It returns the plan as logged.
func (r *Releaser) updateApproval(active *statepb.Plan) *statepb.Plan {
	if !active.NeedsApproval || isEnding(active) {
		return active
	}
	if pickups := r.listPickups(active); !slices.Equal(pickups, active.Pickups) {
		active = active.CloneVT()
		active.Pickups = pickups
		for _, step := range active.Steps {
			step.Approved = step.Approved && (!step.Close || !IsWaiting(step) || arePickupsApproved(active, pickups))
		}
		r.putPlan(active)
	}
	reliesOnReturn := func(step *statepb.Step) bool { return IsWaiting(step) && step.Approved && step.ApprovedByReturn }
	switch isCovered := r.isApprovedByReturn(active); {
	case isCovered && active.State == statepb.PlanState_PLAN_STATE_PROPOSED && !active.Aborted:
		r.approveSteps(active, true)
	case !isCovered && slices.ContainsFunc(active.Steps, reliesOnReturn):
		active = active.CloneVT()
		for _, step := range active.Steps {
			step.Approved = step.Approved && !reliesOnReturn(step)
		}
		r.putPlan(active)
	}
	return r.Draft.ActivePlan(active.Id)
}

func isApprovedByOperator(step *statepb.Step) bool { return step.Approved && !step.ApprovedByReturn }

// isApprovedByReturn reports that a return to normal covers every waiting step of active that no operator has approved, each a close, and that
// normally closed switches alone will supply every pickup. Load that crosses a tie, in either direction, involves another feeder.
func (r *Releaser) isApprovedByReturn(active *statepb.Plan) bool {
	willConductNormally := func(sw grid.SwitchIndex) bool {
		if r.Model.Switches[sw].NormallyOpen {
			return false
		}
		if owner, step := r.Draft.FindStep(sw); step != nil {
			return step.Close && (owner.Id == active.Id || !IsAwaitingApproval(owner, step))
		}
		return r.Draft.IsClosed(sw)
	}
	return !slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		return IsWaiting(step) && !isApprovedByOperator(step) &&
			(!step.Close || !r.Draft.IsReturning(sw) || !r.IsNormalClose(sw))
	}) && !slices.ContainsFunc(active.Pickups, func(segment int32) bool {
		return !r.Walker.WalkClosed(willConductNormally, grid.SegmentIndex(segment)).IsSupplied()
	})
}

func arePickupsApproved(active *statepb.Plan, pickups []int32) bool {
	return !slices.ContainsFunc(pickups, func(segment int32) bool {
		_, isApproved := slices.BinarySearch(active.ApprovedPickups, segment)
		return !isApproved
	})
}

// listPickups returns, in ascending order, the dead segments that have no supply without the unfinished closes of active, once all other steps are done.
func (r *Releaser) listPickups(active *statepb.Plan) (pickups []int32) {
	willBeClosed := func(sw grid.SwitchIndex) bool {
		if owner, step := r.Draft.FindStep(sw); step != nil {
			return step.Close && owner.Id != active.Id
		}
		return r.Draft.IsClosed(sw) || r.Draft.MayBeClosed(sw) && r.Contacts.IsSilent(sw) && r.IsDeadSwitch(sw)
	}
	for _, step := range active.Steps {
		for _, side := range r.Model.Switches[step.Switch].Segments {
			if !step.Close || !state.IsUnfinished(step) || !r.Draft.IsDead(side) {
				continue
			}
			if component := r.Walker.WalkClosed(willBeClosed, side); !component.IsSupplied() {
				pickups = append(pickups, state.ConvertIndexes[int32](component.Segments)...)
			}
		}
	}
	slices.Sort(pickups)
	return slices.Compact(pickups)
}
