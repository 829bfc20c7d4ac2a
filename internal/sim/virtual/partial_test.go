package virtual

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestRestorationContinuesThroughPartialReplicaFailures(t *testing.T) {
	type events = []scenario.Event
	leader, follower, all := []scenario.ReplicaSelector{scenario.Leader}, []scenario.ReplicaSelector{scenario.Follower}, []scenario.ReplicaSelector{0, 1, 2}
	cutField := func(replicas []scenario.ReplicaSelector, direction string, loss float64) scenario.Event {
		return scenario.Event{AtS: 1, Type: scenario.ReplicaFieldDown, Replicas: replicas, Direction: direction, Loss: &loss}
	}
	slowDisks := func(replicas []scenario.ReplicaSelector, syncMS float64) scenario.Event {
		return scenario.Event{Type: scenario.ReplicaDiskSlow, Replicas: replicas, SyncMS: syncMS}
	}
	for _, c := range []struct {
		name              string
		events            events
		expectedElections uint64
		// The median restore_s is within these bounds.
		minMedianS, maxMedianS float64
	}{
		{"leader loses the field", events{cutField(leader, "both", 1)}, 1, 0, 1.6},
		{"leader cannot receive", events{cutField(leader, "in", 1)}, 1, 0, 1.6},
		{"leader cannot send", events{cutField(leader, "out", 1)}, 1, 0, 1.6},
		{"leader loses 80%", events{cutField(leader, "both", 0.8)}, 1, 0, 1.6},
		{"one replica has the field", events{cutField(slices.Concat(leader, follower), "both", 1)}, 1, 0, 1.6},
		{"follower loses the field", events{cutField(follower, "both", 1)}, 0, 0, 1.6},
		{"every replica loses 20%", events{cutField(all, "both", 0.2)}, 0, 0, 2.5},
		{"leader's disk hangs", events{slowDisks(leader, 1e6)}, 0, 0, 1.6},
		{"every sync takes 500 ms", events{slowDisks(all, 500)}, 0, 1.1, 4},
		{"leader is 120 ms from the others", events{{Type: scenario.ReplicaDelay, Replicas: leader, DelayS: 0.12}}, 1, 0, 1.6},
		{"replicas are 100 ms apart", events{{Type: scenario.ReplicaDelay, Replicas: all, DelayS: 0.1}}, 0, 0.8, 2.5},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			model, storm := generateStorm(t, 40, 8, 20*time.Second)
			storm.Events = append(slices.DeleteFunc(storm.Events, func(e scenario.Event) bool { return e.Type != scenario.Fault }), c.events...)
			if err := storm.Validate(model); err != nil {
				t.Fatal(err)
			}
			result := runSimulation(t, model, storm, Options{Seed: 1})
			summary := audit.Check(model, storm, result.Records)
			if medianS := summary.RestoreS.P50; len(summary.Violations) > 0 || summary.RestoredKW == 0 || medianS < c.minMedianS || medianS > c.maxMedianS {
				t.Errorf("violations %v, %g kW restored, median %g s; expected %g to %g s", summary.Violations, summary.RestoredKW, medianS, c.minMedianS, c.maxMedianS)
			}
			if count := result.Counters["simulation.leader_changes"]; count != c.expectedElections {
				t.Errorf("the leader changed %d times, expected %d", count, c.expectedElections)
			}
		})
	}
}

func TestSilenceThatEveryReplicaSharesCausesNoElection(t *testing.T) {
	model, quiet := generateStorm(t, 40, 0, time.Minute)
	for index := range 12 {
		for _, substation := range model.Substations[index%2:] {
			quiet.Events = append(quiet.Events, scenario.Event{
				AtS: float64(1 + 7*index), ForS: 0.5 * float64(1+index), Type: scenario.UplinkDown, Substation: substation.ID,
				Direction: []string{scenario.DirectionBoth, scenario.DirectionUp, scenario.DirectionDown}[index%3],
			})
		}
	}
	counters := runSimulation(t, model, quiet, Options{Seed: 1}).Counters
	for _, name := range []string{"simulation.leader_changes", "replica.field_link_changed"} {
		if counters[name] != 0 {
			t.Errorf("%s is %d, expected 0", name, counters[name])
		}
	}
}
