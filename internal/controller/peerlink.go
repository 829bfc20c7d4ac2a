package controller

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	// A live side offers its reading to each peer after this delay plus as much
	// jitter, up to maxGreetings times. If no echo comes, evidence from that peer
	// takes one more round trip.
	greetingDelay = 300 * time.Millisecond
	maxGreetings  = 6
	// Requests for evidence back off only after this long, which is the time
	// limit for isolation.
	eagerRequestWindow = 3 * time.Second
	// A peer counts as silent after silentPeerRequestCount unanswered requests for evidence.
	silentPeerRequestCount = 3
)

// peerSchedule times the reports to one peer.
type peerSchedule struct {
	dueAt time.Duration
	// copiesLeft reports are sent whether or not this controller needs a reply.
	copiesLeft int
	sentCount  int
	sendAfter  time.Duration
}

// schedulePeerReports starts the exchange for the side's present voltage.
func (c *Controller) schedulePeerReports(now time.Duration, side int) {
	peers := c.isolation.sides[side].peers
	for i := range peers {
		schedule := peerSchedule{dueAt: now, copiesLeft: c.pacing.PeerCopies}
		if c.sensor.Event.Live[side] {
			schedule = peerSchedule{dueAt: now + c.drawDelay(greetingDelay, 2*greetingDelay)}
		} else if c.isolation.sides[side].own.countExcessEntries() < 0 {
			// This report only tells the peers to stop asking, so it can wait
			// behind those about the other side.
			schedule = peerSchedule{dueAt: now + c.sensor.senseTime + time.Millisecond, copiesLeft: 1}
		}
		peers[i].schedule = schedule
		c.isolation.deadline = min(c.isolation.deadline, schedule.dueAt)
	}
}

func (c *Controller) schedulePeerReply(now time.Duration, p *peer) {
	s := &p.schedule
	s.dueAt, s.copiesLeft = min(s.dueAt, max(now, s.sendAfter)), max(s.copiesLeft, 1)
	c.isolation.deadline = min(c.isolation.deadline, s.dueAt)
}

// needsReply reports whether the controller lacks the peer's echo or evidence and has a use for it.
func (c *Controller) needsReply(now time.Duration, side int, p *peer) bool {
	if c.sensor.Event.Live[side] {
		return !p.isEchoing
	}
	switch {
	case c.hasEvidence(side, p):
		return c.needsLockout(now, side, p)
	case c.isRelay(side):
		return now-c.sensor.events[c.sensor.findLoss(side)].Time <= authorityWindow
	}
	return c.hasAuthority(now, side) && c.sumEvidence(side).mayBeFaulted()
}

// sendPeerReports sends the due reports, longest due first, while the radio has room.
func (c *Controller) sendPeerReports(now time.Duration) {
	for now >= c.isolation.deadline {
		side, p := c.findEarliestPeer()
		if p == nil {
			c.isolation.deadline = Never
			return
		}
		c.isolation.deadline = max(p.schedule.dueAt, c.linkIdleAt-c.pacing.RadioBacklog)
		if now >= c.isolation.deadline {
			c.sendPeerReport(now, side, p)
		}
	}
}

func (c *Controller) findEarliestPeer() (side int, earliest *peer) {
	dueAt := Never
	for s := range c.isolation.sides {
		peers := c.isolation.sides[s].peers
		for i := range peers {
			if peers[i].schedule.dueAt < dueAt {
				side, earliest, dueAt = s, &peers[i], peers[i].schedule.dueAt
			}
		}
	}
	return side, earliest
}

func (c *Controller) sendPeerReport(now time.Duration, side int, p *peer) {
	s, lossIndex := &p.schedule, c.sensor.findLoss(side)
	report := &fieldlink.PeerReport{
		Boot:           c.boot,
		Reading:        c.sensor.Number,
		Segment:        c.isolation.sides[side].segment,
		Dead:           lossIndex >= 0,
		ReplyRequested: c.needsReply(now, side, p),
		EchoBoot:       p.boot,
		EchoReading:    p.reading,
	}
	s.dueAt = Never
	if s.copiesLeft == 0 && !report.ReplyRequested {
		return
	}
	if own := c.isolation.sides[side].own; report.Dead {
		report.DeadFor, report.PassageIn, report.PassageBalance = now-c.sensor.events[lossIndex].Time, own.isIn, int8(own.balance)
		report.UndirectedCount, report.IsPartial = uint8(own.undirectedCount), own.isPartial
		report.IsLockedOut = c.announcesLockout(side)
	}
	datagram, hasLink := c.endpoint.SealPeerReport(p.address, report)
	if !hasLink {
		return
	}
	c.transmit(now, datagram)
	c.counters.add(peerReportsSent)
	s.copiesLeft, s.sendAfter = max(s.copiesLeft-1, 0), now+c.pacing.ReplyGap
	s.sentCount++
	switch {
	case s.copiesLeft > 0:
		s.dueAt = now + c.pacing.CopyGap
	case !report.ReplyRequested:
	case c.needsLockout(now, side, p):
		s.dueAt = now + lockoutRequestInterval
	case report.Dead && report.DeadFor < eagerRequestWindow:
		if s.dueAt = now + max(c.pacing.PeerRetry, report.DeadFor/8); s.sentCount > silentPeerRequestCount {
			c.expediteRetry(now)
		}
	case report.Dead:
		s.dueAt = now + report.DeadFor/2
	case s.sentCount < maxGreetings:
		s.dueAt = now + greetingDelay<<s.sentCount
	}
}
