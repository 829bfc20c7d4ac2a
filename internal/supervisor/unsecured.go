package supervisor

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// maskUnsecuredPlan returns plan as an answer may show it. An applied plan keeps its earlier state until its entry is secured.
func (s *Supervisor) maskUnsecuredPlan(plan *statepb.Plan) (shown *statepb.Plan, isMasked bool) {
	if plan.State != statepb.PlanState_PLAN_STATE_APPLIED || plan.Version <= s.SecuredVersion {
		return plan, false
	}
	switch shown = plan.CloneVT(); {
	case plan.FailedMs == 0:
		shown.State = statepb.PlanState_PLAN_STATE_RUNNING
	case plan.Cancelled:
		shown.State = statepb.PlanState_PLAN_STATE_CANCELLED
	default:
		shown.State = statepb.PlanState_PLAN_STATE_FAILED
	}
	return shown, true
}

// HasUnsecuredPlanThrough reports that a plan was applied at or before version, and that its entry is not known to be secured.
func (s *Supervisor) HasUnsecuredPlanThrough(version uint64) bool {
	for _, plan := range s.Committed.FinishedPlans(s.SecuredVersion) {
		if plan.State == statepb.PlanState_PLAN_STATE_APPLIED && plan.Version <= version {
			return true
		}
	}
	return false
}
