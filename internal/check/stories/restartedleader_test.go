package stories

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/virtual"
)

func TestRestartedLeaderKnowsPositionsWithin10Seconds(t *testing.T) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 40, SwitchCount: 320, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := grid.Parse(t.Name(), network.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Parse(t.Name(), []byte(`{"format": "fenmark-scenario/1", "duration_s": 17, "queries_per_s": 50,
		"events": [{"at_s": 1, "type": "replica_kill", "replicas": ["leader"], "for_s": 1}]}`), model)
	if err != nil {
		t.Fatal(err)
	}
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	var unknownCounts, stateCounts [3]int
	for _, record := range result.Records {
		for _, entry := range record.Switches {
			if record.SentT > 12*time.Second {
				if stateCounts[record.Replica]++; entry.Position == trace.Unknown {
					unknownCounts[record.Replica]++
				}
			}
		}
	}
	for replica, unknownCount := range unknownCounts {
		if stateCounts[replica] == 0 || 20*unknownCount > stateCounts[replica] {
			t.Errorf("replica %d answered unknown for %d of %d states, expected at most 5%%", replica, unknownCount, stateCounts[replica])
		}
	}
}
