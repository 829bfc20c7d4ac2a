package replica

import (
	"math/bits"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replica/linkscore"
)

const (
	// The leader compares the links at each reviewInterval. A verdict against its own must hold twice in a row.
	reviewInterval = 50 * time.Millisecond
	// followerAllowance is the extra time for a probe's request and result to pass between replicas.
	followerAllowance = 500 * time.Millisecond
	// The leader's link is suspect, for at most maxSuspectTime, once minUnansweredCount datagrams have had no reply.
	minUnansweredCount = 2
	maxSuspectTime     = 3 * time.Second
	// A new leader knows nothing of its link, so up to initialProbeCount probes in its first initialProbeTime have the pace of a suspect one.
	initialProbeCount = 12
	initialProbeTime  = 400 * time.Millisecond
	// silentCount datagrams in a row without a reply are beyond ordinary loss.
	silentCount = 12
	// From maxInputDelay on, replies may be waiting in this replica's own queues, so probes prove nothing.
	maxInputDelay = 50 * time.Millisecond
	// The wait between a replica's handovers doubles from minHandoverWait to maxHandoverWait, and restarts after handoverMemory.
	minHandoverWait = time.Second
	maxHandoverWait = 16 * time.Second
	handoverMemory  = time.Minute
	// A handover takes about as long as handoverCommitCount commits.
	handoverCommitCount = 2
	maxHandoverDelay    = 3 * time.Second
)

// fieldCheck is the leader's judgement of the replicas' links to the field. If
// its own is impaired, it hands the leadership to the replica with the best. So does a leader that is distant from the majority.
type fieldCheck struct {
	prober
	reviewAt time.Duration
	// inactiveAt is the last time at which this replica did not lead.
	inactiveAt time.Duration
	// ownScore is the highest score of this replica's link at the last review.
	ownScore int
	// bestPeer is the replica that gave ownScore.
	bestPeer int
	// unimpairedAt is the time of the last review with no verdict against this replica's link.
	unimpairedAt time.Duration
	// securingAt is the time of the last review at which an answer waited for an entry to be secured, or that entry was new.
	securingAt    time.Duration
	reliedVersion uint64
	// hasRecoveringLink means that, at the last review, a link that counts as impaired had begun to work again.
	hasRecoveringLink bool
	// unansweredCount datagrams have asked for a reply since the last one came. The count reached minUnansweredCount at unansweredSince.
	unansweredCount int
	unansweredSince time.Duration
	handoverWait    time.Duration
	nextHandoverAt  time.Duration
}

// observeRequest notes a datagram that asks for a reply.
func (c *fieldCheck) observeRequest() {
	if c.unansweredCount++; c.unansweredCount <= minUnansweredCount {
		c.unansweredSince = c.now
	}
}

// observeReply takes a reply that came directly from a controller, which proves both directions of the link.
func (c *fieldCheck) observeReply(address uint32, flags fieldlink.Flags, payload []byte) {
	c.unansweredCount = 0
	if flags&fieldlink.AllGroups == fieldlink.AllGroups {
		c.matchReply(address, payload)
	}
}

// isUnansweredFor reports that this replica has asked for replies for that long, too often for chance, and has had none.
func (c *fieldCheck) isUnansweredFor(duration time.Duration) bool {
	return c.unansweredCount >= silentCount && c.now-c.unansweredSince > duration
}

// chooseSender returns the index of the replica that transmits an urgent message on direct, which may be nil.
func (c *fieldCheck) chooseSender(direct *route) int {
	switch {
	case c.ownScore >= linkscore.Suspect:
		return c.bestPeer
	case direct != nil && c.isUnansweredFor(c.getReplyTimeout()) && direct.repliedAt > c.unansweredSince+c.getReplyTimeout() &&
		c.health.getListenerMask()&(1<<direct.lastReceiver) != 0:
		return direct.lastReceiver
	}
	return c.config.Index
}

func (c *fieldCheck) isActive() bool {
	return c.status.Leading && c.config.Count-bits.OnesCount32(c.config.RemovedMask) > 1
}

func (c *fieldCheck) getReplyTimeout() time.Duration { return 2 * c.roundTrip }

func (c *fieldCheck) getPace() probePace {
	overdue := c.now - max(c.unansweredSince+c.getReplyTimeout(), c.inactiveAt)
	isNew := len(c.history) < initialProbeCount && c.now-c.inactiveAt < initialProbeTime
	if isNew || c.ownScore >= linkscore.Suspect || c.hasRecoveringLink || c.unansweredCount >= minUnansweredCount && overdue > 0 && overdue < maxSuspectTime {
		return suspectPace
	}
	return routinePace
}

