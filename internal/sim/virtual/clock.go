package virtual

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/schedule"
)

// clock is one machine's monotonic clock: a line through (anchor, anchorLocal).
type clock struct {
	anchor, anchorLocal time.Duration
	drift               float64 // the rate, less 1
	isStopped           bool
	skews               []*scenario.Event
	// earlier applies before anchor, so that a replayed event keeps its time.
	earlier *clock
}

func (c *clock) convertToLocal(t time.Duration) time.Duration {
	if c.isStopped {
		return c.anchorLocal
	}
	if t < c.anchor && c.earlier != nil {
		return c.earlier.convertToLocal(t)
	}
	elapsed := t - c.anchor
	return c.anchorLocal + elapsed + time.Duration(float64(elapsed)*c.drift)
}

// convertToGlobal returns a time at which the clock has just reached local.
func (c *clock) convertToGlobal(local time.Duration) time.Duration {
	if local > schedule.Never/4 {
		return schedule.Never
	}
	elapsed := local - c.anchorLocal
	if c.drift == 0 {
		return c.anchor + elapsed
	}
	const roundingMargin = 4
	return c.anchor + time.Duration(float64(elapsed)/(1+c.drift)) + roundingMargin
}

// setStopped starts or ends a suspend.
func (c *clock) setStopped(now time.Duration, isStopped bool) {
	c.anchor, c.anchorLocal, c.isStopped = now, c.convertToLocal(now), isStopped
}

// applySkew starts or ends a clock_skew event. Of overlapping drifts, the largest applies.
func (c *clock) applySkew(now time.Duration, action driver.Action) {
	earlier := *c
	c.anchor, c.anchorLocal, c.earlier = now, c.convertToLocal(now), &earlier
	if action.End {
		c.skews = slices.DeleteFunc(c.skews, func(e *scenario.Event) bool { return e == action.Event })
	} else {
		c.skews = append(c.skews, action.Event)
	}
	c.drift = 0
	for _, e := range c.skews {
		if drift := e.DriftPPM / 1e6; math.Abs(drift) > math.Abs(c.drift) {
			c.drift = drift
		}
	}
}

var wallOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// readWallTime returns the machine's wall clock, with every jump in force.
func (c *clock) readWallTime(now time.Duration) time.Time {
	for _, e := range c.skews {
		now += scenario.Seconds(e.JumpS)
	}
	return wallOrigin.Add(now)
}
