package soak

import (
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The administrator's work is tied to a kill, which it recognizes by a duration that no other draw gives. So the
// auditor counts a removed replica as down, and the majority that it expects is that of the smaller group.
const (
	// removalS is the duration of a kill during which the replica is removed, and admitted again as a learner.
	removalS = 20.5
	// promotionS follows, for the learners to catch up and get their votes.
	promotionS = 12
)

// drawSites places the replicas so that the loss of any one site leaves a majority.
func (b *scenarioBuilder) drawSites(s *scenario.Scenario) {
	for index := range b.replicaCount {
		s.ReplicaSites = append(s.ReplicaSites, index/b.getMinority())
	}
	s.SiteRoundTripMS = float64(b.DrawInteger(10, 30))
}

// addSiteLoss kills the leader's site, or cuts it off from the other sites and from the field.
func (b *scenarioBuilder) addSiteLoss(startS float64) (endS float64) {
	event := scenario.Event{
		AtS: startS, ForS: b.DrawUniform(3, 15), Type: scenario.ReplicaKill,
		Replicas: []scenario.ReplicaSelector{scenario.LeaderSite},
	}
	if b.DrawBool(0.5) {
		event.Type = scenario.ReplicaFieldDown
		b.addEvent(event)
		event.Type = scenario.ReplicaPartition
	}
	return b.addEvent(event)
}

// addGroupChange has one replica removed while another fails briefly, and then added again.
func (b *scenarioBuilder) addGroupChange(startS float64) (endS float64) {
	if endS = startS + removalS + promotionS; endS > b.endS {
		return startS
	}
	replicas := b.shuffleReplicas()
	b.addEvent(scenario.Event{AtS: startS, ForS: removalS, Type: scenario.ReplicaKill, Replicas: replicas[:1]})
	b.addEvent(scenario.Event{
		AtS: startS + b.DrawUniform(0, 1.5), ForS: b.DrawLogUniform(0.1, 2), Replicas: replicas[1:2],
		Type: seeded.DrawElement(b.Random, scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaPartition),
	})
	return endS
}

// groupTask is one piece of the administrator's work. The replicas of removed are down from startS to restartS.
type groupTask struct {
	startS, restartS float64
	removed          []int
}

// listGroupTasks returns the work that the events of s call for, in order.
func listGroupTasks(s *scenario.Scenario) (tasks []groupTask) {
	for _, event := range s.Events {
		if event.Type == scenario.ReplicaKill && event.ForS == removalS {
			tasks = append(tasks, groupTask{event.AtS, event.AtS + event.ForS, listIndexes(event.Replicas)})
		}
	}
	return tasks
}

func listIndexes(selectors []scenario.ReplicaSelector) (indexes []int) {
	for _, selector := range selectors {
		indexes = append(indexes, int(selector))
	}
	return indexes
}
