package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestEarlyClosedMarkProtectsALaterTag(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"))
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(leadertest.NewClosedMark("a23"), "")
	f.AdvanceTime(2 * time.Second)
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	f.OpenSwitch("a12")
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
	f.ReleaseHold("a2")
	leadertest.ExpectEqual(t, "whether a12 is closed", f.GetSwitch("a12").Closed, false)
}

func TestEarlyClosedMarkOfALiveTieOutlastsCompaction(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.RemoveController("ab"))
	f.SendWrite(leadertest.NewClosedMark("ab"), "")
	f.AdvanceTime(time.Minute)
	f.OpenSwitch("a34")
	f.ExpectDead("a4")
	f.MoveByHand("ab", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "whether ab is closed", f.GetSwitch("ab").Closed, true)
}

func TestEarlyClosedMarkOfAFuseThatBlewTwiceStands(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.RemoveController("a23"),
		leadertest.ChangeSwitch("a23", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.SetClosingStopped(true)
	removeFault := f.PlayFault("a3")
	f.MoveByHand("a23", scenario.PositionClosed)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a23 has blown again", f.GetTerm().Draft.HasBlown(f.Model.SwitchByID["a23"]), true)
	removeFault()
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, true)
	f.CheckError(f.CheckLoggedLive("a3"))
}

func TestFailedOpenDoesNotHoldALaterTrip(t *testing.T) {
	for _, id := range []string{"a-cb", "a34"} {
		t.Run(id, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChainFeeders)
			restoreRadio := f.CutRadio(id)
			f.OpenSwitch(id)
			f.AdvanceTime(10 * time.Second)
			f.ExpectDead("")
			f.PlayFault("a2")
			leadertest.ExpectEqual(t, "whether ab is closed", f.GetSwitch("ab").Closed, true)
			restoreRadio()
			f.AdvanceTime(30 * time.Second)
			f.ExpectDead("a2")
		})
	}
}

func TestManualOpenLeavesUpstreamRestorable(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a12"), leadertest.RemoveController("a23"),
		leadertest.AddTap("a1"))
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	for range 2 { // The second trip follows the compaction of the first one's events.
		removeFault := f.PlayFault("lateral")
		leadertest.ExpectEqual(t, "whether a-cb is closed", f.GetSwitch("a-cb").Closed, true)
		f.ExpectDead("a3 a4 lateral")
		f.AdvanceTime(30 * time.Second)
		f.ExpectHeld("a3 a4")
		removeFault()
		f.RepairAndReturn("lateral")
		f.AdvanceTime(time.Minute)
		f.ExpectDead("a3 a4")
	}
}

func TestTripDuringAnOpenHoldsTheDroppedLoad(t *testing.T) {
	for _, openMS := range []float64{100, 3000} {
		t.Run(fmt.Sprint(openMS), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChainFeeders,
				leadertest.ChangeSwitch("a23", func(record *grid.SwitchRecord) { record.OpenMS = &openMS }))
			f.ExpectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN},
				"a3 and a4")
			f.PlayFault("a1")
			leadertest.ExpectEqual(t, "whether ab is closed", f.GetSwitch("ab").Closed, false)
			f.ExpectHeld("a3 a4")
			f.ReleaseHold("a3")
			leadertest.ExpectEqual(t, "whether ab is closed after the release", f.GetSwitch("ab").Closed, true)
		})
	}
}

func TestTripDuringAnOpenThatFailsHoldsNothing(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1")
}
