package controller

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

const (
	// After this many unanswered reports, the leader's list of reachable
	// replicas is presumed out of date and every replica gets a turn.
	unansweredBeforeAllReplicas = 4
	// One in fullReportInterval unanswered reports is full, for a leader that lacks the base and cannot say so.
	fullReportInterval = 7
	minRoundTrip       = 50 * time.Millisecond
)

// uplink schedules the reports that go to the replicas.
type uplink struct {
	leader   int
	cursor   int // the replica that got the last report that needs an answer
	schedule fieldlink.Schedule
	// echo is the leader's newest stamp, and probed that of the last packet pair.
	echo, probed receivedStamp
	// lastHop delivered that stamp first.
	lastHop fieldlink.Address
	// lastForwarder delivered the last envelope with a replica's message. It is a replica's address until then.
	lastForwarder fieldlink.Address
	// A heartbeat before quietUntil is skipped.
	quietUntil time.Duration
	// unansweredCount reports have needed an answer in vain. The first had the time askedAt and the sequence askedSequence.
	unansweredCount int
	askedAt         time.Duration
	askedSequence   uint64
	heartbeatAt     time.Duration
	hasSagged       bool
	// sagRepeatCount is the number of reports that have yet to carry fieldlink.FlagEarlierSag.
	sagRepeatCount int
	// probeGap goes into the next report, unless it is 0.
	probeGap time.Duration

	// The leader's message with the stamp asked is owed a reply at replyAt, which is Never once it has one.
	asked            receivedStamp
	replyAt          time.Duration
	replyUsesDetours bool
	// replyAfter limits the rate of replies. A repeat of the current command gets none before commandReplyAfter.
	replyAfter, commandReplyAfter time.Duration
	// leaderlessPolls holds the last poll of each replica that has polled with no term, and is owed a reply.
	leaderlessPolls map[int]leaderlessPoll
	// sampleAfter keeps status timestamps strictly increasing.
	sampleAfter time.Duration
}

// leaderlessPoll is a poll with no term, or any message in an older key generation.
type leaderlessPoll struct {
	asked       receivedStamp
	usesDetours bool
}

func (c *Controller) startUplink(now time.Duration) {
	first := int(c.random.Uint64() % uint64(c.replicaCount))
	c.changes = changeReport{dueAt: now + c.drawDelay(0, c.pacing.BootJitter)}
	c.uplink = uplink{
		leader:      first,
		cursor:      first,
		schedule:    fieldlink.Schedule{Heartbeat: c.pacing.Heartbeat, RoundTrip: c.pacing.RoundTrip},
		heartbeatAt: now + c.pacing.BootJitter + c.drawDelay(0, c.pacing.Heartbeat),
		replyAt:     Never,
		sampleAfter: now + time.Millisecond,
	}
}

// followLeader takes the stamp, the schedule and the acknowledgement of m, unless a newer message has arrived.
// It reports whether m acknowledges a status of this boot.
func (c *Controller) followLeader(now time.Duration, replica int, m *fieldlink.Downlink) bool {
	u := &c.uplink
	if m.Clock == u.echo.clock && m.Stamp < u.echo.stamp {
		return false
	}
	if m.Clock != u.echo.clock || m.Stamp > u.echo.stamp {
		u.leader, u.echo = replica, newReceivedStamp(now, m)
	}
	c.replicaCount = max(c.replicaCount, replica+1, bits.Len32(m.Schedule.ReachableReplicas)) // The group may grow.
	if period := m.Schedule.Heartbeat; period != 0 {
		if period != u.schedule.Heartbeat {
			u.heartbeatAt = now + c.drawDelay(time.Millisecond, period)
		}
		u.schedule = m.Schedule
		u.schedule.RoundTrip = max(u.schedule.RoundTrip, minRoundTrip)
	}
	if !c.history.acknowledge(m) {
		return false
	}
	if c.history.acknowledgedTime >= u.askedAt && c.history.acknowledgedSequence >= u.askedSequence {
		u.unansweredCount = 0
	}
	c.endChangeReport()
	return true
}

