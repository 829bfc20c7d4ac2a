package fuzz

import (
	"reflect"
	"testing"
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
