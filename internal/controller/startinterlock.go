package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// A switch with a start interlock completes an open even if voltage returns during its travel. So its statuses tell
// whether the grant may still start one, and the leader energizes it only after one that denies this. Such a denial
// is final for the outage: no later report, grant or boot gives the authority back, unless the switch closes again.

// endUnneededAuthority ends the authority over each dead side that shows no fault, or has not shown one in time.
// A loss with no sag, as in a transfer, shows none.
func (c *Controller) endUnneededAuthority(now time.Duration) {
	if !c.durable.grant.GetHasStartInterlock() {
		return
	}
	s := &c.sensor
	for side := range c.isolation.sides {
		if view := &c.isolation.sides[side]; !s.Event.Live[side] && !view.isAuthorityEnded {
			sum := c.sumEvidence(side)
			view.isAuthorityEnded = !c.hasAuthority(now, side) || !sum.mayBeFaulted() || !s.groupLoss(side).HasSag ||
				sum.isPartial && now-s.events[s.findLoss(side)].Time > fieldlink.StartEvidenceTimeout
		}
	}
}

// mayStartOpen returns the value of fieldlink.Equipment.MayStartOpen.
func (c *Controller) mayStartOpen(now time.Duration) bool {
	return c.durable.grant.GetHasStartInterlock() && (c.hasAuthority(now, fromSide) || c.hasAuthority(now, toSide))
}