// observeProbe has the gap of a packet pair reported, if its first message has arrived. A repeated probe measures nothing.
func (u *uplink) observeProbe(now time.Duration, m *fieldlink.Downlink) {
	if m.Clock == u.probed.clock && m.Stamp <= u.probed.stamp {
		return
	}
	if u.probed = newReceivedStamp(now, m); m.Clock == u.echo.clock && m.Stamp == u.echo.stamp {
		u.probeGap, u.replyAt = max(now-u.echo.receivedAt, time.Microsecond), min(u.replyAt, max(now, u.replyAfter))
	}
}

// queueLeaderlessReply answers poll with a status that echoes poll.asked. Nothing else changes.
func (c *Controller) queueLeaderlessReply(replica int, poll leaderlessPoll) {
	if c.uplink.leaderlessPolls == nil {
		c.uplink.leaderlessPolls = map[int]leaderlessPoll{}
	}
	c.uplink.leaderlessPolls[replica] = poll
}

func (c *Controller) getUplinkDeadline() time.Duration {
	u := &c.uplink
	deadline := min(u.heartbeatAt, c.changes.getDeadline(), c.getCopyDeadline(), u.replyAt)
	if len(u.leaderlessPolls) > 0 {
		deadline = min(deadline, u.replyAfter)
	}
	return max(deadline, u.sampleAfter)
}

// maxSagRepeatCount is the number of reports that repeat a sag. Nothing acknowledges one, and at a breaker with no
// indicator it is the only sign of a blown fuse.
const maxSagRepeatCount = 2

// takeSagFlag returns the flag of a sag for the next report, which has status. Only a switch that carries load
// repeats it.
func (u *uplink) takeSagFlag(status *fieldlink.Status) fieldlink.Flags {
	switch {
	case u.hasSagged:
		u.hasSagged, u.sagRepeatCount = false, maxSagRepeatCount
		return fieldlink.FlagSag
	case u.sagRepeatCount > 0 && status.Closed && status.Live == [2]bool{true, true}:
		u.sagRepeatCount--
		return fieldlink.FlagEarlierSag
	}
	u.sagRepeatCount = 0
	return 0
}

// sendReport sends at most one report, so that no two share a timestamp.
func (c *Controller) sendReport(now time.Duration) {
	u := &c.uplink
	if now < c.getUplinkDeadline() {
		return
	}
	u.sampleAfter = now.Truncate(time.Millisecond) + time.Millisecond
	var (
		report               fieldlink.Report
		replica, detourCount int
		poll                 leaderlessPoll
	)
	switch isChange, isHeartbeat := c.advanceChangeTimer(now), u.advanceHeartbeatTimer(now); {
	case isChange || isHeartbeat:
		if report, replica = c.buildScheduledReport(now); isChange {
			detourCount = c.getChangeDetourCount()
		}
	case now >= c.getCopyDeadline():
		report, replica = c.sampleReport(now, u.echo), u.leader
		report.Flags |= fieldlink.FlagUrgent
		c.changes.copyCount, c.changes.sentAt = c.changes.copyCount-1, now
	case now >= u.replyAt:
		report, replica = c.sampleReport(now, u.echo), u.leader
	case len(u.leaderlessPolls) == 0 || now < u.replyAfter:
		return
	default:
		replica = slices.Min(slices.Collect(maps.Keys(u.leaderlessPolls)))
		poll = u.leaderlessPolls[replica]
		report, u.replyAfter = c.sampleReport(now, poll.asked), now+c.pacing.ReplyGap
		report.Flags |= fieldlink.FlagReply | fieldlink.AllGroups
		delete(u.leaderlessPolls, replica)
	}
	isDetourReply := poll.usesDetours
	if u.replyAt != Never && !report.Flags.Has(fieldlink.FlagReply) { // Any report that echoes the leader serves as the reply.
		u.commandReplyAfter = min(u.commandReplyAfter, now+u.schedule.RoundTrip)
		report.Flags |= fieldlink.FlagReply | fieldlink.FlagWitnessSaved.If(c.storage.saveAt == Never)
		if u.replyAt, u.replyAfter = Never, now+c.pacing.ReplyGap; u.replyUsesDetours {
			detourCount, isDetourReply = max(detourCount, 1), true
		}
	}
	report.Flags |= u.takeSagFlag(&report.Status) | fieldlink.FlagProbeGap.If(u.probeGap != 0)
	report.ProbeGap, u.probeGap = u.probeGap, 0
	report.Route = u.schedule.Route
	c.transmit(now, c.endpoint.SealReport(fieldlink.ReplicaAddress(replica), &report))
	c.sendOverRoute(now, &report, replica)
	c.sendDetours(now, &report, replica, detourCount)
	if poll.usesDetours {
		c.sendLeaderlessDetours(now, &report, replica)
	}
	// The peer key may be missing, or date from before the revocation that added a generation.
	if isDetourReply && c.history.acknowledgedTime == 0 && !c.endpoint.HasNewestPeerKey(u.lastForwarder) {
		c.sendEnvelopeReply(now, &report, replica)
	}
	c.counters.add(statusesSent)
	if report.Flags.Has(changeGroups) && report.Clock == u.echo.clock {
		c.observeSentChanges(now)
	}
}

