package fuzz

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/util/knownbug"
)

const (
	regressionDirectory = "testdata/regressions"
	// knownBugDirectory has a file for each case that is expected to fail, which holds the bug's name.
	// It covers a safety failure only if a space and the failure's kind follow.
	knownBugDirectory = "testdata/known-bugs"
	// answerCasePrefix begins the name of each case that is kept for a false statement to operators. Only those fail as
	// KindWrongAnswer: the others were shrunk to the limits of what reports can show.
	answerCasePrefix = "answer-"
	// knownBugSeedCount is large because any change of a protocol shifts a seed's random draws, which may hide a race that remains.
	knownBugSeedCount = 200
)

var regressionSeedCount = flag.Uint64("regression-seeds", 2, "number of seeds under which TestRegressions plays each case")

// regressionConditions maps the name of a subtest to its change of a case's scenario.
var regressionConditions = map[string]func(*scenario.Scenario){
	"ideal": func(s *scenario.Scenario) {
		s.Switching.SenseMS, s.Switching.Devices, s.Radio.CoherenceMS = 0, scenario.DevicesNative, 0
	},
	"reference": func(*scenario.Scenario) {},
}

// TestRegressions plays the shrunk cases of earlier failures, each under both conditions and several seeds.
func TestRegressions(t *testing.T) {
	entries, err := os.ReadDir(regressionDirectory)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if bugName := readKnownBugName(t, entry.Name()); bugName != "" {
			t.Run(entry.Name(), func(t *testing.T) {
				t.Parallel()
				for _, changeScenario := range regressionConditions {
					for failure := range iterateRegressionFailures(t, entry.Name(), changeScenario, *regressionSeedCount) {
						checkMarkerCovers(t, bugName, failure)
					}
				}
				knownbug.ExpectFailure(t, bugName, func() error { return findRegressionFailure(t, entry.Name(), bugName) })
			})
			continue
		}
		for conditions, changeScenario := range regressionConditions {
			t.Run(entry.Name()+"/"+conditions, func(t *testing.T) {
				t.Parallel()
				if err := playRegression(t, entry.Name(), changeScenario, *regressionSeedCount); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// readKnownBugName returns the open bug that the case shows, or "" if the case must pass.
func readKnownBugName(t *testing.T, name string) string {
	data, err := os.ReadFile(filepath.Join(knownBugDirectory, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(data))
}

// checkMarkerCovers fails the test for each safety failure of a run whose kind the marker does not name.
func checkMarkerCovers(t *testing.T, marker string, run seedError) {
	for _, failure := range run.failures {
		if failure.getSeverity() == severitySafety && !slices.Contains(strings.Fields(marker)[1:], failure.Kind) {
			t.Errorf("seed %d: the marker %q does not name the kind %s: %s", run.seed, marker, failure.Kind, failure.Message)
		}
	}
}

// findRegressionFailure returns the first failed run of the case in knownBugSeedCount seeds of each condition.
func findRegressionFailure(t *testing.T, name, marker string) error {
	for _, conditions := range []string{"reference", "ideal"} {
		for failure := range iterateRegressionFailures(t, name, regressionConditions[conditions], knownBugSeedCount) {
			checkMarkerCovers(t, marker, failure)
			return failure
		}
	}
	return nil
}

// playRegression plays one case under its original options and seedCount fixed seeds, and returns the first failure.
func playRegression(t *testing.T, name string, changeScenario func(*scenario.Scenario), seedCount uint64) error {
	for failure := range iterateRegressionFailures(t, name, changeScenario, seedCount) {
		return failure
	}
	return nil
}

// seedError holds the failures of a case under one seed.
type seedError struct {
	failures []*Failure
	seed     uint64
}

func (e seedError) Error() string {
	return fmt.Sprintf("seed %d: %s: %s", e.seed, e.failures[0].Kind, e.failures[0].Message)
}

// iterateRegressionFailures plays the seeds of playRegression on demand, and yields each failure.
func iterateRegressionFailures(t *testing.T, name string, changeScenario func(*scenario.Scenario), seedCount uint64) iter.Seq[seedError] {
	model, err := grid.Load(filepath.Join(regressionDirectory, name, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(regressionDirectory, name, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	changeScenario(played)
	return func(yield func(seedError) bool) {
		for _, options := range listRegressionOptions(t, name, seedCount) {
			outcome, err := (&Case{Model: model, Scenario: played, Options: options}).Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			failures := slices.DeleteFunc(outcome.Failures, func(failure *Failure) bool {
				return failure.Kind == KindWrongAnswer && !strings.HasPrefix(name, answerCasePrefix)
			})
			if len(failures) > 0 && !yield(seedError{failures, options.Seed}) {
				return
			}
		}
	}
}

// listRegressionOptions returns the fixed seeds, and the options with which the case
// first failed if it has an options.json, such as {"seed": 278, "perturb": true}.
func listRegressionOptions(t *testing.T, name string, seedCount uint64) (list []virtual.Options) {
	for seed := uint64(1); seed <= seedCount; seed++ {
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
	return append([]virtual.Options{original}, list...)
}
