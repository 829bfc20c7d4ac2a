package virtual

import (
	"testing"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The tie takes 15 s to close, so it is still unverified when the second leader is elected.
func TestSecondLeaderAfterAnUnprovedElectionBlocksNoFurtherRecloser(t *testing.T) {
	model, played := buildChain(t), scenario.Default()
	for _, feeder := range model.Feeders {
		model.Switches[feeder.Breaker].RecloseS, model.Switches[feeder.Breaker].ResetS = []float64{2}, 30
	}
	played.DurationS, played.Switching.CloseMS, played.Events = 40, 15000, []scenario.Event{
		{AtS: 1, Type: scenario.Tag, Bus: "a2"},
		{AtS: 5, ForS: 1, Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{0, 1}},
		{AtS: 5, ForS: 4, Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{2}},
		{AtS: 15, Type: scenario.ReplicaKill, Replicas: []scenario.ReplicaSelector{scenario.Leader}},
	}
	if err := played.Validate(model); err != nil {
		t.Fatal(err)
	}
	result := runSimulation(t, model, played, Options{Seed: 1})
	var changed []string
	for _, record := range result.Records {
		if record.Type == trace.TypeRecloseBlock {
			changed = append(changed, record.Switch)
		}
	}
	if count := result.Counters["replica.unproved_election"]; count != 1 || len(changed) != 1 || changed[0] != "s1" {
		t.Errorf("the blocks of %v changed, with %d unproved elections; expected only s1, with 1", changed, count)
	}
}
