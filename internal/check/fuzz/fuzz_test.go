package fuzz

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const quickSeedCount = 300

func TestMain(m *testing.M) {
	debug.SetGCPercent(virtual.SweepGCPercent)
	m.Run()
}

func runSearch(t *testing.T, search Search) *Report {
	t.Helper()
	report, err := search.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func drawCase(t *testing.T, seed uint64, excluded []string) *Case {
	t.Helper()
	drawn, err := Draw(seed, excluded)
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return drawn
}

func TestQuickSetPassesAndReachesRarePaths(t *testing.T) {
	report := runSearch(t, Search{FirstSeed: 1, SeedCount: quickSeedCount, Workers: runtime.GOMAXPROCS(0)})
	for _, failed := range report.Failures {
		t.Errorf("%s: %s\nreplay: fenmark fuzz --seed %d --seeds 1", failed.Kind, failed.Message, failed.Seed)
	}
	for _, name := range []string{
		"audit.segments_restored", "audit.transfers", "audit.line_tests_failed",
		"controller.commands_expired", "controller.commands_of_old_epoch", "controller.commands_of_other_boot",
		"controller.grant_opens", "controller.peer_reports_stale", "controller.corrupt_records", "controller.dropped_forged",
		"replica.in_doubt_close_resolved", "replica.rollback_detected", "replica.unproved_election",
		"replica.snapshot_installed", "replica.disk_full", "replica.datagram_forged", "replica.datagram_replayed",
		"simulation.replica_crashes_at_write",
	} {
		if report.Counters[name] == 0 {
			t.Errorf("counter %s is 0 after %d seeds", name, quickSeedCount)
		}
	}
}

// The feature "unbalanced" replaces the network of a seed, so those seeds are also played without it.
func TestQuickSetPassesOnBalancedNetworks(t *testing.T) {
	for seed := uint64(1); seed <= quickSeedCount; seed++ {
		if drawCase(t, seed, nil).Model.Phases == nil {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			search := Search{FirstSeed: seed, SeedCount: 1, Workers: 1, Excluded: []string{"unbalanced"}}
			for _, failed := range runSearch(t, search).Failures {
				t.Errorf("%s: %s\nreplay: fenmark fuzz --seed %d --seeds 1 --without unbalanced",
					failed.Kind, failed.Message, seed)
			}
		})
	}
}

func TestCaseReplaysFromItsFilesByteForByte(t *testing.T) {
	encodeTrace := func(c *Case) (encoded []byte) {
		outcome, err := c.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range outcome.Records {
			encoded = record.AppendJSON(encoded)
		}
		return encoded
	}
	for seed := range uint64(30) {
		drawn := drawCase(t, seed, nil)
		model, err := grid.Parse("network", drawn.Model.Network().Marshal())
		if err != nil {
			t.Fatal(err)
		}
		played, err := scenario.Parse("scenario", drawn.Scenario.Marshal(), model)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(encodeTrace(drawn), encodeTrace(&Case{Model: model, Scenario: played, Options: drawn.Options})) {
			t.Errorf("seed %d gives two different traces", seed)
		}
	}
}

func TestOscillationCountsOnlyQuietCloses(t *testing.T) {
	var records []trace.Record
	for second := range time.Duration(5) {
		records = append(records, trace.Record{T: second * time.Second, Type: trace.TypeSwitch, Switch: "s1", Position: trace.Closed})
	}
	if findOscillation(records, time.Second) == nil || findOscillation(records, 2*time.Second) != nil {
		t.Error("expected a failure for 4 closes in the quiet period, and none for 3")
	}
}

func TestOscillationAllowsOneTripForEachFault(t *testing.T) {
	for faultCount, isExpected := range map[int]bool{1: true, 2: false} {
		records := slices.Repeat([]trace.Record{{Type: trace.TypeFault}}, faultCount)
		for range 5 {
			records = append(records,
				trace.Record{Type: trace.TypeSwitch, Switch: "s1", Position: trace.Closed, Cause: trace.CauseCommand},
				trace.Record{Type: trace.TypeSwitch, Switch: "s1", Position: trace.Open, Cause: trace.CauseProtection})
		}
		if failure := findOscillation(records, 0); (failure != nil) != isExpected {
			t.Errorf("5 closes that each trip, with %d faults, give %v; expected a failure: %t", faultCount, failure, isExpected)
		}
	}
}

func TestEveryEventTypeIsDrawn(t *testing.T) {
	types := map[string]bool{}
	for seed := range uint64(1000) {
		for _, event := range drawCase(t, seed, nil).Scenario.Events {
			types[event.Type] = true
		}
	}
	if len(types) != 25 {
		t.Errorf("drew the %d event types %v, expected all 25", len(types), types)
	}
}

// A radio that loses nearly everything fails the run whatever the events are, so shrinking must remove them all and
// keep the radio.
func TestShrinkKeepsOnlyTheCause(t *testing.T) {
	failing := drawCase(t, 1, nil)
	failing.Scenario.Radio.Loss, failing.Options.Perturb = 0.999, true
	shrunk, outcome, err := Shrink(t.Context(), failing)
	if err != nil || outcome.Failure == nil || outcome.Failure.Kind != KindRunFailed {
		t.Fatalf("Shrink returned the failure %v and the error %v", outcome.Failure, err)
	}
	if len(shrunk.Scenario.Events) != 0 || shrunk.Options.Perturb || shrunk.Scenario.Radio.Loss != 0.999 ||
		len(failing.Scenario.Events) == 0 {
		t.Errorf("shrunk to %s with %+v", shrunk.Scenario.Marshal(), shrunk.Options)
	}
}
