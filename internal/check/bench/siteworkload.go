package bench

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

func listSiteWorkloads() []Workload {
	return []Workload{
		defineLeaderKill("one-site", "leader-kill, with five replicas", nil,
			func(w *Workload) { w.Storm.ReplicaCount = 5 }),
		defineSiteFailure("site-kill", "killed", scenario.ReplicaKill),
		defineSiteFailure("site-cut", "cut off", scenario.ReplicaPartition),
		defineWorkload("lost-backhaul", "1,200 controllers, 60 faults in 2 min; the busiest substation has no uplink",
			map[string]float64{metricLateLoad: 10}, func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.RepairShare = 150, 60, 0
				w.Storm.Tail, w.CutsBackhaul = (lateLoadS+5)*time.Second, true
			}),
	}
}

// defineSiteFailure places five replicas 2+2+1, and replaces the leader kill with a failure of the leader's site.
func defineSiteFailure(name, description, eventType string) Workload {
	event := scenario.Event{Type: eventType, Replicas: []scenario.ReplicaSelector{scenario.LeaderSite}}
	w := defineReplicaFailure(name, "the leader's site of three, 10 to 30 ms apart, is "+description,
		map[string]float64{metricFirstClose: 1}, event)
	replaceKill := w.ChangeScenario
	w.Storm.ReplicaCount, w.ChangeScenario = 5, func(s *scenario.Scenario) {
		replaceKill(s)
		// The time of the last event varies with the seed.
		lastS := slices.MaxFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) }).AtS
		s.ReplicaSites, s.SiteRoundTripMS = []int{0, 0, 1, 1, 2}, float64(10+int(lastS*1000)%21)
	}
	return w
}
