package server

import (
	"context"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

// saver connects the event loop to the goroutine that writes the log. The core starts one write at a time.
type saver struct {
	updates chan replication.Update
	results chan error
}

func (s *Server) startSave(update replication.Update) { s.saver.updates <- update }

func (s *Server) finishSave(err error) { s.core.FinishSave(s.beginActivity(activityPeers), err) }

func (s *Server) saveUpdates(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case update := <-s.saver.updates:
			startedAt := time.Now()
			err := s.store.Save(update)
			s.counters.Add(LogWriteCounter, time.Since(startedAt).Microseconds())
			s.saver.results <- err
		}
	}
}
