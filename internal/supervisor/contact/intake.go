package contact

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

// For activityBursts after the report of a move, a collector carries no poll that only refreshes a state.
const activityBursts = 2

// discardUnprovedCabinet drops a status from other electronics than the logged ones, unless it was sampled in
// this term. It could be a replay, or date from before a replacement that an earlier leader has logged.
func (m *Manager) discardUnprovedCabinet(sw grid.SwitchIndex) {
	link, logged := m.Links.Link(sw), m.Draft.Switch(sw)
	if link.IsHeard() && link.SampledAfter < m.since && logged.Cabinet != 0 && link.Status.Cabinet != logged.Cabinet {
		m.Links.DiscardLink(sw)
	}
}

// takeStatus updates the contact of sw for its newest status.
func (m *Manager) takeStatus(sw grid.SwitchIndex) {
	c, link, record := m.getContact(sw), m.Links.Link(sw), m.Draft.Switch(sw)
	flags, hasChanged := c.flags, link.ChangeCount != c.changeCount
	if c.flags, c.isReceived = 0, false; !link.IsHeard() {
		return
	}
	c.changeCount = link.ChangeCount
	m.setOverdueTime(sw, m.now+m.getHeartbeatGap(sw))
	if hasChanged || c.isRequested || link.Status.Cabinet != record.Cabinet || record.Pending != nil ||
		record.Unverified || record.Inferred != nil ||
		m.Draft.MayHaveTripped(sw) || record.InSequence || record.RecloseBlock != nil {
		m.addUpdate(sw)
	}
	c.wasRequested, c.hasChanged = c.isRequested, hasChanged
	m.observeBackhaul(sw)
	m.observeStatusGap(sw)
	m.observeUplink(sw, flags)
	if link.Flags.Has(fieldlink.FlagWitnessSaved) && link.Status.WitnessTerm == m.Term && !m.lacksHistory(sw) {
		c.savedWitness = link.Status.WitnessIndex
	}
	if flags.Has(fieldlink.FlagUrgent) && hasChanged {
		m.getCollector(sw).activeUntil = m.now + activityBursts*m.GetBurstTime(sw)
	}
	if flags.Has(fieldlink.FlagProbeGap) {
		m.updateBandwidth(sw)
	}
	if hasChanged && c.isRequested && !c.isSilent && m.Draft.GetUnresolvedCommand(sw) == nil && !c.needsWitness {
		c.firstAttemptAt = state.Never // The awaited report has come, whether or not the poll has.
	}
	m.checkAnswer(sw)
	m.observeRoute(sw)
	m.observeAcceptance(sw)
	m.observeGrantVersion(sw)
	if hasChanged || link.Status.Sequence != record.Sequence {
		m.markDue(sw)
	}
	m.answerStatus(sw, flags)
}

// IsUpdateAwaited reports that the update of sw in the last Begin is a requested status, or a change of its silence.
func (m *Manager) IsUpdateAwaited(sw grid.SwitchIndex) bool {
	return m.getContact(sw).wasRequested || m.getContact(sw).silentSince == m.now
}

// IsUpdateChanged reports that the update of sw in the last Begin is a changed status, or a change of its silence.
func (m *Manager) IsUpdateChanged(sw grid.SwitchIndex) bool {
	return m.getContact(sw).hasChanged || m.getContact(sw).silentSince == m.now
}

// hasReceived reports whether the controller has received a message sent at or after sentAt. Stamps are truncated to milliseconds.
func (m *Manager) hasReceived(sw grid.SwitchIndex, sentAt time.Duration) bool {
	return m.Links.Link(sw).ContactAt > sentAt-time.Millisecond
}

// checkAnswer ends the polling if the status answers a poll or a command, or has come before the first.
func (m *Manager) checkAnswer(sw grid.SwitchIndex) {
	c := m.getContact(sw)
	if c.firstAttemptAt != state.Never {
		if !m.hasReceived(sw, max(c.firstAttemptAt, m.now-m.getMaxAnswerDelay(sw))) {
			return
		}
		if !m.getCollector(sw).isBackhaulLost {
			m.observeCollectorAnswer(sw)
		}
		m.setSilent(sw, false)
	}
	c.firstAttemptAt, c.attemptCount = state.Never, 0
	c.isRequested, c.isPolling, c.isUrgent = false, false, false
}

// answerStatus queues the acknowledgement of a status, with a poll if the downlink is in doubt or a grant is missing.
// New events are acknowledged when they commit.
func (m *Manager) answerStatus(sw grid.SwitchIndex, flags fieldlink.Flags) {
	c, link := m.getContact(sw), m.Links.Link(sw)
	isUnconfirmed := !m.hasReceived(sw, c.sentAt)
	switch {
	case flags.Has(fieldlink.FlagReply) && !flags.Has(fieldlink.FlagNeedsAnswer):
	case isUnconfirmed && m.now-c.sentAt < m.getReplyTimeout(sw): // The report has probably crossed the last message.
	case isUnconfirmed || c.isSilent || link.SampledAfter == state.Never || m.isGrantMissing(sw):
		m.startPolling(sw, 0)
		m.queueAnswer(sw, getAnswerPriority(flags))
	case link.Status.Sequence > m.getCommittedSequence(sw):
	case flags.Has(fieldlink.FlagNeedsAnswer) || !m.Links.Clocks.IsChecked(link.DatedFrom) || m.Links.Clocks.IsReplaced(link.Status.Clock): // The answer brings a new stamp.
		m.queueAnswer(sw, getAnswerPriority(flags))
	}
}

func getAnswerPriority(flags fieldlink.Flags) priority {
	if flags.Has(fieldlink.FlagUrgent) {
		return priorityUrgentAnswer
	}
	return priorityAnswer
}

func (m *Manager) queueAnswer(sw grid.SwitchIndex, p priority) {
	m.getContact(sw).needsAnswer = true
	m.queueMessage(sw, p)
}

// getCommittedSequence returns the last committed event of the cabinet that the controller reports.
func (m *Manager) getCommittedSequence(sw grid.SwitchIndex) uint64 {
	if record := m.Committed.Switch(sw); record.Cabinet == m.Links.Link(sw).Status.Cabinet {
		return record.Sequence
	}
	return 0
}

// isEventMissing reports that the switch retains the next event for the log, but has not sent it.
// Another leader has then acknowledged an entry that was lost.
func (m *Manager) isEventMissing(sw grid.SwitchIndex) bool {
	link, record := m.Links.Link(sw), m.Draft.Switch(sw)
	next := max(record.Sequence+1, link.FirstRetained)
	return record.Cabinet == link.Status.Cabinet && next <= link.Status.Sequence &&
		!slices.ContainsFunc(link.Events, func(event switchio.Event) bool { return event.Sequence == next })
}
