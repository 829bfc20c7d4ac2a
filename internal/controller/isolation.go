package controller

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	// authorityWindow is how long after a loss of voltage a grant may act on it.
	authorityWindow = time.Minute
	// A close by hand within earlyCloseWindow of a loss of voltage precedes any patrol or repair, so the grant isolates
	// again. The window covers the time limit for isolation with slow switches. A later close is left to the supervisor.
	earlyCloseWindow = 10 * time.Second
	// maxSensingSkew is how much more than sense_ms apart two switches may date one loss of voltage.
	maxSensingSkew = 250 * time.Millisecond
	// grantOpenLifetime exceeds the longest select timeout of a device, which an adapter must fit before the deadline.
	grantOpenLifetime = 2 * time.Second
	// A stored grant may have been revoked, so after a boot it waits for a leader's
	// answer, which carries any newer one. With no leader it applies after grantCheckTimeout,
	// unless the switch may have lost a revocation.
	grantCheckTimeout = 2 * time.Second
)

// isolation locates a fault in an adjacent zone, here called a segment, from the evidence of its
// boundary controllers.
//
// A peer's report is evidence only if it echoes a reading that this controller
// sent after the segment last became live. It was then sampled after that
// moment, so the loss of voltage that it shows is the present one, and a
// delayed or replayed report of an earlier outage cannot pass. Peers exchange
// readings once the segment is live, so the proof costs no round trip at a fault.
type isolation struct {
	// deadline is when the next peer report is due.
	deadline time.Duration
	// waitEnd is when the wait for a lockout or for the leader times out.
	waitEnd time.Duration
	sides   [2]segmentView
	// isGrantUnchecked holds from a boot with a stored grant until a leader answers, or grantCheckTimeout.
	isGrantUnchecked bool
}

// segmentView is what the controller knows about the segment on one side.
type segmentView struct {
	segment    uint32 // 0 without a grant
	mayIsolate bool
	// liveReading is the first reading of this boot and grant that is not older
	// than the segment's latest energization.
	liveReading                   uint64
	hasActed, hasAnnouncedLockout bool
	// isZoneChanged means that a grant has named other peers since the present loss of voltage.
	isZoneChanged bool
	// isAuthorityEnded means that the switch will not open for the present loss of voltage.
	isAuthorityEnded bool
	handover         handover
	// own is this switch's evidence about the present outage.
	own   indication
	peers []peer
}

// peer is another boundary controller of a segment.
type peer struct {
	address fieldlink.Address
	// boot and reading are the peer's newest, which reports to it echo.
	boot    uint32
	reading uint64
	// isEchoing is set once the peer has echoed liveReading or a later one.
	isEchoing bool
	evidence  *evidence
	schedule  peerSchedule
}

// evidence is a peer's view of the segment's loss of voltage.
type evidence struct {
	indication
	// lostBy is the latest local time at which the peer can have lost voltage.
	lostBy      time.Duration
	isLockedOut bool
}

// replacesForeignVersion reports that the grant of m may replace the higher version that the controller or its switch holds.
// The boot and the witness exclude a delayed message, which could otherwise undo a later revocation.
func (c *Controller) replacesForeignVersion(m *fieldlink.Downlink) bool {
	foreign := m.Grant.Replaces
	return foreign.GetBoot() == c.boot && foreign.Version == max(c.durable.grant.GetVersion(), c.sensor.getInhibitVersion()) &&
		m.WitnessIndex >= c.durable.witnessIndex
}

// acceptGrant reports whether the grant of m replaced the stored one.
func (c *Controller) acceptGrant(now time.Duration, m *fieldlink.Downlink) bool {
	grant, isReplacement := m.Grant, c.replacesForeignVersion(m)
	if grant.Version <= c.durable.grant.GetVersion() && !isReplacement {
		return false
	}
	if err := c.endpoint.SetPeers(grant); err != nil {
		c.counters.add(grantsRejected)
		c.logger.Warn("grant rejected", "version", grant.Version, "error", err)
		return false
	}
	if isReplacement {
		c.inhibit = inhibit{foreignVersion: c.sensor.getInhibitVersion()}
	}
	grant.Replaces, c.durable.grant = nil, grant
	c.storage.saveAt = now
	c.resetIsolation(now)
	return true
}

