package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/util/planted"
)

// neededTime is how long after a request or a release a silent controller is asked often.
const neededTime = 3 * time.Second

// maxRequestDelay bounds a request for a switch that never settles, which would keep its controller needed for ever.
const maxRequestDelay = time.Minute

// RequestStatus makes the next status of sw an update, and polls after delay unless one arrives first. It is idempotent.
func (m *Manager) RequestStatus(sw grid.SwitchIndex, delay time.Duration, isUrgent bool) {
	if !m.Model.HasController(sw) {
		return
	}
	c, delay := m.getContact(sw), min(delay, maxRequestDelay)
	if !c.isRequested || m.now+delay < c.requestDueAt {
		c.requestDueAt = m.now + delay
		m.markDue(sw)
	} else if isUrgent && !c.isUrgent {
		m.markDue(sw)
	}
	c.isRequested, c.isUrgent, c.neededUntil = true, c.isUrgent || isUrgent, max(c.neededUntil, m.now+delay+neededTime)
	m.startPolling(sw, delay)
}

// IsReady reports that the link has lately worked both ways, so that a command will probably arrive. Otherwise it polls.
// With a maxContactAge of 0, it is enough that no heartbeat is overdue and that no message is known to be lost.
func (m *Manager) IsReady(sw grid.SwitchIndex, maxContactAge time.Duration) bool {
	c, link := m.getContact(sw), m.Links.Link(sw)
	isAnswering := c.firstAttemptAt == state.Never || m.now-c.firstAttemptAt < m.getReplyTimeout(sw)
	if maxContactAge != 0 {
		isAnswering = m.now-link.ContactAt < maxContactAge+m.inputDelay
	}
	if !c.isSilent && !link.NeedsFull && isAnswering && m.now-link.SampledAfter < m.GetHeartbeatTimeout(sw) {
		return true
	}
	m.RequestStatus(sw, 0, true)
	return false
}

// HandleRelease notes a new pending command in the draft. It is sent once it has committed, until it is resolved.
func (m *Manager) HandleRelease(sw grid.SwitchIndex) { m.markDue(sw) }

// CancelCommand has the controller consume the epoch of the pending command, unless its mechanism has started. It is idempotent.
func (m *Manager) CancelCommand(sw grid.SwitchIndex) {
	c, pending := m.getContact(sw), m.Draft.Switch(sw).Pending
	if pending != nil && c.cancelledEpoch != pending.Epoch && m.Model.HasController(sw) {
		c.cancelledEpoch, c.nextAttemptAt = pending.Epoch, m.now
		m.markDue(sw)
	}
}

// startPolling has sw polled after delay, and then until it answers. A repeated command serves as a poll.
func (m *Manager) startPolling(sw grid.SwitchIndex, delay time.Duration) {
	c := m.getContact(sw)
	isIdle := !c.isPolling && m.Draft.GetUnresolvedCommand(sw) == nil
	if c.firstAttemptAt == state.Never && (isIdle || m.now+delay < c.nextAttemptAt && !c.isAccepted) {
		c.nextAttemptAt = m.now + delay
	} else if c.isPolling {
		return
	}
	c.isPolling = true
	m.markDue(sw)
}

// getSendableCommand returns the pending command of sw if it has committed, or nil. It restarts the contact's schedule for a new one.
// One from before an unproved election, a takeover or a restore is sent only as a cancellation.
func (m *Manager) getSendableCommand(sw grid.SwitchIndex) *statepb.Command {
	c, pending := m.getContact(sw), m.Draft.GetUnresolvedCommand(sw)
	if pending == nil || m.Committed.Version < pending.Epoch && !planted.IsActive(planted.ActBeforeCommit) {
		c.isAccepted = false
		return nil
	}
	if pending.Epoch != c.epoch {
		c.epoch, c.isAccepted, c.nextAttemptAt, c.attemptCount, c.neededUntil = pending.Epoch, false, m.now, 0, m.now+neededTime
		c.sendableAt, c.sendableWallMS = m.now, m.wallMS
		// A takeover also keeps entries that never committed, and their admission allowed for no other cluster.
		if pending.Epoch < m.Draft.Policy().UnprovedVersion {
			c.cancelledEpoch = pending.Epoch
		}
	}
	return pending
}

