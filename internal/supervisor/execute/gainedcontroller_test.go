package execute_test

import (
	"strings"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func addController(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Remote = nil })
}

func TestMarkedPositionsOutlastAControllerThatNeverReports(t *testing.T) {
	f := startFixture(t, removeController("a34"), removeController("ab"), removeTieAC, addLateral("a1", "x"), removeController("s-x"))
	for _, id := range []string{"a34", "s-x"} {
		f.moveByHand(id, scenario.PositionOpen)
		f.markPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	}
	f.moveByHand("ab", scenario.PositionClosed)
	f.markPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	for _, edit := range []func(string) func(*grid.Network){addController, removeController} {
		for _, id := range []string{"ab", "a34", "s-x"} {
			f.applyModelEdit(edit(id))
			expectEqual(t, "whether "+id+" is closed", f.getSwitch(id).Closed, id == "ab")
			expectEqual(t, "whether "+id+" is held", f.getSwitch(id).Held, id != "ab")
			f.expectDead("x")
			expectEqual(t, "whether x is held", f.getSegment("x").Held, true)
		}
	}
}

func TestGainedControllerReplacesTheMarkedPosition(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		f := startFixture(t, addLateral("a1", "x"))
		restoreRadio := f.cutRadio("s-x")
		f.applyModelEdit(removeController("s-x"))
		if !isClosed {
			f.moveByHand("s-x", scenario.PositionOpen)
		}
		f.replaceCabinets("s-x")
		f.applyModelEdit(addController("s-x"))
		restoreRadio()
		f.advanceTime(compactionTime)
		record := f.getSwitch("s-x")
		expectEqual(t, "whether s-x is closed, held and inferred", [3]bool{record.Closed, record.Held, record.Inferred != nil}, [3]bool{isClosed, !isClosed, false})
	}
}

func TestUnverifiedOpenSwitchKeepsItsController(t *testing.T) {
	f := startFixture(t, addLateral("a1", "x"))
	f.openSwitch("s-x")
	f.advanceTime(settleTime)
	f.cutRadio("s-x")
	f.restoreBackup(f.takeBackup())
	expectEqual(t, "whether s-x is unverified", f.getSwitch("s-x").Unverified, true)
	if refusal := f.requestModelEdit(removeController("s-x")); !strings.Contains(refusal, "would lose its controller") {
		t.Errorf("the refusal is %q, expected one that names the controller", refusal)
	}
	f.expectDead("x")
	expectEqual(t, "whether x is held", f.getSegment("x").Held, true)
}
