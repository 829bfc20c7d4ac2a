package replication

import "time"

// latencyWindow is the least time for which a slow commit is remembered.
const latencyWindow = time.Second

// proposal is an entry that this leader has proposed and not yet applied.
type proposal struct {
	index      uint64
	proposedAt time.Duration
}

// latencyTracker measures the time from a proposal to its commit.
type latencyTracker struct {
	pending []proposal
	// current is the longest latency since windowStart, and previous that of the window before.
	current, previous time.Duration
	windowStart       time.Duration
}

// measureLatency takes the applied index, and returns the longest recent latency, that of pending proposals included.
func (t *latencyTracker) measureLatency(now time.Duration, applied uint64) time.Duration {
	for ; len(t.pending) > 0; t.pending = t.pending[1:] {
		if now-t.windowStart >= latencyWindow {
			t.current, t.previous, t.windowStart = 0, t.current, now
		}
		t.current = max(t.current, now-t.pending[0].proposedAt)
		if t.pending[0].index > applied {
			break
		}
	}
	return max(t.current, t.previous)
}
