package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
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

func (r *Releaser) newStep(move plan.Step) *statepb.Step {
	return &statepb.Step{
		Switch: int32(move.Switch), Close: move.Close, UnderLoad: move.UnderLoad && !move.Close, Dead: move.Dead,
		State: statepb.StepState_STEP_STATE_WAITING, AfterSequence: r.Draft.Switch(move.Switch).Sequence,
	}
}

func (r *Releaser) newPlan(purpose statepb.Purpose) *statepb.Plan {
	return &statepb.Plan{Id: r.Draft.AllocateID(), Purpose: purpose, CreatedWallMs: r.Draft.WallMS()}
}

// StartSequence logs a plan whose steps run strictly in order and are never amended.
func (r *Releaser) StartSequence(purpose statepb.Purpose, moves []plan.Step, served []grid.SegmentIndex) uint64 {
	sequence := r.newPlan(purpose)
	sequence.Segments = state.ConvertIndexes[int32](served)
	for _, move := range moves {
		sequence.Steps = append(sequence.Steps, r.newStep(move))
	}
	if getAuthority(sequence, nil) >= ByOperator {
		r.requestDeadlines[sequence.Id] = r.Now + r.getRequestTimeout(moves[0].Switch)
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
	isLate := active.GetPurpose() == statepb.Purpose_PURPOSE_RESTORATION &&
		r.Now > r.ToLocalTime(command.ReleasedMs)+r.GetSettleDelay(sw, 0)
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

// MarkAborted keeps a plan from gaining steps.
func (r *Releaser) MarkAborted(id uint64) {
	aborted := r.Draft.ActivePlan(id).CloneVT()
	aborted.Aborted = true
	r.putPlan(aborted)
}
