package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// maxEchoAge is the age at which a stamp yields to any newer one.
const maxEchoAge = 10 * time.Second

// clockEcho tracks a lower bound on a replica's clock. A status that carries
// the bound was provably sampled no earlier, however long it took to arrive.
type clockEcho struct {
	clock      uint32
	stampMs    uint64 // the stamp that gives the best bound
	receivedAt time.Duration
	newestMs   uint64
}

// observeStamp reports whether the stamp is the newest of its clock.
func (e *clockEcho) observeStamp(now time.Duration, clock uint32, stampMs uint64) bool {
	if clock == e.clock && stampMs < e.newestMs {
		return false
	}
	isExpired := now-e.receivedAt > maxEchoAge && stampMs > e.newestMs
	if clock != e.clock || stampMs > e.getBoundMs(now) || isExpired {
		e.clock, e.stampMs, e.receivedAt = clock, stampMs, now
	}
	e.newestMs = stampMs
	return true
}

func (e *clockEcho) getBoundMs(now time.Duration) uint64 {
	if e.clock == 0 {
		return 0
	}
	held := now - e.receivedAt
	return max(e.newestMs, e.stampMs+toMilliseconds(held-computeDrift(held)))
}

// computeDrift returns how far two clocks can diverge over an interval.
func computeDrift(interval time.Duration) time.Duration {
	return interval / (1_000_000 / fieldlink.MaxDriftPPM)
}

func toMilliseconds(d time.Duration) uint64 { return uint64(max(d, 0) / time.Millisecond) }
