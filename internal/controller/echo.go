package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// The bound comes from the fastest stamp of the current and the previous window. So
// it rests on many stamps at all times, and a wrong one is dropped within two windows.
const echoWindow = 30 * time.Second

// clockEcho tracks a lower bound on a replica's clock. A status that carries
// the bound was provably sampled no earlier, however long it took to arrive.
type clockEcho struct {
	clock             uint32
	newestMs          uint64
	windowStart       time.Duration
	current, previous receivedStamp
}

type receivedStamp struct {
	stampMs    uint64
	receivedAt time.Duration
}

func (s receivedStamp) getBoundMs(now time.Duration) uint64 {
	held := now - s.receivedAt
	return s.stampMs + toMilliseconds(held-computeDrift(held))
}

// observeStamp reports whether the stamp is the newest of its clock.
func (e *clockEcho) observeStamp(now time.Duration, clock uint32, stampMs uint64) bool {
	switch stamp := (receivedStamp{stampMs, now}); {
	case clock != e.clock:
		*e = clockEcho{clock: clock, windowStart: now, current: stamp, previous: stamp}
	case stampMs < e.newestMs:
		return false
	case now-e.windowStart > echoWindow && stampMs > e.newestMs:
		e.windowStart, e.current, e.previous = now, stamp, e.current
	case stampMs > e.current.getBoundMs(now):
		e.current = stamp
	}
	e.newestMs = stampMs
	return true
}

func (e *clockEcho) getBoundMs(now time.Duration) uint64 {
	if e.clock == 0 {
		return 0
	}
	return max(e.current.getBoundMs(now), e.previous.getBoundMs(now))
}

// computeDrift returns how far two clocks can diverge over an interval.
func computeDrift(interval time.Duration) time.Duration {
	return interval / (1_000_000 / fieldlink.MaxDriftPPM)
}

func toMilliseconds(d time.Duration) uint64 { return uint64(max(d, 0) / time.Millisecond) }
