package scenario

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

const sample = `{"format": "fenmark-scenario/1", "radio": {"loss": 0, "uplink_ms": {"p99": 900}},
 "load": {"profile": [{"at_s": 20, "scale": 0.5}, {"at_s": 10, "scale": 1.2}]},
 "events": [{"at_s": 5, "type": "Fault", "bus": "b2"},
  {"at_s": 0.02, "after": {"switch": "s1", "position": "open"}, "type": "replica_kill", "replicas": ["leader", 2], "for_s": 10},
  {"at_s": 1, "type": "uplink_down", "substation": "north"}]}`

func loadModel(t testing.TB) *grid.Model {
	t.Helper()
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestParseAppliesDefaultsFieldByField(t *testing.T) {
	model := loadModel(t)
	s, err := Parse("sample", []byte(sample), model)
	if err != nil {
		t.Fatal(err)
	}
	expectedRadio := Default().Radio
	expectedRadio.Loss, expectedRadio.UplinkMS.P99 = 0, 900
	if !reflect.DeepEqual(s.Radio, expectedRadio) || s.Load.ColdLoad != Default().Load.ColdLoad {
		t.Errorf("radio is %+v and load %+v", s.Radio, s.Load)
	}
	fault, kill, outage := s.Events[0], s.Events[1], s.Events[2]
	if fault.Type != Fault || kill.Disk != DiskKept || !slices.Equal(kill.Replicas, []ReplicaSelector{Leader, 2}) ||
		outage.Direction != DirectionBoth || !slices.Equal(outage.ResolveSwitches(model), []grid.SwitchIndex{0, 2}) {
		t.Errorf("events are %+v", s.Events)
	}
	for now, expected := range map[time.Duration][2]float64{0: {1, 1.2}, 10 * time.Second: {1.2, 1.2}, time.Hour: {0.5, 0.5}} {
		if actual := [2]float64{s.Load.ScaleAt(now), s.Load.PeakScaleFrom(now)}; actual != expected {
			t.Errorf("scale and peak at %v are %v, expected %v", now, actual, expected)
		}
	}
}

func TestParseNamesEventAndCause(t *testing.T) {
	model := loadModel(t)
	for _, c := range []struct{ old, replacement, expected string }{
		{`scenario/1`, `network/1`, `format is "fenmark-network/1"`},
		{`"loss": 0`, `"loss": 5`, `radio.loss is 5, expected 0 to 1`},
		{`"p99": 900`, `"p99": 9`, `radio.uplink_ms.p99 is 9, expected at least the median`},
		{`"at_s": 20`, `"at_s": 10`, `load.profile[1]: duplicate at_s 10`},
		{`"Fault"`, `"falt"`, `events[0] (falt): type is "falt"`},
		{`"b2"`, `"b9"`, `events[0] (Fault): bus "b9" is not in the network`},
		{`"b2"`, `"sub1"`, `bus "sub1" is a source's bus`},
		{`"bus": "b2"`, `"buss": "b2"`, `events[0]: unknown field "buss"`},
		{`"bus": "b2"`, `"bus": "b2", "disk": "old"`, `field "disk" does not apply`},
		{`"at_s": 5, `, ``, `events[0]: required field "at_s" is missing`},
		{`"at_s": 5`, `"at_s": -5`, `at_s is -5`},
		{`"for_s": 10`, `"for_s": 0`, `events[1].for_s: must be greater than 0`},
		{`"s1"`, `"s9"`, `after.switch "s9" is not in the network`},
		{`"open"`, `"opened"`, `after.position is "opened"`},
		{`2]`, `3]`, `replicas holds index 3, expected 0 to 2`},
		{`"leader"`, `"primary"`, `events[1].replicas[0]: expected an index from 0`},
		{`, "substation": "north"`, ``, `switches or substation is missing`},
		{`"north"`, `"north", "switches": ["s1"]`, `switches and substation are both given`},
		{`"north"`, `"north", "direction": "in"`, `direction is "in", expected one of: both, up, down`},
		{`"loss": 0`, `"substations": {"west": {}}`, `substation "west" is not in the network`},
		{`"loss": 0`, `"substations": {"north": {"uplink_ms": {"median": 1000}}}`, `"north".uplink_ms.p99 is 900`},
		{`"loss": 0`, `"substations": {"north": {"command_lifetime_s": 11}}`, `command_lifetime_s is 11, expected 2 to 10`},
		{`"radio"`, `"replica_sites": [0, 1], "radio"`, `replica_sites has 2 elements`},
		{`"bus": "b2"`, `"bus": "b2", "clears_after": 0`, `clears_after: must be greater than 0, found 0`},
		{`"Fault"`, `"tag", "kind": "hot"`, `kind is "hot", expected one of: do_not_energize, live_line`},
		{`"Fault", "bus": "b2"`, `"source_loss", "sources": ["t9"]`, `source "t9" is not in the network`},
		{`"Fault", "bus": "b2"`, `"protection_fail", "switches": ["cb1"]`, `"cb1" is a breaker, expected a recloser`},
	} {
		_, err := Parse("sample", []byte(strings.Replace(sample, c.old, c.replacement, 1)), model)
		if !errors.As(err, new(*input.Error)) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("with %s: error is %v, expected it to contain %s", c.replacement, err, c.expected)
		}
	}
}

