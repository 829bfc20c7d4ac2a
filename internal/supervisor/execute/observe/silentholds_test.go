package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestOperatorOpenIsHeldWhenReportedWithADeadClose(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreUplinks := f.BeginEvent(scenario.Event{Type: scenario.UplinkDown, Direction: scenario.DirectionUp,
		Switches: []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}})
	f.OpenSwitch("a23")
	f.PlayFault("a1")
	f.MoveByHand("a23", scenario.PositionClosed)
	restoreUplinks()
	f.AdvanceTime(time.Minute)
	f.ExpectHeld("a3 a4")
}

func TestEarlyClosedMarkEndsNoHoldWhileSensorsAreSilent(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a34", ""))
	restoreRadio := f.CutRadio("ab", "ac")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ExpectHeld("a4")
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.PlayFault("a1")
	f.ExpectHeld("a4")
	restoreRadio()
	f.AdvanceTime(time.Minute)
	f.ExpectHeld("a4")
}

func TestSupplyEndsHoldOnceSilentSensorsReportIt(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a34", ""))
	restoreRadio := f.CutRadio("ab", "ac")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.MoveByHand("a34", scenario.PositionClosed)
	restoreRadio()
	f.AdvanceTime(time.Minute)
	f.PlayFault("a1")
	f.ExpectDead("a1")
}

func TestSilentHeldSwitchCountsAsClosed(t *testing.T) {
	for _, isClosedByHand := range []bool{false, true} {
		f := leadertest.StartFixture(t)
		f.OpenSwitch("a23")
		removeFault := f.PlayFault("a1")
		restoreRadio := f.CutRadio("a23")
		f.AdvanceTime(time.Minute)
		if isClosedByHand {
			f.MoveByHand("a23", scenario.PositionClosed)
		}
		removeFault()
		f.ReportRepair("a1")
		f.AdvanceTime(time.Minute)
		f.ExpectDead("a2 a3 a4")
		f.ExpectMatch(f.GetNextAction("a2").Text, "radio")
		restoreRadio()
		f.AdvanceTime(time.Minute)
		f.ExpectDead("a3 a4")
		f.ExpectHeld("a3 a4")
	}
}