// resetIsolation builds both views from the stored grant.
func (c *Controller) resetIsolation(now time.Duration) {
	c.adoptSenseTime()
	for side, granted := range []*fieldpb.GrantSide{c.durable.grant.GetFrom(), c.durable.grant.GetTo()} {
		view := segmentView{segment: granted.GetSegment(), mayIsolate: granted.GetIsolate()}
		for _, p := range granted.GetPeers() {
			view.peers = append(view.peers, peer{address: fieldlink.Address(p.GetAddress())})
		}
		previous := c.isolation.sides[side]
		c.isolation.sides[side] = view
		c.forgetOutage(side)
		// A switch moved by hand has changed the zone, so its controllers may have lost voltage in different outages.
		hasSamePeers := slices.EqualFunc(previous.peers, view.peers, func(a, b peer) bool { return a.address == b.address })
		c.isolation.sides[side].isZoneChanged = !c.sensor.Event.Live[side] &&
			(previous.isZoneChanged || previous.segment != 0 && view.segment != 0 && !hasSamePeers)
		// The leader that lifts a restriction during an outage may already be closing onto the zone.
		wasRestricted := !previous.mayIsolate && (previous.segment != 0 || c.durable.grant.GetHasStartInterlock())
		c.isolation.sides[side].isAuthorityEnded = !c.sensor.Event.Live[side] &&
			(previous.isAuthorityEnded || wasRestricted)
	}
	for side := range c.isolation.sides {
		c.isolation.sides[side].own = c.computeIndication(side)
		c.schedulePeerReports(now, side)
	}
}

func (c *Controller) forgetOutage(side int) {
	view := &c.isolation.sides[side]
	view.liveReading, view.hasActed, view.isZoneChanged, view.isAuthorityEnded = c.sensor.Number, false, false, false
	view.handover = handover{}
	for i := range view.peers {
		view.peers[i].isEchoing, view.peers[i].evidence = false, nil
	}
}

// observeSegments starts the peer exchange of each side whose voltage or evidence has changed since the previous event.
func (c *Controller) observeSegments(now time.Duration, previous *switchio.Event) {
	event := &c.sensor.Event
	for side, isLive := range event.Live {
		view, own := &c.isolation.sides[side], c.computeIndication(side)
		hasClosed := event.Closed && !previous.Closed
		if hasClosed && !c.durable.grant.GetHasStartInterlock() {
			view.hasActed, view.isAuthorityEnded = false, false
		}
		// An open switch has asked for no evidence, so a close starts the exchange of a dead side again.
		if isLive == previous.Live[side] && own == view.own && (isLive || !hasClosed) {
			continue
		}
		if view.own = own; isLive {
			c.forgetOutage(side)
		}
		c.schedulePeerReports(now, side)
	}
}

func (c *Controller) handlePeerReport(now time.Duration, from fieldlink.Address, report *fieldlink.PeerReport) {
	c.endUnneededAuthority(now)
	for side := range c.isolation.sides {
		view := &c.isolation.sides[side]
		for i := range view.peers {
			if view.segment == report.Segment && view.peers[i].address == from {
				c.observePeer(now, side, &view.peers[i], report)
				c.relayEvidence(now, 1-side)
				c.promoteLossReport(now)
			}
		}
	}
}

// relayEvidence reports a change of the evidence that a switch with no indicator passes on to side.
func (c *Controller) relayEvidence(now time.Duration, side int) {
	if !c.isRelay(side) {
		return
	}
	view, own := &c.isolation.sides[side], c.computeIndication(side)
	if own != view.own && !own.isPartial {
		view.own = own
		c.schedulePeerReports(now, side)
	}
}

