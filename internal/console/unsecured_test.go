package console

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestFeederShowsAPlanAsAppliedOnlyOnceItIsSecured(t *testing.T) {
	model, err := grid.Load("../grid/testdata/two_feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	current := state.New(model, 0)
	current.Apply(0, &statepb.Entry{Plans: []*statepb.Plan{{Id: 1, Version: 7, State: statepb.PlanState_PLAN_STATE_APPLIED, Steps: []*statepb.Step{{}}}}})
	for securedVersion, expected := range map[uint64]fenmarkv1.Plan_State{6: fenmarkv1.Plan_STATE_RUNNING, 7: fenmarkv1.Plan_STATE_APPLIED} {
		response := &fenmarkv1.GetFeederResponse{Version: 7, Switches: []*fenmarkv1.SwitchDetail{{State: &fenmarkv1.SwitchState{Id: model.Switches[0].ID}}}}
		mask := supervisor.PlanMask{SecuredVersion: securedVersion, Previous: map[uint64]*fenmarkv1.Plan{1: {Id: 1, Version: 5, State: fenmarkv1.Plan_STATE_RUNNING}}}
		if addFinishedPlans(current.Model, current.FinishedPlans(0), mask, response); len(response.Plans) != 1 ||
			response.Plans[0].State != expected {
			t.Errorf("with version %d secured, the plans are %v, expected %v", securedVersion, response.Plans, expected)
		}
	}
}
