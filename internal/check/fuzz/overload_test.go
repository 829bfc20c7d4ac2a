package fuzz

import (
	"path/filepath"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/check/truth"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// TestSilentOverloadIsFoundInDoctoredRun changes the cold load after a run that needed no alarm. The feeder has large capacitors, so less load overloads it too.
func TestSilentOverloadIsFoundInDoctoredRun(t *testing.T) {
	directory := filepath.Join(regressionDirectory, "overload-check-omits-cold-load")
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	monitor := &overloadMonitor{Monitor: truth.NewMonitor(model)}
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		coldLoad       scenario.ColdLoad
		expectsFailure bool
	}{
		"unchanged":        {played.Load.ColdLoad, false},
		"no cold load":     {scenario.ColdLoad{Factor: 1, HoldS: 900}, true},
		"ended cold load":  {scenario.ColdLoad{Factor: played.Load.ColdLoad.Factor, HoldS: 10}, true},
		"higher cold load": {scenario.ColdLoad{Factor: 3.2, HoldS: 900}, true},
	} {
		played.Load.ColdLoad = test.coldLoad
		if failure := monitor.findSilentOverload(&Case{Model: model, Scenario: played}, result.Records); (failure != nil) != test.expectsFailure {
			t.Errorf("%s: findSilentOverload returned %v, expectsFailure is %t", name, failure, test.expectsFailure)
		}
	}
	played.Load.ColdLoad = scenario.ColdLoad{Factor: 1, HoldS: 900}
	events, exemptCount := played.Events, 0
	for _, substation := range model.Substations {
		played.Events = append(slices.Clip(events), scenario.Event{Type: scenario.UplinkDown, Substation: substation.ID})
		if monitor.findSilentOverload(&Case{Model: model, Scenario: played}, result.Records) == nil {
			exemptCount++
		}
	}
	if exemptCount != 1 {
		t.Errorf("the lost backhaul of %d substations exempts the overload, expected only that of its own", exemptCount)
	}
}
