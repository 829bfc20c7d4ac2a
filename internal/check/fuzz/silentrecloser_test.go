package fuzz

import (
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// The tie is the only supply of elm-2, and the only operable switch between it and a source. So every restoring
// sequence closes it, and only its own open can prevent the third reclose of the silent oak-s2.
func TestCloseBesideASilentRecloserIsUnsafeInAHistoryWithTheSameReadings(t *testing.T) {
	const faultAt, closeAt, openAt, end = 40 * time.Second, 45 * time.Second, 55 * time.Second, 80 * time.Second
	directory := filepath.Join(regressionDirectory, "silent-backup-recloser-strands-load")
	model, err := grid.Load(filepath.Join(directory, runfile.NetworkFileName))
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Load(filepath.Join(directory, runfile.ScenarioFileName), model)
	if err != nil {
		t.Fatal(err)
	}
	played.Events[0].Switches = []string{"oak-s1", "oak-s2"} // A lost mast silences the whole backup.
	c := &Case{Model: model, Scenario: played, Options: virtual.Options{Seed: 1}}
	result, err := virtual.Run(t.Context(), model, played, c.Options)
	if err != nil {
		t.Fatal(err)
	}
	var healthyReadings map[sensedChange][]time.Duration
	for _, history := range []struct {
		name                                 string
		hasHiddenFault, isTieStuck, isUnsafe bool
	}{{"healthy", false, false, false}, {"tie opens in time", true, false, false}, {"tie sticks", true, true, true}} {
		replay, err := c.newPlantReplay(listRecordsUntil(result.Records, closeAt))
		if err != nil {
			t.Fatal(err)
		}
		if history.hasHiddenFault {
			replay.scheduleAction(faultAt, func() { replay.countCondition(conditionKey{bus: "elm-2"}, +1) })
		}
		if replay.playUntil(closeAt); !history.hasHiddenFault {
			healthyReadings = maps.Clone(replay.sensed)
		} else if !reflect.DeepEqual(replay.sensed, healthyReadings) {
			t.Errorf("%s: the readings before the close are %v, expected %v", history.name, replay.sensed,
				healthyReadings)
		}
		replay.repeatMove(trace.Record{Switch: "tie", Position: trace.Closed})
		if replay.playUntil(closeAt + stepInterval); history.isTieStuck {
			replay.plant.BeginEvent(replay.now, &scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"tie"}})
		}
		if replay.playUntil(openAt); history.hasHiddenFault { // That is in the last dead time.
			replay.repeatMove(trace.Record{Switch: "tie", Position: trace.Open, Cause: trace.CauseGrant})
		}
		replay.playUntil(end)
		records := append(replay.records, trace.Record{T: end, Type: trace.TypeEnd})
		summary := audit.Check(replay.model, &replay.scenario, records)
		if isUnsafe := slices.ContainsFunc(summary.Violations, func(v audit.Violation) bool {
			return v.Kind == audit.CloseOntoFault && strings.Contains(v.Message, "already energized 3 times")
		}); isUnsafe != history.isUnsafe {
			t.Errorf("%s: the violations are %v, expected a fourth energization: %t", history.name, summary.Violations,
				history.isUnsafe)
		}
	}
}
