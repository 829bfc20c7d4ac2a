package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// IsWaiting reports that step has not been released.
func IsWaiting(step *statepb.Step) bool { return step.State == statepb.StepState_STEP_STATE_WAITING }
func isDone(step *statepb.Step) bool    { return step.State == statepb.StepState_STEP_STATE_DONE }
func isFailed(step *statepb.Step) bool  { return step.State == statepb.StepState_STEP_STATE_FAILED }

// InterruptsForOutage reports a plan that interrupts live load so that its dead segments can be restored.
func InterruptsForOutage(active *statepb.Plan) bool {
	return active.Purpose == statepb.Purpose_PURPOSE_TRANSFER || active.Purpose == statepb.Purpose_PURPOSE_RETEST
}

func newStep(move plan.Step) *statepb.Step {
	return &statepb.Step{Switch: int32(move.Switch), Close: move.Close, UnderLoad: move.UnderLoad && !move.Close, Dead: move.Dead, State: statepb.StepState_STEP_STATE_WAITING}
}

func (r *Releaser) newPlan(purpose statepb.Purpose) *statepb.Plan {
	return &statepb.Plan{Id: r.Draft.AllocateID(), Purpose: purpose, CreatedWallMs: r.Draft.WallMS()}
}

// StartSequence logs a plan whose steps run strictly in order and are never amended.
func (r *Releaser) StartSequence(purpose statepb.Purpose, moves []plan.Step, served []grid.SegmentIndex) uint64 {
	sequence := r.newPlan(purpose)
	sequence.Segments = state.ConvertIndexes[int32](served)
	for _, move := range moves {
		sequence.Steps = append(sequence.Steps, newStep(move))
	}
	r.putPlan(sequence)
	return sequence.Id
}

// putPlan logs an unfinished plan, and has it advanced in this step.
func (r *Releaser) putPlan(active *statepb.Plan) {
	active.State = getActiveState(active)
	r.Draft.PutPlan(active)
	r.DuePlans.Schedule(active.Id, r.Now)
}

// IsAwaitingApproval reports that step of active waits for an operator.
func IsAwaitingApproval(active *statepb.Plan, step *statepb.Step) bool {
	return active.NeedsApproval && IsWaiting(step) && !step.Approved
}

func getActiveState(active *statepb.Plan) statepb.PlanState {
	if slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return IsAwaitingApproval(active, step) }) {
		return statepb.PlanState_PLAN_STATE_PROPOSED
	}
	return statepb.PlanState_PLAN_STATE_RUNNING
}

// ApprovePlan approves the plan's present steps. Each close is still admitted when it is released.
func (r *Releaser) ApprovePlan(active *statepb.Plan) {
	approved := active.CloneVT()
	for _, step := range approved.Steps {
		step.Approved = true
	}
	r.putPlan(approved)
	r.WakeSegments(approved.Segments)
}

// updateStep changes the unfinished step that moves sw.
func (r *Releaser) updateStep(sw grid.SwitchIndex, update func(*statepb.Step)) {
	active, step := r.Draft.FindStep(sw)
	if step == nil {
		return
	}
	// A logged plan is never changed, so the copy shares its segments and its other steps.
	changed, changedStep := *active, step.CloneVT()
	update(changedStep)
	changed.Steps = slices.Clone(active.Steps)
	changed.Steps[slices.Index(active.Steps, step)] = changedStep
	r.putPlan(&changed)
}

func (r *Releaser) setStepState(sw grid.SwitchIndex, stepState statepb.StepState, failure string) {
	r.WakeSwitch(sw)
	r.updateStep(sw, func(step *statepb.Step) { step.State, step.Failure = stepState, failure })
}

// withdrawStep takes the waiting step that moves sw out of its plan's work.
func (r *Releaser) withdrawStep(sw grid.SwitchIndex) {
	active, step := r.Draft.FindStep(sw)
	index, changed := slices.Index(active.Steps, step), active.CloneVT()
	if !r.finishLateStep(changed.Steps[index]) {
		changed.Steps = slices.Delete(changed.Steps, index, index+1)
	}
	r.putPlan(changed)
}

