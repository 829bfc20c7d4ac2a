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
	urgencyEvidence         // a loss of voltage that helps to locate the fault, or is at an open switch
	urgencyMove             // a move, or a command's result
)

// changeGroups are the field groups whose changes are reported until they are acknowledged.
const changeGroups = fieldlink.GroupState | fieldlink.GroupCommand

// changeReport schedules the reports of the changes that the leader has not acknowledged.
type changeReport struct {
	// dueAt is the time of the next report, or Never if the heartbeats carry the changes.
	dueAt time.Duration
	// settledAt is when every effect of the latest change has been sensed. An earlier report would need a second one.
	settledAt time.Duration
	// sentAt is when the last report with changes left.
	sentAt    time.Duration
	sentCount int
	urgency   urgency
	// copyCount is the number of copies that are still to follow the first report of a commanded move.
	copyCount int
}

// On a link whose round trip is at least minCopyRoundTrip, a repeat would come too late for its plan to show as applied
// in time. So moveCopyCount copies follow the report of a commanded move.
const (
	minCopyRoundTrip = 750 * time.Millisecond
	moveCopyCount    = 2
)

func (r *changeReport) getDeadline() time.Duration { return max(r.dueAt, r.settledAt) }

// getCopyDeadline returns when the next copy is due, or Never.
func (c *Controller) getCopyDeadline() time.Duration {
	if r := &c.changes; r.copyCount > 0 && r.sentCount > 0 {
		return max(r.sentAt+c.pacing.CopyGap, r.settledAt)
	}
	return Never
}

// observeChange schedules the report of the difference from the previous reading.
func (c *Controller) observeChange(now time.Duration, previous *switchio.Reading) {
	s, u, p := &c.sensor, &c.uplink, c.pacing
	var hasLost, hasReturned bool
	for side, isLive := range s.Event.Live {
		hasLost, hasReturned = hasLost || !isLive && previous.Event.Live[side], hasReturned || isLive && !previous.Event.Live[side]
	}
	hasMoved, deferral := s.Event.Closed != previous.Event.Closed, fieldlink.GetMaxDeferral(u.schedule.BurstTime)
	if s.SagCount != previous.SagCount { // A fault nearby is about to need the collector.
		u.hasSagged, u.quietUntil = true, now+deferral*3/10
	}
	switch {
	case hasMoved && s.isDead() && !hasLost, s.Event.Closed && s.Event.Live == [2]bool{true, true}:
		c.changes.settledAt = 0
	case hasMoved || hasLost:
		c.changes.settledAt = s.Event.Time + switchio.GetGroupWindow(s.senseTime) + time.Millisecond
	}
	if hasMoved && s.Event.Cause == switchio.CauseCommand && u.schedule.RoundTrip >= minCopyRoundTrip {
		c.changes.copyCount = moveCopyCount
	}
	hasFailedShot := s.Event.TestFailed && s.Event.Epoch == 0 && s.Event.Sequence != previous.Event.Sequence
	switch {
	case hasMoved, hasFailedShot, s.Reclose != previous.Reclose && !s.Event.Closed:
		c.scheduleReport(now, urgencyMove)
	case hasLost && (!s.Event.Closed || s.isDead() && c.isEvidenceNeeded()):
		c.scheduleReport(now, urgencyEvidence)
	case hasLost:
		c.scheduleReport(now+c.drawDelay(deferral/4, deferral), urgencyRoutine)
	case s.Local != previous.Local, s.Reclose != previous.Reclose, s.RecloseBlocked != previous.RecloseBlocked,
		previous.Moving && !s.Moving && s.Limitations&switchio.CompletesMoves != 0, // Its position is known again.
		s.OnBattery != previous.OnBattery && s.Event.Sequence == previous.Event.Sequence:
		c.scheduleReport(now, urgencyRoutine)
	case hasReturned:
		c.scheduleReport(now+p.ReturnDelay+c.drawDelay(0, p.ReturnJitter+deferral), urgencyRoutine)
	case s.Event.Passage != switchio.NoPassage && s.Event.Sequence != previous.Event.Sequence &&
		s.Limitations&switchio.LatchesFlags != 0:
		// A loss of voltage before the next heartbeat would end the cabinet's history, and this passage with it.
		c.scheduleReport(now+switchio.GetGroupWindow(s.senseTime)+c.drawDelay(deferral/4, deferral), urgencyRoutine)
	}
}

