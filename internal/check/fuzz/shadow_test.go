package fuzz

import (
	"path/filepath"
	"reflect"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestShadowAgreesAndChangesNoTrace(t *testing.T) {
	const seedCount = 12
	counters := map[string]uint64{}
	for seed := uint64(1); seed <= seedCount; seed++ {
		plain, shadowed := runShadowSeed(t, seed, Shadow{}), runShadowSeed(t, seed, Shadow{IsEnabled: true})
		if !reflect.DeepEqual(plain.Records, shadowed.Records) {
			t.Errorf("seed %d: the shadow changes the trace", seed)
		}
		for name, count := range shadowed.Counters {
			counters[name] += count
		}
	}
	for _, name := range []string{"shadow.agrees.clear", "shadow.agrees.located", "shadow.shown_faults"} {
		if counters[name] == 0 {
			t.Errorf("counter %s is 0 after %d seeds", name, seedCount)
		}
	}
	if count := counters["shadow.shown_faults_cleared"]; count != 0 {
		t.Errorf("the count rule cleared %d shown faults, expected none", count)
	}
}

// In each of these cases, the positions that the leader holds after the trip differ from those at the trip.
func TestShadowClearsNoFaultOfRegression(t *testing.T) {
	for _, name := range []string{
		"blown-fuse-marked-as-open", "open-mark-behind-unreported-close", "second-trip-after-blown-fuse",
		"trip-sensed-before-supply", "verdict-tightens-after-restarts", "wall-clock-set-back-by-downtime-2",
	} {
		model, err := grid.Load(filepath.Join(regressionDirectory, name, audit.NetworkFileName))
		if err != nil {
			t.Fatal(err)
		}
		played, err := scenario.Load(filepath.Join(regressionDirectory, name, audit.ScenarioFileName), model)
		if err != nil {
			t.Fatal(err)
		}
		c := Case{
			Model:    model,
			Scenario: played,
			Options:  listRegressionOptions(t, name, 1)[0],
			Shadow:   Shadow{IsEnabled: true},
		}
		outcome, err := c.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		shownCount, clearedCount := outcome.Counters["shadow.shown_faults"], outcome.Counters["shadow.shown_faults_cleared"]
		if shownCount == 0 || clearedCount > 0 {
			t.Errorf(
				"%s: the count rule cleared %d of %d shown faults, expected 0 of at least 1",
				name,
				clearedCount,
				shownCount,
			)
		}
	}
}

func TestFailOnFailsCaseWithCounter(t *testing.T) {
	outcome := runShadowSeed(t, 1, Shadow{IsEnabled: true, FailOn: "shadow.outages"})
	if outcome.Failure == nil || outcome.Failure.Kind != KindCounterReached {
		t.Errorf("the failure is %+v, expected kind %s", outcome.Failure, KindCounterReached)
	}
}

func runShadowSeed(t *testing.T, seed uint64, shadow Shadow) *Outcome {
	t.Helper()
	outcome, err := (&Search{Shadow: shadow}).runSeed(t.Context(), seed)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}
