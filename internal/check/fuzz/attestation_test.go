package fuzz

import (
	"slices"
	"strings"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const pullAndMark = `{"at_s": 1, "type": "manual_switch", "switches": ["bx"], "position": "open"},
	{"at_s": 2, "type": "operator", "action": "mark_switch", "switches": ["bx"], "mode": "open"}`

// runWaiting returns the trace of a supervisor that never closes, with no record of the reason, and its audit.
func runWaiting(t *testing.T, c *Case) ([]trace.Record, *audit.Summary) {
	t.Helper()
	stopped := *c.Scenario
	stop := scenario.Event{Type: scenario.Operator, Action: scenario.ActionStopClosing}
	stopped.Events = append(slices.Clone(stopped.Events), stop)
	result, err := virtual.Run(t.Context(), c.Model, &stopped, c.Options)
	if err != nil {
		t.Fatal(err)
	}
	records := slices.DeleteFunc(result.Records, func(r trace.Record) bool {
		return r.Type == trace.TypeOperator && r.Event == len(c.Scenario.Events)
	})
	return records, audit.Check(c.Model, c.Scenario, records)
}

// makeLateralCase adds the lateral x to trunk, and faults a4 after events. Feeder b has room for a5 only without x.
func makeLateralCase(t *testing.T, trunk, events string) *Case {
	t.Helper()
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	network := model.Network()
	network.Feeders[1].RatingKVA = 4500
	network.Buses = append(network.Buses, grid.BusRecord{ID: "x", KW: 1000})
	network.Switches = append(network.Switches, grid.SwitchRecord{
		ID: "bx", Kind: "recloser", From: trunk, To: "x", Remote: new(false),
	})
	if model, err = network.Build(); err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [
		`+events+`, {"at_s": 5, "type": "fault", "bus": "a4"}]}`), model)
	if err != nil {
		t.Fatal(err)
	}
	return &Case{Model: model, Scenario: played, Options: virtual.Options{Seed: 1}}
}

func TestPlantRefutesWrongPositionHistories(t *testing.T) {
	c := makeLateralCase(t, "b1", pullAndMark)
	records, summary := runWaiting(t, c)
	if len(summary.Counterexamples) != 1 {
		t.Fatalf("counterexamples = %+v, expected one", summary.Counterexamples)
	}
	if failure := c.findUnconfirmed(summary, records); failure != nil {
		t.Error(failure)
	}
	for expected, position := range map[string]audit.SwitchPositionFrom{
		"do not break promise 3": {Switch: "bx", Position: trace.Open, T: 1},
		"senses":                 {Switch: "b12", Position: trace.Open, T: 1},
	} {
		example := summary.Counterexamples[0]
		example.Positions = []audit.SwitchPositionFrom{position}
		if err := c.confirmCounterexample(records, &example); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error is %v, expected it to contain %q", position, err, expected)
		}
	}
}

func TestWaitForAttestationNeedsANextActionThatEndsIt(t *testing.T) {
	c := makeLateralCase(t, "b1", pullAndMark)
	records, summary := runWaiting(t, c)
	follow := func(c *Case, action *fenmarkv1.NextAction) []*Failure {
		result := &virtual.Result{Records: records, Outages: map[string]virtual.Outage{"a5": {NextAction: action}}}
		failures, err := c.followNextActions(t.Context(), newOutcome(result, summary))
		if err != nil {
			t.Fatal(err)
		}
		return failures
	}
	for _, action := range []*fenmarkv1.NextAction{nil, {Text: "Wait."}} {
		if failures := follow(c, action); len(failures) != 1 || failures[0].Kind != KindStranded {
			t.Errorf("next action %v: failures = %v, expected a stranded segment", action, failures)
		}
	}
	release := &fenmarkv1.NextAction{Kind: fenmarkv1.NextAction_KIND_RELEASE_HOLD, Bus: "x", Switch: "bx"}
	if failures := follow(c, release); len(failures) > 0 {
		t.Errorf("failure after the release: %v", failures[0])
	}
	// The auditor does not read the supervisor's model, so a tie that it lacks makes a needless wait.
	c.Scenario.Events = append(c.Scenario.Events,
		scenario.Event{Type: scenario.ModelEdit, Mode: scenario.ModeRemoveTie, Switches: []string{"ab"}})
	if !slices.ContainsFunc(follow(c, release), func(f *Failure) bool { return f.Kind == KindStranded }) {
		t.Error("a wait that outlasts its attestation has not failed as stranded")
	}
}

func TestPlantConfirmsEachKindOfPositionHistory(t *testing.T) {
	const order = `{"at_s": 1, "type": "operator", "action": "open_order", "switches": ["bx"], "position": "closed"}`
	for name, test := range map[string]struct {
		trunk, events string
		promise       int
	}{
		"tag": {"a5", pullAndMark + `, {"at_s": 7, "type": "tag", "bus": "x"}`, 1},
		"blown recloser": {"a5", `{"at_s": 1, "type": "fault", "bus": "x"}, {"at_s": 7, "type": "tag", "bus": "x"},
			{"at_s": 2, "type": "operator", "action": "mark_switch", "switches": ["bx"], "mode": "open"}`, 1},
		"ordered close": {"b1", `{"at_s": 0, "type": "manual_switch", "switches": ["bx"], "position": "open"}, ` +
			order, 3},
	} {
		c := makeLateralCase(t, test.trunk, test.events)
		records, summary := runWaiting(t, c)
		if len(summary.Counterexamples) != 1 || summary.Counterexamples[0].Promise != test.promise {
			t.Errorf("%s: counterexamples = %+v, expected one of promise %d", name, summary.Counterexamples,
				test.promise)
		}
		if failure := c.findUnconfirmed(summary, records); failure != nil {
			t.Errorf("%s: %v", name, failure)
		}
	}
}
