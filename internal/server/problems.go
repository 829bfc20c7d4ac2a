package server

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/server/peernet"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// listPeerAlarms returns an alarm for each problem of the links to the other replicas.
func (s *Server) listPeerAlarms() (alarms []*fenmarkv1.Alarm) {
	for _, problem := range s.peers.ListProblems() {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: fmt.Sprint(problem.Kind, "/", problem.Peer), Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM, Kind: string(problem.Kind),
			Text:       fmt.Sprintf("Replica %d reports: %s.", s.directory.Config.Index, problem.Text),
			NextAction: advice.Advise("%s", problem.NextAction),
		})
	}
	return alarms
}

// addRuntimeProblems adds the problems that the core cannot see.
func (s *Server) addRuntimeProblems(status *fenmarkv1.GetStatusResponse) {
	own := status.Replicas[status.Replica]
	for _, problem := range s.peers.ListProblems() {
		own.Problems = append(own.Problems, problem.Text)
		if peer := status.Replicas[problem.Peer]; problem.Kind == peernet.VersionMismatch {
			peer.Problems = append(peer.Problems, problem.Text) // An earlier release does not report it itself.
		}
	}
}
