package virtual

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// While every replica is suspended, a crew opens a breaker whose radio has failed.
func TestSuspendOfEveryReplicaLeavesNoStalePosition(t *testing.T) {
	const startS, endS = 5, 25
	all := []scenario.ReplicaSelector{0, 1, 2}
	for _, c := range []struct {
		name   string
		events []scenario.Event
	}{
		{"wall clock runs", nil},
		// Nothing shows this suspend before the first reports.
		{"wall clock stops too", []scenario.Event{{AtS: endS - 1, Type: scenario.ClockSkew, Replicas: all, JumpS: startS - endS}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			model, played := generateStorm(t, 20, 0, 40*time.Second)
			breaker := []string{model.Switches[model.Feeders[0].Breaker].ID}
			played.QueriesPerS, played.Events = 200, slices.Concat(c.events, []scenario.Event{
				{AtS: startS, ForS: endS - startS, Type: scenario.ReplicaPause, Replicas: all, ClockStopped: true},
				{AtS: startS, Type: scenario.RadioDown, Switches: breaker},
				{AtS: startS + 1, Type: scenario.ManualSwitch, Switches: breaker, Position: scenario.PositionOpen},
			})
			for seed := uint64(1); seed <= 3; seed++ {
				for _, violation := range audit.Check(model, played, runSimulation(t, model, played, Options{Seed: seed}).Records).Violations {
					t.Errorf("seed %d: %+v", seed, violation)
				}
			}
		})
	}
}
