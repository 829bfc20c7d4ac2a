package server

import (
	"bytes"
	"context"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/server/peernet"
)

// kindHistory is the last byte of a peer message for the history. The core's kinds count up from 1.
const kindHistory byte = 0x80

// createRecorder must be called before the core applies an entry.
func (s *Server) createRecorder() {
	s.recorder = history.NewRecorder(history.Config{
		Store: history.NewStore(history.StoreConfig{Path: s.directory.HistoryPath(), FS: s.fileSystem, Logger: s.logger}),
		Model: s.directory.Model, ListPeers: s.directory.ListPeers,
		Retention: s.directory.Config.GetHistoryRetention(), Counters: &s.counters, Logger: s.logger,
	})
	s.store = &history.CompactionGuard{Store: s.store, Recorder: s.recorder}
}

func (s *Server) runHistory(ctx context.Context) {
	s.recorder.Run(ctx, func(to int, data []byte) { s.peers.SendOn(replication.ChannelBulk, to, append(data, kindHistory)) })
}

// takeHistoryMessage passes message to the recorder if it is of that kind.
func (s *Server) takeHistoryMessage(message peernet.Message) bool {
	data, isHistory := bytes.CutSuffix(message.Data, []byte{kindHistory})
	if isHistory {
		s.recorder.HandlePeerMessage(message.From, data)
	}
	return isHistory
}

// addHistoryStatus sets the fields of status that describe the history.
func (s *Server) addHistoryStatus(status *fenmarkv1.GetStatusResponse) {
	// The version is read first: a gap is stored together with the version that passes it.
	status.HistoryVersion = s.recorder.Store.GetLastVersion()
	status.HistoryGaps, status.HistoryExpiredVersion = s.recorder.ListRetainedGaps(), s.recorder.GetExpiredVersion()
	if problem := s.recorder.Store.GetProblem(); problem != nil {
		status.HistoryProblem = problem.Error()
	}
}
