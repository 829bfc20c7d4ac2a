package server

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replication/diskstore"
	"fenmark.example/fenmark/internal/server/peernet"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// listPeerAlarms returns an alarm for each problem of the links to the other replicas.
func (s *Server) listPeerAlarms() (alarms []*fenmarkv1.Alarm) {
	for _, problem := range s.peers.ListProblems() {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: fmt.Sprint(problem.Kind, "/", problem.Peer), Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM,
			Kind:       string(problem.Kind),
			Text:       fmt.Sprintf("Replica %d reports: %s.", s.directory.Config.Index, problem.Text),
			NextAction: advice.Advise("%s", problem.NextAction),
		})
	}
	return alarms
}

// describeDivergedLogs returns a text for each log that the store has set aside, and no administrator has removed.
func (s *Server) describeDivergedLogs() (texts []string) {
	paths, _ := diskstore.ListDivergedLogs(s.directory.DataDirectory()) // An unreadable directory fails the next write.
	for _, path := range paths {
		texts = append(texts, fmt.Sprintf("log diverged: the others lost writes that replica %d had committed, so "+
			"it has set its log aside in %s and rejoined", s.directory.Config.Index, path))
	}
	return texts
}

const divergedLogAction = "save it with `fenmark admin offline-backup --diverged`, repeat the lost writes, and " +
	"remove that directory; a restore of that backup would erase every write that was acknowledged since"

func (s *Server) listDivergedLogAlarms() (alarms []*fenmarkv1.Alarm) {
	for index, text := range s.describeDivergedLogs() {
		alarms = append(alarms, &fenmarkv1.Alarm{
			Id: fmt.Sprint("log_set_aside/", index), Priority: fenmarkv1.Alarm_PRIORITY_MEDIUM, Kind: "log_set_aside",
			Text: "A " + text + ".", NextAction: advice.Advise("On that machine, %s.", divergedLogAction),
		})
	}
	return alarms
}

// addRuntimeProblems adds the problems that the core cannot see.
func (s *Server) addRuntimeProblems(status *fenmarkv1.GetStatusResponse) {
	own := status.Replicas[status.Replica]
	for _, text := range s.describeDivergedLogs() {
		own.Problems = append(own.Problems, text+": "+divergedLogAction)
	}
	for _, problem := range s.peers.ListProblems() {
		own.Problems = append(own.Problems, problem.Text)
		if problem.Kind == peernet.VersionMismatch && problem.Peer < len(status.Replicas) {
			peer := status.Replicas[problem.Peer]
			peer.Problems = append(peer.Problems, problem.Text) // An earlier release does not report it itself.
		}
	}
}
