package execute_test

import (
	"slices"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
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

func TestRetriesOfStuckOpensKeepTheProposalBesideAnAutomaticTie(t *testing.T) {
	f := startFixture(t, changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a3" }))
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a12", "a23"}})
	f.playFault("a1")
	f.advanceTime(settleTime)
	reviewed := f.waitForPlanOf("ab")
	f.advanceTime(settleTime)
	f.approvePlan(reviewed, "")
	f.advanceTime(settleTime)
	f.expectDead("a1 a2 a3")
}

func TestProposalKeepsItsTieWhileItRestoresAsMuch(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.setFeederMode("c", fenmarkv1.Mode_MODE_ADVISORY)
	restoreRadio := f.cutRadio("ab")
	f.advanceTime(settleTime)
	f.playFault("a1")
	reviewed := f.waitForPlanOf("ac")
	restoreRadio()
	f.advanceTime(3 * settleTime)
	f.approvePlan(reviewed, "")
	f.advanceTime(settleTime)
	f.expectDead("a1")
}

// waitForPlanOf returns the first active plan that has a step for the switch id.
func (f *fixture) waitForPlanOf(id string) (active *statepb.Plan) {
	f.t.Helper()
	f.waitUntil(func() bool {
		active, _ = f.getTerm().Draft.FindStep(f.model.SwitchByID[id])
		return active != nil
	})
	return active
}

func TestRetriesOfIsolatingOpensKeepTheProposedPlan(t *testing.T) {
	f := startFixture(t, parseCrewCase("a1-a2:remote a2-a3:remote a3-a4:remote a4-a5:remote a5-b1:tie a4-a1:tie | true | ").replaceNetwork)
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	freeSwitches := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a2-a3", "a3-a4"}})
	f.playFault("a2")
	var reviewed *statepb.Plan
	f.waitUntil(func() bool {
		reviewed, _ = f.getTerm().Draft.FindStep(f.model.SwitchByID["a5-b1"])
		return reviewed != nil
	})
	f.advanceTime(3 * settleTime)
	expectEqual(t, "the version of the proposed plan", f.getTerm().Draft.ActivePlan(reviewed.Id).GetVersion(), reviewed.Version)
	freeSwitches()
	f.advanceTime(3 * settleTime)
	f.expectDead("a2")
}
