package limits_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// reclosingState doubles the load behind each reclosing switch.
type reclosingState struct{ *testState }

func (reclosingState) GetRecloseFactor(grid.SwitchIndex) float64 { return 2 }

func TestRecloseLoadCountsOnlyBehindItsSwitchInTheCheckedState(t *testing.T) {
	// Feeder a takes b2, and so carries a1, a2 and b2.
	for id, expectedKW := range map[string]float64{"cba": 6000, "sa": 5000, "tie": 4000, "cbb": 3000, "sb": 3000} {
		for ratio, isWithinLimits := range map[float64]bool{0.99: false, 1.1: true} {
			n := newNetwork()
			n.Feeders[0].RatingKVA = ratio * expectedKW
			for i := range n.Switches {
				if s := &n.Switches[i]; s.ID == id {
					if s.RecloseS = []float64{1}; s.Kind == "" {
						s.Kind = "recloser"
					}
				}
			}
			model := buildModel(t, n)
			state := reclosingState{&testState{model, []string{"sb", "tie"}, 1, 1}}
			if violation := limits.NewChecker(model).Check(state, 0, 1); (violation == nil) != isWithinLimits {
				t.Errorf("%s recloses, rating of %g kVA: violation = %v", id, ratio*expectedKW, violation)
			}
		}
	}
}
