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
