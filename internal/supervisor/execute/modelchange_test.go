package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestFailedTestOfARemovedSwitchEndsWithItsRepair(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	removeFault := f.PlayFault("a4")
	f.CloseSwitch("ac", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ApplyModelEdit(leadertest.RemoveTieAC)
	f.CloseSwitch("ab", "has failed")
	f.ApplyModelEdit(func(network *grid.Network) { network.Feeders[0].RatingKVA = 90_000 })
	removeFault()
	f.ReportRepair("a4")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	f.ExpectTripsAndFailedTests(0, 1)
}

func TestNewLateralKeepsALocatedFaultAndAddsNoOther(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetClosingStopped(true)
	f.PlayFault("a2")
	f.ApplyModelEdit(func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "x1"})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ax", From: "a3", To: "x1", Remote: new(false)})
	})
	f.CloseSwitch("a-cb", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("a12", "place a fault")
	f.SetClosingStopped(false)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestNewLateralKeepsAFaultBeyondATie(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a4")
	f.PlayFault("b1")
	f.ApplyModelEdit(leadertest.AddFusedLateral("b1", "x"))
	f.CloseSwitch("a34", "place a fault")
	f.ExpectTripsAndFailedTests(2, 0)
}

func TestModelChangeHoldsNoTrippedSegment(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	f.PlayFault("b1")
	f.ApplyModelEdit(func(network *grid.Network) {
		leadertest.AddLateral("b1", "x")(network)
		leadertest.RemoveController("s-x")(network)
	})
	leadertest.ExpectEqual(t, "whether a4 and b1 are held", [2]bool{f.GetSegment("a4").Held, f.GetSegment("b1").Held},
		[2]bool{true, false})
}

func TestSuspectBehindARemovedTieOutlastsCompaction(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("c-cb")
	f.OpenSwitch("a34")
	f.MoveByHand("ac", scenario.PositionClosed)
	f.PlayFault("c1")
	f.CloseSwitch("a34", "")
	f.AdvanceTime(2 * time.Second)
	f.MoveByHand("ac", scenario.PositionOpen)
	f.ApplyModelEdit(leadertest.RemoveTieAC)
	f.ReplaceCabinets("a34")
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectTripsAndFailedTests(0, 1)
	leadertest.ExpectEqual(t, "whether c1 needs a line test",
		f.GetTerm().NewEstimate().NeedsLineTest(f.Model.GetSegmentOfBus("c1")), true)
}

func TestModelChangeOfARestoredLoadRefusesAnEarlierApproval(t *testing.T) {
	for bus, expectedRefusal := range map[string]string{"a4": "version", "b1": ""} {
		f := leadertest.StartFixture(t, leadertest.RemoveTieAC)
		f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY, Feeder: "b"}, "")
		f.PlayFault("a1")
		reviewed := f.GetOnlyActivePlan()
		f.ApplyModelEdit(func(network *grid.Network) {
			network.Buses[slices.IndexFunc(network.Buses, func(record grid.BusRecord) bool { return record.ID == bus })].Customers = 999
		})
		f.ApprovePlan(reviewed, expectedRefusal)
	}
}
