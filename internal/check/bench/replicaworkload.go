package bench

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	// partialFailureS exceeds the 60 s that promise 6 allows a restoration in a storm.
	partialFailureS = 70
	powerCutS       = 10
)

var allReplicas = []scenario.ReplicaSelector{0, 1, 2}

func listReplicaWorkloads() []Workload {
	cutField := func(name, description, direction string, loss float64) Workload {
		return defineReplicaFailure(name, "the leader "+description+" for 70 s", map[string]float64{metricFirstClose: 2, metricElections: 1}, scenario.Event{
			Type: scenario.ReplicaFieldDown, Replicas: []scenario.ReplicaSelector{scenario.Leader}, Direction: direction, Loss: &loss, ForS: partialFailureS,
		})
	}
	slowDisks := func(syncMS float64) scenario.Event {
		return scenario.Event{Type: scenario.ReplicaDiskSlow, Replicas: allReplicas, SyncMS: syncMS, AtS: -partialFailureS / 2, ForS: partialFailureS}
	}
	cutPower := func(replicas []scenario.ReplicaSelector, forS float64) scenario.Event {
		return scenario.Event{Type: scenario.ReplicaKill, Replicas: replicas, AtS: -powerCutS / 2, ForS: forS}
	}
	return []Workload{
		cutField("field-down", "loses the field", scenario.DirectionBoth, 1),
		cutField("field-in", "receives nothing from the field", scenario.DirectionIn, 1),
		cutField("field-out", "cannot send to the field", scenario.DirectionOut, 1),
		cutField("field-lossy", "loses 80% of its field datagrams", scenario.DirectionBoth, 0.8),
		defineReplicaFailure("sync-200", "every sync takes 200 ms for 70 s", map[string]float64{metricRestoreP99: 6, metricElections: 0}, slowDisks(200)),
		defineReplicaFailure("sync-500", "every sync takes 500 ms for 70 s", map[string]float64{metricElections: 0}, slowDisks(500)),
		defineReplicaFailure("power-all", "every replica stops for 10 s", map[string]float64{metricFirstClose: 2}, cutPower(allReplicas, powerCutS)),
		defineReplicaFailure("power-majority", "every replica stops, and two return after 10 s", map[string]float64{metricFirstClose: 5},
			cutPower(allReplicas[:1], 0), cutPower(allReplicas[1:], powerCutS)),
		defineWorkload("distant-replicas", "peak, with a round trip of 80 ms between replicas", map[string]float64{metricElections: 0}, func(w *Workload) {
			w.ChangeScenario = func(s *scenario.Scenario) {
				s.Events = append(s.Events, scenario.Event{Type: scenario.ReplicaDelay, Replicas: allReplicas, DelayS: 0.04})
			}
		}),
	}
}

// defineReplicaFailure replaces the leader kill with events, whose AtS count from the time of that kill.
func defineReplicaFailure(name, description string, targets map[string]float64, events ...scenario.Event) Workload {
	return defineLeaderKill(name, "peak; at its height, "+description, targets, func(w *Workload) {
		w.ChangeScenario = func(s *scenario.Scenario) {
			kill := slices.IndexFunc(s.Events, func(e scenario.Event) bool { return e.Type == scenario.ReplicaKill })
			if kill < 0 {
				return // The storm has no fault.
			}
			peakS := s.Events[kill].AtS
			s.Events = slices.Delete(s.Events, kill, kill+1)
			for _, event := range events {
				event.AtS = max(0, peakS+event.AtS)
				s.Events, s.DurationS = append(s.Events, event), max(s.DurationS, event.AtS+event.ForS)
			}
		}
	})
}
