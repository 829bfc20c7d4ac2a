package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// In a network that recloses, a grant acts only after the lockout. The switch that tripped announces that to the peers
// of its dead side, and each closed switch relays it to its other segment. That needs
// only fixed adjacency, so grants still survive reconfiguration. If a relay is silent, a timeout replaces the message.

// lockoutRequestInterval spaces the requests to a peer that has yet to announce the lockout.
const lockoutRequestInterval = 500 * time.Millisecond

// getMaxSequenceTime returns 0 if the network does not reclose.
func (c *Controller) getMaxSequenceTime() time.Duration {
	return fieldlink.FromMilliseconds(uint64(c.durable.grant.GetMaxSequenceMs()))
}

// getSequenceEnd returns a time after which no reclose can end the side's present outage, or 0.
func (c *Controller) getSequenceEnd(side int) time.Duration {
	lossIndex := c.sensor.findLoss(side)
	if lossIndex < 0 || c.getMaxSequenceTime() == 0 {
		return 0
	}
	return c.sensor.events[lossIndex].Time + c.getMaxSequenceTime()
}

// announcesLockout reports that the side's segment was supplied here, and that no reclose will supply it here.
func (c *Controller) announcesLockout(side int) bool {
	s := &c.sensor
	if c.getMaxSequenceTime() == 0 {
		return false
	}
	isCutOff := c.isolation.sides[side].own.isIn && !s.Event.Closed && s.Reclose != switchio.RecloseInSequence
	hasAny, hasAll := c.checkPeerLockouts(1 - side)
	return isCutOff || hasAny && hasAll && s.groupLoss(side).WasClosed && !s.hasLaterFarLoss(side)
}

// hasLaterFarLoss reports that the other side has had a supply of its own since the side's present loss, as after a
// pickup in a dead time. The lockout that ended that supply says nothing about the side's sequence.
func (s *sensor) hasLaterFarLoss(side int) bool {
	near, far := s.findLoss(side), s.findLoss(1-side)
	return near >= 0 && far > near &&
		s.events[far].Time-s.events[near].Time > switchio.GetGroupWindow(s.senseTime)+maxSensingSkew
}

// checkPeerLockouts reports whether any peer of side has announced a lockout, and whether all have through which
// fault current entered. There are two of those if a person has closed a loop.
func (c *Controller) checkPeerLockouts(side int) (hasAny, hasAll bool) {
	peers := c.isolation.sides[side].peers
	hasAll = true
	for i := range peers {
		if p := &peers[i]; c.hasEvidence(side, p) {
			hasAny, hasAll = hasAny || p.evidence.isLockedOut, hasAll && (p.evidence.isLockedOut || !p.evidence.isIn)
		}
	}
	return hasAny, hasAll
}

// awaitsLockout reports that a reclose may still end the side's present outage.
func (c *Controller) awaitsLockout(now time.Duration, side int) bool {
	return now < c.getSequenceEnd(side) && c.lacksLockout(side)
}

// lacksLockout reports that some switch which supplied the side's segment has not announced its lockout.
func (c *Controller) lacksLockout(side int) bool {
	hasAny, hasAll := c.checkPeerLockouts(side)
	return !hasAll || !c.announcesLockout(side) && (!hasAny || c.isolation.sides[side].own.isIn)
}

// needsLockout reports that this controller would isolate the side's segment, or relay, once p announces the lockout.
func (c *Controller) needsLockout(now time.Duration, side int, p *peer) bool {
	if !c.awaitsLockout(now, side) || !c.hasEvidence(side, p) || p.evidence.isLockedOut {
		return false
	}
	// With no entry among the peers, the indicator of the supplying one has missed.
	maySupply := p.evidence.hasEntry() || !c.isolation.sides[side].own.isIn && !c.sumPeerEvidence(side).hasEntry()
	return maySupply && (c.sumEvidence(side).countExcessEntries() > 0 || c.isolation.sides[1-side].own.hasEntry())
}

// relayLockout has a lockout sent to the peers that lack it, and sets the timer for the end of the wait.
func (c *Controller) relayLockout(now time.Duration) {
	c.isolation.waitEnd = Never
	if c.getMaxSequenceTime() == 0 {
		return
	}
	for side := range c.isolation.sides {
		view, isDue := &c.isolation.sides[side], c.announcesLockout(side)
		if isDue && !view.hasAnnouncedLockout {
			c.schedulePeerReports(now, side)
		}
		if view.hasAnnouncedLockout = isDue; c.awaitsLockout(now, side) {
			c.isolation.waitEnd = min(c.isolation.waitEnd, c.getSequenceEnd(side))
		}
	}
}
