package restore_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

// In a storm most backups have a blown fuse, whose lateral is dead while its trunk is live.

func TestRetestInterruptsABackupThatHasABlownFuse(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("c1", "x"), leadertest.KeepLineTests("ab", "c-cb"))
	f.PlayFault("x")
	f.ExpectDead("x")
	failTestThroughTie(f, "a2", "ac")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2 x")
}

func TestTransferMovesLoadThatHasABlownFuse(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.AddLateralOfKindFuse("b2", "x"),
		leadertest.RemoveLineTests,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	f.PlayFault("x")
	f.ExpectDead("x")
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 x")
}

func TestReturnToNormalMovesLoadThatHasABlownFuse(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a4", "x"), leadertest.RemoveLineTests)
	f.PlayFault("x")
	f.PlayFault("a3")()
	f.ExpectDead("a3 x")
	f.RepairAndReturn("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("x")
	f.ExpectOffNormal("")
}

func TestRetestReachesASuspectThatHasABlownFuse(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a4", "x"), leadertest.KeepLineTests("ab", "c-cb"))
	f.PlayFault("x")
	failTestThroughTie(f, "a2", "ac")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2 x")
}
