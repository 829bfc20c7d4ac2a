package server

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// queueAge bounds how long the head of a first-in, first-out queue has waited, with no timestamp on its items.
type queueAge struct {
	// The first markedCount items had arrived by markedAt, and every item that arrived by handledThrough has left.
	markedCount              int
	markedAt, handledThrough time.Duration
}

// measureAge takes the number of items ever removed from the queue, and its length.
func (q *queueAge) measureAge(now time.Duration, removedCount, length int) time.Duration {
	if length == 0 {
		*q = queueAge{removedCount, now, now}
	} else if removedCount >= q.markedCount {
		*q = queueAge{removedCount + length, now, q.markedAt}
	}
	return now - q.handledThrough
}

// inputDelay measures the wait of urgent statuses, whether they come directly or through another replica.
type inputDelay struct {
	datagrams, relays queueAge
	batchCount        int
}

func (s *Server) handleUrgentReports(batch fieldlink.ReportBatch) {
	s.inputDelay.batchCount++
	s.handleReports(batch)
}

func (s *Server) measureInputDelay(now time.Duration) time.Duration {
	d := &s.inputDelay
	return max(d.datagrams.measureAge(now, d.batchCount, len(s.field.Urgent)),
		d.relays.measureAge(now, s.urgentRelays.removedCount, len(s.urgentRelays.messages)))
}
