package fuzz

import (
	"maps"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

// listPlantTimes returns the times of the plant's records, by all else that identifies one.
func listPlantTimes(records []trace.Record) map[string][]time.Duration {
	times := map[string][]time.Duration{}
	for _, r := range records {
		switch r.Type {
		case trace.TypeSwitch, trace.TypeLineTestFailed, trace.TypeLockout, trace.TypeRecloseBlock, trace.TypeSource,
			trace.TypeBattery:
			if r.Type == trace.TypeLockout {
				r.Cause = "" // The replay repeats every lockout as an open by hand.
			}
			key := string(r.Type) + " " + r.Switch + r.Source + " " + string(r.Position) + " " + string(r.Cause)
			times[key] = append(times[key], r.T)
		default:
		}
	}
	return times
}

func TestReplayRepeatsTheTraceOfOrdinaryEquipment(t *testing.T) {
	search := Search{IsOrdinary: true, Required: []string{"reclosing", "clearing-faults"}}
	for seed := range uint64(20) {
		c, err := search.DrawCase(seed)
		if err != nil {
			t.Fatal(err)
		}
		result, err := virtual.Run(t.Context(), c.Model, c.Scenario, c.Options)
		if err != nil {
			t.Fatal(err)
		}
		replay, err := c.newPlantReplay(result.Records)
		if err != nil {
			t.Fatal(err)
		}
		replay.playUntil(c.Scenario.Duration())
		expected, actual := listPlantTimes(result.Records), listPlantTimes(replay.records)
		isSimultaneous := func(a, b time.Duration) bool { return (a - b).Abs() <= audit.TripWindow }
		for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(expected)), maps.Keys(actual)) {
			if !slices.EqualFunc(expected[key], actual[key], isSimultaneous) {
				t.Errorf("seed %d: the replay has %q at %v, expected %v", seed, key, actual[key], expected[key])
				break
			}
		}
	}
}
