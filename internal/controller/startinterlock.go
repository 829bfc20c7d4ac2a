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

// leaderTimeout is how long after a loss of voltage the grant waits for the leader's acknowledgement of it. With an
// open of 1 s, that leaves 0.5 s of the time limit for isolation.
const leaderTimeout = 1500 * time.Millisecond

// endUnneededAuthority ends the authority over each dead side whose loss a leader has committed, or that shows no fault,
// or has not shown one in time. A loss with no sag, as in a transfer, shows none.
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
	return c.history.acknowledgedSequence < loss.Sequence && sum.mayBeFaulted() && c.sensor.groupLoss(side).HasSag &&
		!isEvidenceOverdue && !isLockoutOverdue
}

// getEarliestOpenTime returns when the grant may first open the switch for side. It requires hasAuthority for side.
func (c *Controller) getEarliestOpenTime(side int) time.Duration {
	if !c.durable.grant.GetHasStartInterlock() {
		return 0
	}
	return c.sensor.events[c.sensor.findLoss(side)].Time - c.sensor.senseTime + leaderTimeout
}

// mayStartOpen returns the value of fieldlink.Equipment.MayStartOpen.
func (c *Controller) mayStartOpen(now time.Duration) bool {
	return c.durable.grant.GetHasStartInterlock() && (c.hasAuthority(now, fromSide) || c.hasAuthority(now, toSide))
}
