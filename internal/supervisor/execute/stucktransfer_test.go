package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestTransferThroughAStuckTieGivesWayToAnother(t *testing.T) {
	for _, stuckID := range []string{"tie-x", "tie-y"} {
		f := startFixture(t, addLateral("b1", "x"), addLateral("b1", "y"), func(network *grid.Network) {
			network.Feeders[1].RatingKVA = 2195
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: "tie-x", From: "x", To: "c1", NormallyOpen: true},
				grid.SwitchRecord{ID: "tie-y", From: "y", To: "c1", NormallyOpen: true})
		})
		f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
		f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{stuckID}})
		f.playFault("a3")
		f.advanceTime(70 * time.Second)
		f.expectDead("a3")
	}
}