// buildScheduledReport returns a heartbeat or a report of changes, and its receiver.
func (c *Controller) buildScheduledReport(now time.Duration) (report fieldlink.Report, replica int) {
	u := &c.uplink
	report = c.sampleReport(now, u.echo)
	const answeredGroups = fieldlink.AllGroups &^ (fieldlink.GroupWitness | fieldlink.GroupCurrent)
	if !report.Flags.Has(answeredGroups) && now-c.history.acknowledgedTime < fieldlink.HeartbeatsPerAnswer*u.schedule.Heartbeat {
		return report, u.leader
	}
	if u.unansweredCount++; u.unansweredCount == 1 {
		u.askedAt, u.askedSequence = report.Time, report.Sequence
	}
	report.Flags |= fieldlink.FlagNeedsAnswer | fieldlink.FlagUrgent.If(c.changes.urgency == urgencyMove) | fieldlink.AllGroups.If(u.unansweredCount%fullReportInterval == 0)
	return report, c.chooseReplica()
}

// advanceHeartbeatTimer reports whether a heartbeat is due. Whole periods are skipped after a pause, which keeps the random phase.
func (u *uplink) advanceHeartbeatTimer(now time.Duration) bool {
	if now < u.heartbeatAt {
		return false
	}
	u.heartbeatAt += ((now-u.heartbeatAt)/u.schedule.Heartbeat + 1) * u.schedule.Heartbeat
	return now >= u.quietUntil
}

// chooseReplica returns the leader for the first unanswered report, and then the
// others in turn. Each relays what it gets, so a failover needs no redirect.
func (c *Controller) chooseReplica() int {
	u := &c.uplink
	if u.unansweredCount == 1 {
		u.cursor = u.leader
		return u.cursor
	}
	eligible := u.schedule.ReachableReplicas
	if u.unansweredCount > unansweredBeforeAllReplicas {
		eligible = 0
	}
	u.cursor = c.findNextReplica(u.cursor, eligible)
	return u.cursor
}

// findNextReplica returns the first replica after previous that leads or has a bit in eligible. With no bit, every replica is eligible.
func (c *Controller) findNextReplica(previous int, eligible uint32) int {
	for next := (previous + 1) % c.replicaCount; ; next = (next + 1) % c.replicaCount {
		if eligible == 0 || eligible&(1<<next) != 0 || next == c.uplink.leader {
			return next
		}
	}
}
