package fuzz

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const (
	regressionDirectory = "testdata/regressions"
	openFailuresPath    = "testdata/open-failures.txt"
)

var regressionSeedCount = flag.Uint64("regression-seeds", 6, "number of seeds under which TestRegressions plays each case")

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
	unmatched := readOpenFailures(t)
	for _, entry := range entries {
		for conditions, changeScenario := range regressionConditions {
			name := entry.Name() + "/" + conditions
			cause, isOpen := unmatched[name]
			delete(unmatched, name)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				report, hasFailed := playRegression(t, entry.Name(), changeScenario)
				if isOpen {
					fmt.Printf("open failure %s (%s): %s\n", name, cause, report)
				} else if hasFailed {
					t.Error(report)
				}
			})
		}
	}
	for name := range unmatched {
		t.Errorf("%s lists %q, which is not CASE/CONDITIONS", openFailuresPath, name)
	}
}

// readOpenFailures returns the stated cause of each open failure, by the name of its subtest.
func readOpenFailures(t *testing.T) map[string]string {
	data, err := os.ReadFile(openFailuresPath)
	if err != nil {
		t.Fatal(err)
	}
	causes := map[string]string{}
	for line := range strings.Lines(string(data)) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(line, "#") {
			causes[words[0]] = strings.Join(words[1:], " ")
		}
	}
	return causes
}

// playRegression plays one case under each of its seeds. The report has the number that failed, and the first failure.
func playRegression(t *testing.T, name string, changeScenario func(*scenario.Scenario)) (report string, hasFailed bool) {
	model, err := grid.Load(filepath.Join(regressionDirectory, name, audit.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(regressionDirectory, name, audit.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	changeScenario(played)
	var failures []string
	allOptions := listRegressionOptions(t, name)
	for _, options := range allOptions {
		outcome, err := (&Case{model, played, options}).Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if outcome.Failure != nil {
			failures = append(failures, fmt.Sprintf("seed %d: %s: %s", options.Seed, outcome.Failure.Kind, outcome.Failure.Message))
		}
	}
	if len(failures) == 0 {
		return fmt.Sprintf("all %d seeds pass", len(allOptions)), false
	}
	return fmt.Sprintf("%d of %d seeds fail; %s", len(failures), len(allOptions), failures[0]), true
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
