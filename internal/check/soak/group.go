package soak

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The administrator's work is tied to a kill, which it recognizes by a duration that no other draw gives. So the
// auditor counts a removed replica as down, and the majority that it expects is that of the smaller group.
const (
	// removalS is the duration of a kill during which the replica is removed, and admitted again as a learner.
	removalS = 20.5
	// takeoverS is that of a kill which ends the majority. The survivors take over, and admit the others as learners.
	takeoverS = 24.5
	// takeoverLeadS is how much earlier the rest of that majority is killed.
	takeoverLeadS = 3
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
	// An even group needs fewer replicas after a removal, which the auditor does not know.
	if endS = startS + removalS + promotionS; endS > b.endS || b.replicaCount%2 == 0 {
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

// addTakeover loses a majority in two steps. After the first, each commit needs every survivor, so the takeover
// must keep every acknowledged write.
func (b *scenarioBuilder) addTakeover(startS float64) (endS float64) {
	if endS = startS + takeoverLeadS + takeoverS + promotionS; endS > b.endS {
		return startS
	}
	replicas, minority := b.shuffleReplicas(), b.getMinority()
	first := scenario.Event{
		AtS: startS, ForS: takeoverLeadS + takeoverS, Type: scenario.ReplicaKill, Replicas: replicas[:minority],
	}
	last := first
	last.AtS, last.ForS, last.Replicas = startS+takeoverLeadS, takeoverS, replicas[minority:b.replicaCount-minority]
	b.addEvent(first)
	b.addEvent(last)
	return endS
}

// groupTask is one piece of the administrator's work. The replicas of removed are down from startS to restartS.
type groupTask struct {
	startS, restartS float64
	removed          []int
	isTakeover       bool
}

// listGroupTasks returns the work that the events of s call for, in order.
func listGroupTasks(s *scenario.Scenario) (tasks []groupTask) {
	var killedFirst []int
	for _, event := range s.Events {
		switch task := (groupTask{event.AtS, event.AtS + event.ForS, listIndexes(event.Replicas), false}); {
		case event.Type != scenario.ReplicaKill:
		case event.ForS == removalS:
			tasks = append(tasks, task)
		case event.ForS == takeoverLeadS+takeoverS:
			killedFirst = task.removed
		case event.ForS == takeoverS:
			task.removed, task.isTakeover = append(task.removed, killedFirst...), true
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// overlapsTakeover reports that the period comes near one of tasks that is a takeover. Closing stays stopped from then
// until the full group is back, since the auditor knows only that group's majority.
func overlapsTakeover(tasks []groupTask, startS, endS float64) bool {
	return slices.ContainsFunc(tasks, func(task groupTask) bool {
		return task.isTakeover && endS > task.startS-2*takeoverLeadS && startS < task.restartS+promotionS
	})
}

func listIndexes(selectors []scenario.ReplicaSelector) (indexes []int) {
	for _, selector := range selectors {
		indexes = append(indexes, int(selector))
	}
	return indexes
}
