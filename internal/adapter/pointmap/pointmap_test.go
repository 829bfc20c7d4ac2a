package pointmap

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func readExample(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile("../../../deploy/point-maps/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func parseText(t *testing.T, text string) *Map {
	t.Helper()
	m, err := Parse("map.json", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func expectProblems(t *testing.T, err error, expected ...string) {
	t.Helper()
	for _, problem := range expected {
		if err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("error %v lacks %q", err, problem)
		}
	}
}

func TestLetterCaseAndWindowsEncodingChangeNothing(t *testing.T) {
	text := readExample(t, "motor-switch")
	saved := "\ufeff" + strings.NewReplacer(`"S1"`, `"s1"`, "TRUE", "true", "\n", "\r\n").Replace(strings.ToUpper(text))
	if got, expected := parseText(t, saved), parseText(t, text); !reflect.DeepEqual(got, expected) {
		t.Fatalf("got %+v, expected %+v", got, expected)
	}
}

func TestEveryProblemIsReportedAtOnce(t *testing.T) {
	_, err := Parse("map.json", []byte(strings.NewReplacer(
		`"to_voltage"`,
		`"load_voltage"`,
		`"select_timeout_ms": 1000`,
		`"select_timeout_ms": 30000`,
		`"double_bit"`,
		`"dual"`,
		`"off_below": 0.2`,
		`"off_below": 0.9`,
		`"close": {"index": 1`,
		`"close": {"index": 0`,
		`"fault":`,
		`"fault_forward":`,
		`"inverted"`,
		`"invert"`,
	).Replace(readExample(t, "motor-switch"))))
	expectProblems(t, err, `unknown name "load_voltage"`, "select_timeout_ms is 30000",
		`inputs.closed: type is "dual"`, "inputs.from_voltage: off_below is 0.9", "the same code and the index 0",
		`both "fault_forward" and "fault_reverse"`, `unknown field "invert"`)
}

func TestControlGaps(t *testing.T) {
	m := parseText(t, readExample(t, "recloser"))
	if gaps := append(
		m.ListControlGaps(),
		parseText(t, readExample(t, "motor-switch")).ListControlGaps()...); gaps != nil {
		t.Fatalf("the examples lack %q", gaps)
	}
	delete(m.Signals, Open)
	delete(m.Controls, BlockReclosing)
	if gaps := strings.Join(m.ListControlGaps(), ", "); gaps != `input "open", control "block_reclosing"` {
		t.Fatalf("the gaps are %s", gaps)
	}
}

func TestCheckModel(t *testing.T) {
	checkModel := func(fields string) error {
		model, err := grid.Parse("network.json", []byte(`{"format": "fenmark-network/1",
			"sources": [{"id": "t", "bus": "a", "kv": 12}], "feeders": [{"id": "f", "breaker": "cb"}],
			"buses": [{"id": "a"}, {"id": "b"}, {"id": "c"}],
			"switches": [{"id": "cb", "kind": "breaker", "from": "a", "to": "b"}, {"from": "b", "to": "c", `+fields+`}]}`))
		if err != nil {
			t.Fatal(err)
		}
		return parseText(t, readExample(t, "motor-switch")).CheckModel(model)
	}
	if err := checkModel(
		`"id": "s1", "line_test": false, "interlock": "start", "indicator": "undirected",
		 "latched_flags": true, "close_ms": 5000`,
	); err != nil {
		t.Error(err)
	}
	expectProblems(t, checkModel(`"id": "s2"`), `switch is "s1"`)
	expectProblems(t, checkModel(`"id": "s1", "kind": "recloser", "reclose_s": [1]`),
		"line_test", "interlock", `indicator is "directional"`, "reclose_s", `"tripped"`, "close_ms of at least")
}

func TestOnePointCannotServeBothVoltages(t *testing.T) {
	_, err := Parse("map.json", []byte(strings.Replace(readExample(t, "recloser"), "[3]", "[2]", 1)))
	expectProblems(t, err, `"from_voltage" and "to_voltage" both use binary 2`)
}
