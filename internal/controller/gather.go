package controller

import (
	"hash/crc32"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// The controllers of a feeder form a tree of peer links, which their grants describe. Reports travel up the
// tree and join, and the root sends them as one bundle. The leader's bundle is flooded over the tree from any member.

const (
	// A controller reports hopTime before its parent, so that both reports are ready together.
	hopTime = 45 * time.Millisecond
	// Evidence and results wait at most evidenceTimeout at each hop.
	evidenceTimeout = 15 * time.Millisecond
)

// gathering holds the reports that wait for the next bundle.
type gathering struct {
	reports   [][]byte
	byteCount int
	replica   fieldlink.Address
	// contributors holds the children that have added reports, and this controller if it has.
	contributors []fieldlink.Address
	dueAt        time.Duration
	// sentAt is when the last bundle left. Reports that miss it by less than fieldlink.GatherTimeout go straight to the replica.
	sentAt time.Duration
	// copies holds the transmissions to peers, ascending by time. Each hop has two, further apart than a burst of losses lasts.
	copies []scheduledCopy
	// checksums identifies the latest bundles that have arrived.
	checksums [8]uint32
	// clockOffset is the best lower bound on the leader's clock, which has the ID clock, less this one.
	clock       uint32
	clockOffset time.Duration
}

type scheduledCopy struct {
	fieldlink.Datagram
	dueAt time.Duration
}

func (g *gathering) getDeadline() time.Duration {
	if len(g.copies) == 0 {
		return g.dueAt
	}
	return min(g.dueAt, g.copies[0].dueAt)
}

// drawTreeDelay returns a duration from low to high that the whole tree shares, less the time that a report takes to the root.
func (c *Controller) drawTreeDelay(low, high time.Duration) time.Duration {
	tree := c.durable.grant.GetTree()
	return low + time.Duration(float64(tree.GetRoot()*2654435761)/(1<<32)*float64(high-low)) - time.Duration(tree.GetDepth())*hopTime
}

// drawDeferral returns the delay of a report that no restoration needs.
func (c *Controller) drawDeferral(low, high time.Duration) time.Duration {
	if !fieldlink.IsGathered(fieldlink.GatherDeferred) || c.durable.grant.GetTree() == nil {
		return c.drawDelay(low, high)
	}
	return max(0, c.drawTreeDelay(low, high))
}

// alignHeartbeat gives the heartbeats of a tree one phase on the leader's clock.
func (c *Controller) alignHeartbeat(now time.Duration, m *fieldlink.Downlink) {
	g, u := &c.gathering, &c.uplink
	if !fieldlink.IsGathered(fieldlink.GatherHeartbeats) || c.durable.grant.GetTree() == nil {
		return
	}
	if m.Clock != g.clock || m.Stamp-now > g.clockOffset {
		g.clock, g.clockOffset = m.Clock, m.Stamp-now
	}
	period := u.schedule.Heartbeat
	u.heartbeatAt = now + ((c.drawTreeDelay(0, period)-now-g.clockOffset)%period+period)%period
}

// getGatherTimeout returns how long a report that is no reply waits for others, or false if it takes the controller's own uplink.
func (c *Controller) getGatherTimeout(report *fieldlink.Report, replica int) (time.Duration, bool) {
	switch {
	case c.durable.grant.GetTree() == nil || replica != c.uplink.leader || c.uplink.unansweredCount > 2 || report.Flags.Has(fieldlink.FlagReply|fieldlink.GroupIdentity):
		return 0, false
	case !report.Flags.Has(changeGroups):
		return fieldlink.GatherTimeout, fieldlink.IsGathered(fieldlink.GatherHeartbeats)
	case c.changes.urgency == urgencyRoutine:
		return fieldlink.GatherTimeout, fieldlink.IsGathered(fieldlink.GatherDeferred | fieldlink.GatherHeartbeats)
	}
	return evidenceTimeout, fieldlink.IsGathered(fieldlink.GatherEvidence) && c.changes.sentCount == 1
}

// gatherReports adds the reports of contributor to the next bundle, which leaves after timeout or once it is complete.
func (c *Controller) gatherReports(now, timeout time.Duration, contributor, replica fieldlink.Address, reports ...[]byte) {
	g := &c.gathering
	for _, report := range reports {
		if g.replica != replica || g.byteCount+len(report) > fieldlink.MaxBundleBytes {
			c.sendBundle(now, false)
		}
		if flags, _, _ := fieldlink.PeekReport(fieldlink.PeekPayload(report)); fieldlink.IsGathered(fieldlink.GatherEvidence) && flags.Has(changeGroups) {
			timeout = evidenceTimeout
		}
		g.reports, g.byteCount, g.replica = append(g.reports, report), g.byteCount+len(report), replica
	}
	if contributor != c.storage.address && now-g.sentAt < timeout && len(g.contributors) == 0 {
		c.sendBundle(now, false)
		return
	}
	if g.dueAt = min(g.dueAt, now+timeout); !slices.Contains(g.contributors, contributor) {
		g.contributors = append(g.contributors, contributor)
	}
	if len(g.contributors) > len(c.durable.grant.GetTree().GetChildren()) {
		g.dueAt = now
	}
}

// sendBundle queues the gathered reports for the parent, or else for the replica.
func (c *Controller) sendBundle(now time.Duration, usesParent bool) {
	g := &c.gathering
	if len(g.reports) == 0 {
		return
	}
	bundle := fieldlink.BuildBundle(c.storage.address, g.replica, g.reports)
	if !usesParent || !c.forwardBundle(now, fieldlink.Address(c.durable.grant.GetTree().GetParent()), bundle.Data) {
		g.addCopy(bundle, now)
	}
	g.reports, g.byteCount = nil, 0
}

func (g *gathering) addCopy(datagram fieldlink.Datagram, dueAt time.Duration) {
	index := len(g.copies)
	for index > 0 && g.copies[index-1].dueAt > dueAt {
		index--
	}
	g.copies = slices.Insert(g.copies, index, scheduledCopy{datagram, dueAt})
}

// forwardBundle queues bundle for a peer, and reports whether there is a link to it.
func (c *Controller) forwardBundle(now time.Duration, to fieldlink.Address, bundle []byte) bool {
	forward, hasLink := c.endpoint.SealForward(to, bundle)
	if hasLink {
		c.gathering.addCopy(forward, now)
		c.gathering.addCopy(forward, now+c.pacing.CopyGap)
	}
	return hasLink
}

// handleBundle takes the bundle in an authenticated forward from sender.
func (c *Controller) handleBundle(now time.Duration, sender fieldlink.Address, bundle []byte) {
	g, checksum := &c.gathering, crc32.ChecksumIEEE(bundle)
	if slices.Contains(g.checksums[:], checksum) {
		return
	}
	copy(g.checksums[1:], g.checksums[:])
	g.checksums[0] = checksum
	from, to, _ := fieldlink.ParseHeader(bundle)
	if to.IsReplica() {
		c.gatherReports(now, fieldlink.GatherTimeout, sender, to, fieldlink.SplitBundle(bundle)...)
		return
	}
	var others [][]byte
	for _, sealed := range fieldlink.SplitBundle(bundle) {
		if _, receiver, _ := fieldlink.ParseHeader(sealed); receiver == c.storage.address {
			c.handleSealedDatagram(now, sealed)
		} else {
			others = append(others, sealed)
		}
	}
	tree := c.durable.grant.GetTree()
	for _, next := range append([]uint32{tree.GetParent()}, tree.GetChildren()...) {
		if next := fieldlink.Address(next); next != sender && len(others) > 0 {
			c.forwardBundle(now, next, fieldlink.BuildBundle(from, next, others).Data)
		}
	}
}

// sendBundles transmits what is due.
func (c *Controller) sendBundles(now time.Duration) {
	g := &c.gathering
	if now >= g.dueAt {
		c.sendBundle(now, true)
		g.contributors, g.dueAt, g.sentAt = nil, Never, now
	}
	for ; len(g.copies) > 0 && g.copies[0].dueAt <= now; g.copies = g.copies[1:] {
		c.transmit(now, g.copies[0].Datagram)
	}
}
