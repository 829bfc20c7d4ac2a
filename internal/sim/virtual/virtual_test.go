package virtual

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/generate"
)

func generateStorm(t testing.TB, feederCount, faultCount int, duration time.Duration) (*grid.Model, *scenario.Scenario) {
	t.Helper()
	network, err := generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: 8 * feederCount, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	options := generate.DefaultStormOptions()
	options.FaultCount, options.Duration = faultCount, duration
	storm, err := generate.Storm(model, options)
	if err != nil {
		t.Fatal(err)
	}
	return model, storm
}

func runSimulation(t testing.TB, model *grid.Model, storm *scenario.Scenario, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), model, storm, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestStormIsRestoredWithNoViolation(t *testing.T) {
	model, storm := generateStorm(t, 40, 20, time.Minute)
	result := runSimulation(t, model, storm, Options{Seed: 1})
	summary := audit.Check(model, storm, result.Records)
	if len(summary.Violations) > 0 || summary.StrandedKW > 0 || summary.RestoredKW == 0 || summary.Reports == 0 {
		t.Errorf("violations %v, %g kW stranded, %g kW restored, %d reports", summary.Violations, summary.StrandedKW, summary.RestoredKW, summary.Reports)
	}
	if result.Counters["simulation.leader_changes"] == 0 || result.Counters["controller.grant_opens"] == 0 {
		t.Errorf("counters are %v, expected a leader change and opens under a grant", result.Counters)
	}
}

func TestTraceDependsOnSeedAndNotOnLogging(t *testing.T) {
	model, storm := generateStorm(t, 10, 6, 20*time.Second)
	var log bytes.Buffer
	first := runSimulation(t, model, storm, Options{Seed: 7, Perturb: true})
	if !reflect.DeepEqual(first, runSimulation(t, model, storm, Options{Seed: 7, Perturb: true, Log: &log, LogDatagrams: true})) {
		t.Error("seed 7 gives two different results")
	}
	if reflect.DeepEqual(first.Records, runSimulation(t, model, storm, Options{Seed: 8, Perturb: true}).Records) {
		t.Error("seeds 7 and 8 give the same trace")
	}
	for _, expected := range []string{`t=boot+`, "msg=command", "passage=1", `msg="peer report"`} {
		if !strings.Contains(log.String(), expected) {
			t.Errorf("the log lacks %q", expected)
		}
	}
}

func TestCancelledRunFails(t *testing.T) {
	model, storm := generateStorm(t, 4, 1, time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, model, storm, Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("Run returned %v, expected context.Canceled", err)
	}
}

func TestClockIsContinuousAcrossSkew(t *testing.T) {
	c := clock{anchorLocal: time.Hour}
	skew := driver.Action{Event: &scenario.Event{DriftPPM: -1000, JumpS: 60}}
	c.applySkew(time.Second, skew)
	for local := time.Hour + time.Second; local < 100*time.Hour; local += 987_654_321_987 {
		if excess := c.convertToLocal(c.convertToGlobal(local)) - local; excess < 0 || excess > time.Microsecond {
			t.Fatalf("a timer for local time %v fires %v late", local, excess)
		}
	}
	if offset := c.readWallTime(0).Sub(wallOrigin); offset != time.Minute {
		t.Errorf("wall clock is %v ahead, expected 1m", offset)
	}
	skew.End = true
	c.applySkew(11*time.Second, skew)
	if local, expected := c.convertToLocal(20*time.Second), time.Hour+19990*time.Millisecond; local != expected {
		t.Errorf("local time is %v, expected %v", local, expected)
	}
}

// BenchmarkReferenceUtility simulates 210 s of 12,000 controllers, at the fault rate of the reference storm.
func BenchmarkReferenceUtility(b *testing.B) {
	model, storm := generateStorm(b, 1500, 14, 3*time.Minute)
	for b.Loop() {
		runSimulation(b, model, storm, Options{Seed: 1})
	}
}
