package controller

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// An event is a change that the leader must acknowledge. Its urgency decides when, and in how many copies, it is reported.

const (
	// The collector counts as busy for sagBurstHold after sagBurstCount sags within sagBurstWindow,
	// and while the leader announces a round trip above busyRoundTrip on a link that is not usually slow.
	sagBurstCount  = 3
	sagBurstWindow = 700 * time.Millisecond
	sagBurstHold   = time.Second
	busyRoundTrip  = 300 * time.Millisecond
)

// getReportCopies raises copies on a slow link, where the earliest of several
// arrives much sooner than one (journal/radio-pacing.md).
func (c *Controller) getReportCopies(copies int) int { return max(copies, c.uplink.reportCopies) }

// reportChange schedules the report of the difference from the previous reading.
func (c *Controller) reportChange(now time.Duration, previous *switchio.Reading) {
	s, p := &c.sensor, c.pacing
	var hasLost, hasReturned bool
	for side, terminal := range s.Terminals {
		hasLost = hasLost || terminal.LossNumber != previous.Terminals[side].LossNumber
		hasReturned = hasReturned || terminal.Live && !previous.Terminals[side].Live
	}
	hasSagged := s.SagCount != previous.SagCount
	if hasSagged {
		c.uplink.sagReading = s.Number
		copy(c.uplink.sagTimes[1:], c.uplink.sagTimes[:])
		c.uplink.sagTimes[0] = now
	}
	hasOutcome := s.Outcome != switchio.OutcomeMoving && (s.RequestID != previous.RequestID || s.Outcome != previous.Outcome)
	switch {
	case s.Closed != previous.Closed && c.isRoutineMove():
		c.reportEvent(now, c.getReportCopies(p.RoutineCopies))
	case s.Closed != previous.Closed || hasOutcome:
		c.reportEvent(now, c.getReportCopies(p.UrgentCopies))
	case hasLost && (!s.Closed || s.hasPassage()):
		c.reportEvent(now, c.getReportCopies(p.EvidenceCopies))
	case hasLost || s.Local != previous.Local:
		c.reportEvent(now+c.drawDelay(0, p.LossJitter), min(c.getReportCopies(1), p.UrgentCopies))
	case hasReturned:
		c.reportEvent(now+p.ReturnDelay+c.drawDelay(0, p.ReturnJitter), 1)
	case hasSagged || s.PassageNumber != previous.PassageNumber:
		c.reportEvent(Never, 0) // the next heartbeat carries it
	}
}

// isRoutineMove reports that the last move was a commanded close or a sectionalizing open, of which a storm has many.
func (c *Controller) isRoutineMove() bool {
	if c.sensor.Closed {
		return c.sensor.Cause == switchio.CauseCommand
	}
	return c.sensor.Cause == switchio.CauseGrant && !c.isolation.sides[fromSide].hasActed && !c.isolation.sides[toSide].hasActed
}

// isCollectorBusy reports that copies and early retries would probably only lengthen the collector's queue.
// Each fault under the same source sags the voltage, so a burst of them is known here before the leader can say so.
func (c *Controller) isCollectorBusy(at time.Duration) bool {
	u := &c.uplink
	newest, oldest := u.sagTimes[0], u.sagTimes[len(u.sagTimes)-1]
	return oldest != 0 && newest-oldest < sagBurstWindow && at-newest < sagBurstHold || u.reportCopies == 0 && u.roundTrip > busyRoundTrip
}

// reportEvent merges an event with any unacknowledged one: the earlier time and
// the larger number of copies apply.
func (c *Controller) reportEvent(at time.Duration, copies int) {
	u := &c.uplink
	// A sag and the loss of voltage that follows it are one report.
	if s := &c.sensor; u.eventReading != s.SagNumber || !s.isWithLoss(fromSide, s.SagNumber, s.SagTime) && !s.isWithLoss(toSide, s.SagNumber, s.SagTime) {
		c.counters.add(reports)
	}
	u.eventReading = c.sensor.Number
	if copies == 0 {
		return
	}
	u.retryWait = c.scaleByRoundTrip(c.pacing.Retry)
	if c.isCollectorBusy(at) {
		copies, u.retryWait = 1, max(u.retryWait, c.pacing.BusyRetry)
	}
	u.eventAt, u.copiesLeft = min(u.eventAt, at), max(u.copiesLeft, copies)
}

// advanceEventTimer reports whether a copy or a retry of the event is due.
func (c *Controller) advanceEventTimer(now time.Duration) bool {
	u := &c.uplink
	if now < u.eventAt {
		return false
	}
	if u.copiesLeft == 0 {
		c.counters.add(eventRetries)
	} else {
		u.copiesLeft--
	}
	switch {
	case u.copiesLeft > 0:
		u.eventAt = now + c.pacing.CopyGap
	case u.retryWait < c.getHeartbeat():
		u.eventAt = now + c.drawDelay(u.retryWait, u.retryWait*5/4)
		u.retryWait = time.Duration(float64(u.retryWait) * c.pacing.RetryBackoff)
	default:
		u.eventAt = Never
	}
	return true
}
