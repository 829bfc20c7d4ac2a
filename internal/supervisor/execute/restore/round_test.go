package restore_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The feeders p and q each have a weak tie to the source a, and a strong one to their backups.
func TestDecisionsOfARoundConflictOnlyAtTheSourcesThatTheyLoad(t *testing.T) {
	for _, c := range []struct {
		backups      [2]string
		hasConflicts bool
	}{{[2]string{"b1", "c1"}, false}, {[2]string{"b1", "b1"}, true}} {
		f := leadertest.StartFixture(t, func(network *grid.Network) {
			for index, name := range []string{"p", "q"} {
				network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
				network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "-cb"})
				network.Buses = append(network.Buses,
					grid.BusRecord{ID: name + "0"}, grid.BusRecord{ID: name + "1"}, grid.BusRecord{ID: name + "2", KW: 500})
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: name + "-cb", Kind: "breaker", From: name + "0", To: name + "1"},
					grid.SwitchRecord{ID: name + "12", From: name + "1", To: name + "2"},
					grid.SwitchRecord{ID: name + "-weak", From: name + "2", To: "a1", NormallyOpen: true, RatingA: 1},
					grid.SwitchRecord{ID: name + "-tie", From: name + "2", To: c.backups[index], NormallyOpen: true})
			}
		})
		f.IsReplicaBusy = true // One round then decides both outages.
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "p1"})
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "q1"})
		f.AdvanceTime(time.Second)
		f.IsReplicaBusy = false
		f.AdvanceTime(leadertest.SettleTime)
		if count := f.Replica.Counters()["decision_outdated"]; count > 0 != c.hasConflicts {
			t.Errorf("backups %v: %d decisions were outdated, expected conflicts: %t", c.backups, count, c.hasConflicts)
		}
		if count := f.Replica.GetActiveLeader().Draft().CountDeadSegments(); count != 2 {
			t.Errorf("backups %v: %d segments are dead, expected only the 2 faulted ones", c.backups, count)
		}
	}
}
