package execute

import (
	"slices"
	"sync"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func isWaitingStep(step *statepb.Step) bool {
	return step.State == statepb.StepState_STEP_STATE_WAITING
}
func isDoneStep(step *statepb.Step) bool   { return step.State == statepb.StepState_STEP_STATE_DONE }
func isFailedStep(step *statepb.Step) bool { return step.State == statepb.StepState_STEP_STATE_FAILED }

func isSameMove(step *statepb.Step, move plan.Step) bool {
	return grid.SwitchIndex(step.Switch) == move.Switch && step.Close == move.Close
}

func newStep(move plan.Step) *statepb.Step {
	return &statepb.Step{Switch: int32(move.Switch), Close: move.Close, UnderLoad: move.UnderLoad && !move.Close, State: statepb.StepState_STEP_STATE_WAITING}
}

func (l *Leader) newPlan(purpose statepb.Purpose) *statepb.Plan {
	return &statepb.Plan{Id: l.draft.AllocateID(), Purpose: purpose, CreatedWallMs: l.draft.WallMS()}
}

// amendPlans makes the waiting steps of the area's plans equal the view's. A plan
// keeps its id and its released steps as the evidence changes, until a step fails.
func (l *Leader) amendPlans(view *planView) {
	if slices.ContainsFunc(view.ownPlans, l.isAwaitingApprovedStep) {
		for _, id := range view.ownPlans {
			l.planTimers.schedule(id, l.now)
		}
		return
	}
	missing := slices.Clone(view.steps)
	var carrier *statepb.Plan
	for _, id := range view.ownPlans {
		amended := l.draft.ActivePlan(id).CloneVT()
		isEnding := amended.Cancelled || slices.ContainsFunc(amended.Steps, isFailedStep)
		isChanged := false
		amended.Steps = slices.DeleteFunc(amended.Steps, func(step *statepb.Step) bool {
			if !isWaitingStep(step) || !step.Close && !l.draft.IsClosed(grid.SwitchIndex(step.Switch)) {
				return false
			}
			index := slices.IndexFunc(missing, func(move plan.Step) bool { return isSameMove(step, move) && !isEnding })
			if index >= 0 {
				missing = slices.Delete(missing, index, index+1)
				return false
			}
			isChanged = true
			return !l.finishLateStep(step)
		})
		if isChanged {
			l.putPlan(amended)
		}
		if carrier == nil && !isEnding && !slices.ContainsFunc(amended.Steps, isFailedStep) {
			carrier = amended.CloneVT()
		}
		l.planTimers.schedule(id, l.now)
	}
	// A switch that another plan still reserves waits until that plan lets it go.
	missing = slices.DeleteFunc(missing, func(move plan.Step) bool { return l.draft.IsReserved(move.Switch) })
	if len(view.area) <= maxJointSegments {
		l.addMoves(carrier, missing, view.area)
		return
	}
	for len(missing) > 0 {
		part := l.findDeadPart(missing[0].Switch)
		var moves []plan.Step
		missing = slices.DeleteFunc(missing, func(move plan.Step) bool {
			isInPart := len(moves) == 0 || slices.ContainsFunc(l.model.Switches[move.Switch].Segments[:], func(side grid.SegmentIndex) bool {
				_, found := slices.BinarySearch(part, side)
				return found
			})
			if isInPart {
				moves = append(moves, move)
			}
			return isInPart
		})
		l.addMoves(nil, moves, part)
	}
}

// maxJointSegments bounds the area that shared plans and competition for capacity make of
// separate outages. In a dense blackout, each would otherwise absorb every outage that it touches.
// Above it, each connected part gets its own plans. journal/runtime-overload.md has the measurements.
const maxJointSegments = 256

// findDeadPart returns the dead segments that any switches join to sw, in ascending order.
func (l *Leader) findDeadPart(sw grid.SwitchIndex) []grid.SegmentIndex {
	sides := l.model.Switches[sw].Segments
	return l.findJoinedDead(slices.DeleteFunc(sides[:], func(side grid.SegmentIndex) bool { return !l.draft.IsDead(side) }))
}

// addMoves appends moves to carrier, or to a new plan, which then serves the given segments.
func (l *Leader) addMoves(carrier *statepb.Plan, moves []plan.Step, served []grid.SegmentIndex) {
	if len(moves) == 0 {
		return
	}
	// A plan moves each switch once.
	if carrier == nil || slices.ContainsFunc(carrier.Steps, func(step *statepb.Step) bool {
		return slices.ContainsFunc(moves, func(move plan.Step) bool { return grid.SwitchIndex(step.Switch) == move.Switch })
	}) {
		carrier = l.newPlan(statepb.Purpose_PURPOSE_RESTORATION)
	}
	for _, move := range moves {
		carrier.Steps = append(carrier.Steps, newStep(move))
	}
	carrier.Segments = state.ConvertIndexes[int32](served)
	l.putPlan(carrier)
}

// isAwaitingApprovedStep reports that the controller of an approved step has only
// just gone silent. Planning around it would discard the approval.
func (l *Leader) isAwaitingApprovedStep(id uint64) bool {
	return slices.ContainsFunc(l.draft.ActivePlan(id).Steps, func(step *statepb.Step) bool {
		sw := grid.SwitchIndex(step.Switch)
		return step.Approved && state.IsUnfinished(step) && l.isSilent(sw) && l.now-l.contacts[sw].askedAt < blockedTimeout
	})
}

// startSequence logs a plan whose steps run strictly in order and are never amended.
func (l *Leader) startSequence(purpose statepb.Purpose, moves []plan.Step, served []grid.SegmentIndex) uint64 {
	sequence := l.newPlan(purpose)
	sequence.Segments = state.ConvertIndexes[int32](served)
	for _, move := range moves {
		sequence.Steps = append(sequence.Steps, newStep(move))
	}
	l.putPlan(sequence)
	return sequence.Id
}

// putPlan logs an unfinished plan, and has it advanced in this Step.
func (l *Leader) putPlan(active *statepb.Plan) {
	active.State = l.getActiveState(active)
	l.draft.PutPlan(active)
	l.planTimers.schedule(active.Id, l.now)
}

func (l *Leader) getActiveState(active *statepb.Plan) statepb.PlanState {
	needsApproval := l.buildApprovalCheck(active)
	if slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return isWaitingStep(step) && needsApproval(step) }) {
		return statepb.PlanState_PLAN_STATE_PROPOSED
	}
	return statepb.PlanState_PLAN_STATE_RUNNING
}

