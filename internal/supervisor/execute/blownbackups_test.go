package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

// In a storm most backups have a blown fuse, whose lateral is dead while its trunk is live.

func TestRetestInterruptsABackupThatHasABlownFuse(t *testing.T) {
	f := startFixture(t, addLateralOfKindFuse("c1", "x"), keepLineTests("ab", "c-cb"))
	f.playFault("x")
	f.expectDead("x")
	f.failTestThroughTie("a2", "ac")
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2 x")
}

func TestTransferMovesLoadThatHasABlownFuse(t *testing.T) {
	f := startFixture(t, chainFeeders, addLateralOfKindFuse("b2", "x"), removeLineTests,
		changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	f.playFault("x")
	f.expectDead("x")
	f.playFault("a3")
	f.advanceTime(settleTime)
	f.expectDead("a3 x")
}

func TestReturnToNormalMovesLoadThatHasABlownFuse(t *testing.T) {
	f := startFixture(t, addLateralOfKindFuse("a4", "x"), removeLineTests)
	f.playFault("x")
	f.playFault("a3")()
	f.expectDead("a3 x")
	f.repairAndReturn("a3")
	f.advanceTime(settleTime)
	f.expectDead("x")
	f.expectOffNormal("")
}

func TestRetestReachesASuspectThatHasABlownFuse(t *testing.T) {
	f := startFixture(t, addLateralOfKindFuse("a4", "x"), keepLineTests("ab", "c-cb"))
	f.playFault("x")
	f.failTestThroughTie("a2", "ac")
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2 x")
}
