package fuzz

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// countSensedChanges plays a scenario, and counts the changes that each controller's switch has sensed before untilS.
func countSensedChanges(t *testing.T, model *grid.Model, played *scenario.Scenario, untilS float64) map[sensedChange]int {
	log, counts := newSensingLog(), map[sensedChange]int{}
	if _, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, ReadingMonitor: log}); err != nil {
		t.Fatal(err)
	}
	for change, times := range log.sensed {
		if count, _ := slices.BinarySearch(times, scenario.Seconds(untilS)); count > 0 && model.Switches[change.index].Remote {
			counts[change] = count
		}
	}
	return counts
}

// In the other history no tie moves, and the source is lost at the time of the open. Promise 6 requires restoration there.
func TestUnmarkedBackfeedSensesLikeALaterSourceLoss(t *testing.T) {
	const openS, firstCommandS = 4.423, 9.4
	directory := filepath.Join(regressionDirectory, "open-of-unmarked-backfeed-is-not-held")
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	actual, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	regressionConditions["ideal"](actual)
	other := *actual
	other.Events = []scenario.Event{{AtS: openS, Type: scenario.SourceLoss, Sources: []string{"t4"}, ForS: 14.797}}
	expected := countSensedChanges(t, model, actual, firstCommandS)
	if counts := countSensedChanges(t, model, &other, firstCommandS); len(counts) == 0 || !maps.Equal(counts, expected) {
		t.Errorf("the counts of the sensed changes are %v, expected %v", counts, expected)
	}
}