// needsApproval reports that the step touches, or may energize, a feeder in advisory mode.
func (l *Leader) needsApproval(active *statepb.Plan, step *statepb.Step) bool {
	return l.buildApprovalCheck(active)(step)
}

// buildApprovalCheck returns needsApproval for many steps of one plan. It scans
// the plan's segments, of which a blackout has thousands, at most once.
func (l *Leader) buildApprovalCheck(active *statepb.Plan) func(*statepb.Step) bool {
	isAdvisory := func(segment grid.SegmentIndex) bool { return l.draft.SegmentMode(segment) == state.Advisory }
	servesAdvisory := sync.OnceValue(func() bool {
		return slices.ContainsFunc(active.Segments, func(segment int32) bool { return isAdvisory(grid.SegmentIndex(segment)) })
	})
	energizesAdvisory := func(step *statepb.Step) bool {
		return slices.ContainsFunc(l.model.Switches[step.Switch].Segments[:], func(side grid.SegmentIndex) bool {
			return slices.ContainsFunc(l.findDeadComponent(side), isAdvisory)
		})
	}
	return func(step *statepb.Step) bool {
		return !step.Approved && active.Purpose == statepb.Purpose_PURPOSE_RESTORATION &&
			(slices.ContainsFunc(l.model.Switches[step.Switch].Segments[:], isAdvisory) || step.Close && servesAdvisory() && energizesAdvisory(step))
	}
}

// updateStep changes the unfinished step that moves sw.
func (l *Leader) updateStep(sw grid.SwitchIndex, update func(*statepb.Step)) {
	active, step := l.draft.FindStep(sw)
	if step == nil {
		return
	}
	// A logged plan is never changed, so the copy shares its segments and its other steps.
	changed, changedStep := *active, step.CloneVT()
	update(changedStep)
	changed.Steps = slices.Clone(active.Steps)
	changed.Steps[slices.Index(active.Steps, step)] = changedStep
	l.putPlan(&changed)
}

