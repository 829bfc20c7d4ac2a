package controller

import (
	"math"
	"math/bits"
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
	// echo is the leader's newest stamp.
	echo receivedStamp
	// unansweredCount reports have needed an answer in vain. The first had the time askedAt and the sequence askedSequence.
	unansweredCount int
	askedAt         time.Duration
	askedSequence   uint64
	heartbeatAt     time.Duration
	hasSagged       bool

	replyTo    uint32 // bit i: replica i is owed a reply
	replyAfter time.Duration
	// commandReplyAfter is when a repeat of the current command is next answered.
	commandReplyAfter time.Duration
	// leaderlessPolls holds the stamp of each replica that has polled with no term, and is owed a reply.
	leaderlessPolls map[int]receivedStamp
	// sampleAfter keeps status timestamps strictly increasing.
	sampleAfter time.Duration
}

func (c *Controller) startUplink(now time.Duration) {
	first := int(c.random.Uint64() % uint64(c.replicaCount))
	c.changes = changeReport{dueAt: now + c.drawDelay(0, c.pacing.BootJitter)}
	c.uplink = uplink{
		leader:      first,
		cursor:      first,
		schedule:    fieldlink.Schedule{Heartbeat: c.pacing.Heartbeat, RoundTrip: c.pacing.RoundTrip},
		heartbeatAt: now + c.pacing.BootJitter + c.drawDelay(0, c.pacing.Heartbeat),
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

// queueLeaderlessReply answers a poll with no term. The reply echoes that
// replica's own stamp, which proves it fresh, and nothing else changes.
func (c *Controller) queueLeaderlessReply(now time.Duration, replica int, m *fieldlink.Downlink) {
	if c.uplink.leaderlessPolls == nil {
		c.uplink.leaderlessPolls = map[int]receivedStamp{}
	}
	c.uplink.leaderlessPolls[replica] = newReceivedStamp(now, m)
	c.uplink.replyTo |= 1 << replica
}

func (c *Controller) getUplinkDeadline() time.Duration {
	u := &c.uplink
	deadline := min(u.heartbeatAt, c.changes.getDeadline())
	if u.replyTo != 0 {
		deadline = min(deadline, u.replyAfter)
	}
	return max(deadline, u.sampleAfter)
}

// sendReport sends at most one report, so that no two share a timestamp.
func (c *Controller) sendReport(now time.Duration) {
	u := &c.uplink
	if now < c.getUplinkDeadline() {
		return
	}
	u.sampleAfter = now.Truncate(time.Millisecond) + time.Millisecond
	var (
		report  fieldlink.Report
		replica int
	)
	if isChange, isHeartbeat := c.advanceChangeTimer(now), u.advanceHeartbeatTimer(now); isChange || isHeartbeat {
		report, replica = c.buildScheduledReport(now)
	} else {
		report, replica = c.buildReply(now)
	}
	report.Flags |= fieldlink.FlagSag.If(u.hasSagged)
	u.hasSagged = false
	c.transmit(now, c.endpoint.SealReport(fieldlink.ReplicaAddress(replica), &report))
	c.counters.add(statusesSent)
}

// buildScheduledReport returns a heartbeat or a report of changes, and its receiver.
func (c *Controller) buildScheduledReport(now time.Duration) (report fieldlink.Report, replica int) {
	u := &c.uplink
	report = c.sampleReport(now, u.echo)
	const answeredGroups = fieldlink.AllGroups &^ (fieldlink.GroupWitness | fieldlink.GroupCurrent)
	if !report.Flags.Has(answeredGroups) && now-c.history.acknowledgedTime < time.Duration(c.pacing.HeartbeatsPerAnswer)*u.schedule.Heartbeat {
		return report, u.leader
	}
	if u.unansweredCount++; u.unansweredCount == 1 {
		u.askedAt, u.askedSequence = report.Time, report.Sequence
	}
	report.Flags |= fieldlink.FlagNeedsAnswer | fieldlink.FlagUrgent.If(c.changes.isUrgent) | fieldlink.AllGroups.If(u.unansweredCount%fullReportInterval == 0)
	return report, c.chooseReplica()
}

// buildReply returns the reply to one of the replicas that are owed one.
func (c *Controller) buildReply(now time.Duration) (report fieldlink.Report, replica int) {
	u := &c.uplink
	replica = bits.TrailingZeros32(u.replyTo)
	if u.replyTo &^= 1 << replica; u.replyTo == 0 {
		u.replyAfter = now + c.pacing.ReplyGap
	}
	echo, isLeaderless := u.leaderlessPolls[replica]
	if delete(u.leaderlessPolls, replica); !isLeaderless {
		echo = u.echo
	}
	report = c.sampleReport(now, echo)
	report.Flags |= fieldlink.FlagReply | fieldlink.FlagWitnessSaved.If(c.storage.saveAt == Never) | fieldlink.AllGroups.If(isLeaderless)
	return report, replica
}

// advanceHeartbeatTimer reports whether a heartbeat is due. Whole periods are skipped after a pause, which keeps the random phase.
func (u *uplink) advanceHeartbeatTimer(now time.Duration) bool {
	if now < u.heartbeatAt {
		return false
	}
	u.heartbeatAt += ((now-u.heartbeatAt)/u.schedule.Heartbeat + 1) * u.schedule.Heartbeat
	return true
}

// chooseReplica returns the leader for the first unanswered report, and then the
// others in turn. Each relays what it gets, so a failover needs no redirect.
func (c *Controller) chooseReplica() int {
	u := &c.uplink
	if u.unansweredCount == 1 {
		u.cursor = u.leader
		return u.cursor
	}
	eligible := u.schedule.ReachableReplicas | 1<<u.leader
	if u.schedule.ReachableReplicas == 0 || u.unansweredCount > unansweredBeforeAllReplicas {
		eligible = math.MaxUint32
	}
	for {
		u.cursor = (u.cursor + 1) % c.replicaCount
		if eligible&(1<<u.cursor) != 0 {
			return u.cursor
		}
	}
}
