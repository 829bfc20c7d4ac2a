package restore_test

import (
	"slices"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestRetryOfAStuckSwitchKeepsTheProposedPlan(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	f.PlayFault("a1")()
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a1", ReturnToNormal: true}, "")
	var reviewed *statepb.Plan
	f.WaitUntil(func() bool {
		return f.GetSwitch("a-cb").Stuck && slices.ContainsFunc(f.GetTerm().Draft.ActivePlans(),
			func(active *statepb.Plan) bool {
				reviewed = active
				return active.State == statepb.PlanState_PLAN_STATE_PROPOSED
			})
	})
	f.AdvanceTime(leadertest.SettleTime)
	if active := f.GetTerm().Draft.ActivePlan(reviewed.Id); active.GetState() != statepb.PlanState_PLAN_STATE_PROPOSED {
		t.Errorf("the active plan with id %d is %v, expected a proposed plan", reviewed.Id, active)
	}
}

func TestRetryOfAStuckOpenKeepsTheProposedVersion(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.PlayFault("a2")
	var reviewed *statepb.Plan
	f.WaitUntil(func() bool {
		reviewed, _ = f.GetTerm().Draft.FindStep(f.Model.SwitchByID["ab"])
		return reviewed != nil
	})
	f.AdvanceTime(leadertest.SettleTime)
	if version := f.GetTerm().Draft.ActivePlan(reviewed.Id).GetVersion(); version != reviewed.Version {
		t.Errorf("the version of plan %d is %d, expected %d", reviewed.Id, version, reviewed.Version)
	}
}

func TestRetriesOfStuckOpensKeepTheProposalBesideAnAutomaticTie(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a3" }))
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a12", "a23"}})
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	reviewed := waitForPlanOf(f, "ab")
	f.AdvanceTime(leadertest.SettleTime)
	f.ApprovePlan(reviewed, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1 a2 a3")
}

func TestProposalKeepsItsTieWhileItRestoresAsMuch(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_ADVISORY)
	restoreRadio := f.CutRadio("ab")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a1")
	reviewed := waitForPlanOf(f, "ac")
	restoreRadio()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ApprovePlan(reviewed, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1")
}

// waitForPlanOf returns the first active plan that has a step for the switch id.
func waitForPlanOf(f *leadertest.Fixture, id string) (active *statepb.Plan) {
	f.T.Helper()
	f.WaitUntil(func() bool {
		active, _ = f.GetTerm().Draft.FindStep(f.Model.SwitchByID[id])
		return active != nil
	})
	return active
}

func TestRetriesOfIsolatingOpensKeepTheProposedPlan(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ParseCrewCase("a1-a2:remote a2-a3:remote a3-a4:remote a4-a5:remote a5-b1:tie a4-a1:tie | true | ").ReplaceNetwork)
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	freeSwitches := f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a2-a3", "a3-a4"}})
	f.PlayFault("a2")
	var reviewed *statepb.Plan
	f.WaitUntil(func() bool {
		reviewed, _ = f.GetTerm().Draft.FindStep(f.Model.SwitchByID["a5-b1"])
		return reviewed != nil
	})
	f.AdvanceTime(3 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the version of the proposed plan", f.GetTerm().Draft.ActivePlan(reviewed.Id).GetVersion(),
		reviewed.Version)
	freeSwitches()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a2")
}
