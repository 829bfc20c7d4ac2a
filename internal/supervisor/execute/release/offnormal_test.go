package release_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// expectReturnObstacle requires a pending return of the feeder a whose obstacle matches pattern.
func expectReturnObstacle(f *leadertest.Fixture, pattern string) {
	f.T.Helper()
	leadertest.ExpectEqual(f.T, "whether the return is pending", f.GetTerm().Committed.Feeder(0).ReturnRequested, true)
	f.ExpectMatch(f.NewStateAdvisor().ExplainPendingReturn(0), pattern)
}

func TestReturnUndoesATransferWhosePickupNeverHappened(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2500 })
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab"}})
	removeFault := f.PlayFault("a3")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("a23 a34 b12 bc")
	leadertest.ExpectEqual(t, "the number of off-normal alarms during the outage",
		len(f.NewStateAdvisor().ListOffNormalFeeders()), 0)
	removeFault()
	f.RepairAndReturn("a3")
	f.ExpectOffNormal("")
	leadertest.ExpectEqual(t, "the number of displaced feeders", len(f.GetTerm().Committed.Feeder(0).DisplacedFeeders), 0)
}

func TestReturnStaysListedAfterARestorationThatItDoesNotCover(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetClosingStopped(true)
	f.PlayFault("a2")()
	tagID := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a2"})
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	expectReturnObstacle(f, "closing is stopped")
	f.SetClosingStopped(false) // A tie supplies a3 and a4.
	f.AdvanceTime(leadertest.SettleTime)
	expectReturnObstacle(f, "segment a2 carries a tag")
	f.ReportRepair("a2")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: tagID}, "")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("")
	expectReturnObstacle(f, "left a23 open, so it needs another request")
	leadertest.ExpectEqual(t, "the number of off-normal alarms", len(f.NewStateAdvisor().ListOffNormalFeeders()), 1)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("")
	leadertest.ExpectEqual(t, "whether the return is pending", f.GetTerm().Committed.Feeder(0).ReturnRequested, false)
}

// The tie takes the customers back as soon as the controller that should pick them up is silent.
func TestReturnThatIsCancelledAfterItsOpenRaisesAnAlarm(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders)
	f.PlayFault("a2")()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", ReturnToNormal: true}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending != nil })
	restoreRadio := f.CutRadio("a23")
	f.AdvanceTime(2 * time.Second)
	f.ExpectDead("")
	restoreRadio()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("a23 ab")
	leadertest.ExpectEqual(t, "the number of off-normal alarms", len(f.NewStateAdvisor().ListOffNormalFeeders()), 1)
}

func TestPendingReturnNamesATagThatBordersNoneOfItsSwitches(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.AddTap("a4"),
		leadertest.ChangeSwitch("tap", makeFuse))
	f.PlayFault("a2")()
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "lateral"})
	f.RepairAndReturn("a2")
	f.ExpectOffNormal("a23 ab")
	expectReturnObstacle(f, "segment lateral carries a tag")
}
