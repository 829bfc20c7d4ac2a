package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// After unansweredBeforeRelay unanswered statuses, each status also goes through a peer.
const unansweredBeforeRelay = 3

// relayRoute is the one-hop detour of a controller whose uplink is down. Relayed
// datagrams stay sealed end to end, so the peer can only drop or delay them.
type relayRoute struct {
	isActive bool
	// peer delivered the last relayed Downlink; 0 if none has.
	peer   fieldlink.Address
	cursor int
}

// relayStatus sends a copy of a sealed status through a peer while the uplink is down.
func (c *Controller) relayStatus(sealed []byte) {
	route := &c.route
	if c.uplink.unanswered >= unansweredBeforeRelay {
		route.isActive, route.peer = true, 0
	}
	from, to := c.isolation.sides[fromSide].peers, c.isolation.sides[toSide].peers
	if !route.isActive || len(from)+len(to) == 0 {
		return
	}
	via := route.peer
	if via == 0 {
		if route.cursor = int(c.random.Uint64() % uint64(len(from)+len(to))); route.cursor < len(from) {
			via = from[route.cursor].address
		} else {
			via = to[route.cursor-len(from)].address
		}
	}
	c.sendEnvelope(via, sealed)
}

func (c *Controller) sendEnvelope(to fieldlink.Address, sealed []byte) {
	if datagram, hasLink := c.endpoint.SealPeerReport(to, &fieldpb.PeerReport{Relayed: sealed}); hasLink {
		c.relayed = append(c.relayed, datagram)
	}
}

// handleEnvelope forwards a peer's status, or opens a Downlink that a peer forwarded.
func (c *Controller) handleEnvelope(now time.Duration, sender fieldlink.Address, sealed []byte) {
	from, to, ok := fieldlink.ParseHeader(sealed)
	switch {
	case !ok:
	case from == sender && to.IsReplica():
		c.relayed = append(c.relayed, c.endpoint.SealStatus(to, &fieldpb.Status{Relayed: sealed}))
	case from.IsReplica() && from.Index() < c.replicaCount:
		var downlink fieldpb.Downlink
		if _, payload, err := c.endpoint.Open(sealed); err == nil && downlink.UnmarshalVT(payload) == nil {
			c.route.peer = sender
			c.handleDownlink(now, from.Index(), &downlink)
		}
	}
}
