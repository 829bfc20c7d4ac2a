package supervisor

import (
	"cmp"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/witnessset"
)

// GetSecuredPlanState returns the state to show for plan. An applied plan keeps its earlier state while its entry is above securedVersion.
func GetSecuredPlanState(plan *statepb.Plan, securedVersion uint64) fenmarkv1.Plan_State {
	switch {
	case plan.State != statepb.PlanState_PLAN_STATE_APPLIED || plan.Version <= securedVersion:
		return fenmarkv1.Plan_State(plan.State)
	case plan.FailedMs == 0:
		return fenmarkv1.Plan_STATE_RUNNING
	case plan.Cancelled:
		return fenmarkv1.Plan_STATE_CANCELLED
	}
	return fenmarkv1.Plan_STATE_FAILED
}

// MaskUnsecuredPlans gives each applied plan of response its earlier state, until its entry is secured.
func (s *Supervisor) MaskUnsecuredPlans(response *fenmarkv1.ListPlansResponse) *fenmarkv1.ListPlansResponse {
	for _, plan := range s.Committed.FinishedPlans(s.SecuredVersion) {
		index, isListed := slices.BinarySearchFunc(response.Plans, plan.Id, func(listed *fenmarkv1.Plan, id uint64) int { return cmp.Compare(listed.Id, id) })
		if !isListed || plan.State != statepb.PlanState_PLAN_STATE_APPLIED {
			continue
		}
		response.Plans[index].State = GetSecuredPlanState(plan, s.SecuredVersion)
		response.Version = min(response.Version, plan.Version-1) // The next request must list the plan again.
	}
	return response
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

// LosesWitnessQuorum reports that next leaves too few members of a logged set of witnesses for a recovery.
func (s *Supervisor) LosesWitnessQuorum(next *grid.Model) bool {
	draft := s.Leader.Draft()
	return slices.ContainsFunc([][]uint32{draft.ListWitnesses(s.initialWitnesses), draft.Policy().PreviousWitnesses.GetAddresses()}, func(members []uint32) bool {
		return witnessset.CountPresent(next, members) < min(witnessset.CountPresent(draft.Model, members), replication.GetRecoveryQuorum(len(members)))
	})
}
