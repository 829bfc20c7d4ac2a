package release

import (
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

func TestOnlyLargeSourcesWithPhasesArePaced(t *testing.T) {
	const maxUnpacedBusCount = limits.LargeSourceBusCount
	for _, c := range []struct {
		busCount int
		phases   string
		expected bool
	}{{maxUnpacedBusCount + 1, "abc", true}, {maxUnpacedBusCount + 1, "", false}, {maxUnpacedBusCount, "abc", false}} {
		network := grid.Network{
			Sources:  []grid.SourceRecord{{ID: "s", Bus: "s", KV: 10}},
			Feeders:  []grid.FeederRecord{{ID: "f", Breaker: "cb"}},
			Buses:    []grid.BusRecord{{ID: "s"}, {ID: "0", BusPhaseFields: grid.BusPhaseFields{Phases: c.phases}}},
			Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "s", To: "0"}},
		}
		for index := 1; index < c.busCount; index++ {
			id := fmt.Sprint(index)
			network.Buses = append(network.Buses, grid.BusRecord{ID: id})
			network.Lines = append(network.Lines, grid.LineRecord{ID: id, From: "0", To: id})
		}
		model, err := network.Build()
		if err != nil {
			t.Fatal(err)
		}
		p := pacer{}
		p.recordClose(model, 0, time.Second)
		if p.isPaced(model, 0, time.Second) != c.expected || p.isPaced(model, 0, time.Second+term.StepInterval) {
			t.Errorf(
				"%d buses with phases %q: paced until %v, expected pacing: %t",
				c.busCount,
				c.phases,
				p,
				c.expected,
			)
		}
	}
}
