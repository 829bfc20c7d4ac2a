package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// gathering collects the routine reports of the peers, so that they share one datagram through the collector.
type gathering struct {
	payload   []byte
	to        fieldlink.Address
	dueAt     time.Duration
	headUntil time.Duration
}

func (c *Controller) isGathered(flags fieldlink.Flags) bool {
	return c.pacing.GatherTime > 0 && flags.Has(fieldlink.GroupState) && !flags.Has(fieldlink.FlagUrgent|fieldlink.FlagReply|fieldlink.GroupIdentity)
}

func (c *Controller) gatherDatagram(now time.Duration, to fieldlink.Address, data []byte) {
	g := &c.gathering
	if g.payload != nil && (g.to != to || len(g.payload) > fieldlink.MaxDatagramBytes/2) {
		c.closeGathering()
	}
	g.payload, g.to, g.dueAt = fieldlink.AppendDatagram(g.payload, data), to, min(g.dueAt, now+c.pacing.GatherTime)
}

func (c *Controller) closeGathering() {
	g := &c.gathering
	c.envelopes = append(c.envelopes, fieldlink.BuildEnvelope(c.storage.address, g.to, g.payload))
	g.payload, g.dueAt = nil, Never
}

// sendGathered passes a report to the lowest address around the larger dead segment, which may be this controller's.
func (c *Controller) sendGathered(now time.Duration, datagram fieldlink.Datagram) {
	head, side := c.storage.address, fromSide
	if sides := &c.isolation.sides; c.sensor.Event.Live[fromSide] || !c.sensor.Event.Live[toSide] && len(sides[toSide].peers) > len(sides[fromSide].peers) {
		side = toSide
	}
	for _, p := range c.isolation.sides[side].peers {
		head = min(head, p.address)
	}
	if forward, hasLink := c.endpoint.SealForward(head, datagram.Data); hasLink && now >= c.gathering.headUntil {
		c.transmit(now, forward)
	} else {
		c.gatherDatagram(now, datagram.To, datagram.Data)
	}
}
