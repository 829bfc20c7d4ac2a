package replica

import "time"

const (
	// maxFlushGap is the longest time between two flushes of a running replica, which sends its health more often.
	maxFlushGap = healthInterval + 100*time.Millisecond
	// drainTime is how long after a stall the requests that waited in the sockets keep arriving.
	drainTime = 200 * time.Millisecond
	// minWallJump is by how much the wall clock must gain between two flushes to suggest a suspend.
	minWallJump = 500 * time.Millisecond
)

// stallDetector notices that the process was stopped or starved. Nothing bounds the age of a request that arrives just afterwards.
type stallDetector struct {
	flushedAt, drainedAt time.Duration
	flushedWall          time.Time
	// wallJumpedAt is the last time at which the wall clock had gained on the monotonic one, through a suspend or a step.
	wallJumpedAt time.Duration
}

// noteFlush takes the times of a flush. Only the wall clock measures a suspend.
func (d *stallDetector) noteFlush(now time.Duration, wall time.Time) {
	wall = wall.Round(0) // Sub would otherwise use the monotonic reading.
	if !d.flushedWall.IsZero() && max(now-d.flushedAt, wall.Sub(d.flushedWall)) > maxFlushGap {
		d.drainedAt = now + drainTime
		if d.hasWallJumped(now, wall) {
			d.wallJumpedAt = now
		}
	}
	d.flushedAt, d.flushedWall = now, wall
}

// hasWallJumped reports that the wall clock has gained on the monotonic one since the last flush.
func (d *stallDetector) hasWallJumped(now time.Duration, wall time.Time) bool {
	return wall.Round(0).Sub(d.flushedWall)-(now-d.flushedAt) > minWallJump
}

// isDraining reports that a request which is served at now may have waited through a stall.
func (d *stallDetector) isDraining(now time.Duration) bool { return now < d.drainedAt }
