package server

import (
	"context"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/replica"
)

const (
	// A turn of the event loop longer than slowTurnTime is logged. From twice that on, the peers get
	// a busy notice at that interval until it ends.
	slowTurnTime = 40 * time.Millisecond
	// slowTurnLogInterval bounds the rate of those log records.
	slowTurnLogInterval = 250 * time.Millisecond
	// Busy notices cover at most maxBusyTime at once, and 1/busyRefillDivisor of the time
	// after that. So a leader that hangs is still replaced.
	maxBusyTime       = time.Second
	busyRefillDivisor = 10
	// A successor would inherit the estimator's work. So a turn that ends refunds up to this
	// much of its time for each unit of that work, about four times the usual cost.
	refundPerWorkUnit = 40 * time.Nanosecond
)

// stallWatch tells a replica that is working through a long turn, such as encoding
// a snapshot, from one that is dead or paused.
type stallWatch struct {
	// turnStart is when the present turn began, or 0 between turns.
	turnStart atomic.Int64
	// budgetFullAt is a token bucket, stored as the time at which it is full again.
	budgetFullAt time.Duration
	// refund is the busy time that takeNotice has yet to return to the bucket.
	refund atomic.Int64
	// estimateWork is the leader's count at the end of the last turn.
	estimateWork int
	nextLogAt    time.Duration
}

// refundWork follows a turn that took duration, after which the leader's count of the estimator's work is estimateWork.
func (w *stallWatch) refundWork(duration time.Duration, estimateWork int) {
	w.refund.Add(int64(min(duration, time.Duration(max(0, estimateWork-w.estimateWork))*refundPerWorkUnit)))
	w.estimateWork = estimateWork
}

// takeNotice reports whether a busy notice is due and within the budget.
func (w *stallWatch) takeNotice(now time.Duration) bool {
	turnStart := time.Duration(w.turnStart.Load())
	w.budgetFullAt = max(now, w.budgetFullAt-time.Duration(w.refund.Swap(0))*busyRefillDivisor)
	fullAt := w.budgetFullAt + slowTurnTime*busyRefillDivisor
	if turnStart == 0 || now-turnStart < 2*slowTurnTime || fullAt-now > maxBusyTime*busyRefillDivisor {
		return false
	}
	w.budgetFullAt = fullAt
	return true
}

func (s *Server) sendBusyNotices(ctx context.Context) {
	ticker := time.NewTicker(slowTurnTime)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !s.stalls.takeNotice(s.readClock()) {
			continue
		}
		s.counters.Add("busy_notices_sent", 1)
		for _, to := range s.directory.ListPeers() {
			s.peers.Send(to, replica.EncodeBusyNotice())
		}
	}
}

// endTurn records the duration of the turn whose Flush began at flushStart, and returns the time.
func (s *Server) endTurn(flushStart time.Duration) time.Duration {
	now, turnStart := s.readClock(), time.Duration(s.stalls.turnStart.Swap(0))
	s.metrics.turnSeconds.Observe((now - turnStart).Seconds())
	if leader := s.core.GetActiveLeader(); leader != nil {
		s.stalls.refundWork(now-turnStart, leader.GetEstimateWork())
	}
	if now-turnStart > slowTurnTime && now >= s.stalls.nextLogAt {
		s.stalls.nextLogAt = now + slowTurnLogInterval
		s.logger.Warn("slow turn of the event loop", "inputs_ms", (flushStart - turnStart).Milliseconds(),
			"flush_ms", (now - flushStart).Milliseconds())
	}
	return now
}
