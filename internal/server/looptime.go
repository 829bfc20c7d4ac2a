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
	LoopCounterPrefix + "statuses", LoopCounterPrefix + "requests", LoopCounterPrefix + "flush", LoopCounterPrefix + "send",
}

// loopTimes divides the event loop's time among the activities. It belongs to the loop.
type loopTimes struct {
	current   activity
	startedAt time.Duration
	totals    [activityCount]time.Duration
}

// beginActivity charges the time until now to the current activity, and returns that one.
func (t *loopTimes) beginActivity(now time.Duration, next activity) (previous activity) {
	previous = t.current
	t.totals[previous] += now - t.startedAt
	t.current, t.startedAt = next, now
	return previous
}

// beginActivity returns the time. A turn begins with the first activity after an idle spell.
func (s *Server) beginActivity(next activity) time.Duration {
	now := s.readClock()
	if s.loopTimes.beginActivity(now, next) == activityIdle {
		s.stalls.turnStart.Store(int64(now))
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
