package fuzz

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// runTwoFeeders plays events, which are JSON objects, and returns the outcome and its audit.
func runTwoFeeders(t *testing.T, events string) (*Case, *Outcome, *audit.Summary) {
	t.Helper()
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Parse("scenario", fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60, "events": [%s]}`, events), model)
	if err != nil {
		t.Fatal(err)
	}
	c := &Case{Model: model, Scenario: played, Options: virtual.Options{Seed: 1}}
	outcome, err := c.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return c, outcome, audit.Check(model, played, outcome.Records)
}

// makeStuckTieEvents lets the stuck tie ab fail as given around its close, which was to supply a5 beyond a fault.
func makeStuckTieEvents(failure string) string {
	return `{"at_s": 0, "type": "switch_stuck", "switches": ["ab"]}, {"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": 10, "type": "repair", "bus": "a4"},
		{"at_s": 0, "after": {"switch": "a45", "position": "open"}, "switches": ["ab"], ` + failure + `}`
}

const controllerKill = `"type": "controller_kill"`

func TestUnansweredCloseIsUndecidableUntilItsResultArrives(t *testing.T) {
	for failure, expectedCount := range map[string]uint64{controllerKill: 1, `"type": "radio_down"`: 1, controllerKill + `, "for_s": 5`: 0} {
		_, outcome, _ := runTwoFeeders(t, makeStuckTieEvents(failure))
		if count := outcome.Counters[undecidableCounterPrefix+audit.UnreportedLineTest]; outcome.Failure != nil || count != expectedCount {
			t.Errorf("%s: failure is %v and the count of undecidable cases %d, expected none and %d", failure, outcome.Failure, count, expectedCount)
		}
	}
}

func TestPlantRefutesWrongCounterexamples(t *testing.T) {
	c, outcome, summary := runTwoFeeders(t, makeStuckTieEvents(controllerKill))
	if len(summary.Counterexamples) == 0 {
		t.Fatalf("summary = %+v, expected a counterexample", summary)
	}
	for name, test := range map[string]struct {
		change   func(*audit.Counterexample)
		expected string
	}{
		"fault on a live segment": {func(e *audit.Counterexample) { e.AddedFault.T = 0.5 }, "senses"},
		"no earlier test":         {func(e *audit.Counterexample) { e.SwitchFacts = nil }, "do not break promise 1"},
		"move of an operable switch": {func(e *audit.Counterexample) {
			e.SwitchFacts = append(slices.Clone(e.SwitchFacts), audit.SwitchFact{Switch: "a23", T: 30, Fact: audit.FactOpen})
		}, "senses"},
	} {
		example := summary.Counterexamples[0]
		test.change(&example)
		if err := c.confirmCounterexample(outcome.Records, &example); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", name, err, test.expected)
		}
	}
}

func TestPlantConfirmsCounterexampleAtTheMomentOfItsTrip(t *testing.T) {
	c, outcome, _ := runTwoFeeders(t, `{"at_s": 0.5, "type": "controller_kill", "switches": ["a23"]}, {"at_s": 1, "type": "fault", "bus": "a3"}`)
	example := audit.Counterexample{
		Kind: audit.SilentBoundary, Promise: 1, T: 1.08, AddedFault: audit.BusTime{Bus: "a2", T: 1}, AbsentFaults: []audit.BusTime{{Bus: "a3", T: 1.08}},
		Steps: []trace.SwitchPosition{{Switch: "a-cb", Position: trace.Closed}},
	}
	c.Scenario.LineTestMismatch = []string{"a-cb"}
	if err := c.confirmCounterexample(outcome.Records, &example); err != nil {
		t.Error(err)
	}
}

func TestPlantConfirmsAnErasedTestOnlyAtItsCabinetsReplacement(t *testing.T) {
	c, outcome, _ := runTwoFeeders(t, `{"at_s": 0, "type": "operator", "action": "stop_closing"}, {"at_s": 1, "type": "fault", "bus": "a4"},
		{"at_s": 20, "type": "cabinet_replace", "switches": ["ab"]}, {"at_s": 40, "type": "cabinet_replace", "switches": ["a45"]}`)
	for testS, isConfirmed := range map[float64]bool{19: false, 21: true, 26: false, 41: false} {
		example := audit.Counterexample{
			Kind: audit.ReplacedCabinet, Promise: 1, T: 50, AddedFault: audit.BusTime{Bus: "a5", T: 10},
			SwitchFacts: []audit.SwitchFact{{Switch: "ab", T: testS, Fact: audit.FactLineTestFailed}}, Steps: []trace.SwitchPosition{{Switch: "ab", Position: trace.Closed}},
		}
		if err := c.confirmCounterexample(outcome.Records, &example); (err == nil) != isConfirmed {
			t.Errorf("test at %g s: error is %v, expected a confirmation to be %t", testS, err, isConfirmed)
		}
	}
}

func TestErasedTestExcusesNothingWithoutAnUnansweredClose(t *testing.T) {
	summary := &audit.Summary{Undecidable: []audit.UndecidableSegment{{Segment: "a5", Kind: audit.ReplacedCabinet, UndecidableS: 40}}}
	for cause, isFailure := range map[string]bool{"unreported_line_test": false, "faulted": true} {
		if failure := findUnreleasedClose(summary, map[string]virtual.Outage{"a5": {Cause: cause}}); (failure != nil) != isFailure {
			t.Errorf("stated cause %s: failure = %v, expected one to be %t", cause, failure, isFailure)
		}
	}
}
