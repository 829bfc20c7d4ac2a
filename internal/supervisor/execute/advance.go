package execute

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// advancePlan releases the steps that are ready, and finishes a plan that has none left.
func (l *Leader) advancePlan(id uint64) {
	active := l.draft.ActivePlan(id)
	if active == nil {
		return
	}
	switch {
	case active.Purpose != statepb.Purpose_PURPOSE_RESTORATION:
		l.advanceSequence(active)
	case !slices.ContainsFunc(active.Segments, func(segment int32) bool { return l.isAwaitingReconcile(grid.SegmentIndex(segment)) }):
		l.advanceRestoration(active)
	case slices.ContainsFunc(active.Steps, state.IsUnfinished):
		return // reconcileArea or markLive has it advanced.
	}
	active = l.draft.ActivePlan(id)
	switch {
	case !slices.ContainsFunc(active.Steps, state.IsUnfinished):
		l.finishPlan(active)
	case active.State != l.getActiveState(active):
		l.putPlan(active.CloneVT())
	case active.State == statepb.PlanState_PLAN_STATE_RUNNING && slices.ContainsFunc(active.Steps, isWaitingStep):
		l.planTimers.schedule(id, l.now+stepInterval)
	}
}

// advanceRestoration releases every step that is ready, in parallel.
func (l *Leader) advanceRestoration(active *statepb.Plan) {
	served := state.ConvertIndexes[grid.SegmentIndex](active.Segments)
	blocked, awaitsStatus, needsApproval := grid.SwitchIndex(grid.None), false, l.buildApprovalCheck(active)
	for _, step := range active.Steps {
		sw := grid.SwitchIndex(step.Switch)
		switch {
		case !isWaitingStep(step):
		case !step.Close && !l.draft.MayBeClosed(sw):
			l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
		case active.Cancelled || !slices.ContainsFunc(served, l.draft.IsDead) || !step.Close && !l.isDeadSwitch(sw):
			l.withdrawStep(sw)
		case needsApproval(step):
		default:
			err := l.releaseStep(active, step)
			awaitsStatus = awaitsStatus || errors.Is(err, errAwaitingStatus)
			if err != nil && !slices.Contains(transientErrors, err) {
				blocked = sw
			}
		}
	}
	if (blocked != grid.None || !awaitsStatus) && l.isBlockedTooLong(active.Id, blocked != grid.None) {
		l.Counters["close_blocked"]++
		l.avoidSwitch(blocked)
	}
}

// isAwaitingReconcile reports that the segment's verdict may be out of date.
func (l *Leader) isAwaitingReconcile(segment grid.SegmentIndex) bool {
	return l.reviews[segment].isDue && l.draft.IsDead(segment)
}

// advanceSequence releases the next step of an ordered plan. If the plan cannot go
// on, it is cancelled, and restoration picks up whatever it has interrupted.
func (l *Leader) advanceSequence(active *statepb.Plan) {
	index := slices.IndexFunc(active.Steps, func(step *statepb.Step) bool { return !isDoneStep(step) })
	if index < 0 || !slices.ContainsFunc(active.Steps, isWaitingStep) {
		return
	}
	step := active.Steps[index]
	sw := grid.SwitchIndex(step.Switch)
	var next *statepb.Step
	if step.UnderLoad && index+1 < len(active.Steps) {
		next = active.Steps[index+1]
	}
	switch {
	case isFailedStep(step) || active.Cancelled || len(active.Steps) > 1 && l.isStalled(active):
		l.cancelSequence(active, "an earlier step failed, or a controller is silent")
	case !isWaitingStep(step):
		if next != nil {
			l.ensureStamp(grid.SwitchIndex(next.Switch), l.getHeartbeatTimeout(sw))
		}
	case step.Close && l.draft.IsClosed(sw) || !step.Close && !l.draft.MayBeClosed(sw):
		l.setStepState(sw, statepb.StepState_STEP_STATE_DONE, "")
	default:
		var err error
		if next != nil {
			err = l.prepareTransfer(sw, grid.SwitchIndex(next.Switch), active.Purpose)
		}
		if err == nil {
			err = l.releaseStep(active, step)
		}
		// A stamp ages faster than blockedTimeout, so waiting for a new one must not restart that timeout.
		if !errors.Is(err, errAwaitingStatus) && l.isBlockedTooLong(active.Id, err != nil) {
			l.cancelSequence(active, err.Error())
		}
	}
}

// cancelSequence cancels an ordered plan. A return to normal that interrupted customers in vain is not tried again unasked.
func (l *Leader) cancelSequence(active *statepb.Plan, reason string) {
	l.cancelPlan(active.Id, reason)
	if !isDoneStep(active.Steps[0]) {
		return
	}
	for _, step := range active.Steps {
		l.cancelReturn(grid.SwitchIndex(step.Switch))
	}
	if active.Purpose == statepb.Purpose_PURPOSE_TRANSFER {
		l.pauseTransfers(active)
	}
}

func (l *Leader) isBlockedTooLong(id uint64, blocked bool) bool {
	since, wasBlocked := l.blockedSince[id]
	switch {
	case blocked && !wasBlocked:
		l.blockedSince[id] = l.now
	case !blocked || l.now-since >= blockedTimeout:
		delete(l.blockedSince, id)
		return blocked
	}
	return false
}

// isStalled reports that a plan waits for a silent controller.
func (l *Leader) isStalled(active *statepb.Plan) bool {
	return slices.ContainsFunc(active.Steps, func(step *statepb.Step) bool {
		return state.IsUnfinished(step) && l.isSilent(grid.SwitchIndex(step.Switch))
	})
}
