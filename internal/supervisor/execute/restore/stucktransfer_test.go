package restore_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestTransferThroughAStuckTieGivesWayToAnother(t *testing.T) {
	for _, stuckID := range []string{"tie-x", "tie-y"} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("b1", "x"), leadertest.AddLateral("b1", "y"),
			func(network *grid.Network) {
				network.Feeders[1].RatingKVA = 2195
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: "tie-x", From: "x", To: "c1", NormallyOpen: true},
					grid.SwitchRecord{ID: "tie-y", From: "y", To: "c1", NormallyOpen: true})
			})
		f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
		f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{stuckID}})
		f.PlayFault("a3")
		f.AdvanceTime(70 * time.Second)
		f.ExpectDead("a3")
	}
}
