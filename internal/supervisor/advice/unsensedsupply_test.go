package advice_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestNextActionEndsTheListingOfASuppliedSegmentWithNoSensor(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, func(network *grid.Network) {
		network.Switches[0].RecloseS, network.Switches[0].LineTest = []float64{2, 2}, new(true)
		network.Buses = append(network.Buses, grid.BusRecord{ID: "x", KW: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-x", From: "a2", To: "x", Remote: new(false)})
		network.Switches = append(network.Switches[:6], network.Switches[8:]...) // The ties.
	})
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	removeFault := f.PlayFault("a1")
	f.WaitForLockout()
	f.ReplaceFuse("s-x")
	f.AdvanceTime(leadertest.SettleTime)
	removeFault()
	f.ReportRepair("a1")
	f.ReleaseHold("x")
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectOutages("x:position_unknown")
	action := f.GetNextAction("x")
	leadertest.ExpectEqual(t, "the next action", action.GetKind(), fenmarkv1.NextAction_KIND_REPORT_REPAIR)
	f.ReportRepair(action.Bus)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("")
}
