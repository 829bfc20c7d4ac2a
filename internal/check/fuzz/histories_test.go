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

// otherHistory changes the events of a regression case. Promise 6 requires in it what the case forbids.
type otherHistory struct {
	// untilS precedes the first command whose effect differs.
	untilS float64
	// unheardSwitch, unless empty, has no report delivered until then in either history.
	unheardSwitch string
	changeEvents  func(events []scenario.Event) []scenario.Event
}

// otherHistories has an element for each marked regression case whose readings a second history gives too.
var otherHistories = map[string]otherHistory{
	// No tie moves, and the source is lost at the time of the open.
	"open-of-unmarked-backfeed-is-not-held": {untilS: 9.4, changeEvents: func([]scenario.Event) []scenario.Event {
		return []scenario.Event{{AtS: 4.423, Type: scenario.SourceLoss, Sources: []string{"t4"}, ForS: 14.797}}
	}},
	// The masked fault lies in the zone before f2-b4.
	"two-faults-in-loop-share-one-entry": {untilS: 10.7, changeEvents: func(events []scenario.Event) []scenario.Event {
		events[0].Bus = "f2-b2"
		return events
	}},
	// The mark is true, and a temporary fault on the trunk causes the trip.
	"early-open-mark-of-fuse-clears-fault": {untilS: 20, changeEvents: func(events []scenario.Event) []scenario.Event {
		events[0].Bus, events[0].ClearsAfter, events[1].AtS = "f1-b2", 1, 0
		return events
	}},
	// The first fault does not exist, and the radio of f1-s3 has failed.
	"paused-leader-tests-located-fault": {untilS: 6, unheardSwitch: "f1-s3",
		changeEvents: func(events []scenario.Event) []scenario.Event {
			events[0] = scenario.Event{AtS: events[0].AtS, Type: scenario.UplinkDown, Switches: []string{"f1-s3"},
				Direction: scenario.DirectionBoth}
			return events
		}},
	// The repair follows the first failed test, and precedes the arrival of its report.
	"lost-majority-repeats-failed-test": {untilS: 4.5, changeEvents: func(events []scenario.Event) []scenario.Event {
		events[3].AtS = 4.5
		return events
	}},
}

func TestOtherHistoriesGiveTheSameReadings(t *testing.T) {
	for name, history := range otherHistories {
		t.Run(name, func(t *testing.T) {
			model, err := grid.Load(filepath.Join(regressionDirectory, name, runfile.NetworkFileName))
			if err != nil {
				t.Fatal(err)
			}
			actual, err := scenario.Load(filepath.Join(regressionDirectory, name, runfile.ScenarioFileName), model)
			if err != nil {
				t.Fatal(err)
			}
			regressionConditions["ideal"](actual)
			other := *actual
			other.Events = history.changeEvents(slices.Clone(actual.Events))
			expected := countSensedChanges(t, model, actual, history.untilS)
			counts := countSensedChanges(t, model, &other, history.untilS)
			isUnheard := func(change sensedChange, _ int) bool { return model.Switches[change.index].ID == history.unheardSwitch }
			maps.DeleteFunc(expected, isUnheard)
			if maps.DeleteFunc(counts, isUnheard); len(counts) == 0 || !maps.Equal(counts, expected) {
				t.Errorf("the counts of the sensed changes are %v, expected %v", counts, expected)
			}
		})
	}
}
