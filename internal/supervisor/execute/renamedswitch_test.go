package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestRenamedOpenSwitchKeepsTheOutageOfItsLateral(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a2", "x"),
		leadertest.ChangeSwitch("s-x", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.PlayFault("x")
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReportRepair("a2")
	f.ReleaseHold("a2")
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("x:faulted")
	f.RequestModelEdit(leadertest.ChangeSwitch("s-x",
		func(record *grid.SwitchRecord) { record.ID = "renamed" })) // A refusal would be correct too.
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("x:faulted")
}
