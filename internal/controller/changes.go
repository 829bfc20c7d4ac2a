package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// urgency tells how much a restoration can depend on a change.
type urgency uint8

const (
	urgencyRoutine  urgency = iota
	urgencyEvidence         // a loss of voltage that helps to locate the fault, or is at an open switch; a completed close
	urgencyMove             // any other move or result
)

// changeReport schedules the reports of the changes that the leader has not acknowledged.
type changeReport struct {
	// dueAt is the time of the next report, or Never if the heartbeats carry the changes.
	dueAt time.Duration
	// settledAt is when every effect of the latest change has been sensed. An earlier report would need a second one.
	settledAt time.Duration
	sentCount int
	urgency   urgency
}

func (r *changeReport) getDeadline() time.Duration { return max(r.dueAt, r.settledAt) }

// observeChange schedules the report of the difference from the previous reading.
func (c *Controller) observeChange(now time.Duration, previous *switchio.Reading) {
	s, p := &c.sensor, c.pacing
	var hasLost, hasReturned bool
	for side, isLive := range s.Event.Live {
		hasLost, hasReturned = hasLost || !isLive && previous.Event.Live[side], hasReturned || isLive && !previous.Event.Live[side]
	}
	if u := &c.uplink; s.SagCount != previous.SagCount {
		u.quietUntil = now + time.Duration(p.SagBursts)*max(u.schedule.BurstTime-p.MinDeferBurst, 0)
		u.hasSagged = true
	}
	hasMoved := s.Event.Closed != previous.Event.Closed
	switch {
	case hasMoved && s.isDead() && !hasLost, s.Event.Closed && s.Event.Live == [2]bool{true, true}:
		c.changes.settledAt = 0
	case hasMoved || hasLost:
		c.changes.settledAt = s.Event.Time + switchio.GetGroupWindow(s.senseTime) + time.Millisecond
	}
	switch {
	case hasMoved:
		c.scheduleReport(now, c.getMoveUrgency())
	case hasLost && !s.Event.Closed:
		c.scheduleReport(now, urgencyEvidence)
	case hasLost && s.isDead() && c.isEvidenceNeeded():
		c.scheduleReport(now, urgencyEvidence)
	case hasLost:
		span := time.Duration(p.DeferSize) * max(c.uplink.schedule.BurstTime-p.MinDeferBurst, 0) / 100
		c.scheduleReport(now+c.drawDelay(span/4, span), urgencyRoutine)
	case s.Local != previous.Local:
		c.scheduleReport(now, urgencyRoutine)
	case hasReturned:
		c.scheduleReport(now+p.ReturnDelay+c.drawDelay(0, p.ReturnJitter+time.Duration(p.ReturnSize)*c.uplink.schedule.BurstTime/100), urgencyRoutine)
	}
}

// getMoveUrgency returns the urgency of the latest move or result.
func (c *Controller) getMoveUrgency() urgency {
	if event := &c.sensor.Event; event.Closed && event.Cause == switchio.CauseCommand && c.actuator.result == fieldlink.ResultDone {
		return urgency(c.pacing.CloseUrgency)
	}
	return urgencyMove
}

// isEvidenceNeeded reports that fault current is known to have entered an adjacent segment.
func (c *Controller) isEvidenceNeeded() bool {
	if sides := &c.isolation.sides; c.pacing.PathDefer > 0 && (sides[fromSide].own.isIn || sides[toSide].own.isIn) {
		return c.isFaulted(fromSide) || c.isFaulted(toSide)
	}
	from, _ := c.sumEvidence(fromSide)
	to, _ := c.sumEvidence(toSide)
	return from.isIn || to.isIn
}

// promoteLossReport sends a deferred report of a loss of voltage at once if a peer's report has made it evidence.
func (c *Controller) promoteLossReport(now time.Duration) {
	if r := &c.changes; r.dueAt != Never && r.sentCount == 0 && r.urgency == urgencyRoutine && c.isEvidenceNeeded() {
		r.dueAt, r.urgency = now, urgencyEvidence
	}
}

// getChangeDetourCount returns through how many peers the report of the changes is copied.
func (c *Controller) getChangeDetourCount() int {
	count := int(c.uplink.schedule.DetourCount)
	switch r := &c.changes; {
	case r.sentCount > 1 && r.urgency == urgencyMove:
		return max(min(count, c.pacing.RetryDetours), min(r.sentCount-2, 1))
	case r.sentCount > 1:
		return min(count, c.pacing.RetryDetours)
	case r.urgency == urgencyEvidence:
		return min(count, c.pacing.EvidenceDetours)
	case r.urgency == urgencyRoutine:
		return min(count, c.pacing.RoutineDetours)
	}
	return count
}

// scheduleReport merges a change with those that are unacknowledged. The earlier time and the higher urgency apply.
func (c *Controller) scheduleReport(at time.Duration, u urgency) {
	r := &c.changes
	c.counters.add(reports)
	r.dueAt, r.urgency, r.sentCount = min(r.dueAt, at), max(r.urgency, u), 0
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
	r, p, roundTrip, burstTime := &c.changes, c.pacing, c.uplink.schedule.RoundTrip, c.uplink.schedule.BurstTime
	switch {
	case r.urgency < urgencyMove:
		return (time.Duration(p.RoutineRoundTrips)*roundTrip + time.Duration(p.RoutineBursts)*burstTime) << (r.sentCount - 1)
	case r.sentCount < p.UrgentCopies:
		return max(p.CopyGap, burstTime)
	}
	return (roundTrip + burstTime) << (r.sentCount - p.UrgentCopies)
}

// endChangeReport stops the retries once the leader holds the present state, and has committed every event.
func (c *Controller) endChangeReport() {
	sent := &c.history.sent
	isSent := sent.Sequence == c.sensor.Event.Sequence && sent.Local == c.sensor.Local && sent.Epoch == c.durable.epoch && sent.Result == c.actuator.result
	if isSent && !c.history.findUnacknowledgedGroups().Has(fieldlink.GroupState|fieldlink.GroupCommand) {
		c.changes = changeReport{dueAt: Never}
	}
}
