package execute_test

import (
	"errors"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/knownbug"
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
	knownbug.ExpectFailure(t, "backup-stays-off-normal", func() error {
		if f.getSwitch("bc").Closed {
			return errors.New("bc is closed after both returns to normal, expected open")
		}
		return nil
	})
}
