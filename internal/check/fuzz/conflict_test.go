package fuzz

import (
	"fmt"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// The stuck tie ab falls silent around its close, which was to supply the segments beyond a fault.
func TestConflictIsProvedOnlyIfEveryCloseWouldRepeatATest(t *testing.T) {
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	const uplinkDown = `"type": "uplink_down", "direction": "up"`
	for name, test := range map[string]struct {
		faultBus, boundary, event, stranded string
		isProved                            bool
	}{
		"the close runs unreported":      {"a4", "a45", uplinkDown, "a5", true},
		"the controller is killed":       {"a4", "a45", `"type": "controller_kill"`, "a5", true},
		"the close cannot arrive":        {"a4", "a45", `"type": "radio_down"`, "a5", false},
		"the result arrives late":        {"a4", "a45", uplinkDown + `, "for_s": 5`, "a5", false},
		"the tested set can be divided":  {"a2", "a23", uplinkDown, "a5", false},
		"a short delay leaves it so":     {"a2", "a23", uplinkDown + `}, {"at_s": 0, "type": "radio_delay", "delay_s": 0.1, "switches": ["a34", "a45"]`, "a5", false},
		"the segment has another supply": {"a4", "a45", uplinkDown, "a4", false},
	} {
		played, err := scenario.Parse(name, fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60, "radio": {"loss": 0, "uplink_ms": {"median": 20, "p99": 30}},
			"events": [
			{"at_s": 0, "type": "switch_stuck", "switches": ["ab"]}, {"at_s": 1, "type": "fault", "bus": %[1]q}, {"at_s": 10, "type": "repair", "bus": %[1]q},
			{"at_s": 0, "after": {"switch": %q, "position": "open"}, "switches": ["ab"], %s}]}`, test.faultBus, test.boundary, test.event), model)
		if err != nil {
			t.Fatal(err)
		}
		c, stranded := &Case{model, played, virtual.Options{Seed: 1}}, audit.DeadSegment{Segment: test.stranded, LossT: 1.08}
		if isProved := c.provesConflict(t.Context(), model.GetSegmentOfBus("a5"), stranded); isProved != test.isProved {
			t.Errorf("%s: provesConflict is %t, expected %t", name, isProved, test.isProved)
		}
	}
}
