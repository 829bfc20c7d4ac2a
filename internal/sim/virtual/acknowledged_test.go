package virtual

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/witnessset"
)

// With -v, this prints the figures of docs/replication.md.
func TestAcknowledgementNeedsEveryReplicaOrFiveWitnesses(t *testing.T) {
	const writeCount = 100
	for _, c := range []struct {
		isReplicaDown              bool
		silentCount, expectedCount int
	}{{false, 0, writeCount}, {false, 9, writeCount}, {true, 0, writeCount}, {true, 4, writeCount}, {true, 5, 0}} {
		model, played := generateStorm(t, 40, 0, (3*writeCount+10)*time.Second)
		played.Events, played.QueriesPerS = nil, 0
		if c.isReplicaDown {
			played.Events = []scenario.Event{{Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{scenario.Follower}}}
		}
		for _, address := range witnessset.ChooseInitial(model)[:c.silentCount] {
			played.Events = append(played.Events, scenario.Event{Type: scenario.RadioDown, Switches: []string{model.Switches[model.FindSwitchAt(int(address))].ID}})
		}
		for index := range writeCount {
			played.Events = append(played.Events, scenario.Event{AtS: 2 + 3.01*float64(index), Type: scenario.Operator, Action: scenario.ActionResumeClosing})
		}
		var waits []time.Duration
		for _, record := range runSimulation(t, model, played, Options{Seed: 1}).Records {
			if record.Type == trace.TypeOperator && !record.Refused {
				waits = append(waits, (record.T - record.SentT).Round(time.Millisecond))
			}
		}
		if slices.Sort(waits); len(waits) != c.expectedCount {
			t.Errorf("%+v: %d writes are acknowledged", c, len(waits))
		} else if len(waits) > 0 {
			t.Logf("%+v: median %v, longest %v", c, waits[writeCount/2], waits[writeCount-1])
		}
	}
}
