package supervisor

import (
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/witnessset"
)

// supersededPlan is the last record of a plan before the entry at appliedVersion made it applied. Its indexes are those of model.
type supersededPlan struct {
	model          *grid.Model
	record         *statepb.Plan
	appliedVersion uint64
}

// retainSupersededPlans runs before entry changes the committed state.
func (s *Supervisor) retainSupersededPlans(entry *statepb.Entry) {
	for len(s.supersededPlans) > 0 && s.supersededPlans[0].appliedVersion <= s.SecuredVersion {
		s.supersededPlans = s.supersededPlans[1:]
	}
	for _, plan := range entry.Plans {
		if plan.State != statepb.PlanState_PLAN_STATE_APPLIED || plan.Version != s.Committed.Version {
			continue
		}
		record := s.Committed.ActivePlan(plan.Id)
		if record == nil && plan.FailedMs != 0 {
			finished := s.Committed.FinishedPlans(0)
			if index := slices.IndexFunc(finished, func(failed *statepb.Plan) bool { return failed.Id == plan.Id }); index >= 0 {
				record = finished[index]
			}
		}
		if record != nil {
			s.supersededPlans = append(s.supersededPlans, supersededPlan{s.Committed.Model, record, plan.Version})
		}
	}
}

// PlanMask hides that a plan is applied until its entry is secured. It shares no memory with the Supervisor.
type PlanMask struct {
	SecuredVersion uint64
	// Previous holds, by id, the previous version of each plan that was applied after SecuredVersion.
	Previous map[uint64]*fenmarkv1.Plan
}

// BuildPlanMask returns the mask for the committed state.
func (s *Supervisor) BuildPlanMask() PlanMask {
	mask := PlanMask{s.SecuredVersion, map[uint64]*fenmarkv1.Plan{}}
	for _, superseded := range s.supersededPlans {
		if superseded.appliedVersion > s.SecuredVersion {
			mask.Previous[superseded.record.Id] = DescribePlan(superseded.model, superseded.record)
		}
	}
	return mask
}

// MaskPlan returns the version of plan to show: plan itself, its previous version, or nil if it has none.
func (m PlanMask) MaskPlan(plan *fenmarkv1.Plan) *fenmarkv1.Plan {
	if plan.State != fenmarkv1.Plan_STATE_APPLIED || plan.Version <= m.SecuredVersion {
		return plan
	}
	return m.Previous[plan.Id]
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
