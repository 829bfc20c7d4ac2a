package supervisor

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestPlanListIsCompletedFromTheStateAtItsVersion(t *testing.T) {
	const planCount = 3 * rowsPerTask
	s, entry := leadOutages(t), &statepb.Entry{}
	for id := range uint64(planCount) { // The even ones are unfinished, and close a breaker.
		plan := &statepb.Plan{Id: id + 1, Version: 1, State: statepb.PlanState_PLAN_STATE_CANCELLED}
		if id%2 == 0 {
			plan.State = statepb.PlanState_PLAN_STATE_PROPOSED
			breaker := int32(s.Committed.Model.Feeders[id/2].Breaker)
			plan.Steps = []*statepb.Step{{Switch: breaker, Close: true, State: statepb.StepState_STEP_STATE_WAITING}}
		}
		entry.Plans = append(entry.Plans, plan)
	}
	s.Committed.Apply(0, entry)
	list, complete := s.ListSecuredPlans(0, &fenmarkv1.ListPlansRequest{})
	if len(list.Plans) > 0 {
		t.Errorf("ListSecuredPlans listed %d plans itself, expected none", len(list.Plans))
	}
	ended := &statepb.Plan{Id: 1, Version: 2, State: statepb.PlanState_PLAN_STATE_CANCELLED}
	s.Committed.Apply(0, &statepb.Entry{Plans: []*statepb.Plan{ended}})
	if complete(); len(list.Plans) != planCount {
		t.Fatalf("the list has %d plans, expected %d", len(list.Plans), planCount)
	}
	for index, plan := range list.Plans {
		if isRestoring := index%6 == 0; plan.Id != uint64(index+1) || plan.Version != 1 ||
			(len(plan.Restores) > 0) != isRestoring {
			t.Errorf("plan %d is %v, expected version 1, and restored customers: %t", index+1, plan, isRestoring)
		}
	}
}
