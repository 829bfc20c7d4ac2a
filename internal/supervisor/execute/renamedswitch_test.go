package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestRenamedOpenSwitchKeepsTheOutageOfItsLateral(t *testing.T) {
	f := startFixture(t, addLateral("a2", "x"), changeSwitch("s-x", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.playFault("x")
	f.moveByHand("s-x", scenario.PositionOpen)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.reportRepair("a2")
	f.advanceTime(compactionTime)
	f.expectOutages("x:faulted")
	f.requestModelEdit(changeSwitch("s-x", func(record *grid.SwitchRecord) { record.ID = "renamed" })) // A refusal would be correct too.
	f.advanceTime(settleTime)
	f.expectOutages("x:faulted")
}
