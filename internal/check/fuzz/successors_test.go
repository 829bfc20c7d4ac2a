package fuzz

import "testing"

func TestNewLeaderKeepsWhatSilenceRestricts(t *testing.T) {
	for seed, isOrdinary := range map[uint64]bool{53000045: true, 53000094: true, 53100018: false, 53100149: false} {
		search := Search{IsOrdinary: isOrdinary, HasPractices: isOrdinary, Required: []string{"successors"}}
		drawn, err := search.DrawCase(seed)
		if err != nil {
			t.Fatal(err)
		}
		outcome, err := drawn.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if outcome.Counters["simulation.successors"] == 0 {
			t.Errorf("seed %d: no successor was compared", seed)
		}
		for _, failure := range outcome.Failures {
			if failure.getSeverity() == severitySafety {
				t.Errorf("seed %d: %s: %s", seed, failure.Kind, failure.Message)
			}
		}
	}
}
