package history

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// transferText has the segment b, which a crew can move from feeder f to feeder k. The switch s1 senses it.
const transferText = `{"format": "fenmark-network/1",
	"sources": [{"id": "t1", "bus": "sub1", "kv": 12.47}, {"id": "t2", "bus": "sub2", "kv": 12.47}],
	"feeders": [{"id": "f", "breaker": "f-cb"}, {"id": "k", "breaker": "k-cb"}],
	"buses": [{"id": "sub1"}, {"id": "sub2"}, {"id": "a", "customers": 10}, {"id": "b", "customers": 20},
		{"id": "c", "customers": 30}, {"id": "d", "customers": 40}],
	"switches": [{"id": "f-cb", "kind": "breaker", "from": "sub1", "to": "a"},
		{"id": "m1", "from": "a", "to": "b", "remote": false}, {"id": "s1", "from": "b", "to": "c"},
		{"id": "k-cb", "kind": "breaker", "from": "sub2", "to": "d"},
		{"id": "tie", "from": "b", "to": "d", "remote": false, "normally_open": true}]}`

func TestCompletionOfATransferLogsNoOutage(t *testing.T) {
	f, _ := playEvents(t, transferText, `
		{"at_s": 2, "type": "operator", "action": "open_order", "switches": ["m1", "tie"], "position": "open", "for_s": 20},
		{"at_s": 5, "type": "manual_switch", "switches": ["m1"], "position": "open"},
		{"at_s": 12, "type": "manual_switch", "switches": ["tie"], "position": "closed"}`)
	var incidents []uint64
	for _, event := range f.listAllEvents() {
		if strings.Contains(event.Text, "b lost supply") {
			incidents = append(incidents, event.Incident)
		}
	}
	if len(incidents) == 0 || !f.hasText("", "completed switching order") {
		t.Fatalf("the events are %q, expected an outage of b and the completion", f.listTexts(""))
	}
	knownbug.ExpectFailure(t, "completed-transfer-logs-false-outage", func() error {
		if len(incidents) > 1 {
			return fmt.Errorf("b lost supply in the incidents %v, expected one loss", incidents)
		}
		return nil
	})
}

// unindicatedText has a fuse in the zone of a breaker with no indicator. Its switches suit both kinds of device.
const unindicatedText = `{"format": "fenmark-network/1",
	"sources": [{"id": "t", "bus": "sub", "kv": 12.47}], "feeders": [{"id": "f", "breaker": "cb"}],
	"buses": [{"id": "sub"}, {"id": "a", "kw": 300, "customers": 10}, {"id": "b", "kw": 300, "customers": 20},
		{"id": "lateral", "kw": 300, "customers": 30}],
	"switches": [{"id": "cb", "kind": "breaker", "from": "sub", "to": "a", "indicator": "none", "line_test": false,
			"latched_flags": true, "interlock": "start"},
		{"id": "s1", "from": "a", "to": "b", "line_test": false, "latched_flags": true, "interlock": "start"},
		{"id": "fuse", "kind": "fuse", "from": "a", "to": "lateral"}]}`

func TestBlownFuseBehindABreakerWithNoIndicatorIsListed(t *testing.T) {
	checkListed := func(devices string) error {
		model, err := grid.Parse("network", []byte(unindicatedText))
		check(t, err)
		played, err := scenario.Parse("scenario", fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60,
			"switching": {"devices": %q, "sense_ms": 250},
			"events": [{"at_s": 8, "type": "fault", "bus": "lateral"}]}`, devices), model)
		check(t, err)
		if f, _, _ := playScenario(t, model, played, 1); !f.hasText("", "fuse") {
			return fmt.Errorf("with the devices %q, the events are %q, expected the fuse", devices, f.listTexts(""))
		}
		return nil
	}
	check(t, checkListed(scenario.DevicesNative))
	knownbug.ExpectFailure(t, "unindicated-dnp3-breaker-unlists-blown-fuse",
		func() error { return checkListed(scenario.DevicesDNP3) })
}