// isEvidenceNeeded reports that this switch is the last on the path of the fault current, or branches off that path.
func (c *Controller) isEvidenceNeeded() bool {
	from, to := c.sumEvidence(fromSide), c.sumEvidence(toSide)
	if sides := &c.isolation.sides; sides[fromSide].own.hasEntry() || sides[toSide].own.hasEntry() {
		return from.isFaulted() || to.isFaulted()
	}
	return from.hasEntry() || to.hasEntry()
}

// promoteLossReport sends a deferred report of a loss of voltage at once if a peer's report has made it evidence.
func (c *Controller) promoteLossReport(now time.Duration) {
	if r := &c.changes; r.dueAt != Never && r.sentCount == 0 && r.urgency == urgencyRoutine && c.isEvidenceNeeded() {
		r.dueAt, r.urgency = now, urgencyEvidence
	}
}

// scheduleReport merges a change with those that are unacknowledged. The earlier time and the higher urgency apply.
func (c *Controller) scheduleReport(at time.Duration, u urgency) {
	r := &c.changes
	c.counters.add(reports)
	r.dueAt, r.urgency, r.sentCount = min(r.dueAt, at), max(r.urgency, u), 0
}

// advanceChangeTimer reports whether a report of the changes is due, and schedules its retry.
func (c *Controller) advanceChangeTimer(now time.Duration) bool {
	r, schedule := &c.changes, &c.uplink.schedule
	if now < r.getDeadline() {
		return false
	}
	wait := c.getRetryDelay(r.sentCount)
	if r.urgency < urgencyMove {
		wait *= time.Duration(c.pacing.RoutineRetryFactor)
	}
	if r.dueAt = Never; wait < schedule.Heartbeat {
		r.dueAt = now + c.drawDelay(wait, wait*9/8)
	}
	if r.sentCount++; r.sentCount > 1 {
		c.counters.add(eventRetries)
	}
	return true
}

// getRetryDelay returns the wait before an urgent report is repeated, after retryCount earlier repeats.
// On a narrow collector the leader, which knows the queue, asks again for what it needs before this wait ends.
func (c *Controller) getRetryDelay(retryCount int) time.Duration {
	schedule := &c.uplink.schedule
	return (schedule.RoundTrip + schedule.BurstTime + fieldlink.GetMaxDeferral(schedule.BurstTime)/10) << retryCount
}

// expediteRetry repeats an unacknowledged report as early as that of a move. It follows a peer's failure to answer
// about an outage: only the leader can then isolate the fault, and no other controller may be left to tell it.
func (c *Controller) expediteRetry(now time.Duration) {
	if r := &c.changes; r.sentCount > 0 && now >= r.sentAt+c.getRetryDelay(r.sentCount-1) {
		r.dueAt = now
	}
}

// getChangeDetourCount returns through how many peers the report that advanceChangeTimer has just counted is copied.
func (c *Controller) getChangeDetourCount() int {
	switch r, count := &c.changes, int(c.uplink.schedule.DetourCount); {
	case r.urgency == urgencyMove && r.sentCount == 1:
		return count
	case r.urgency == urgencyMove && r.sentCount > 2: // The uplink has probably failed.
		return 1
	case r.urgency == urgencyRoutine && r.sentCount == 1:
		return 0
	default:
		return min(count, 1)
	}
}

// endChangeReport stops the retries once the leader holds the present state, and has committed every event.
func (c *Controller) endChangeReport() {
	if c.isStatusSent() && !c.history.findUnacknowledgedGroups().Has(changeGroups) {
		c.changes = changeReport{dueAt: Never}
	}
}

// isStatusSent reports that the last report showed the present events, selector and result.
func (c *Controller) isStatusSent() bool {
	sent := &c.history.sent
	return sent.Sequence == c.sensor.Event.Sequence && sent.Local == c.sensor.Local &&
		sent.Epoch == c.durable.epoch && sent.Result == c.actuator.result &&
		sent.Equipment == c.sampleEquipment(sent.Equipment.MayStartOpen)
}

// observeSentChanges notes a report to the leader that carries the changes. It replaces a deferred report of them.
func (c *Controller) observeSentChanges(now time.Duration) {
	r := &c.changes
	if r.sentAt = now; r.sentCount == 0 && r.dueAt != Never && r.urgency == urgencyRoutine && now >= r.settledAt {
		r.dueAt = now
		c.advanceChangeTimer(now)
	}
}

// isChangeInFlight reports that the report of the present, unacknowledged state was still in a queue of that backlog
// when the leader sent the message that has just arrived. A reply would be a second copy in the same queue.
func (c *Controller) isChangeInFlight(now, backlog time.Duration) bool {
	return now-c.changes.sentAt < backlog+c.uplink.schedule.RoundTrip/2 && c.isStatusSent() && c.history.findUnacknowledgedGroups().Has(changeGroups)
}
