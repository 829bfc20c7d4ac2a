package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The silent ties keep the events of the first outage of a4 beyond the compaction of the closed mark.
func TestEndedOutageDoesNotProveAManualSwitchOpen(t *testing.T) {
	for _, isMarked := range []bool{true, false} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
		restoreRadio := f.CutRadio("ab", "ac")
		if f.MoveByHand("a34", scenario.PositionOpen); isMarked {
			f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		if f.MoveByHand("a34", scenario.PositionClosed); isMarked {
			f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		}
		f.AdvanceTime(leadertest.CompactionTime)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		f.PlayFault("a2")
		if !f.GetSwitch("a34").Closed {
			t.Errorf("with isMarked=%t, the closed switch a34 is logged as open", isMarked)
		}
	}
}

func TestLatePassageDoesNotProveAReplacedFuseOpen(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("b1", "x"))
	restoreRadio := f.CutRadio("b-cb")
	f.PlayFault("x")()
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReportRepair("x")
	f.MoveByHand("s-x", scenario.PositionClosed)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.CompactionTime)
	restoreRadio()
	f.AdvanceTime(30 * time.Second)
	leadertest.ExpectEqual(t, "whether the replaced fuse is logged as closed", f.GetSwitch("s-x").Closed, true)
}

func TestEndedOutageDoesNotProveASwitchOpenThatLostItsController(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a23")
	f.OpenSwitch("a12")
	f.CloseSwitch("a12", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ApplyModelEdit(leadertest.RemoveController("a12"))
	f.OpenSwitch("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a12 is logged as closed", f.GetSwitch("a12").Closed, true)
}

func TestEarlyClosedMarkOfASwitchThatIsLoggedClosedStands(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	restoreRadio := f.CutRadio("ab", "ac")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a34", scenario.PositionClosed)
	leadertest.ExpectEqual(t, "whether a34 is logged as closed", f.GetSwitch("a34").Closed, true)
}
