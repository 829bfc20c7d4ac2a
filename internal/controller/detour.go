package controller

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// sendEnvelopeReply sends a copy of report to replica through lastForwarder, which needs no peer key.
func (c *Controller) sendEnvelopeReply(now time.Duration, report *fieldlink.Report, replica int) {
	if via := c.uplink.lastForwarder; !via.IsReplica() {
		report.Flags |= fieldlink.FlagDetour
		c.transmit(now, fieldlink.BuildEnvelope(c.storage.address, via, c.endpoint.SealReport(fieldlink.ReplicaAddress(replica), report).Data))
	}
}

// sendOverRoute sends a copy of a report that went to replica through the next hop, if the schedule has a route.
func (c *Controller) sendOverRoute(now time.Duration, report *fieldlink.Report, replica int) {
	if report.Route.IsSet() {
		c.sendDetour(now, report, replica, report.Route.NextHop)
	}
}

// sendDetours sends copies of a report that went to replica through up to count peers, each to the next reachable replica.
func (c *Controller) sendDetours(now time.Duration, report *fieldlink.Report, replica, count int) {
	if count == 0 {
		return
	}
	for _, via := range c.chooseDetours(count) {
		replica = c.findNextReplica(replica, c.uplink.schedule.ReachableReplicas)
		c.sendDetour(now, report, replica, via)
	}
}

// sendLeaderlessDetours sends copies of the reply to a leaderlessPoll, all to the replica that polled.
// Such a poll does not update lastHop, which may have failed since, so a second peer gets a copy too.
func (c *Controller) sendLeaderlessDetours(now time.Duration, report *fieldlink.Report, replica int) {
	for _, via := range c.chooseDetours(2) {
		c.sendDetour(now, report, replica, via)
	}
}

func (c *Controller) sendDetour(now time.Duration, report *fieldlink.Report, replica int, via fieldlink.Address) {
	report.Flags |= fieldlink.FlagDetour
	if forward, hasLink := c.endpoint.SealForward(via, c.endpoint.SealReport(fieldlink.ReplicaAddress(replica), report).Data); hasLink {
		c.transmit(now, forward)
	}
}

// chooseDetours returns up to count peers, from a random start. First come the one that has
// delivered the leader's newest message, and those that have reported the present outage.
func (c *Controller) chooseDetours(count int) (chosen []fieldlink.Address) {
	var candidates []*peer
	for side := range c.isolation.sides {
		for i := range c.isolation.sides[side].peers {
			candidates = append(candidates, &c.isolation.sides[side].peers[i])
		}
	}
	if !c.uplink.lastHop.IsReplica() {
		chosen = append(chosen, c.uplink.lastHop)
	}
	start := int(c.random.Uint64() >> 48)
	for _, isHeard := range []bool{true, false} {
		for offset := range candidates {
			if p := candidates[(start+offset)%len(candidates)]; len(chosen) < count && (p.evidence != nil) == isHeard && !slices.Contains(chosen, p.address) {
				chosen = append(chosen, p.address)
			}
		}
	}
	return chosen
}
