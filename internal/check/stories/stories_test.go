// Package stories plays protocol stories: small scenarios on small networks, each
// with the exact outcome that it must have under every seed. testdata/README.md
// describes the file format.
package stories

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/check/truth"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

var seedCount = flag.Uint64("seeds", 3, "number of seeds for each story on each radio")

func TestMain(m *testing.M) {
	debug.SetGCPercent(virtual.SweepGCPercent)
	m.Run()
}

func TestStories(t *testing.T) {
	paths, err := filepath.Glob("testdata/stories/*/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d story files: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(strings.TrimPrefix(path, "testdata/stories/"), ".json"), func(t *testing.T) {
			t.Parallel()
			told, err := loadStory(path)
			if err != nil {
				t.Fatal(err)
			}
			for seed := uint64(1); seed <= max(*seedCount, told.MinSeedCount); seed++ {
				playStory(t, told, removeRadioLoss(told.played), seed, true)
				playStory(t, told, told.played, seed, false)
			}
		})
	}
}

// removeRadioLoss returns played with no loss and no long delays. The moves are
// exact only then: otherwise a controller can seem silent for a moment, and the
// plan goes around it with additional operations.
func removeRadioLoss(played *scenario.Scenario) *scenario.Scenario {
	lossless := *played
	radio := &lossless.Radio
	radio.Loss, radio.UplinkMS.P99, radio.PeerMS.P99 = 0, 1.5*radio.UplinkMS.Median, 1.5*radio.PeerMS.Median
	return &lossless
}

// playStory fails t on any violation, and on any difference from the story's expectations.
func playStory(t *testing.T, told *story, played *scenario.Scenario, seed uint64, checksMoves bool) {
	monitor := truth.NewMonitor(told.model)
	options := virtual.Options{Seed: seed, Perturb: seed%2 == 0, Monitor: monitor}
	result, err := virtual.Run(t.Context(), told.model, played, options)
	var problems []string
	if err != nil {
		problems = append(problems, err.Error())
	}
	if actual := strings.Join(slices.Sorted(maps.Keys(result.Outages)), " "); told.LoggedDead != nil && actual != *told.LoggedDead {
		problems = append(problems, fmt.Sprintf("the supervisor has %q as dead, expected %q", actual, *told.LoggedDead))
	}
	summary := audit.Check(told.model, played, result.Records)
	for _, violation := range summary.Violations {
		problems = append(problems, violation.String())
	}
	if err := monitor.Check(summary, audit.NewEvidence(told.model, played, result.Records)); err != nil {
		problems = append(problems, err.Error())
	}
	observer := newObserver(told.model, result.Records)
	for _, expected := range told.Expect {
		if actual := observer.observeUntil(scenario.Seconds(expected.AtS)); !expected.matches(actual, checksMoves) {
			problems = append(problems, fmt.Sprintf("actual:   %s\n  expected: %s", formatJSON(actual), formatJSON(expected)))
		}
	}
	if summary.FaultsEnergized > told.MaxFaultsEnergized {
		problems = append(problems, fmt.Sprintf("%d closes energized a fault, expected at most %d", summary.FaultsEnergized, told.MaxFaultsEnergized))
	}
	for _, name := range told.Counters {
		if result.Counters[name] == 0 {
			problems = append(problems, fmt.Sprintf("counter %s is 0", name))
		}
	}
	if len(problems) > 0 {
		t.Fatalf("%s\nseed %d, radio loss %v:\n  %s\nreplay, after go test -artifacts: %s", told.Intent, seed, played.Radio.Loss,
			strings.Join(problems, "\n  "), writeReplay(t, told.model, played, options))
	}
}

// writeReplay writes the two input files, and returns the command that plays them.
func writeReplay(t *testing.T, model *grid.Model, played *scenario.Scenario, options virtual.Options) string {
	networkPath, scenarioPath := filepath.Join(t.ArtifactDir(), runfile.NetworkFileName),
		filepath.Join(t.ArtifactDir(), runfile.ScenarioFileName)
	for path, data := range map[string][]byte{networkPath: model.Network().Marshal(), scenarioPath: played.Marshal()} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Error(err)
		}
	}
	return fmt.Sprintf("fenmark simulate --network %s --scenario %s --out %s --seed %d --perturb=%t --log -",
		networkPath, scenarioPath, t.ArtifactDir(), options.Seed, options.Perturb)
}

func formatJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		return err.Error()
	}
	return string(data)
}
