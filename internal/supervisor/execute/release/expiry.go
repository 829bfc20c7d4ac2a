package release

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// An operator's open, close or probe rests on what the operator knew at the request, so it runs at once or never.
// Only the leader that accepted it can measure its age: log time stops while there is no leader.

// getRequestTimeout returns how long after an operator's request its command to sw may be released.
func (r *Releaser) getRequestTimeout(sw grid.SwitchIndex) time.Duration {
	return r.GetSettleDelay(sw, 0) + term.BlockedTimeout
}

// expireRequest fails the step of an operator's plan once its time has passed.
func (r *Releaser) expireRequest(active *statepb.Plan) {
	if getAuthority(active, nil) < ByOperator {
		return
	}
	step := active.Steps[0]
	sw := grid.SwitchIndex(step.Switch)
	deadline, isOwnRequest := r.requestDeadlines[active.Id]
	switch {
	case IsWaiting(step) && !isOwnRequest:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the leader changed before the switch could move; request it again")
	case IsWaiting(step) && r.Now > deadline:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the command expired while the controller was out of contact; request it again")
	case step.State != statepb.StepState_STEP_STATE_RELEASED || r.Draft.Switch(sw).Pending == nil:
	case r.Contacts.IsSilent(sw) && r.Now > r.GetSettledTime(sw)+term.BlockedTimeout:
		r.setStepState(sw, statepb.StepState_STEP_STATE_FAILED, "the controller has not answered, so the switch may have moved; the command has expired, and is not sent again")
	default:
		r.DuePlans.Schedule(active.Id, r.Now+term.StepInterval)
	}
}
