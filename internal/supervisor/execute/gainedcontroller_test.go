package execute_test

import (
	"strings"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func addController(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.Remote = nil })
}

func TestMarkedPositionsOutlastAControllerThatNeverReports(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"), leadertest.RemoveController("ab"),
		leadertest.RemoveTieAC, leadertest.AddLateral("a1", "x"), leadertest.RemoveController("s-x"))
	for _, id := range []string{"a34", "s-x"} {
		f.MoveByHand(id, scenario.PositionOpen)
		f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	}
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	for _, edit := range []func(string) func(*grid.Network){addController, leadertest.RemoveController} {
		for _, id := range []string{"ab", "a34", "s-x"} {
			f.ApplyModelEdit(edit(id))
			leadertest.ExpectEqual(t, "whether "+id+" is closed", f.GetSwitch(id).Closed, id == "ab")
			leadertest.ExpectEqual(t, "whether "+id+" is held", f.GetSwitch(id).Held, id != "ab")
			f.ExpectDead("x")
			leadertest.ExpectEqual(t, "whether x is held", f.GetSegment("x").Held, true)
		}
	}
}

func TestGainedControllerReplacesTheMarkedPosition(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"))
		restoreRadio := f.CutRadio("s-x")
		f.ApplyModelEdit(leadertest.RemoveController("s-x"))
		if !isClosed {
			f.MoveByHand("s-x", scenario.PositionOpen)
		}
		f.ReplaceCabinets("s-x")
		f.ApplyModelEdit(addController("s-x"))
		restoreRadio()
		f.AdvanceTime(leadertest.CompactionTime)
		record := f.GetSwitch("s-x")
		leadertest.ExpectEqual(t, "whether s-x is closed, held and inferred",
			[3]bool{record.Closed, record.Held, record.Inferred != nil}, [3]bool{isClosed, !isClosed, false})
	}
}

func TestUnverifiedOpenSwitchKeepsItsController(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"))
	f.OpenSwitch("s-x")
	f.AdvanceTime(leadertest.SettleTime)
	f.CutRadio("s-x")
	f.RestoreBackup(f.TakeBackup())
	leadertest.ExpectEqual(t, "whether s-x is unverified", f.GetSwitch("s-x").Unverified, true)
	if refusal := f.RequestModelEdit(leadertest.RemoveController("s-x")); !strings.Contains(refusal,
		"would lose its controller") {
		t.Errorf("the refusal is %q, expected one that names the controller", refusal)
	}
	f.ExpectDead("x")
	leadertest.ExpectEqual(t, "whether x is held", f.GetSegment("x").Held, true)
}
