package controller

import (
	"math"
	"math/bits"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
)

const (
	// After this many unanswered statuses, the leader's list of reachable
	// replicas is presumed out of date and every replica gets a turn.
	unansweredBeforeAllReplicas = 4
	// After this many, the supervisor or the collector is down, and heartbeat
	// retries drop to one a period so that they do not fill the collector.
	unansweredBeforeRestraint = 9
	maxReportCopies           = 8
	maxRoundTripScale         = 10
	minHeartbeat              = 100 * time.Millisecond
)

// uplink schedules the statuses that go to the replicas.
type uplink struct {
	leader    int
	cursor    int // the replica that got the last scheduled status
	reachable uint32
	roundTrip time.Duration
	// reportCopies is the leader's Downlink.report_copies.
	reportCopies int
	unanswered   int // statuses sent since the last acknowledgement

	heartbeatAt      time.Duration
	heartbeatRetryAt time.Duration
	heartbeatRetries int // sent in this period

	// sagTimes holds the times of the latest sags, newest first.
	sagTimes     [sagBurstCount]time.Duration
	eventReading uint64 // the reading of the newest unacknowledged event, or 0
	sagReading   uint64
	eventAt      time.Duration
	copiesLeft   int
	retryWait    time.Duration

	replyTo    uint32 // bit i: replica i is owed a reply
	replyAfter time.Duration
	// commandReplyAfter is when a repeat of the current command is next answered.
	commandReplyAfter time.Duration
	// recoveryPolls holds the stamp of each recovering replica that is owed a reply.
	recoveryPolls map[int]clockEcho
	// sampleAfter keeps status timestamps strictly increasing.
	sampleAfter time.Duration
}

func (c *Controller) startUplink(now time.Duration) {
	first := int(c.random.Uint64() % uint64(c.replicaCount))
	c.uplink = uplink{
		leader:           first,
		cursor:           first,
		heartbeatAt:      now + c.pacing.BootJitter + c.drawDelay(0, c.getHeartbeat()),
		heartbeatRetryAt: now + c.drawDelay(0, c.pacing.BootJitter),
		eventAt:          Never,
		sampleAfter:      now + time.Millisecond,
	}
}

func (c *Controller) getHeartbeat() time.Duration {
	if ms := c.durable.grant.GetHeartbeatMs(); ms != 0 {
		return max(time.Duration(ms)*time.Millisecond, minHeartbeat)
	}
	return c.pacing.Heartbeat
}

func (c *Controller) scaleByRoundTrip(d time.Duration) time.Duration {
	scale := float64(c.uplink.roundTrip) / float64(c.pacing.RoundTrip)
	return time.Duration(float64(d) * min(max(scale, 1), maxRoundTripScale))
}

// followLeader takes the routing hints of the leader's newest Downlink.
func (u *uplink) followLeader(replica int, m *fieldpb.Downlink) {
	u.leader, u.reachable = replica, m.ReachableReplicas
	if m.RoundTripMs != 0 {
		u.roundTrip, u.reportCopies = time.Duration(m.RoundTripMs)*time.Millisecond, int(min(m.ReportCopies, maxReportCopies))
	}
	if m.AcknowledgedReading != 0 {
		u.unanswered, u.heartbeatRetryAt = 0, Never
	}
}

func (u *uplink) acknowledge(reading uint64) {
	if reading >= u.sagReading {
		u.sagReading = 0
	}
	if reading >= u.eventReading {
		u.eventReading, u.eventAt, u.copiesLeft = 0, Never, 0
	}
}

// queueRecoveryReply answers a recovering replica. The reply echoes that
// replica's own stamp, which proves it fresh, and nothing else changes.
func (c *Controller) queueRecoveryReply(now time.Duration, replica int, m *fieldpb.Downlink) {
	if c.uplink.recoveryPolls == nil {
		c.uplink.recoveryPolls = map[int]clockEcho{}
	}
	var echo clockEcho
	echo.observeStamp(now, m.Clock, m.StampMs)
	c.uplink.recoveryPolls[replica] = echo
	c.uplink.replyTo |= 1 << replica
}

func (c *Controller) getUplinkDeadline() time.Duration {
	u := &c.uplink
	deadline := min(u.heartbeatAt, u.heartbeatRetryAt, u.eventAt)
	if u.replyTo != 0 {
		deadline = min(deadline, u.replyAfter)
	}
	return max(deadline, u.sampleAfter)
}

