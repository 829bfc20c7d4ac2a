package execute_test

import (
	"testing"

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
