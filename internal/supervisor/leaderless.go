package supervisor

import "time"

// maxLeaderlessIntervals bounds the intervals that a replica remembers.
const maxLeaderlessIntervals = 8

// leaderlessHistory holds the latest intervals of local time in which this replica knew of no leader.
// They say nothing about a radio link: nobody answers heartbeats, and controllers send most of them to other replicas.
type leaderlessHistory struct {
	intervals []struct{ start, end time.Duration }
	// isOngoing means that the last interval has not ended.
	isOngoing bool
}

// ObserveLeader records whether this replica knows of a leader at now.
func (s *Supervisor) ObserveLeader(now time.Duration, hasLeader bool) {
	h := &s.leaderless
	if h.isOngoing {
		h.intervals[len(h.intervals)-1].end = now
	} else if !hasLeader {
		h.intervals = append(h.intervals[max(0, len(h.intervals)+1-maxLeaderlessIntervals):], struct{ start, end time.Duration }{now, now})
	}
	h.isOngoing = !hasLeader
}

// getAge returns the time from since to now that lies outside the intervals.
func (h *leaderlessHistory) getAge(now, since time.Duration) time.Duration {
	age := now - since
	for _, interval := range h.intervals {
		age -= max(0, interval.end-max(interval.start, since))
	}
	return age
}
