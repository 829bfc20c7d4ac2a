package fuzz

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// The stuck tie ab loses its radio around its close, and a5 stays dead after the repair of a4.
func TestConflictIsProvedOnlyByAnIdenticalCounterpart(t *testing.T) {
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	const lossS = 1.08
	for name, test := range map[string]struct {
		event    string
		isProved bool
	}{
		"the close runs unreported": {`"type": "uplink_down", "direction": "up"`, true},
		"the close never arrives":   {`"type": "radio_down"`, false},
		"the result arrives late":   {`"type": "uplink_down", "direction": "up", "for_s": 5`, false},
	} {
		played, err := scenario.Parse(name, fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60, "events": [
			{"at_s": 0, "type": "switch_stuck", "switches": ["ab"]}, {"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": 10, "type": "repair", "bus": "a4"},
			{"at_s": 0, "after": {"switch": "a45", "position": "open"}, "switches": ["ab"], %s}]}`, test.event), model)
		if err != nil {
			t.Fatal(err)
		}
		c := &Case{model, played, virtual.Options{Seed: 1}}
		if isProved := c.provesConflict(t.Context(), model.Buses[model.BusByID["a5"]].Segment, lossS); isProved != test.isProved {
			t.Errorf("%s: provesConflict is %t, expected %t", name, isProved, test.isProved)
		}
	}
}
