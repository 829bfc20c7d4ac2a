package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// addTap adds the bus "lateral" behind the switch "tap".
func addTap(from string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "lateral", KW: 100})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "tap", From: from, To: "lateral"})
	}
}

func (f *fixture) repairAndReturn(bus string) {
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, ReturnToNormal: true}, "")
	f.advanceTime(3 * settleTime)
}

func (f *fixture) transferByOperator(opened, closed string) {
	f.openSwitch(opened)
	f.closeSwitch(closed, "")
	f.advanceTime(3 * settleTime)
}

func TestPendingReturnLeavesALaterTransfer(t *testing.T) {
	f := startFixture(t, chainFeeders, addTap("a1"))
	removeLateralFault := f.playFault("lateral")
	f.playFault("a3")()
	f.repairAndReturn("a3")
	f.expectOffNormal("tap")
	f.transferByOperator("a34", "ab")
	f.expectOffNormal("a34 ab tap")
	removeLateralFault()
	f.reportRepair("lateral")
	f.expectOffNormal("a34 ab")
	expectEqual(t, "whether the return is pending", f.getTerm().Draft.Feeder(0).ReturnRequested, false)
}

func TestReturnLeavesAnOperatorsTransferOnTheBackup(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	f.transferByOperator("b12", "bc")
	f.playFault("a3")()
	f.repairAndReturn("a3")
	f.expectOffNormal("b12 bc")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.advanceTime(settleTime)
	f.expectOffNormal("")
}

func TestWithdrawnReturnMovesNothing(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.transferByOperator("a34", "ab")
	f.setFeederMode("a", fenmarkv1.Mode_MODE_DISABLED)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	expectEqual(t, "the number of covered switches", len(f.getTerm().Draft.ListReturning(0)), 2)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	f.setFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.expectOffNormal("a34 ab")
	expectEqual(t, "the number of covered switches", len(f.getTerm().Draft.ListReturning(0)), 0)
}

func TestReturnNeedsNoApprovalInAdvisoryMode(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.playFault("a3")()
	f.setFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
	f.repairAndReturn("a3")
	f.expectOffNormal("")
}

func makeFuse(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }

func TestReturnCarriesAFusedLateral(t *testing.T) {
	for name, changes := range map[string][]func(*grid.Network){
		"lateral":               {addTap("a4"), changeSwitch("tap", makeFuse)},
		"lateral, no line test": {addTap("a4"), changeSwitch("tap", makeFuse), removeLineTests},
		"in series":             {changeSwitch("a34", makeFuse)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, append(changes, chainFeeders)...)
			f.playFault("a2")()
			f.expectDead("a2")
			f.repairAndReturn("a2")
			f.expectOffNormal("")
		})
	}
}

func TestReturnWithNoLineTestCrossesAFuse(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("a34", makeFuse), removeLineTests)
	f.playFault("a2")()
	f.expectDead("a2")
	f.repairAndReturn("a2")
	f.expectOffNormal("")
	f.expectDead("")
}

func TestAbortedReturnDoesNotCloseItsSwitch(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.transferByOperator("a34", "ab")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.waitUntil(func() bool { return f.getSwitch("ab").Pending != nil })
	aborted := f.getOnlyActivePlan()
	expectEqual(t, "the plan's purpose", aborted.Purpose, statepb.Purpose_PURPOSE_RETURN_TO_NORMAL)
	f.sendWrite(&fenmarkv1.DecidePlanRequest{Id: aborted.Id, Decision: fenmarkv1.DecidePlanRequest_DECISION_ABORT}, "")
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("a34 ab")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.advanceTime(settleTime)
	f.expectOffNormal("")
}

func TestWithdrawnReturnKeepsTheHold(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.openSwitch("a-cb")
	f.openSwitch("a23")
	f.completeClose("a-cb")
	f.completeClose("ab")
	expectEqual(t, "whether a23 is held", f.getSwitch("a23").Held, true)
	f.setClosingStopped(true)
	f.expectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "An operator holds a23 open")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	expectEqual(t, "whether a23 is held after the withdrawal", f.getSwitch("a23").Held, true)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.setClosingStopped(false)
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("")
}