// retryStep follows a command that ended without moving its switch. A restoration plan drops
// the waiting steps that it no longer needs, but it must show one that has delayed it.
func (r *Releaser) retryStep(sw grid.SwitchIndex, command *statepb.Command) {
	active, _ := r.Draft.FindStep(sw)
	isLate := active.GetPurpose() == statepb.Purpose_PURPOSE_RESTORATION && r.Now > r.ToLocalTime(command.ReleasedMs)+r.GetSettleDelay(0)
	r.WakeSwitch(sw)
	r.updateStep(sw, func(step *statepb.Step) {
		step.State, step.WasLate = statepb.StepState_STEP_STATE_WAITING, step.WasLate || isLate && !step.Approved
	})
}

// finishLateStep ends a step that is no longer needed if it has delayed its plan, and reports whether it has.
func (r *Releaser) finishLateStep(step *statepb.Step) bool {
	switch {
	case !step.WasLate:
	case r.Draft.IsClosed(grid.SwitchIndex(step.Switch)) == step.Close:
		step.State = statepb.StepState_STEP_STATE_DONE
	default:
		step.State, step.Failure = statepb.StepState_STEP_STATE_FAILED, "the controller's answer was late, and the switch did not move"
	}
	return step.WasLate
}

// CancelPlan fails the plan's waiting steps, and withdraws its closes that wait for supply. Other commands run to their result.
func (r *Releaser) CancelPlan(id uint64, reason string) {
	cancelled := r.Draft.ActivePlan(id).CloneVT()
	cancelled.Cancelled = true
	for _, step := range cancelled.Steps {
		if IsWaiting(step) {
			step.State, step.Failure = statepb.StepState_STEP_STATE_FAILED, reason
			r.WakeSwitch(grid.SwitchIndex(step.Switch))
		}
	}
	r.putPlan(cancelled)
}

// mayHaveClosedUnsensed reports that both sides of sw are live, and that its last status is
// within SenseTime of its last event. A close by hand may show in the voltage before the contacts.
func (r *Releaser) mayHaveClosedUnsensed(sw grid.SwitchIndex) bool {
	status, events := &r.Links.Link(sw).Status, r.Draft.Observation(sw).Events
	return status.Live[grid.From] && status.Live[grid.To] && !r.Contacts.IsSilent(sw) &&
		len(events) > 0 && (status.Time-events[len(events)-1].Time).Abs() <= r.Settings.SenseTime
}

// finishPlan logs the final state of a plan that has no unfinished step. A failed step counts as
// done if its switch has reached the position by other means, so the plan waits for a command that may do that.
func (r *Releaser) finishPlan(active *statepb.Plan) {
	finished := active.CloneVT()
	isReached := func(step *statepb.Step) bool { return r.Draft.IsClosed(grid.SwitchIndex(step.Switch)) == step.Close }
	mayBeReached := func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		isMoving := r.Links.Link(sw).Status.Moving && !r.Contacts.IsSilent(sw) // Its peers may open it just as its command expires.
		return isReached(step) || isMoving && !step.Close || r.IsUnderWay(sw) && r.Draft.Switch(sw).Pending.Close == step.Close ||
			step.Close && r.mayHaveClosedUnsensed(sw)
	}
	if !slices.ContainsFunc(finished.Steps, func(step *statepb.Step) bool { return isFailed(step) && !mayBeReached(step) }) {
		for _, step := range finished.Steps {
			if isFailed(step) && !isReached(step) {
				if sw := grid.SwitchIndex(step.Switch); step.Close && r.mayHaveClosedUnsensed(sw) {
					r.Contacts.RequestStatus(sw, r.Settings.SenseTime, false)
				}
				r.DuePlans.Schedule(active.Id, r.Now+term.StepInterval)
				return
			}
			step.State, step.Failure = statepb.StepState_STEP_STATE_DONE, ""
		}
	}
	switch {
	case len(finished.Steps) > 0 && !slices.ContainsFunc(finished.Steps, isFailed):
		finished.State = statepb.PlanState_PLAN_STATE_APPLIED
	case len(finished.Steps) == 0 || finished.Cancelled:
		finished.State = statepb.PlanState_PLAN_STATE_CANCELLED
	default:
		finished.State = statepb.PlanState_PLAN_STATE_FAILED
	}
	r.Draft.PutPlan(finished)
	delete(r.blockedSince, finished.Id)
	r.WakeSegments(finished.Segments)
	for _, step := range finished.Steps {
		if feeder := r.Model.Switches[step.Switch].Feeder; feeder != grid.None && finished.State == statepb.PlanState_PLAN_STATE_APPLIED {
			r.DueFeeders.Schedule(feeder, r.Now)
		}
	}
}
