package state

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// eventClock dates repairs, line tests and closes by hand, so that a later leader can order them.
// Log time would not do, since it stops in a failover, nor would a wall clock, which can jump.
// It runs on each replica's monotonic clock, and the entries keep the replicas together.
type eventClock struct {
	// offset is the event time less the local time, as of the local time updatedAt.
	offset, updatedAt time.Duration
	// isFollowing means that an entry was applied promptly, so offset does not rest on replayed ones.
	isFollowing bool
	// hasUnknownGap means that only the leader's wall clock told how long ago the last entry was.
	hasUnknownGap bool
}

// getEventMS returns the event time of the last entry.
func (s *State) getEventMS() int64 { return cmp.Or(s.eventMS, s.wallMS) }

// observeEntry takes in an entry's event time. An entry is only ever late, so the earliest counts.
func (c *eventClock) observeEntry(now time.Duration, eventMS int64) {
	offset := time.Duration(eventMS)*time.Millisecond - now
	drift := fieldlink.GetMaxDrift(now - c.updatedAt)
	c.offset, c.updatedAt = max(offset, c.offset-drift), now
}

// MarkEntryPrompt notes that the last entry was applied as it committed, and not replayed.
func (s *State) MarkEntryPrompt() { s.events.isFollowing = true }

// resume starts a leader's clock. After a restart it takes estimateMS, since only the wall clock tells how long ago the last entry was.
func (c *eventClock) resume(now time.Duration, estimateMS int64) {
	if !c.isFollowing {
		c.offset, c.hasUnknownGap = max(c.offset, time.Duration(estimateMS)*time.Millisecond-now), true
	}
	c.isFollowing = true
}

// HasUnknownGap reports that the events logged before this term may be older than the event clock shows.
func (d *Draft) HasUnknownGap() bool { return d.events.hasUnknownGap }

// ToEventMS converts a local time to the event clock.
func (d *Draft) ToEventMS(at time.Duration) int64 { return (at + d.events.offset).Milliseconds() }

// FromEventMS converts a reading of the event clock to a local time.
func (d *Draft) FromEventMS(eventMS int64) time.Duration {
	return time.Duration(eventMS)*time.Millisecond - d.events.offset
}
