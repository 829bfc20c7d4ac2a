package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The silent ties keep the events of the first outage of a4 beyond the compaction of the closed mark.
func TestEndedOutageDoesNotProveAManualSwitchOpen(t *testing.T) {
	for _, isMarked := range []bool{true, false} {
		f := startFixture(t, removeController("a34"))
		restoreRadio := f.cutRadio("ab", "ac")
		if f.moveByHand("a34", scenario.PositionOpen); isMarked {
			f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		if f.moveByHand("a34", scenario.PositionClosed); isMarked {
			f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		}
		f.advanceTime(compactionTime)
		restoreRadio()
		f.advanceTime(settleTime)
		f.playFault("a2")
		if !f.getSwitch("a34").Closed {
			t.Errorf("with isMarked=%t, the closed switch a34 is logged as open", isMarked)
		}
	}
}

func TestLatePassageDoesNotProveAReplacedFuseOpen(t *testing.T) {
	f := startFixture(t, addFusedLateral("b1", "x"))
	restoreRadio := f.cutRadio("b-cb")
	f.playFault("x")()
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.reportRepair("x")
	f.moveByHand("s-x", scenario.PositionClosed)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.advanceTime(compactionTime)
	restoreRadio()
	f.advanceTime(30 * time.Second)
	expectEqual(t, "whether the replaced fuse is logged as closed", f.getSwitch("s-x").Closed, true)
}

func TestEndedOutageDoesNotProveASwitchOpenThatLostItsController(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a23")
	f.openSwitch("a12")
	f.closeSwitch("a12", "")
	f.advanceTime(settleTime)
	f.applyModelEdit(removeController("a12"))
	f.openSwitch("a-cb")
	f.advanceTime(settleTime)
	expectEqual(t, "whether a12 is logged as closed", f.getSwitch("a12").Closed, true)
}

func TestEarlyClosedMarkOfASwitchThatIsLoggedClosedStands(t *testing.T) {
	f := startFixture(t, removeController("a34"))
	restoreRadio := f.cutRadio("ab", "ac")
	f.moveByHand("a34", scenario.PositionOpen)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	restoreRadio()
	f.advanceTime(settleTime)
	f.moveByHand("a34", scenario.PositionClosed)
	expectEqual(t, "whether a34 is logged as closed", f.getSwitch("a34").Closed, true)
}
