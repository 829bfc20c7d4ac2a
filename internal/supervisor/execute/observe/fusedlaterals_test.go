package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestMarkedTiePlacesNoFaultInAFusedLateral(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a23",
		func(record *grid.SwitchRecord) { record.Kind = "recloser" }),
		leadertest.AddFusedLateral("a3", "x"), leadertest.ConvertToFuses, leadertest.RemoveController("ab"),
		leadertest.RemoveTieAC)
	removeFault := f.PlayFault("a3")
	f.MoveByHand("ab", scenario.PositionClosed)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.ExpectOutages("a3:faulted x:inseparable")
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("a3:faulted x:inseparable")
	removeFault()
	f.ReportFinding("a3", leadertest.Found)
	f.ExpectDead("")
}

func TestMarkedOpenStrandsNoFusedLateralAtALaterFault(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a3", "x"), leadertest.RemoveLineTests,
			leadertest.RemoveController("a23"), leadertest.RemoveTieAC)
		f.MoveByHand("a23", scenario.PositionOpen)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a3"}, "")
		f.AdvanceTime(delay)
		f.PlayFault("b1")()
		f.ReportRepair("b1")
		f.ExpectDead("")
	}
}