func TestRestorationCompletesAPendingReturn(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.setClosingStopped(true)
	f.playFault("a2")()
	f.repairAndReturn("a2")
	f.setClosingStopped(false)
	f.advanceTime(30 * time.Second)
	expectEqual(t, "whether ab is closed", f.getSwitch("ab").Closed, false)
}

func TestReturnAddsNoLoadToAnAdvisoryBackup(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.playFault("a2")()
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.expectOffNormal("a12 a23 ab")
	f.repairAndReturn("a2")
	expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, false)
}

func TestWithdrawalKeepsTheBackupsOwnReturn(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	f.transferByOperator("b12", "bc")
	f.transferByOperator("a34", "ab")
	f.setClosingStopped(true)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	f.setClosingStopped(false)
	f.advanceTime(3 * settleTime)
	expectEqual(t, "whether b12 is closed", f.getSwitch("b12").Closed, true)
}

func TestFailedCloseWithdrawsTheReturn(t *testing.T) {
	f := startFixture(t, addTap("a2"), changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "lateral" }))
	f.transferByOperator("a23", "ab")
	f.transferByOperator("tap", "ac")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.waitUntil(func() bool { return f.getSwitch("a23").Stuck })
	expectEqual(t, "whether tap is closed at the failure", f.getSwitch("tap").Closed, false)
	f.advanceTime(3 * settleTime)
	expectEqual(t, "whether tap is closed", f.getSwitch("tap").Closed, false)
}

func TestReturnApprovesNoSupplyThroughADeadTie(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "bc"})
	f.playFault("a2")()
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.playFault("b1")()
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.repairAndReturn("a2")
	f.repairAndReturn("b1")
	expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, false)
	f.approvePlan(f.getOnlyActivePlan(), "")
	f.advanceTime(settleTime)
	f.expectDead("")
}

func TestReturnApprovesNoPickupOfAnAdvisoryNeighbour(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "bc"})
	f.playFault("b1")
	f.playFault("a3")()
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.repairAndReturn("a3")
	expectEqual(t, "whether b2 is dead", f.getSegment("b2").Dead, true)
	f.approvePlan(f.getOnlyActivePlan(), "")
	f.advanceTime(settleTime)
	f.expectDead("b1")
}

func TestWithdrawalEndsTheApprovalOfAReturn(t *testing.T) {
	for _, delay := range []time.Duration{2200 * time.Millisecond, 2600 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := startFixture(t)
			f.playFault("a4")()
			f.setFeederMode("", fenmarkv1.Mode_MODE_ADVISORY)
			restoreRadio := f.cutRadio("a34")
			f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a4", ReturnToNormal: true}, "")
			f.waitUntil(func() bool { return f.getSwitch("a34").Pending != nil })
			f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
			f.advanceTime(delay) // The command expires unheard.
			restoreRadio()
			f.advanceTime(settleTime)
			f.expectDead("a4")
			f.approvePlan(f.getOnlyActivePlan(), "")
			f.advanceTime(settleTime)
			f.expectDead("")
		})
	}
}

func TestReturnMakesItsCloseAfterAnUnprovedElection(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.playFault("a2")()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", ReturnToNormal: true}, "")
	f.waitUntil(func() bool { return f.countMovesOf("ab") == 2 })
	id := f.getOnlyActivePlan().Id
	f.restartReplica()
	f.advanceTime(settleTime)
	f.expectOffNormal("")
	plans := f.getTerm().Draft.FinishedPlans(0)
	expectEqual(t, "the id of the last plan", plans[len(plans)-1].Id, id)
	expectEqual(t, "its state", plans[len(plans)-1].State, statepb.PlanState_PLAN_STATE_APPLIED)
}
