package execute_test

import (
	"slices"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestRetryOfAStuckSwitchKeepsTheProposedPlan(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	f.playFault("a1")()
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a1", ReturnToNormal: true}, "")
	var reviewed *statepb.Plan
	f.waitUntil(func() bool {
		return f.getSwitch("a-cb").Stuck && slices.ContainsFunc(f.getTerm().Draft.ActivePlans(), func(active *statepb.Plan) bool {
			reviewed = active
			return active.State == statepb.PlanState_PLAN_STATE_PROPOSED
		})
	})
	f.advanceTime(settleTime)
	if active := f.getTerm().Draft.ActivePlan(reviewed.Id); active.GetState() != statepb.PlanState_PLAN_STATE_PROPOSED {
		t.Errorf("the active plan with id %d is %v, expected a proposed plan", reviewed.Id, active)
	}
}

func TestRetryOfAStuckOpenKeepsTheProposedVersion(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.playFault("a2")
	var reviewed *statepb.Plan
	f.waitUntil(func() bool {
		reviewed, _ = f.getTerm().Draft.FindStep(f.model.SwitchByID["ab"])
		return reviewed != nil
	})
	f.advanceTime(settleTime)
	if version := f.getTerm().Draft.ActivePlan(reviewed.Id).GetVersion(); version != reviewed.Version {
		t.Errorf("the version of plan %d is %d, expected %d", reviewed.Id, version, reviewed.Version)
	}
}
