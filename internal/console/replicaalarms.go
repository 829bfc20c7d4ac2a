package console

import (
	"fmt"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// addReplicaAlarms raises one alarm for each replica whose link or disk has a problem.
func (s surveyor) addReplicaAlarms() {
	replicas := s.overview.Cluster.Replicas
	if replica.IsFieldUnreachable(replicas) {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: "field", Priority: high, Kind: "field_unreachable", Text: "No supervisor replica reaches the field, so nothing is restored",
			NextAction: advice.Advise("Have an administrator check the replicas' field network and the gateways."),
		})
	}
	s.addSiteAlarm()
	for index, health := range replicas {
		if len(health.Problems) > 0 {
			s.addAlarm(grid.None, &fenmarkv1.Alarm{
				Id: fmt.Sprint("replica/", index), Priority: medium, Kind: "replica_degraded",
				Text:       fmt.Sprintf("Supervisor replica %d: %s", index, strings.Join(health.Problems, "; ")),
				NextAction: advice.Advise("Have an administrator check the machine of replica %d.", index),
			})
		}
	}
}

// addSiteAlarm has a low priority while every replica is reachable, since the placement alone is then the cause.
func (s surveyor) addSiteAlarm() {
	cluster := s.overview.Cluster
	if len(cluster.CriticalSites) == 0 {
		return
	}
	alarm := &fenmarkv1.Alarm{
		Id: "sites", Priority: medium, Kind: "site_critical",
		Text:       replica.DescribeCriticalSites(cluster.CriticalSites),
		NextAction: advice.Advise("Have an administrator restore the replicas that the health view names."),
	}
	if len(cluster.ReachableReplicas) == int(cluster.ReplicaCount) {
		alarm.Priority = fenmarkv1.Alarm_PRIORITY_LOW
		alarm.NextAction = advice.Advise("Have an administrator spread the replicas over three sites.")
	}
	s.addAlarm(grid.None, alarm)
}
