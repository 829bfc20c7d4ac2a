package replica_test

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/witnessset"
)

func TestWitnessesWithFailedDisksAreReplacedBeforeAReplicaFails(t *testing.T) {
	t.Parallel()
	g := startSubstationGroup(t, "abc")
	g.startField()
	for _, address := range witnessset.ChooseInitial(g.initial)[:5] {
		g.field[int(address)].saveErr = errors.New("read-only file system")
	}
	g.listTags() // Its entry gives the witnesses a position to save.
	g.advanceTime(12 * time.Minute)
	g.suspended = (g.findLeader() + 1) % groupSize
	g.acknowledgeWrite(stopRequest)
}
