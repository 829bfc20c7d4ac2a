package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

func TestReturnCoversABackupWhoseTieHasReopened(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	removeFirstFault := f.playFault("a3")
	expectEqual(t, "whether bc closed to make room", f.getSwitch("bc").Closed, true)
	f.playFault("a4")()
	removeFirstFault()
	f.repairAndReturn("a3")
	f.repairAndReturn("a4")
	f.expectDead("")
	expectEqual(t, "whether bc is closed after both returns to normal", f.getSwitch("bc").Closed, false)
	expectEqual(t, "the feeder recorded as supplied through ab", f.getSwitch("ab").SuppliedFeeder, "")
}

// startWithOnlyTheBackupsReturn completes the return of feeder a, while the mode of c delays the return of b that it has started.
func startWithOnlyTheBackupsReturn(t *testing.T) *fixture {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	f.playFault("a3")()
	f.setFeederMode("c", fenmarkv1.Mode_MODE_DISABLED)
	f.repairAndReturn("a3")
	f.expectOffNormal("b12 bc")
	return f
}

func TestWithdrawalOfACompletedReturnEndsTheBackups(t *testing.T) {
	f := startWithOnlyTheBackupsReturn(t)
	f.restartReplica()
	f.advanceTime(settleTime)
	withdrawal := &fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}
	f.expectEffects(withdrawal, `^\(false\) The return of feeder b starts no further transfer`)
	f.expectEffects(withdrawal, `^\(false\) No return to normal of feeder a is pending\.$`)
	f.setFeederMode("c", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("b12 bc")
}

func TestWithdrawalNamesTheBackupsOwnReturn(t *testing.T) {
	f := startWithOnlyTheBackupsReturn(t)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.expectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, `\(true\) The return of feeder b stays pending`)
	f.setFeederMode("c", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.advanceTime(3 * settleTime)
	f.expectOffNormal("")
}