func (c *fieldCheck) getDeadline() time.Duration {
	switch {
	case len(c.answers.Sequences) > 0:
		return c.now
	case c.isActive():
		return min(c.reviewAt, c.getProbeDeadline(c.getPace()))
	}
	return never
}

func (c *fieldCheck) runChecks() {
	c.sendAnswers()
	if !c.isActive() {
		c.ownScore, c.inactiveAt = 0, c.now
		return
	}
	c.followLeader(c.config.Index, c.status.Term)
	if c.getInputDelay() >= maxInputDelay {
		c.history, c.unansweredCount = nil, 0
	}
	if c.now >= c.reviewAt {
		c.reviewAt = c.now + reviewInterval
		if c.routes.reviewRoutes(); !c.handOverToPeerAhead() {
			c.reviewLinks()
		}
	}
	if c.isActive() && c.now >= c.getProbeDeadline(c.getPace()) {
		c.startProbe()
	}
}

func (c *fieldCheck) reviewLinks() {
	overdueAt := c.now - c.getReplyTimeout()
	if relied := c.supervisor.Committed.GetReliedVersion(); relied > min(c.reliedVersion, c.status.SecuredIndex) {
		c.securingAt, c.reliedVersion = c.now, relied
	}
	c.hasRecoveringLink = false
	for replica := range c.config.Count {
		if replica != c.config.Index {
			c.judgeLink(replica, overdueAt-followerAllowance)
		}
	}
	score, best := c.judgeLink(c.config.Index, overdueAt)
	if min(score, c.ownScore) < linkscore.Impaired {
		c.unimpairedAt = c.now
	}
	if c.unimpairedAt < c.now {
		c.avoidOwnLink(best, overdueAt)
	} else if closer, found := c.health.findCloserReplica(); found && c.getInputDelay() < maxInputDelay {
		c.handOverLeadership(closer, "it is closer to a majority")
	}
	c.ownScore, c.bestPeer = score, best
}

// avoidOwnLink hands the leadership to best, or else to another replica with a better link. Until one can take it,
// best carries the traffic. No query is answered during a handover, so on slow disks it first lets clients see what is being secured.
func (c *fieldCheck) avoidOwnLink(best int, overdueAt time.Duration) {
	if handoverTime := handoverCommitCount * c.status.CommitLatency; c.now >= min(c.securingAt+handoverTime, c.unimpairedAt+2*handoverTime, c.unimpairedAt+maxHandoverDelay) {
		for offset := range c.config.Count {
			peer := (best + offset) % c.config.Count
			if c.isComparable(peer) && c.history.ScoreLink(c.config.Index, peer, overdueAt) >= linkscore.Impaired && c.handOverLeadership(peer, "it reaches the field better") {
				return
			}
		}
	}
	if c.health.getListenerMask()&(1<<best) != 0 {
		c.routes.divertSuspectRoutes(best)
	}
}

// isComparable reports that the link of peer counts in the verdicts on others.
func (c *fieldCheck) isComparable(peer int) bool {
	return c.getFieldMask()&(1<<peer) != 0 && !c.health.peers[peer].GetDiskFull()
}

// judgeLink updates the verdict on the link of replica. It returns its highest score, and the reachable peer that gives it.
func (c *fieldCheck) judgeLink(replica int, overdueAt time.Duration) (highest, best int) {
	recovery := 0
	for peer := range c.config.Count {
		if peer == replica || !c.isComparable(peer) {
			continue
		}
		recovery = max(recovery, c.history.ScoreRecovery(replica, peer, c.now-c.getReplyTimeout()-followerAllowance))
		if score := c.history.ScoreLink(replica, peer, overdueAt); score > highest {
			highest, best = score, peer
		}
	}
	switch impaired := c.health.impairedLinks; {
	case highest >= linkscore.Impaired:
		c.health.setImpairedLinks(impaired | 1<<replica)
	case highest >= linkscore.Suspect:
	case recovery == linkscore.Sound:
		c.health.setImpairedLinks(impaired &^ (1 << replica))
	}
	if recovery >= linkscore.Suspect && c.health.impairedLinks&(1<<replica) != 0 {
		c.hasRecoveringLink = true
	}
	return highest, best
}

func (c *fieldCheck) handOverLeadership(successor int, reason string) (isStarted bool) {
	if c.now < c.nextHandoverAt || !c.node.TransferLeadership(successor) {
		return false
	}
	c.config.Logger.Warn("handing over the leadership", "successor", successor, "reason", reason)
	if c.now-c.nextHandoverAt > handoverMemory {
		c.handoverWait = 0
	}
	c.handoverWait = min(max(2*c.handoverWait, minHandoverWait), maxHandoverWait)
	c.nextHandoverAt = c.now + c.handoverWait
	return true
}
