package controller

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

// noticeCopies covers the case in which the close, which carries the link's key, arrives after the first notice.
const noticeCopies = 5

// notices holds the current command's exchange with the controllers that depend on it, or it on them.
type notices struct {
	awaits     []*fieldpb.Prerequisite
	recipients []fieldlink.Address
	copiesLeft int
	sendAt     time.Duration
}

// updateNotices takes the lists in a copy of the current command.
func (c *Controller) updateNotices(command *fieldpb.Command, isNew bool) {
	n := &c.notices
	if isNew {
		*n = notices{awaits: command.Awaits}
		for _, awaited := range command.Awaits {
			_ = c.endpoint.AddPeer(awaited.Peer) // Without a link, the leader's read-back releases the close.
		}
	}
	n.awaits = slices.DeleteFunc(n.awaits, func(held *fieldpb.Prerequisite) bool {
		return !isNew && !slices.ContainsFunc(command.Awaits, func(listed *fieldpb.Prerequisite) bool { return listed.Peer.GetAddress() == held.Peer.GetAddress() })
	})
	for _, recipient := range command.Notify {
		if address := fieldlink.Address(recipient.GetAddress()); !slices.Contains(n.recipients, address) && c.endpoint.AddPeer(recipient) == nil {
			n.recipients, n.copiesLeft = append(n.recipients, address), noticeCopies
		}
	}
}

func (c *Controller) handleNotice(from fieldlink.Address, epoch uint64) {
	c.notices.awaits = slices.DeleteFunc(c.notices.awaits, func(held *fieldpb.Prerequisite) bool {
		return fieldlink.Address(held.Peer.GetAddress()) == from && held.Epoch == epoch
	})
}

func (c *Controller) getNoticeDeadline() time.Duration {
	if c.notices.copiesLeft == 0 || c.sensor.Closed || c.sensor.Moving || c.actuator.isBusy() {
		return Never
	}
	return c.notices.sendAt
}

func (c *Controller) sendNotices(now time.Duration) {
	if now < c.getNoticeDeadline() {
		return
	}
	for _, recipient := range c.notices.recipients {
		if datagram, hasLink := c.endpoint.SealPeerReport(recipient, &fieldpb.PeerReport{OpenedEpoch: c.durable.epoch}); hasLink {
			c.transmit(now, datagram)
		}
	}
	c.notices.copiesLeft, c.notices.sendAt = c.notices.copiesLeft-1, now+c.pacing.CopyGap
}
