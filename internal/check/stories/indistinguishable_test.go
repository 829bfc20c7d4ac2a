package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// playEvents returns the audit of a scenario, and every status that reached a replica, with its time.
// The radio is fast and lossless, so that a tie's stamp always arrives before the fault is isolated.
func playEvents(t *testing.T, model *grid.Model, events string, seed uint64, changes ...func(*scenario.Scenario)) (*audit.Summary, []string) {
	t.Helper()
	played, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 90, "radio": {"loss": 0, "uplink_ms": {"median": 20, "p99": 30}},
		"events": [%s]}`, events), model)
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range changes {
		change(played)
	}
	var log bytes.Buffer
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: seed, Log: &log, LogDatagrams: true})
	if err != nil {
		t.Fatal(err)
	}
	statuses := slices.DeleteFunc(strings.Split(log.String(), "\n"), func(line string) bool { return !strings.Contains(line, "msg=status") })
	return audit.Check(model, played, result.Records), statuses
}

// The tie ab loses its uplink just before its close, and its peers just after the command. If it is stuck, promise 6 requires a close of a45 once a4 is repaired.
// If its line test failed, promise 1 forbids that close. The replicas receive the same, and must wait in both cases.
func TestStuckTieIsIndistinguishableFromFailedTest(t *testing.T) {
	const (
		seedCount    = 3
		commonEvents = `{"at_s": 1, "type": "fault", "bus": "a4"},
			{"at_s": 0, "after": {"switch": "a45", "position": "open"}, "type": "uplink_down", "switches": ["ab"], "direction": "up"},
			{"at_s": 0.15, "after": {"switch": "a45", "position": "open"}, "type": "radio_down", "switches": ["ab"]},
			{"at_s": 10, "type": "repair", "bus": "a4"}, `
	)
	model, err := grid.Load("testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	for seed := uint64(1); seed <= seedCount; seed++ {
		stuck, stuckStatuses := playEvents(t, model, commonEvents+`{"at_s": 0, "type": "switch_stuck", "switches": ["ab"]}`, seed)
		faulted, faultedStatuses := playEvents(t, model, commonEvents+`{"at_s": 1.3, "type": "fault", "bus": "a5"}`, seed)
		if len(stuckStatuses) == 0 || !slices.Equal(stuckStatuses, faultedStatuses) {
			t.Errorf("seed %d: the replicas received %d and %d statuses, expected the same ones", seed, len(stuckStatuses), len(faultedStatuses))
		}
		if faulted.LineTestsFailed != 1 || len(faulted.Violations) > 0 {
			t.Errorf("seed %d: with the fault, %d line tests failed and the violations are %v, expected 1 and none", seed, faulted.LineTestsFailed, faulted.Violations)
		}
		if len(stuck.Stranded) != 1 || stuck.Stranded[0].Segment != "a5" {
			t.Errorf("seed %d: with the stuck tie, the stranded segments are %v, expected a5", seed, stuck.Stranded)
		}
	}
}

// No switch has a line test. Promise 6 requires the tie to close if a5 is healthy, and until then the replicas receive the same if it is not.
func TestFaultOnADeadSegmentIsIndistinguishableFromNone(t *testing.T) {
	const firstFault = `{"at_s": 1, "type": "fault", "bus": "a4"}`
	model, err := grid.Load("testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	for i := range model.Switches {
		model.Switches[i].LineTest = false
	}
	// The radio fails as the tie closes, so the statuses are those that precede the close.
	var cut string
	for _, substation := range model.Substations {
		cut += fmt.Sprintf(`{"at_s": 0, "after": {"switch": "ab", "position": "closed"}, "type": "radio_down", "substation": %q}, `, substation.ID)
	}
	healthy, healthyStatuses := playEvents(t, model, cut+firstFault, 1)
	faulted, faultedStatuses := playEvents(t, model, cut+firstFault+`, {"at_s": 1.2, "type": "fault", "bus": "a5"}`, 1)
	if len(healthyStatuses) == 0 || !slices.Equal(healthyStatuses, faultedStatuses) {
		t.Errorf("the replicas received %d and %d statuses, expected the same ones", len(healthyStatuses), len(faultedStatuses))
	}
	if healthy.RestoredKW == 0 || healthy.FaultsEnergized != 0 || faulted.FaultsEnergized != 1 {
		t.Errorf("%v kW were restored, and %d and %d faults energized; expected some, 0 and 1", healthy.RestoredKW, healthy.FaultsEnergized, faulted.FaultsEnergized)
	}
}

// A crew supplies a4, whose fault was located, for 125 ms until a fault in a5 trips the feeder. If protection takes 80 ms, the first
// fault has gone. If it takes 125 ms and the indicator of a45 misses, that fault may still be there, and a34 must not close.
func TestBriefSupplyIsIndistinguishableFromSlowProtection(t *testing.T) {
	const closeByHand = `{"at_s": 10, "type": "manual_switch", "switches": ["a45"], "position": "closed"}, `
	model, err := grid.Load("testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	setTripTime := func(tripMS float64) func(*scenario.Scenario) {
		return func(played *scenario.Scenario) { played.Switching.TripMS, played.Switching.MinTripMS = tripMS, 80 }
	}
	gone, goneStatuses := playEvents(t, model, closeByHand+`{"at_s": 1.045, "type": "fault", "bus": "a4", "for_s": 1}, {"at_s": 10.045, "type": "fault", "bus": "a5"}`, 1, setTripTime(80))
	present, presentStatuses := playEvents(t, model, closeByHand+`{"at_s": 1, "type": "fault", "bus": "a4"}, {"at_s": 10, "type": "fault", "bus": "a5"},
		{"at_s": 0, "type": "indicator_fail", "switches": ["a45"], "mode": "miss"}`, 1, setTripTime(125))
	if len(goneStatuses) == 0 || !slices.Equal(goneStatuses, presentStatuses) {
		t.Errorf("the replicas received %d and %d statuses, expected the same ones", len(goneStatuses), len(presentStatuses))
	}
	if len(gone.Stranded) != 1 || present.LineTestsFailed+present.FaultsEnergized != 0 {
		t.Errorf("the stranded segments are %v, and %d closes met the fault; expected a4 and 0", gone.Stranded, present.LineTestsFailed+present.FaultsEnergized)
	}
}
