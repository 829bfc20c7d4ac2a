package fuzz

import (
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const regressionDirectory = "testdata/regressions"

var regressionSeedCount = flag.Uint64("regression-seeds", 2, "number of seeds under which TestRegressions plays each case")

// regressionConditions maps the name of a subtest to its change of a case's scenario.
var regressionConditions = map[string]func(*scenario.Scenario){
	"ideal":     func(s *scenario.Scenario) { s.Switching.SenseMS, s.Radio.CoherenceMS = 0, 0 },
	"reference": func(*scenario.Scenario) {},
}

// TestRegressions plays the shrunk cases of earlier failures, each under both conditions and several seeds.
func TestRegressions(t *testing.T) {
	entries, err := os.ReadDir(regressionDirectory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		for conditions, changeScenario := range regressionConditions {
			t.Run(entry.Name()+"/"+conditions, func(t *testing.T) {
				t.Parallel()
				playRegression(t, entry.Name(), changeScenario)
			})
		}
	}
}

// playRegression plays one case under each of its seeds.
func playRegression(t *testing.T, name string, changeScenario func(*scenario.Scenario)) {
	model, err := grid.Load(filepath.Join(regressionDirectory, name, audit.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(regressionDirectory, name, audit.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	changeScenario(played)
	for _, options := range listRegressionOptions(t, name) {
		outcome, err := (&Case{model, played, options}).Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if outcome.Failure != nil {
			t.Errorf("seed %d: %s: %s", options.Seed, outcome.Failure.Kind, outcome.Failure.Message)
		}
	}
}

// listRegressionOptions returns the fixed seeds, and the options with which the case
// first failed if it has an options.json, such as {"seed": 278, "perturb": true}.
func listRegressionOptions(t *testing.T, name string) (list []virtual.Options) {
	for seed := uint64(1); seed <= *regressionSeedCount; seed++ {
		list = append(list, virtual.Options{Seed: seed})
	}
	data, err := os.ReadFile(filepath.Join(regressionDirectory, name, "options.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return list
	}
	var original virtual.Options
	if err := errors.Join(err, json.Unmarshal(data, &original)); err != nil {
		t.Fatalf("options.json: %v", err)
	}
	return append(list, original)
}
