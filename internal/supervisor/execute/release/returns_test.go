package release_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func transferByOperator(f *leadertest.Fixture, opened, closed string) {
	f.OpenSwitch(opened)
	f.CloseSwitch(closed, "")
	f.AdvanceTime(3 * leadertest.SettleTime)
}

func TestPendingReturnLeavesALaterTransfer(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.AddTap("a1"))
	removeLateralFault := f.PlayFault("lateral")
	f.PlayFault("a3")()
	f.RepairAndReturn("a3")
	f.ExpectOffNormal("tap")
	transferByOperator(f, "a34", "ab")
	f.ExpectOffNormal("a34 ab tap")
	removeLateralFault()
	f.ReportRepair("lateral")
	f.ExpectOffNormal("a34 ab")
	leadertest.ExpectEqual(t, "whether the return is pending", f.GetTerm().Draft.Feeder(0).ReturnRequested, false)
}

func TestReturnLeavesAnOperatorsTransferOnTheBackup(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	transferByOperator(f, "b12", "bc")
	f.PlayFault("a3")()
	f.RepairAndReturn("a3")
	f.ExpectOffNormal("b12 bc")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
}

func TestWithdrawnReturnMovesNothing(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	transferByOperator(f, "a34", "ab")
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	leadertest.ExpectEqual(t, "the number of covered switches", len(f.GetTerm().Draft.ListReturning(0)), 2)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.ExpectOffNormal("a34 ab")
	leadertest.ExpectEqual(t, "the number of covered switches", len(f.GetTerm().Draft.ListReturning(0)), 0)
}

func TestReturnNeedsNoApprovalInAdvisoryMode(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlayFault("a3")()
	f.SetFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	f.RepairAndReturn("a3")
	f.ExpectOffNormal("")
}

func makeFuse(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }

func TestReturnCarriesAFusedLateral(t *testing.T) {
	for name, changes := range map[string][]func(*grid.Network){
		"lateral": {leadertest.AddTap("a4"), leadertest.ChangeSwitch("tap", makeFuse)},
		"lateral, no line test": {leadertest.AddTap("a4"), leadertest.ChangeSwitch("tap", makeFuse),
			leadertest.RemoveLineTests},
		"in series": {leadertest.ChangeSwitch("a34", makeFuse)},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, append(changes, leadertest.ChainFeeders)...)
			f.PlayFault("a2")()
			f.ExpectDead("a2")
			f.RepairAndReturn("a2")
			f.ExpectOffNormal("")
		})
	}
}

func TestReturnWithNoLineTestCrossesAFuse(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.ChangeSwitch("a34", makeFuse),
		leadertest.RemoveLineTests)
	f.PlayFault("a2")()
	f.ExpectDead("a2")
	f.RepairAndReturn("a2")
	f.ExpectOffNormal("")
	f.ExpectDead("")
}

func TestAbortedReturnDoesNotCloseItsSwitch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	transferByOperator(f, "a34", "ab")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	aborted := f.GetOnlyActivePlan()
	leadertest.ExpectEqual(t, "the plan's purpose", aborted.Purpose, statepb.Purpose_PURPOSE_RETURN_TO_NORMAL)
	f.SendWrite(&fenmarkv1.DecidePlanRequest{Id: aborted.Id, Decision: fenmarkv1.DecidePlanRequest_DECISION_ABORT}, "")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("a34 ab")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
}

func TestWithdrawnReturnKeepsTheHold(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.OpenSwitch("a-cb")
	f.OpenSwitch("a23")
	f.CompleteClose("a-cb")
	f.CompleteClose("ab")
	leadertest.ExpectEqual(t, "whether a23 is held", f.GetSwitch("a23").Held, true)
	f.SetClosingStopped(true)
	f.ExpectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "An operator holds a23 open")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	leadertest.ExpectEqual(t, "whether a23 is held after the withdrawal", f.GetSwitch("a23").Held, true)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.SetClosingStopped(false)
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("")
}

func TestRestorationCompletesAPendingReturn(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.SetClosingStopped(true)
	f.PlayFault("a2")()
	f.RepairAndReturn("a2")
	f.SetClosingStopped(false)
	f.AdvanceTime(30 * time.Second)
	leadertest.ExpectEqual(t, "whether ab is closed", f.GetSwitch("ab").Closed, false)
}

func TestReturnAddsNoLoadToAnAdvisoryBackup(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlayFault("a2")()
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.ExpectOffNormal("a12 a23 ab")
	f.RepairAndReturn("a2")
	leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, false)
}

func TestWithdrawalKeepsTheBackupsOwnReturn(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	transferByOperator(f, "b12", "bc")
	transferByOperator(f, "a34", "ab")
	f.SetClosingStopped(true)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	f.SetClosingStopped(false)
	f.AdvanceTime(3 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether b12 is closed", f.GetSwitch("b12").Closed, true)
}

func TestFailedCloseWithdrawsTheReturn(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddTap("a2"),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "lateral" }))
	transferByOperator(f, "a23", "ab")
	transferByOperator(f, "tap", "ac")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("a23").Stuck })
	leadertest.ExpectEqual(t, "whether tap is closed at the failure", f.GetSwitch("tap").Closed, false)
	f.AdvanceTime(3 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether tap is closed", f.GetSwitch("tap").Closed, false)
}

func TestReturnApprovesNoSupplyThroughADeadTie(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "bc"})
	f.PlayFault("a2")()
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.PlayFault("b1")()
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.RepairAndReturn("a2")
	f.RepairAndReturn("b1")
	leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, false)
	f.ApprovePlan(f.GetOnlyActivePlan(), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}

func TestReturnApprovesNoPickupOfAnAdvisoryNeighbour(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "bc"})
	f.PlayFault("b1")
	f.PlayFault("a3")()
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.RepairAndReturn("a3")
	leadertest.ExpectEqual(t, "whether b2 is dead", f.GetSegment("b2").Dead, true)
	f.ApprovePlan(f.GetOnlyActivePlan(), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("b1")
}

func TestWithdrawalEndsTheApprovalOfAReturn(t *testing.T) {
	for _, delay := range []time.Duration{2200 * time.Millisecond, 2600 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.PlayFault("a4")()
			f.SetFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
			restoreRadio := f.CutRadio("a34")
			f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a4", ReturnToNormal: true}, "")
			f.WaitUntil(func() bool { return f.GetSwitch("a34").Pending != nil })
			f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
			f.AdvanceTime(delay) // The command expires unheard.
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("a4")
			f.ApprovePlan(f.GetOnlyActivePlan(), "")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("")
		})
	}
}

func TestReturnMakesItsCloseAfterAnUnprovedElection(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlayFault("a2")()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", ReturnToNormal: true}, "")
	f.WaitUntil(func() bool { return f.CountMovesOf("ab") == 2 })
	id := f.GetOnlyActivePlan().Id
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
	plans := f.GetTerm().Draft.FinishedPlans(0)
	leadertest.ExpectEqual(t, "the id of the last plan", plans[len(plans)-1].Id, id)
	leadertest.ExpectEqual(t, "its state", plans[len(plans)-1].State, statepb.PlanState_PLAN_STATE_APPLIED)
}
