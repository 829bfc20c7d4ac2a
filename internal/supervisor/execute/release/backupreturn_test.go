package release_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

func TestReturnCoversABackupWhoseTieHasReopened(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	removeFirstFault := f.PlayFault("a3")
	leadertest.ExpectEqual(t, "whether bc closed to make room", f.GetSwitch("bc").Closed, true)
	f.PlayFault("a4")()
	removeFirstFault()
	f.RepairAndReturn("a3")
	f.RepairAndReturn("a4")
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "whether bc is closed after both returns to normal", f.GetSwitch("bc").Closed, false)
	leadertest.ExpectEqual(t, "the feeder recorded as supplied through ab", f.GetSwitch("ab").SuppliedFeeder, "")
}

// startWithOnlyTheBackupsReturn completes the return of feeder a, while the mode of c delays the return of b that it has started.
func startWithOnlyTheBackupsReturn(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.ChainFeeders,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }),
		func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	f.PlayFault("a3")()
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_DISABLED)
	f.RepairAndReturn("a3")
	f.ExpectOffNormal("b12 bc")
	return f
}

func TestWithdrawalOfACompletedReturnEndsTheBackups(t *testing.T) {
	f := startWithOnlyTheBackupsReturn(t)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	withdrawal := &fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}
	f.ExpectEffects(withdrawal, `^\(false\) The return of feeder b starts no further transfer`)
	f.ExpectEffects(withdrawal, `^\(false\) No return to normal of feeder a is pending\.$`)
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("b12 bc")
}

func TestWithdrawalNamesTheBackupsOwnReturn(t *testing.T) {
	f := startWithOnlyTheBackupsReturn(t)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.ExpectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true},
		`\(true\) The return of feeder b stays pending`)
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectOffNormal("")
}
