package release_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestFailedControllerDiskIsNamedAndRetried(t *testing.T) {
	f := leadertest.StartFixture(t)
	repairDisk := f.FailControllerDisk("a-cb")
	f.PlayFault("a2")
	f.WaitUntil(func() bool { return len(f.GetTerm().Draft.ActivePlans()) == 0 })
	f.ExpectMatch(f.GetNextAction("a1").GetText(), "a-cb.*disk")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the disk is flagged", f.GetSwitch("a-cb").DiskFailed, true)
	repairDisk()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	leadertest.ExpectEqual(t, "whether the disk is flagged after a close", f.GetSwitch("a-cb").DiskFailed, false)
}

func TestNoTransferReliesOnAFailedControllerDisk(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	repairDisk := f.FailControllerDisk("a34")
	f.CloseSwitch("a34", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.CompleteClose("ab")
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of moves of ab", f.CountMovesOf("ab"), 1)
	repairDisk()
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a34", Mark: fenmarkv1.MarkSwitchRequest_MARK_FIXED}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOffNormal("")
}
