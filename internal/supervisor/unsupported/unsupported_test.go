package unsupported

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func parseNetwork(t *testing.T, fields string) *grid.Model {
	t.Helper()
	model, err := grid.Parse("network", fmt.Appendf(nil, `{"format": "fenmark-network/1", "max_voltage_pu": 1.05,
	 "sources": [{"id": "t", "bus": "s", "kv": 10}], "feeders": [{"id": "f", "breaker": "cb"}],
	 "buses": [{"id": "s"}, {"id": "a"}, {"id": "b"}],
	 "switches": [{"id": "cb", "kind": "breaker", "from": "s", "to": "a", "remote": false, "indicator": "none"},
	  {"id": "sw", "from": "a", "to": "b", "line_test": false, %s}]}`, fields))
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestEachUnsupportedFieldIsRefusedByNameUnlessInForce(t *testing.T) {
	plain := parseNetwork(t, `"indicator": "undirected", "battery_s": 5`)
	if err := CheckNetwork("network", plain, nil); err != nil {
		t.Errorf("a network with no unsupported field was refused: %v", err)
	}
	for fields, expected := range map[string]string{
		`"kind": "recloser", "reclose_s": [1]`: "reclose_s",
		`"interlock": "start"`:                 `interlock "start"`,
	} {
		model := parseNetwork(t, fields)
		for _, inForce := range []*grid.Model{nil, plain} {
			if message := fmt.Sprint(CheckNetwork("network", model, inForce)); !strings.Contains(message, expected) ||
				!strings.Contains(message, `switch "sw" (1 in all)`) {
				t.Errorf("with %s: error is %s, expected it to name sw and %s", fields, message, expected)
			}
		}
		if err := CheckNetwork("network", model, model); err != nil {
			t.Errorf("with %s in force: error is %v, expected none", fields, err)
		}
	}
}