func TestSubstationRadioReplacesFieldByField(t *testing.T) {
	s, err := Parse("sample", []byte(`{"format": "fenmark-scenario/1", "switching": {"command_lifetime_s": 3},
	 "radio": {"substations": {"north": {"loss": 0, "uplink_ms": {"p99": 3000}, "peers": false, "command_lifetime_s": 8}}},
	 "events": [{"at_s": 1, "type": "replica_kill", "replicas": ["leader_site"]}]}`), loadModel(t))
	if err == nil {
		s, err = Parse("again", s.Marshal(), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	north := Default().Radio
	north.Loss, north.UplinkMS.P99 = 0, 3000
	for id, expected := range map[string][]any{
		"north": {north, false, 8 * time.Second}, "t2": {Default().Radio, true, 3 * time.Second},
	} {
		actual := []any{s.Radio.ResolveSubstation(id), s.Radio.HasPeers(id), s.GetCommandLifetime(id)}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("substation %s has %+v, expected %+v", id, actual, expected)
		}
	}
}

func TestParsePartialReplicaFailures(t *testing.T) {
	parseEvent := func(fields string) (*Scenario, error) {
		return Parse("sample", []byte(`{"format": "fenmark-scenario/1", "events": [{"at_s": 1, "replicas": ["leader"], `+fields+`}]}`), nil)
	}
	for fields, expectedLoss := range map[string]float64{``: 1, `, "loss": 0`: 0, `, "loss": 0.8`: 0.8} {
		s, err := parseEvent(`"type": "replica_field_down"` + fields)
		if err != nil || s.Events[0].GetLoss() != expectedLoss || s.Events[0].Direction != DirectionBoth {
			t.Errorf("with %q: scenario is %+v and error %v, expected loss %g in both directions", fields, s, err, expectedLoss)
		}
	}
	for fields, expected := range map[string]string{
		`"type": "replica_field_down", "loss": 80`:         "loss is 80, expected 0 to 1",
		`"type": "replica_field_down", "direction": "up"`:  "expected one of: both, out, in",
		`"type": "operator", "action": "return_to_normal"`: "bus or feeder is missing",
		`"type": "replica_disk_slow"`:                      "sync_ms is missing",
		`"type": "replica_delay", "sync_ms": 5`:            `field "sync_ms" does not apply`,
	} {
		if _, err := parseEvent(fields); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with %s: error is %v, expected it to contain %s", fields, err, expected)
		}
	}
}

// FuzzParse checks that a file is either refused as bad input or survives a round trip.
func FuzzParse(f *testing.F) {
	model := loadModel(f)
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse("fuzz", data, model)
		if err != nil {
			if !errors.As(err, new(*input.Error)) {
				t.Fatalf("error %v is not an *input.Error", err)
			}
			return
		}
		if again, err := Parse("fuzz", s.Marshal(), model); err != nil || !bytes.Equal(s.Marshal(), again.Marshal()) {
			t.Fatalf("round trip changed the scenario; error: %v", err)
		}
	})
}

func TestParseRefusesALoadThatItScalesBeyondTheLimit(t *testing.T) {
	for kw, isRefusalExpected := range map[float64]bool{grid.MaxMagnitude: true, grid.MaxMagnitude / 2: false} {
		model := loadModel(t)
		model.Buses[model.BusByID["b2"]].KW = kw
		_, err := Parse("sample", []byte(sample), model)
		if (err != nil) != isRefusalExpected || err != nil && !strings.Contains(err.Error(), `bus "b2" has kw 1e+12`) {
			t.Errorf("kw %g gives the error %v, expected a refusal: %t", kw, err, isRefusalExpected)
		}
	}
}