// sendStatuses samples one status and sends it to every replica that is due one.
func (c *Controller) sendStatuses(now time.Duration) {
	u := &c.uplink
	if now < c.getUplinkDeadline() {
		return
	}
	var replyTo, scheduledTo uint32
	if u.replyTo != 0 && now >= u.replyAfter {
		replyTo, u.replyTo, u.replyAfter = u.replyTo, 0, now+c.pacing.ReplyGap
	}
	isEvent, isHeartbeat := c.advanceEventTimer(now), c.advanceHeartbeatTimers(now)
	if isEvent || isHeartbeat {
		scheduledTo = 1 << c.chooseReplica()
	}
	u.sampleAfter = now - (now-c.bootTime)%time.Millisecond + time.Millisecond
	for targets := replyTo | scheduledTo; targets != 0; targets &= targets - 1 {
		replica := bits.TrailingZeros32(targets)
		echo, isRecovery := u.recoveryPolls[replica]
		if isRecovery {
			delete(u.recoveryPolls, replica)
		} else {
			echo = c.echo
		}
		status := c.sampleStatus(now, &echo)
		isReply := scheduledTo&(1<<replica) == 0
		status.Flags |= selectFlag(isReply, fieldpb.Flag_FLAG_REPLY) | selectFlag(isReply && c.storage.saveAt == Never, fieldpb.Flag_FLAG_WITNESS_SAVED)
		c.transmit(now, c.endpoint.SealStatus(fieldlink.ReplicaAddress(replica), &status))
		c.counters.add(statusesSent)
	}
}

// advanceHeartbeatTimers reports whether a heartbeat or its retry is due.
func (c *Controller) advanceHeartbeatTimers(now time.Duration) bool {
	u := &c.uplink
	switch {
	case now >= u.heartbeatAt:
		// Whole periods are skipped after a pause, which keeps the random phase.
		period := c.getHeartbeat()
		u.heartbeatAt += ((now-u.heartbeatAt)/period + 1) * period
		u.heartbeatRetries = 0
	case now >= u.heartbeatRetryAt:
		u.heartbeatRetries++
		c.counters.add(heartbeatRetries)
	default:
		return false
	}
	limit := c.pacing.HeartbeatRetries
	if u.unanswered >= unansweredBeforeRestraint {
		limit = min(limit, 1)
	}
	u.heartbeatRetryAt = Never
	if u.heartbeatRetries < limit {
		u.heartbeatRetryAt = now + c.scaleByRoundTrip(c.pacing.HeartbeatTimeout)
	}
	return true
}

// chooseReplica returns the leader first, and then the others in turn. Each
// relays what it gets, so a failover needs no redirect.
func (c *Controller) chooseReplica() int {
	u := &c.uplink
	u.unanswered++
	if u.unanswered == 1 {
		u.cursor = u.leader
		return u.cursor
	}
	eligible := u.reachable | 1<<u.leader
	if u.reachable == 0 || u.unanswered > unansweredBeforeAllReplicas {
		eligible = math.MaxUint32
	}
	for {
		u.cursor = (u.cursor + 1) % c.replicaCount
		if eligible&(1<<u.cursor) != 0 {
			return u.cursor
		}
	}
}

func (c *Controller) sampleStatus(now time.Duration, echo *clockEcho) fieldpb.Status {
	s := &c.sensor
	echoMs := echo.getBoundMs(now)
	status := fieldpb.Status{
		Boot:    c.boot,
		TimeMs:  toMilliseconds(now - c.bootTime),
		Reading: s.Number,
		Flags: s.getFlags() |
			c.getPeerFlags(now, fromSide, fieldpb.Flag_FLAG_FROM_PEERS_MAY_OPEN, fieldpb.Flag_FLAG_FROM_PEER_UNHEARD) |
			c.getPeerFlags(now, toSide, fieldpb.Flag_FLAG_TO_PEERS_MAY_OPEN, fieldpb.Flag_FLAG_TO_PEER_UNHEARD) |
			selectFlag(c.actuator.isBusy(), fieldpb.Flag_FLAG_MOVING) |
			selectFlag(c.uplink.eventReading != 0, fieldpb.Flag_FLAG_EVENT) |
			selectFlag(c.uplink.sagReading != 0, fieldpb.Flag_FLAG_SAG),
		Clock:        echo.clock,
		EchoMs:       echoMs,
		ContactMs:    uint32(min(echoMs-echo.newestMs, math.MaxUint32)),
		Epoch:        c.durable.epoch,
		Result:       c.actuator.result,
		WitnessTerm:  c.durable.witnessTerm,
		WitnessIndex: c.durable.witnessIndex,
		GrantVersion: c.inhibit.effectiveVersion,
		CurrentA:     uint32(max(s.CurrentA, 0) + 0.5),
	}
	s.describeOutage(now, &status)
	s.describeLivePassage(now, &status)
	return status
}