func (c *Controller) observePeer(now time.Duration, side int, p *peer, report *fieldlink.PeerReport) {
	// A reading that the peer sent while live is not echoed from a dead side: if
	// this switch has yet to sense the return of voltage, the echo would vouch
	// for evidence of the previous outage.
	if (report.Dead || c.sensor.Event.Live[side]) && (report.Boot != p.boot || report.Reading > p.reading) {
		p.boot, p.reading = report.Boot, report.Reading
	}
	isFresh := report.EchoBoot == c.boot && report.EchoReading >= c.isolation.sides[side].liveReading
	p.isEchoing = p.isEchoing || isFresh
	switch {
	case !report.Dead || report.IsPartial:
	case !isFresh:
		c.counters.add(peerReportsStale)
	default:
		deadFor := min(report.DeadFor, 2*authorityWindow)
		p.evidence = &evidence{
			indication: indication{
				isIn: report.PassageIn, balance: int(report.PassageBalance),
				undirectedCount: int(report.UndirectedCount),
			},
			lostBy: now - deadFor + fieldlink.GetMaxDrift(deadFor), isLockedOut: report.IsLockedOut,
		}
		if !report.ReplyRequested {
			p.schedule.copiesLeft = 0
		}
	}
	if report.ReplyRequested && !c.isolation.sides[side].own.isPartial {
		c.schedulePeerReply(now, p)
	}
}

func (c *Controller) getGrantCheckDeadline() time.Duration {
	if !c.isolation.isGrantUnchecked || c.sensor.isInhibitUnknown() {
		return Never
	}
	return c.bootTime + grantCheckTimeout
}

// hasAuthority reports whether the grant lets the controller open for the
// side's present loss of voltage. Any command or move since the loss ends it. A close by hand within earlyCloseWindow renews it.
func (c *Controller) hasAuthority(now time.Duration, side int) bool {
	view, s := &c.isolation.sides[side], &c.sensor
	lossIndex, moveIndex := s.findLoss(side), s.findMove()
	if lossIndex < 0 || !view.mayIsolate || c.isInhibited() || view.hasActed || view.isZoneChanged ||
		view.isAuthorityEnded || !s.Event.Closed {
		return false
	}
	loss := &s.events[lossIndex]
	start := loss
	if moveIndex >= lossIndex {
		switch move := &s.events[moveIndex]; {
		case move.Cause == switchio.CauseManual && move.Time-loss.Time < earlyCloseWindow:
			start = move
		case move.Time-loss.Time >= switchio.LateSensingWindow:
			return false
		}
	}
	isCommanded := c.durable.commandCabinet == s.Cabinet && c.durable.commandSequence >= start.Sequence
	return !isCommanded && now-loss.Time <= authorityWindow
}

// hasEvidence reports whether the peer has reported the side's present outage.
func (c *Controller) hasEvidence(side int, p *peer) bool {
	s := &c.sensor
	lossIndex := s.findLoss(side)
	return p.evidence != nil && lossIndex >= 0 && p.evidence.lostBy >= s.events[lossIndex].Time-s.senseTime-maxSensingSkew
}

// canOpenAlone reports that the grant has been checked, and that the switch is dead and free to move.
func (c *Controller) canOpenAlone() bool {
	return !c.isolation.isGrantUnchecked && c.sensor.isDead() && !c.sensor.Local && !c.sensor.Moving && !c.actuator.isBusy()
}

// isolateIfFaulted opens the switch once fault current is known to have entered
// an adjacent segment and left it through no boundary switch.
func (c *Controller) isolateIfFaulted(now time.Duration) {
	if now >= c.getGrantCheckDeadline() {
		c.isolation.isGrantUnchecked = false
	}
	c.endUnneededAuthority(now)
	if c.relayLockout(now); !c.canOpenAlone() {
		return
	}
	for side := range c.isolation.sides {
		switch {
		case !c.hasAuthority(now, side) || !c.sumEvidence(side).isFaulted() || c.awaitsLockout(now, side):
		case now < c.getEarliestOpenTime(side):
			c.isolation.waitEnd = min(c.isolation.waitEnd, c.getEarliestOpenTime(side))
		default:
			c.isolation.sides[side].hasActed = true
			c.counters.add(grantOpens)
			c.logger.Debug("isolating under grant", "segment", c.isolation.sides[side].segment)
			c.actuate(&switchio.Request{OnlyIfDead: true, Deadline: now + grantOpenLifetime, Cause: switchio.CauseGrant})
			return
		}
	}
}
