package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestMarkedTiePlacesNoFaultInAFusedLateral(t *testing.T) {
	f := startFixture(t, changeSwitch("a23", func(record *grid.SwitchRecord) { record.Kind = "recloser" }),
		addFusedLateral("a3", "x"), convertToFuses, removeController("ab"), removeTieAC)
	removeFault := f.playFault("a3")
	f.moveByHand("ab", scenario.PositionClosed)
	f.markPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.expectOutages("a3:faulted x:inseparable")
	f.advanceTime(compactionTime)
	f.expectOutages("a3:faulted x:inseparable")
	removeFault()
	f.reportFinding("a3", found)
	f.expectDead("")
}

func TestMarkedOpenStrandsNoFusedLateralAtALaterFault(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, compactionTime} {
		f := startFixture(t, addFusedLateral("a3", "x"), removeLineTests, removeController("a23"), removeTieAC)
		f.moveByHand("a23", scenario.PositionOpen)
		f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a3"}, "")
		f.advanceTime(delay)
		f.playFault("b1")()
		f.reportRepair("b1")
		f.expectDead("")
	}
}
