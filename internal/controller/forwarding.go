package controller

import (
	"hash/crc32"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	// A datagram is dropped once it has waited maxForwardDelay for the radio, or maxUrgentForwardDelay if it is urgent.
	maxForwardDelay       = 100 * time.Millisecond
	maxUrgentForwardDelay = 500 * time.Millisecond
	// maxQueuedForwards bounds forwarding.queue. The newest of the lowest priority is dropped first.
	maxQueuedForwards = 64
	// maxForwardReceivers bounds forwarding.receivers. The oldest is dropped first.
	maxForwardReceivers = 8
	// recentForwardCount is the number of forwards whose duplicates are recognized.
	recentForwardCount = 8
)

// forwarding passes on the datagrams of other nodes, in the air time that the controller's own leave.
type forwarding struct {
	// queue is ordered by falling priority, and then by arrival.
	queue []queuedForward
	// receivers have each been forwarded a replica's datagram, and may return one reply in an envelope.
	receivers []fieldlink.Address
	// recentChecksums holds those of the last forwards, newest first.
	recentChecksums [recentForwardCount]uint32
}

type queuedForward struct {
	datagram  fieldlink.Datagram
	priority  fieldlink.Priority
	expiresAt time.Duration
}

// recordForward reports whether received differs from the recent forwards. A pair of
// gateways delivers each datagram between peers twice, which would double it at every hop.
func (f *forwarding) recordForward(received []byte) (isNew bool) {
	checksum := crc32.ChecksumIEEE(received)
	if slices.Contains(f.recentChecksums[:], checksum) {
		return false
	}
	copy(f.recentChecksums[1:], f.recentChecksums[:])
	f.recentChecksums[0] = checksum
	return true
}

// handleForward queues the datagram in the payload of a forward. A replica's goes to a controller, and a peer's to a
// replica. With more than fieldlink.MaxNearDetours detours, a peer's own datagram also goes on through one other peer.
func (c *Controller) handleForward(now time.Duration, sender fieldlink.Address, payload []byte) error {
	hopCount, data := fieldlink.SplitHopCount(payload)
	from, to, ok := fieldlink.ParseHeader(data)
	if !ok || from.IsReplica() != sender.IsReplica() || from.IsReplica() == to.IsReplica() {
		return fieldlink.ErrMisaddressed
	}
	if to.IsReplica() {
		c.forwardToReplica(now, to, data, hopCount+1)
		if schedule := &c.uplink.schedule; from == sender && schedule.DetourCount > fieldlink.MaxNearDetours {
			c.extendDetour(now, sender, data)
		}
		return nil
	}
	c.queueForward(now, fieldlink.BuildEnvelope(c.storage.address, to, data), data)
	if f := &c.forwarding; !slices.Contains(f.receivers, to) {
		f.receivers = append(f.receivers, to)
		f.receivers = f.receivers[max(0, len(f.receivers)-maxForwardReceivers):]
	}
	return nil
}

// forwardToReplica queues data, for which this controller is hop number hopCount, on the route or else on the uplink.
// Routes can form a loop while they change, which the count ends.
func (c *Controller) forwardToReplica(now time.Duration, replica fieldlink.Address, data []byte, hopCount int) {
	route := c.uplink.schedule.Route
	if !route.IsSet() {
		c.queueForward(now, fieldlink.BuildEnvelope(c.storage.address, replica, data), data)
		return
	}
	forward, hasLink := c.endpoint.SealForward(route.NextHop, fieldlink.PrefixHopCount(hopCount, data))
	if hasLink && hopCount+int(route.HopCount) <= fieldlink.MaxRouteHops {
		c.queueForward(now, forward, data)
	} else {
		c.counters.add(forwardsDropped)
	}
}

// forwardReply queues data, the content of envelope, if one of forwarding.receivers
// sends it through this controller to a replica. It reports whether it did.
func (c *Controller) forwardReply(now time.Duration, envelope, data []byte) bool {
	sender, via, _ := fieldlink.ParseHeader(envelope)
	from, to, ok := fieldlink.ParseHeader(data)
	index := slices.Index(c.forwarding.receivers, from)
	if !ok || !to.IsReplica() || index < 0 || sender != from || via != c.storage.address {
		return false
	}
	c.forwarding.receivers = slices.Delete(c.forwarding.receivers, index, index+1)
	c.forwardToReplica(now, to, data, 1)
	return true
}

// extendDetour queues a forward of the datagram of origin to a peer on the far side of this switch.
func (c *Controller) extendDetour(now time.Duration, origin fieldlink.Address, data []byte) {
	for side := range c.isolation.sides {
		peers := c.isolation.sides[side].peers
		if len(peers) == 0 || slices.ContainsFunc(peers, func(p peer) bool { return p.address == origin }) {
			continue
		}
		via := peers[c.random.Uint64()%uint64(len(peers))].address
		if forward, hasLink := c.endpoint.SealForward(via, data); hasLink {
			c.queueForward(now, forward, data)
		}
	}
}

// queueForward queues datagram with the priority of content, which it carries.
func (c *Controller) queueForward(now time.Duration, datagram fieldlink.Datagram, content []byte) {
	f, queued := &c.forwarding, queuedForward{datagram, fieldlink.PeekPriority(content), now + maxForwardDelay}
	if queued.priority == fieldlink.PriorityUrgent {
		queued.expiresAt = now + maxUrgentForwardDelay
	}
	index := len(f.queue)
	for index > 0 && f.queue[index-1].priority < queued.priority {
		index--
	}
	if f.queue = slices.Insert(f.queue, index, queued); len(f.queue) > maxQueuedForwards {
		f.queue = f.queue[:maxQueuedForwards]
		c.counters.add(forwardsDropped)
	}
}

func (c *Controller) getForwardDeadline() time.Duration {
	if len(c.forwarding.queue) == 0 {
		return Never
	}
	return c.linkIdleAt - c.pacing.RadioBacklog
}

// sendForwards sends the queued datagrams while the radio has room.
func (c *Controller) sendForwards(now time.Duration) {
	f := &c.forwarding
	for ; now >= c.getForwardDeadline(); f.queue = f.queue[1:] {
		if queued := f.queue[0]; now <= queued.expiresAt {
			c.transmit(now, queued.datagram)
			c.counters.add(datagramsForwarded)
		} else {
			c.counters.add(forwardsDropped)
		}
	}
	if len(f.queue) == 0 {
		f.queue = nil
	}
}