func (l *Leader) setStepState(sw grid.SwitchIndex, stepState statepb.StepState, failure string) {
	l.wakeSwitch(sw)
	l.updateStep(sw, func(step *statepb.Step) { step.State, step.Failure = stepState, failure })
}

// withdrawStep takes the waiting step that moves sw out of its plan's work.
func (l *Leader) withdrawStep(sw grid.SwitchIndex) {
	active, step := l.draft.FindStep(sw)
	index, changed := slices.Index(active.Steps, step), active.CloneVT()
	if !l.finishLateStep(changed.Steps[index]) {
		changed.Steps = slices.Delete(changed.Steps, index, index+1)
	}
	l.putPlan(changed)
}

const lateAnswerFailure = "the controller's answer was late or lost, and the switch is not in that position"

// retryStep follows an unsuccessful command. A restoration plan drops the waiting steps that it no longer
// needs, but it must show a switch that may have moved and moved back, and one that has delayed it.
func (l *Leader) retryStep(sw grid.SwitchIndex, command *statepb.Command, result fieldpb.Result) {
	active, _ := l.draft.FindStep(sw)
	isRestoration := active.GetPurpose() == statepb.Purpose_PURPOSE_RESTORATION
	// Each of the two moves and the reboot takes at least one reading, and only a crew can undo an open.
	link := l.Links.Link(sw)
	if isRestoration && result == fieldpb.Result_RESULT_UNKNOWN && link.Status.Reading >= command.Reading+3 && (command.Close || link.Has(fieldpb.Flag_FLAG_MANUAL)) {
		l.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, lateAnswerFailure)
		return
	}
	l.wakeSwitch(sw)
	l.updateStep(sw, func(step *statepb.Step) {
		step.State = statepb.StepState_STEP_STATE_WAITING
		step.WasLate = step.WasLate || isRestoration && l.now > l.getSettledTime(sw) && !step.Approved
	})
}

// finishLateStep ends a step that is no longer needed if it has delayed its plan, and reports whether it has.
func (l *Leader) finishLateStep(step *statepb.Step) bool {
	switch {
	case !step.WasLate:
	case l.draft.IsClosed(grid.SwitchIndex(step.Switch)) == step.Close:
		step.State = statepb.StepState_STEP_STATE_DONE
	default:
		step.State, step.Failure = statepb.StepState_STEP_STATE_FAILED, lateAnswerFailure
	}
	return step.WasLate
}

// isOnlyIsolating reports that a running restoration plan has no close left to release.
func isOnlyIsolating(active *statepb.Plan) bool {
	return active.Purpose == statepb.Purpose_PURPOSE_RESTORATION && active.State == statepb.PlanState_PLAN_STATE_RUNNING &&
		!slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool { return step.Close && isWaitingStep(step) })
}

// cancelPlan fails the plan's waiting steps. Released ones run to their result.
func (l *Leader) cancelPlan(id uint64, reason string) {
	cancelled := l.draft.ActivePlan(id).CloneVT()
	cancelled.Cancelled = true
	for _, step := range cancelled.Steps {
		if isWaitingStep(step) {
			step.State, step.Failure = statepb.StepState_STEP_STATE_FAILED, reason
			l.wakeSwitch(grid.SwitchIndex(step.Switch))
		}
	}
	l.putPlan(cancelled)
}

// finishPlan logs the final state of a plan that has no unfinished step.
func (l *Leader) finishPlan(active *statepb.Plan) {
	finished := active.CloneVT()
	switch {
	case len(finished.Steps) > 0 && !slices.ContainsFunc(finished.Steps, isFailedStep):
		finished.State = statepb.PlanState_PLAN_STATE_APPLIED
	case len(finished.Steps) == 0 || finished.Cancelled:
		finished.State = statepb.PlanState_PLAN_STATE_CANCELLED
	default:
		finished.State = statepb.PlanState_PLAN_STATE_FAILED
	}
	l.draft.PutPlan(finished)
	delete(l.blockedSince, finished.Id)
	for _, segment := range finished.Segments {
		l.wakeSegment(grid.SegmentIndex(segment))
	}
	for _, step := range finished.Steps {
		if feeder := l.model.Switches[step.Switch].Feeder; feeder != grid.None && finished.State == statepb.PlanState_PLAN_STATE_APPLIED {
			l.feederTimers.schedule(feeder, l.now)
		}
	}
}
