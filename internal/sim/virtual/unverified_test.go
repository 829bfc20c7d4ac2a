package virtual

import (
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The ties take 15 s to close, so they are still unverified when the second leader is elected. The tag blocks s1, and
// cb beyond the first tie. Only the doubt about the ties could add c-cb.
func TestSecondLeaderAfterAnUnprovedElectionBlocksNoFurtherRecloser(t *testing.T) {
	network, played := buildChain(t).Network(), scenario.Default()
	network.Sources = append(network.Sources, grid.SourceRecord{ID: "third", Bus: "c0", KV: 12})
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "c", Breaker: "c-cb"})
	network.Buses = append(network.Buses, grid.BusRecord{ID: "c0"}, grid.BusRecord{ID: "c1"})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "c-cb", Kind: "breaker", From: "c0", To: "c1"},
		grid.SwitchRecord{ID: "bc", From: "b1", To: "c1", NormallyOpen: true})
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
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
	slices.Sort(changed)
	if count := result.Counters["replica.unproved_election"]; count != 1 || !slices.Equal(changed, []string{"cb", "s1"}) {
		t.Errorf("the blocks of %v changed, with %d unproved elections; expected only cb and s1, with 1", changed, count)
	}
}
