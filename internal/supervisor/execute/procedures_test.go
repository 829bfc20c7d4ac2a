package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestEarlyClosedMarkProtectsALaterTag(t *testing.T) {
	f := startFixture(t, removeController("a23"))
	f.moveByHand("a23", scenario.PositionOpen)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(newClosedMark("a23"), "")
	f.advanceTime(2 * time.Second)
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.expectDead("")
	f.openSwitch("a12")
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
	f.releaseHold("a2")
	expectEqual(t, "whether a12 is closed", f.getSwitch("a12").Closed, false)
}

func TestEarlyClosedMarkOfALiveTieOutlastsCompaction(t *testing.T) {
	f := startFixture(t, chainFeeders, removeController("ab"))
	f.sendWrite(newClosedMark("ab"), "")
	f.advanceTime(time.Minute)
	f.openSwitch("a34")
	f.expectDead("a4")
	f.moveByHand("ab", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.expectDead("")
	expectEqual(t, "whether ab is closed", f.getSwitch("ab").Closed, true)
}

func TestEarlyClosedMarkOfAFuseThatBlewTwiceStands(t *testing.T) {
	f := startFixture(t, chainFeeders, removeController("a23"), changeSwitch("a23", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.setClosingStopped(true)
	removeFault := f.playFault("a3")
	f.moveByHand("a23", scenario.PositionClosed)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.advanceTime(settleTime)
	expectEqual(t, "whether a23 has blown again", f.getTerm().Draft.HasBlown(f.model.SwitchByID["a23"]), true)
	removeFault()
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.advanceTime(settleTime)
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, true)
	f.checkError(f.checkLoggedLive("a3"))
}

func TestFailedOpenDoesNotHoldALaterTrip(t *testing.T) {
	for _, id := range []string{"a-cb", "a34"} {
		t.Run(id, func(t *testing.T) {
			f := startFixture(t, chainFeeders)
			restoreRadio := f.cutRadio(id)
			f.openSwitch(id)
			f.advanceTime(10 * time.Second)
			f.expectDead("")
			f.playFault("a2")
			expectEqual(t, "whether ab is closed", f.getSwitch("ab").Closed, true)
			restoreRadio()
			f.advanceTime(30 * time.Second)
			f.expectDead("a2")
		})
	}
}

func TestManualOpenLeavesUpstreamRestorable(t *testing.T) {
	f := startFixture(t, removeController("a12"), removeController("a23"), addTap("a1"))
	f.moveByHand("a23", scenario.PositionOpen)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(settleTime)
	for range 2 { // The second trip follows the compaction of the first one's events.
		removeFault := f.playFault("lateral")
		expectEqual(t, "whether a-cb is closed", f.getSwitch("a-cb").Closed, true)
		f.expectDead("a3 a4 lateral")
		f.advanceTime(30 * time.Second)
		f.expectHeld("a3 a4")
		removeFault()
		f.repairAndReturn("lateral")
		f.advanceTime(time.Minute)
		f.expectDead("a3 a4")
	}
}

func TestTripDuringAnOpenHoldsTheDroppedLoad(t *testing.T) {
	for _, openMS := range []float64{100, 3000} {
		t.Run(fmt.Sprint(openMS), func(t *testing.T) {
			f := startFixture(t, chainFeeders, changeSwitch("a23", func(record *grid.SwitchRecord) { record.OpenMS = &openMS }))
			f.expectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN}, "a3 and a4")
			f.playFault("a1")
			expectEqual(t, "whether ab is closed", f.getSwitch("ab").Closed, false)
			f.expectHeld("a3 a4")
			f.releaseHold("a3")
			expectEqual(t, "whether ab is closed after the release", f.getSwitch("ab").Closed, true)
		})
	}
}

func TestTripDuringAnOpenThatFailsHoldsNothing(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.playFault("a1")
	f.advanceTime(settleTime)
	f.expectDead("a1")
}