// IsUndelivered reports that the boot to which command is tied had been replaced before the command could be sent.
// The command must have been released in this term.
func (m *Manager) IsUndelivered(sw grid.SwitchIndex, command *statepb.Command) bool {
	c, link := m.getContact(sw), m.Links.Link(sw)
	switch {
	case link.Status.Boot == command.Boot || c.epoch > command.Epoch:
		return false
	case c.epoch < command.Epoch:
		return true
	}
	// The local clock may have stopped since, unless the peers and the wall clock show that it ran.
	maxAge := max(m.now-c.sendableAt, time.Duration(m.wallMS-c.sendableWallMS)*time.Millisecond)
	return link.Status.AttachTime != 0 && m.Links.Clocks.IsChecked(c.sendableAt) && telemetry.Shorten(link.GetClockBound(m.now)-link.Status.AttachTime) > maxAge
}

// observeAcceptance postpones the next copy of a command that the controller holds, until its result is overdue.
func (m *Manager) observeAcceptance(sw grid.SwitchIndex) {
	c, status := m.getContact(sw), &m.Links.Link(sw).Status
	pending := m.getSendableCommand(sw)
	if pending == nil || pending.Epoch != status.Epoch || c.isAccepted && !pending.AwaitsSupply || c.cancelledEpoch == pending.Epoch {
		return
	}
	travelTime := m.Model.Switches[sw].GetOpenTime(m.Settings.OpenTime)
	if pending.Close {
		travelTime = m.Model.Switches[sw].GetCloseTime(m.Settings.CloseTime)
	} else if pending.WritesBlock {
		travelTime = 0
	}
	c.isAccepted, c.nextAttemptAt = true, m.now+travelTime+m.Settings.SenseTime+m.Links.RoundTrip(sw)+m.GetUplinkBacklog(sw)
	m.markDue(sw)
}

// serviceContact queues what is due to one controller, and sets its timer.
func (m *Manager) serviceContact(sw grid.SwitchIndex) {
	c, link, hasCommand := m.getContact(sw), m.Links.Link(sw), m.getSendableCommand(sw) != nil
	if m.isEventMissing(sw) {
		m.startPolling(sw, 0)
	}
	if m.getCommittedSequence(sw) != c.answeredSequence && link.IsHeard() {
		m.queueAnswer(sw, getAnswerPriority(link.Flags))
	}
	if c.isSilent && m.now >= c.neededUntil {
		c.isPolling, c.isUrgent = false, false // Its next heartbeat is answered with a poll.
		m.advanceOverdueTime(sw, m.now+m.getCollector(sw).heartbeat)
	}
	switch {
	case !hasCommand && !c.isPolling:
		if !c.isSilent {
			c.firstAttemptAt, c.attemptCount = state.Never, 0
		}
		return
	case m.now < c.nextAttemptAt:
		m.scheduleContact(sw, c.nextAttemptAt)
	default:
		m.queueMessage(sw, c.getAttemptPriority(m.now, hasCommand))
		if c.isRequested && c.requestDueAt > m.now {
			m.scheduleContact(sw, c.requestDueAt)
		}
	}
	m.scheduleContact(sw, m.getSilenceDeadline(sw))
}

func (c *contact) getAttemptPriority(now time.Duration, hasCommand bool) priority {
	switch {
	case c.isSilent && now < c.routeExpectedUntil:
		return priorityPoll
	case c.isSilent:
		return prioritySilentPoll
	case hasCommand && c.attemptCount == 0 && !c.isAccepted:
		return priorityCommand
	case hasCommand:
		return priorityCommandRepeat
	case !c.isRequested || now < c.requestDueAt:
		return priorityOverduePoll
	case c.isUrgent:
		return priorityUrgentPoll
	}
	return priorityPoll
}

func encodeCommand(command *statepb.Command, isCancelled bool) fieldlink.Command {
	return fieldlink.Command{
		Epoch: command.Epoch, Plan: command.Plan, Boot: command.Boot, Time: fieldlink.FromMilliseconds(command.TimeMs),
		Close: command.Close, OnlyIfDead: command.OnlyIfDead, DeadClose: command.Dead, Probe: command.Probe,
		SupplySide: uint8(command.SupplySide), AwaitSupply: command.AwaitsSupply, Cancel: isCancelled,
		WritesBlock: command.WritesBlock, Blocks: command.Blocks,
		LifetimeExtension: fieldlink.FromMilliseconds(uint64(command.LifetimeExtensionMs)),
	}
}
