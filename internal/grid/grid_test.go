package grid

import (
	"errors"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/input"
)

const samplePath = "testdata/two_feeders.json"

func readSample(t testing.TB) string {
	t.Helper()
	data, err := os.ReadFile(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestLoadAppliesDefaultsAndDerivesTopology(t *testing.T) {
	m, err := Load(samplePath)
	if err != nil {
		t.Fatal(err)
	}
	tie, sectionalizer := m.Switches[m.SwitchByID["tie"]], m.Switches[m.SwitchByID["s1"]]
	for name, pair := range map[string][2]any{
		"min_voltage_pu":     {m.MinVoltagePU, 0.92},
		"voltage_pu":         {m.Sources[1].VoltagePU, 1.0},
		"absent rating":      {m.Feeders[1].RatingKVA, math.Inf(1)},
		"default substation": {m.Substations[tie.Substation].ID, "t2"},
		"tie's feeder":       {tie.Feeder, FeederIndex(1)},
		"tie's flags":        {[]bool{tie.NormallyOpen, tie.LineTest, tie.Remote}, []bool{true, true, false}},
		"default kind":       {sectionalizer.Kind, Sectionalizer},
		"feeder segments":    {m.Feeders[0].Segments, []SegmentIndex{2, 3}},
		"feeder switches":    {m.Feeders[1].Switches, []SwitchIndex{1, 3}},
		"segment": {m.Segments[2], Segment{
			Buses: []BusIndex{2, 3}, Switches: []SwitchIndex{0, 2}, KW: 900, KVAR: 300, Weight: 1800, Customers: 250, Source: None,
		}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s is %+v, expected %+v", name, pair[0], pair[1])
		}
	}
}

func TestParseNamesElementAndCause(t *testing.T) {
	for _, c := range []struct{ old, replacement, expected string }{
		{`network/1`, `network/2`, `format is "fenmark-network/2"`},
		{`"kw": 900`, `"kww": 900`, `buses[3] ("b2"): unknown field "kww"`},
		{`{"id": "b1"}`, `{"id": "b1"}, {"id": "b1"}`, `bus "b1": duplicate id`},
		{`{"id": "b1"}`, `{"id": "b1"}, {}`, `bus at index 3: id is missing`},
		{`{"id": "b1"}`, `{"id": "b1"}, {"id": "b9"}`, `bus "b9": not supplied`},
		{`"to": "b2"`, `"to": "b7"`, `line "l1": to refers to unknown bus "b7"`},
		{`"to": "b2"`, `"to": "b1"`, `line "l1": from and to are the same bus`},
		{`"r_ohm": 0.12`, `"r_ohm": -1`, `line "l1": r_ohm is -1`},
		{`"rating_kva": 10000`, `"rating_kva": 0`, `feeders[0] ("f1").rating_kva: must be greater than 0`},
		{`"lines": [`, `"lines": [{"id": "l0", "from": "b2", "to": "b1", "r_ohm": 1, "x_ohm": 1},`, `line "l1": forms a loop`},
		{`"from": "b1"`, `"from": "sub1"`, `line "l1": touches bus "sub1"`},
		{`"normally_open": true`, `"normally_open": false`, `joins sources`},
		{`"switches": [`, `"switches": [{"id": "s0", "from": "b1", "to": "b3"},`, `switch "s1": is normally closed and forms a loop`},
		{`"cb1", "kind": "breaker"`, `"cb1", "kind": "recloser"`, `switch "cb1": kind is recloser`},
		{`"cb1", "kind": "breaker"`, `"cb1", "kind": "fuse"`, `switch "cb1": kind is "fuse"`},
		{`"breaker": "cb2"`, `"breaker": "cb1"`, `feeder "f2": breaker "cb1" already heads feeder "f1"`},
		{`"breaker": "cb2"`, `"breaker": "s1"`, `switch "cb2": breaker touches the bus of source "t2", but no feeder`},
		{`"bus": "sub2"`, `"bus": "sub1"`, `source "t2": bus "sub1" is already supplied`},
		{`"kv": 12.47}`, `"kv": 20}`, `switch "tie": ties source "t2" at 20 kV`},
		{`, "y": 1.2`, ``, `bus "b2": x and y must be given together`},
	} {
		_, err := Parse("sample.json", []byte(strings.Replace(readSample(t), c.old, c.replacement, 1)))
		if !errors.As(err, new(*input.Error)) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("with %s: error is %v, expected it to contain %s", c.replacement, err, c.expected)
		}
	}
}

func TestParseReportsDecodingAndMeaningTogether(t *testing.T) {
	text := strings.NewReplacer(`"kw": 900`, `"kww": 900`, `"r_ohm": 0.12`, `"r_ohm": -1`, `"normally_open": true,`, ``).Replace(readSample(t))
	var problems *input.Error
	if _, err := Parse("sample.json", []byte(text)); !errors.As(err, &problems) || len(problems.Problems) != 3 {
		t.Fatalf("error is %v, expected 3 problems", err)
	}
}

// FuzzParse checks that a file is either refused as bad input or survives a round trip.
func FuzzParse(f *testing.F) {
	f.Add([]byte(readSample(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		model, err := Parse("fuzz", data)
		if err != nil {
			if !errors.As(err, new(*input.Error)) {
				t.Fatalf("error %v is not an *input.Error", err)
			}
			return
		}
		if again, err := Parse("fuzz", model.Network().Marshal()); err != nil || !reflect.DeepEqual(model, again) {
			t.Fatalf("round trip changed the model; error: %v", err)
		}
	})
}
