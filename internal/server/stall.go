package server

import (
	"context"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	// A turn of the event loop longer than slowTurnTime is logged. From twice that on, the peers get
	// a busy notice at that interval until it ends.
	slowTurnTime = 40 * time.Millisecond
	// A leader sends them too from maxHeartbeatGap after its last heartbeat on. Shorter turns and the wait for a commit
	// can add up to an election timeout.
	maxHeartbeatGap = 70 * time.Millisecond
	// slowTurnLogInterval bounds the rate of those log records.
	slowTurnLogInterval = 250 * time.Millisecond
	// Busy notices cover at most maxBusyTime at once, and 1/busyRefillDivisor of the time
	// after that. So a leader that hangs is still replaced.
	maxBusyTime       = time.Second
	busyRefillDivisor = 10
	// A successor would inherit the work of a leader that computes. So while the process has 1/minCPUDivisor of a core,
	// the first maxComputeTime of each turn draws nothing from that budget. Longer turns would let commands expire.
	maxComputeTime = time.Second
	minCPUDivisor  = 4
	// A successor would also have to begin a term. So the turn that does may take this much for each switch before it
	// draws on the budget, about twice the longest measured.
	termStartTimePerSwitch = 5 * time.Microsecond
)

// stallWatch tells a replica that is working through a long turn, such as encoding
// a snapshot, from one that is dead or paused.
type stallWatch struct {
	// turnStart is when the present turn began, or 0 between turns.
	turnStart atomic.Int64
	// heartbeatSentAt is when this replica last sent heartbeats, or 0 unless it is the leader. The next are due at
	// heartbeatDeadline, which belongs to the event loop.
	heartbeatSentAt   atomic.Int64
	heartbeatDeadline time.Duration
	// budgetFullAt is a token bucket, stored as the time at which it is full again.
	budgetFullAt time.Duration
	// cpuTime is the process's CPU time at checkedAt, the last call of takeNotice.
	cpuTime, checkedAt time.Duration
	nextLogAt          time.Duration
	// termStartTime is the time that the next turn has beyond the budget. startedTerm is the last term that the leader has
	// begun.
	termStartTime atomic.Int64
	startedTerm   uint64
	nextStackAt   time.Duration
}

// observeTerm follows a turn. wonTerm is the term that this replica has won, or 0. hasStarted is set if its leader has
// run.
func (w *stallWatch) observeTerm(wonTerm uint64, hasStarted bool, switchCount int) {
	if hasStarted {
		w.startedTerm = wonTerm
	}
	if wonTerm == 0 || wonTerm == w.startedTerm {
		switchCount = 0
	}
	w.termStartTime.Store(int64(termStartTimePerSwitch) * int64(switchCount))
}

// observeOutput follows the sending of a flush's messages. deadline is the result of Replica.GetHeartbeatDeadline.
func (w *stallWatch) observeOutput(now, deadline time.Duration) {
	if deadline == 0 {
		w.heartbeatSentAt.Store(0)
	} else if deadline != w.heartbeatDeadline {
		w.heartbeatSentAt.Store(int64(now))
	}
	w.heartbeatDeadline = deadline
}

// getAge returns the time from a stored time to now, or 0 if that is 0.
func getAge(stored *atomic.Int64, now time.Duration) time.Duration {
	if storedAt := time.Duration(stored.Load()); storedAt != 0 {
		return now - storedAt
	}
	return 0
}

// takeNotice reports whether a busy notice is due and within the budget. cpuTime is that of the process.
func (w *stallWatch) takeNotice(now, cpuTime time.Duration) bool {
	turnTime, heartbeatGap := getAge(&w.turnStart, now), getAge(&w.heartbeatSentAt, now)
	busyTime, isComputing := max(turnTime, heartbeatGap), (cpuTime-w.cpuTime)*minCPUDivisor >= now-w.checkedAt
	w.cpuTime, w.checkedAt = cpuTime, now
	fullAt := max(now, w.budgetFullAt) + slowTurnTime*busyRefillDivisor
	switch {
	case turnTime < 2*slowTurnTime && heartbeatGap < maxHeartbeatGap:
		return false
	case busyTime < time.Duration(w.termStartTime.Load()) || isComputing && busyTime < maxComputeTime:
		return true
	case fullAt-now > maxBusyTime*busyRefillDivisor:
		return false
	}
	w.budgetFullAt = fullAt
	return true
}

func (s *Server) sendBusyNotices(ctx context.Context) {
	// Each notice draws slowTurnTime from the budget, so the ticks keep that average interval.
	for tickAt := time.Now(); ctx.Err() == nil; {
		if tickAt = tickAt.Add(slowTurnTime); time.Until(tickAt) < 0 {
			tickAt = time.Now().Add(slowTurnTime / 2)
		}
		posix.SleepInKernel(time.Until(tickAt))
		if s.stalls.takeStackRequest(s.readClock()) {
			go s.logLoopStack()
		}
		now := s.readClock()
		if gap := now - s.stalls.checkedAt; s.stalls.checkedAt != 0 && gap > 3*slowTurnTime {
			s.logger.Warn("the process was paused or starved", "gap_ms", gap.Milliseconds())
		}
		if !s.stalls.takeNotice(now, posix.ReadCPUTime()) {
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
	s.core.ObserveTurn(now - turnStart)
	leader, wonTerm := s.core.GetActiveLeader(), uint64(0)
	if status := s.core.Status(); status.Leader == s.directory.Config.Index {
		wonTerm = status.Term
	}
	s.stalls.observeTerm(wonTerm, leader != nil, len(s.core.Model().Switches))
	if now-turnStart > slowTurnTime && now >= s.stalls.nextLogAt {
		s.stalls.nextLogAt = now + slowTurnLogInterval
		s.logger.Warn("slow turn of the event loop", "inputs_ms", (flushStart - turnStart).Milliseconds(),
			"flush_ms", (now - flushStart).Milliseconds())
	}
	return now
}
