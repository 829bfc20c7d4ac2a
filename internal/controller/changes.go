package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// changeReport schedules the reports of the changes that the leader has not acknowledged.
type changeReport struct {
	// dueAt is the time of the next report, or Never if the heartbeats carry the changes.
	dueAt time.Duration
	// settledAt is when every effect of the latest change has been sensed. An earlier report would need a second one.
	settledAt time.Duration
	sentCount int
	isUrgent  bool
}

func (r *changeReport) getDeadline() time.Duration { return max(r.dueAt, r.settledAt) }

// observeChange schedules the report of the difference from the previous reading.
func (c *Controller) observeChange(now time.Duration, previous *switchio.Reading) {
	s, p := &c.sensor, c.pacing
	var hasLost, hasReturned bool
	for side, isLive := range s.Event.Live {
		hasLost, hasReturned = hasLost || !isLive && previous.Event.Live[side], hasReturned || isLive && !previous.Event.Live[side]
	}
	c.uplink.hasSagged = c.uplink.hasSagged || s.SagCount != previous.SagCount
	hasMoved := s.Event.Closed != previous.Event.Closed
	switch {
	case hasMoved && s.isDead() && !hasLost, s.Event.Closed && s.Event.Live == [2]bool{true, true}:
		c.changes.settledAt = 0
	case hasMoved || hasLost:
		c.changes.settledAt = s.Event.Time + switchio.GetGroupWindow(s.senseTime) + time.Millisecond
	}
	switch {
	case hasMoved:
		c.scheduleReport(now, true)
	case hasLost || s.Local != previous.Local:
		c.scheduleReport(now, false)
	case hasReturned:
		c.scheduleReport(now+p.ReturnDelay+c.drawDelay(0, p.ReturnJitter), false)
	}
}

// scheduleReport merges a change with those that are unacknowledged. The earlier time and the higher urgency apply.
func (c *Controller) scheduleReport(at time.Duration, isUrgent bool) {
	r := &c.changes
	c.counters.add(reports)
	r.dueAt, r.isUrgent, r.sentCount = min(r.dueAt, at), r.isUrgent || isUrgent, 0
}

// advanceChangeTimer reports whether a report of the changes is due, and schedules its retry.
func (c *Controller) advanceChangeTimer(now time.Duration) bool {
	r := &c.changes
	if now < r.getDeadline() {
		return false
	}
	if r.sentCount++; r.sentCount > 1 {
		c.counters.add(eventRetries)
	}
	r.dueAt = Never
	if wait := c.getRetryWait(); wait < c.uplink.schedule.Heartbeat {
		r.dueAt = now + c.drawDelay(wait, wait*9/8)
	}
	return true
}

// getRetryWait returns how long the report that was just sent waits for its acknowledgement.
func (c *Controller) getRetryWait() time.Duration {
	r, p, roundTrip := &c.changes, c.pacing, c.uplink.schedule.RoundTrip
	switch {
	case !r.isUrgent:
		return (time.Duration(p.RoutineRoundTrips)*roundTrip + time.Duration(p.BurstSize)*c.uplink.schedule.AirTime) << (r.sentCount - 1)
	case r.sentCount < p.UrgentCopies:
		return p.CopyGap
	}
	return roundTrip << (r.sentCount - p.UrgentCopies)
}

// endChangeReport stops the retries once the leader holds the present state, and has committed every event.
func (c *Controller) endChangeReport() {
	sent := &c.history.sent
	isSent := sent.Sequence == c.sensor.Event.Sequence && sent.Local == c.sensor.Local && sent.Epoch == c.durable.epoch && sent.Result == c.actuator.result
	if isSent && !c.history.findUnacknowledgedGroups().Has(fieldlink.GroupState|fieldlink.GroupCommand) {
		c.changes = changeReport{dueAt: Never}
	}
}
