package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestOperatorOpenIsHeldWhenReportedWithADeadClose(t *testing.T) {
	f := startFixture(t)
	restoreUplinks := f.beginEvent(scenario.Event{Type: scenario.UplinkDown, Direction: scenario.DirectionUp, Switches: []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}})
	f.openSwitch("a23")
	f.playFault("a1")
	f.moveByHand("a23", scenario.PositionClosed)
	restoreUplinks()
	f.advanceTime(time.Minute)
	f.expectHeld("a3 a4")
}

func TestEarlyClosedMarkEndsNoHoldWhileSensorsAreSilent(t *testing.T) {
	f := startFixture(t, makeManual("a34", ""))
	restoreRadio := f.cutRadio("ab", "ac")
	f.moveByHand("a34", scenario.PositionOpen)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.expectHeld("a4")
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.playFault("a1")
	f.expectHeld("a4")
	restoreRadio()
	f.advanceTime(time.Minute)
	f.expectHeld("a4")
}

func TestSupplyEndsHoldOnceSilentSensorsReportIt(t *testing.T) {
	f := startFixture(t, makeManual("a34", ""))
	restoreRadio := f.cutRadio("ab", "ac")
	f.moveByHand("a34", scenario.PositionOpen)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.moveByHand("a34", scenario.PositionClosed)
	restoreRadio()
	f.advanceTime(time.Minute)
	f.playFault("a1")
	f.expectDead("a1")
}

func TestSilentHeldSwitchCountsAsClosed(t *testing.T) {
	for _, isClosedByHand := range []bool{false, true} {
		f := startFixture(t)
		f.openSwitch("a23")
		removeFault := f.playFault("a1")
		restoreRadio := f.cutRadio("a23")
		f.advanceTime(time.Minute)
		if isClosedByHand {
			f.moveByHand("a23", scenario.PositionClosed)
		}
		removeFault()
		f.reportRepair("a1")
		f.advanceTime(time.Minute)
		f.expectDead("a2 a3 a4")
		f.expectMatch(f.getNextAction("a2").Text, "radio")
		restoreRadio()
		f.advanceTime(time.Minute)
		f.expectDead("a3 a4")
		f.expectHeld("a3 a4")
	}
}
