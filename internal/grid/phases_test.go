package grid_test

import (
	"bytes"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

const phasedNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "s", "bus": "s", "kv": 12.47, "voltages_pu": [1, 1.01, 1.02]}],
 "feeders": [{"id": "f", "breaker": "cb"}],
 "buses": [{"id": "s"}, {"id": "a"},
  {"id": "b", "phases": "ac", "loads": [{"phases": "a", "kw": 30}, {"phases": "ca", "kw": 12}]}],
 "lines": [{"id": "l", "from": "a", "to": "b", "r_ohm": 1, "x_ohm": 1, "phases": "ca", "r_matrix_ohm": [[2, 1], [1, 3]],
  "regulators": [{"phases": "c", "forward": {"voltage_pu": 1.01}}]}],
 "switches": [{"id": "cb", "kind": "breaker", "from": "s", "to": "a"}]}`

func TestPhaseFieldsSurviveEncoding(t *testing.T) {
	model, err := grid.Parse("test", []byte(phasedNetwork))
	if err != nil {
		t.Fatal(err)
	}
	if kw, ohm := model.Buses[2].KW, model.Phases.Lines[0].ImpedanceOhm[0][0]; kw != 42 || ohm != 3+1i {
		t.Errorf("kw is %g and phase a has %g ohm, expected 42 and 3+1i", kw, ohm)
	}
	encoded := model.Network().Marshal()
	decoded, err := grid.Parse("encoded", encoded)
	if err != nil || !bytes.Equal(decoded.Network().Marshal(), encoded) || len(grid.Compare(model, decoded)) > 0 {
		t.Fatalf("error %v, or a different model, from %s", err, encoded)
	}
	changed, err := grid.Parse("changed", []byte(strings.Replace(phasedNetwork, "1.01}", "1.03}", 1)))
	if err != nil {
		t.Fatal(err)
	}
	differences := grid.Compare(model, changed)
	if len(differences) != 1 || differences[0].Field != "regulators" || changed.GetDigest() == model.GetDigest() {
		t.Errorf("differences are %v, expected one in regulators, and another digest", differences)
	}
}

func TestInvalidPhaseFieldsAreRefused(t *testing.T) {
	for _, c := range []struct{ before, after, expected string }{
		{`"phases": "ac"`, `"phases": "ad"`, `phases is "ad"`},
		{`"phases": "ac"`, `"phases": "abc"`, `line "l" supplies only "ac"`},
		{`"phases": "ac"`, `"phases": "ac", "kw": 50`, "its loads sum to 42"},
		{`{"phases": "a", "kw"`, `{"phases": "b", "kw"`, `a load has phases "b"`},
		{`[[2, 1], [1, 3]]`, `[[2], [1, 3]]`, "r_matrix_ohm is not 2 rows of 2 numbers"},
		{`[{"phases": "c"`, `[{"phases": "b"`, "regulator 0 needs phases of the line"},
		{`[1, 1.01, 1.02]`, `[1]`, "three numbers each"},
		{`{"id": "a"}`, `{"id": "a", "kv": 4.16}`, "joins a bus at 12.47 kV to one at 4.16 kV"},
	} {
		_, err := grid.Parse("test", []byte(strings.Replace(phasedNetwork, c.before, c.after, 1)))
		if err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("with %s: error is %v, expected %s", c.after, err, c.expected)
		}
	}
}
