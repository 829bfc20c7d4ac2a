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
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/knownbug"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const (
	regressionDirectory = "testdata/regressions"
	// knownBugDirectory has a file for each case that is expected to fail, which holds the bug's name.
	// It covers a safety failure only if a space and the failure's kind follow.
	knownBugDirectory = "testdata/known-bugs"
	// knownBugSeedCount is large because any change of a protocol shifts a seed's random draws, which may hide a race that remains.
	knownBugSeedCount = 200
)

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
		if bugName := readKnownBugName(t, entry.Name()); bugName != "" {
			t.Run(entry.Name(), func(t *testing.T) {
				t.Parallel()
				for _, changeScenario := range regressionConditions {
					for failure := range iterateRegressionFailures(t, entry.Name(), changeScenario, *regressionSeedCount) {
						if isSafetyFailure(failure.Failure) && !strings.HasSuffix(bugName, " "+failure.Kind) {
							t.Errorf("the marker %q does not name the kind of %v", bugName, failure)
						}
					}
				}
				knownbug.ExpectFailure(t, bugName, func() error { return findRegressionFailure(t, entry.Name()) })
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

// findRegressionFailure returns the first failure of the case in knownBugSeedCount seeds of each condition.
func findRegressionFailure(t *testing.T, name string) error {
	if err := playRegression(t, name, regressionConditions["reference"], knownBugSeedCount); err != nil {
		return err
	}
	return playRegression(t, name, regressionConditions["ideal"], knownBugSeedCount)
}

// playRegression plays one case under its original options and seedCount fixed seeds, and returns the first failure.
func playRegression(t *testing.T, name string, changeScenario func(*scenario.Scenario), seedCount uint64) error {
	for failure := range iterateRegressionFailures(t, name, changeScenario, seedCount) {
		return failure
	}
	return nil
}

// seedError is the failure of a case under one seed.
type seedError struct {
	*Failure
	seed uint64
}

func (e seedError) Error() string { return fmt.Sprintf("seed %d: %s: %s", e.seed, e.Kind, e.Message) }

// isSafetyFailure reports unsafe switching, a lost write, a wrong answer or estimate, or a failed run, as opposed to a delay or a refusal.
func isSafetyFailure(failure *Failure) bool {
	switch audit.Kind(failure.Kind) {
	case audit.CloseOntoFault, audit.Fencing, audit.Ratings, audit.NoMajorityNoClose, audit.ForbiddenMove, audit.InvalidTrace, KindLostWrite, KindWrongEstimate, KindRunFailed:
		return true
	case audit.AppliedMeansDone:
		return !strings.Contains(failure.Message, "not seen as applied within")
	case audit.FreshOrRefused:
		return !strings.Contains(failure.Message, "outside failure transitions")
	default:
		return false
	}
}

// iterateRegressionFailures plays the seeds of playRegression on demand, and yields each failure.
func iterateRegressionFailures(t *testing.T, name string, changeScenario func(*scenario.Scenario), seedCount uint64) iter.Seq[seedError] {
	model, err := grid.Load(filepath.Join(regressionDirectory, name, audit.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(regressionDirectory, name, audit.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	changeScenario(played)
	return func(yield func(seedError) bool) {
		for _, options := range listRegressionOptions(t, name, seedCount) {
			outcome, err := (&Case{model, played, options}).Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if outcome.Failure != nil && !yield(seedError{outcome.Failure, options.Seed}) {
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
