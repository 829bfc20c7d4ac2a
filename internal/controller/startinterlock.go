package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// A switch with a start interlock completes an open even if voltage returns during its travel. Its peers cannot exclude
// that return: they know nothing of a lost source, a mark, or a recloser beyond a manual tie. The leader does, so the
// grant opens such a switch only if no leader has committed the loss of voltage.
//
// Its statuses tell whether the grant may still start an open, and the leader energizes it only after one that denies
// this. Such a denial is final for the outage: no later report, grant, boot or close gives the authority back.

const (
	// leaderTimeout is how long after a loss of voltage the grant waits for the leader's acknowledgement of it. With an
	// open of 1 s, that leaves 0.5 s of the time limit for isolation.
	leaderTimeout = 1500 * time.Millisecond
	// A lockout can follow the loss by a whole sequence, in which the leader may fail. If the last acknowledged status
	// is then older than maxAcknowledgedAge, the grant asks for the acknowledgement of another.
	maxAcknowledgedAge = 500 * time.Millisecond
)

// handover tracks an acknowledgement of a side's loss of voltage that has preceded the lockout.
type handover struct {
	isAcknowledgedEarly bool
	// lockoutAt is when the controller then learnt of the lockout, or 0.
	lockoutAt time.Duration
}

// endUnneededAuthority ends the authority over each dead side whose loss a leader has committed, or that shows no
// fault, or has not shown one in time. A loss with no sag, as in a transfer, shows none.
func (c *Controller) endUnneededAuthority(now time.Duration) {
	if !c.durable.grant.GetHasStartInterlock() {
		return
	}
	for side := range c.isolation.sides {
		if view := &c.isolation.sides[side]; !c.sensor.Event.Live[side] && !view.isAuthorityEnded {
			view.isAuthorityEnded = !c.hasAuthority(now, side) || !c.mayNeedStartOpen(now, side)
		}
	}
}

// mayNeedStartOpen requires hasAuthority for side.
func (c *Controller) mayNeedStartOpen(now time.Duration, side int) bool {
	loss, sum := &c.sensor.events[c.sensor.findLoss(side)], c.sumEvidence(side)
	// With no announced lockout, the cause may be a lost source, which can return at any time.
	isLockoutOverdue := c.getMaxSequenceTime() != 0 && now >= c.getSequenceEnd(side) && c.lacksLockout(side)
	isEvidenceOverdue := sum.isPartial && now-loss.Time > fieldlink.StartEvidenceTimeout
	return sum.mayBeFaulted() && c.sensor.groupLoss(side).HasSag && !isEvidenceOverdue && !isLockoutOverdue &&
		(c.history.acknowledgedSequence < loss.Sequence || !c.advanceHandover(now, side))
}

// advanceHandover follows the acknowledgement of the side's loss. It reports whether a leader has answered since about
// the lockout, and otherwise asks for that answer.
func (c *Controller) advanceHandover(now time.Duration, side int) (isComplete bool) {
	h := &c.isolation.sides[side].handover
	if c.awaitsLockout(now, side) {
		h.isAcknowledgedEarly = true
		return false
	}
	if h.isAcknowledgedEarly && h.lockoutAt == 0 {
		if h.lockoutAt = now; c.history.acknowledgedTime < now-maxAcknowledgedAge {
			c.history.changedAt[getBitIndex(fieldlink.GroupState)] = now.Truncate(time.Millisecond)
			c.scheduleReport(now, urgencyMove)
		}
	}
	return !h.isAcknowledgedEarly || c.history.acknowledgedTime >= h.lockoutAt-maxAcknowledgedAge
}

// getEarliestOpenTime returns when the grant may first open the switch for side. It requires hasAuthority for side.
func (c *Controller) getEarliestOpenTime(side int) time.Duration {
	if !c.durable.grant.GetHasStartInterlock() {
		return 0
	}
	openAt := c.sensor.events[c.sensor.findLoss(side)].Time - c.sensor.senseTime + leaderTimeout
	if lockoutAt := c.isolation.sides[side].handover.lockoutAt; lockoutAt != 0 {
		openAt = lockoutAt + fieldlink.StartRenewalTimeout
	}
	if c.durable.grant.GetAwaitsSequenceEnd() {
		return max(openAt, c.getSequenceEnd(side))
	}
	return openAt
}

// mayStartOpen returns the value of fieldlink.Equipment.MayStartOpen.
func (c *Controller) mayStartOpen(now time.Duration) bool {
	return c.durable.grant.GetHasStartInterlock() && (c.hasAuthority(now, fromSide) || c.hasAuthority(now, toSide))
}
