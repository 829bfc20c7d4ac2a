package state

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// maxPromptDelay separates an entry that is applied as it commits from one that is replayed.
const maxPromptDelay = 500 * time.Millisecond

// eventClock dates repairs, line tests and closes by hand, so that a later leader can order them.
// Log time would not do, since it stops in a failover, nor would a wall clock, which can jump.
// It runs on each replica's monotonic clock, and the entries keep the replicas together.
type eventClock struct {
	// lastMS is the event time of the last entry.
	lastMS int64
	// offset is the event time less the local time, as of the local time updatedAt.
	offset, updatedAt time.Duration
	createdAt         time.Duration
	// isFollowing means that an entry has arrived on time, so offset does not rest on replayed ones.
	isFollowing bool
}

// observeEntry takes in an entry's event time. An entry is only ever late, so the earliest counts.
func (c *eventClock) observeEntry(now time.Duration, eventMS int64) {
	offset := time.Duration(eventMS)*time.Millisecond - now
	c.isFollowing = c.isFollowing || now-c.createdAt > 2*maxPromptDelay && (offset-c.offset).Abs() < maxPromptDelay
	drift := (now - c.updatedAt) / 1_000_000 * fieldlink.MaxDriftPPM
	c.lastMS, c.offset, c.updatedAt = eventMS, max(offset, c.offset-drift), now
}

// resume starts a leader's clock. After a restart, only the wall clock tells how long ago the last entry was.
func (c *eventClock) resume(now, wallSinceEntry time.Duration) {
	if !c.isFollowing {
		c.offset = max(c.offset, time.Duration(c.lastMS)*time.Millisecond+wallSinceEntry-now)
	}
	c.isFollowing = true
}

// ToEventMS converts a local time to the event clock.
func (d *Draft) ToEventMS(at time.Duration) int64 { return (at + d.events.offset).Milliseconds() }

// FromEventMS converts a reading of the event clock to a local time.
func (d *Draft) FromEventMS(eventMS int64) time.Duration {
	return time.Duration(eventMS)*time.Millisecond - d.events.offset
}
