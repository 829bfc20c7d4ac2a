package server

import (
	"time"
)

// LoopCounterPrefix begins the name of each counter of the event loop's time. Its rest is the activity.
// The counters are in microseconds, and their sum is the time for which the loop has run.
const LoopCounterPrefix = "loop_us_"

// LogWriteCounter names the counter of the microseconds spent writing the log, beside the event loop.
const LogWriteCounter = "log_write_us"

// activity is what the event loop is doing.
type activity int

const (
	activityIdle activity = iota
	activityCommitWait
	activityPeers
	activityStatuses
	activityRequests
	activityFlush
	activitySend
	activityCount
)

var loopCounterNames = [activityCount]string{
	LoopCounterPrefix + "idle", LoopCounterPrefix + "commit_wait", LoopCounterPrefix + "peers",
	LoopCounterPrefix + "statuses", LoopCounterPrefix + "requests", LoopCounterPrefix + "flush",
	LoopCounterPrefix + "send",
}

// loopTimes divides the event loop's time among the activities. It belongs to the loop.
type loopTimes struct {
	current   activity
	startedAt time.Duration
	totals    [activityCount]time.Duration
}

// beginActivity charges the time until now to the current activity.
func (t *loopTimes) beginActivity(now time.Duration, next activity) {
	t.totals[t.current] += now - t.startedAt
	t.current, t.startedAt = next, now
}

// beginActivity returns the time. Any work after a wait, or after the end of a turn, begins a turn.
func (s *Server) beginActivity(next activity) time.Duration {
	now := s.readClock()
	s.loopTimes.beginActivity(now, next)
	if next == activityIdle || next == activityCommitWait {
		s.stalls.turnStart.Store(0)
	} else {
		s.stalls.turnStart.CompareAndSwap(0, int64(now))
	}
	return now
}

// publishLoopTimes moves the whole microseconds of the totals to the counters.
func (s *Server) publishLoopTimes() {
	for index := range s.loopTimes.totals {
		if total := &s.loopTimes.totals[index]; *total >= time.Microsecond {
			s.counters.Add(loopCounterNames[index], total.Microseconds())
			*total %= time.Microsecond
		}
	}
}
