package server

import (
	"bytes"
	"context"

	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/server/peernet"
)

// kindHistory is the last byte of a peer message for the history. The core's kinds count up from 1.
const kindHistory byte = 0x80

// openHistory creates the recorder, which must exist before the core applies an entry.
func (s *Server) openHistory() error {
	store, err := history.OpenStore(s.directory.HistoryPath(), s.logger)
	if err != nil {
		return err
	}
	s.recorder = history.NewRecorder(history.Config{
		Store: store, Model: s.directory.Model, Index: s.directory.Config.Index, Count: len(s.directory.Manifest().Replicas),
		Retention: s.directory.Config.GetHistoryRetention(), Counters: &s.counters, Logger: s.logger,
	})
	return nil
}

func (s *Server) runHistory(ctx context.Context) {
	s.recorder.Run(ctx, func(to int, data []byte) { s.peers.Send(to, append(data, kindHistory)) })
}

// takeHistoryMessage passes message to the recorder if it is of that kind.
func (s *Server) takeHistoryMessage(message peernet.Message) bool {
	data, isHistory := bytes.CutSuffix(message.Data, []byte{kindHistory})
	if isHistory {
		s.recorder.HandlePeerMessage(message.From, data)
	}
	return isHistory
}
