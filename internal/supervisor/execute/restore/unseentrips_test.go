package restore_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

func TestSegmentBehindAPossibleUnseenTripIsListedAsUnproved(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveLineTests,
		leadertest.AddReclosing("a-cb", "a12"), leadertest.MakeManual("a34", "recloser"),
		leadertest.ChangeSwitch("a23", func(record *grid.SwitchRecord) { record.Indicator = "none" }))
	f.MoveByHand("a23", "open")
	f.AdvanceTime(6 * time.Second)
	f.PlayFault("a2")
	f.AdvanceTime(8 * time.Second)
	f.ReleaseHold("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a2:faulted a3:untestable a4:unproved")
	f.ExpectMatch(f.GetNextAction("a4").Text, "patrol a3 and a4")
	f.ReportRepair("a3", "a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a2:faulted")
}
