package grid

import (
	"errors"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/util/input"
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
		{`"cb1", "kind": "breaker"`, `"cb1", "kind": "relay"`, `switch "cb1": kind is "relay"`},
		{`"cb1", "kind": "breaker"`, `"cb1", "kind": "fuse"`, `switch "cb1": kind is fuse`},
		{`"id": "s1"`, `"id": "s1", "kind": "fuse", "remote": true`, `a fuse has no controller`},
		{`"id": "tie"`, `"id": "tie", "kind": "fuse"`, `a fuse is normally closed`},
		{`"id": "s1"`, `"id": "s1", "reclose_s": [1]`, `switch "s1": reclose_s, reset_s and fuse_saving apply only`},
		{`"id": "cb1"`, `"id": "cb1", "reclose_s": [1, 2, 3, 4, 5]`, `reclose_s has 5 dead times`},
		{`"id": "cb1"`, `"id": "cb1", "reclose_s": [-1]`, `reclose_s is -1`},
		{`"id": "s1"`, `"id": "s1", "indicator": "up"`, `indicator is "up", expected one of`},
		{`"id": "cb2"`, `"id": "cb2", "interlock": "start"`, `requires "line_test": false`},
		{`"id": "s1"`, `"id": "s1", "battery_s": 0`, `battery_s: must be greater than 0`},
		{`"sources"`, `"max_voltage_pu": 0.9, "sources"`, `max_voltage_pu is 0.9`},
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

func TestEquipmentRoundTripsAndIsCompared(t *testing.T) {
	plain, _ := Load(samplePath)
	text := strings.NewReplacer(
		`"sources"`, `"max_voltage_pu": 1.05, "sources"`, `"id": "s1"`, `"id": "s1", "kind": "Fuse"`,
		`"id": "cb1"`, `"id": "cb1", "reclose_s": [0.5, 5], "reset_s": 20, "fuse_saving": true`,
		`"id": "cb2"`, `"id": "cb2", "indicator": "None", "interlock": "start", "line_test": false, "battery_s": 9`,
	).Replace(readSample(t))
	m, err := Parse("sample.json", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	if fuse := m.Switches[m.SwitchByID["s1"]]; fuse.Remote || !fuse.IsProtective() {
		t.Errorf("fuse is %+v, expected it to be protective with no controller", fuse)
	}
	if again, err := Parse("again", m.Network().Marshal()); err != nil || !reflect.DeepEqual(m, again) {
		t.Errorf("round trip changed the model; error: %v", err)
	}
	var fields []string
	for _, difference := range Compare(plain, m) {
		fields = append(fields, difference.Field)
	}
	expected := "max_voltage_pu reclose_s reset_s fuse_saving line_test indicator interlock battery_s kind"
	if actual := strings.Join(fields, " "); actual != expected {
		t.Errorf("changed fields are %q, expected %q", actual, expected)
	}
}

// Stored states and grants hold the digest, so a new optional field must not change it.
func TestDigestIsStable(t *testing.T) {
	const expected = 0x46e312d3c96fb36b
	if m, _ := Load(samplePath); m.GetDigest() != expected {
		t.Errorf("digest is %#x, expected %#x", m.GetDigest(), uint64(expected))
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
