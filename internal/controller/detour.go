package controller

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// maxForwardBacklog is the transmission time in the radio's queue from which other nodes' datagrams are dropped.
const maxForwardBacklog = 100 * time.Millisecond

// maxForwardReceivers bounds Controller.forwardReceivers. The oldest is dropped first.
const maxForwardReceivers = 8

// handleForward queues the datagram of a forward. A replica's goes to a controller, and a peer's to a replica.
// With more than fieldlink.MaxNearDetours detours, a peer's own datagram also goes on through one other peer.
func (c *Controller) handleForward(sender fieldlink.Address, data []byte) error {
	from, to, ok := fieldlink.ParseHeader(data)
	if !ok || from.IsReplica() != sender.IsReplica() || from.IsReplica() == to.IsReplica() {
		return fieldlink.ErrMisaddressed
	}
	c.envelopes = append(c.envelopes, fieldlink.BuildEnvelope(c.storage.address, to, data))
	if !to.IsReplica() && !slices.Contains(c.forwardReceivers, to) {
		c.forwardReceivers = append(c.forwardReceivers, to)
		c.forwardReceivers = c.forwardReceivers[max(0, len(c.forwardReceivers)-maxForwardReceivers):]
	}
	if from == sender && to.IsReplica() && c.uplink.schedule.DetourCount > fieldlink.MaxNearDetours {
		c.extendDetour(sender, data)
	}
	return nil
}

// forwardReply queues data, the content of envelope, if one of forwardReceivers sends it through this controller to a replica. It reports whether it did.
func (c *Controller) forwardReply(envelope, data []byte) bool {
	sender, via, _ := fieldlink.ParseHeader(envelope)
	from, to, ok := fieldlink.ParseHeader(data)
	index := slices.Index(c.forwardReceivers, from)
	if !ok || !to.IsReplica() || index < 0 || sender != from || via != c.storage.address {
		return false
	}
	c.forwardReceivers = slices.Delete(c.forwardReceivers, index, index+1)
	c.envelopes = append(c.envelopes, fieldlink.BuildEnvelope(c.storage.address, to, data))
	return true
}

// sendEnvelopeReply sends a copy of report to replica through lastForwarder, which needs no peer key.
func (c *Controller) sendEnvelopeReply(now time.Duration, report *fieldlink.Report, replica int) {
	if via := c.uplink.lastForwarder; !via.IsReplica() {
		report.Flags |= fieldlink.FlagDetour
		c.transmit(now, fieldlink.BuildEnvelope(c.storage.address, via, c.endpoint.SealReport(fieldlink.ReplicaAddress(replica), report).Data))
	}
}

// extendDetour queues a forward of the datagram of origin to a peer on the far side of this switch.
func (c *Controller) extendDetour(origin fieldlink.Address, data []byte) {
	for side := range c.isolation.sides {
		peers := c.isolation.sides[side].peers
		if len(peers) == 0 || slices.ContainsFunc(peers, func(p peer) bool { return p.address == origin }) {
			continue
		}
		if forward, hasLink := c.endpoint.SealForward(peers[c.random.Uint64()%uint64(len(peers))].address, data); hasLink {
			c.envelopes = append(c.envelopes, forward)
		}
	}
}

func (c *Controller) sendEnvelopes(now time.Duration) {
	for _, envelope := range c.envelopes {
		if c.linkIdleAt-now < maxForwardBacklog {
			c.transmit(now, envelope)
			c.counters.add(datagramsForwarded)
		}
	}
	c.envelopes = nil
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
