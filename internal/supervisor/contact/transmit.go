package contact

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// MessageCommandSent is logged at the first transmission of a command. `fenmark bench` reads it.
const MessageCommandSent = "command sent"

const (
	// Typical sizes on the air: of any message, and what a command adds.
	downlinkBytes = 62
	commandBytes  = 12
	// A command or an urgent poll is repeated after half a round trip, or minAttemptInterval if that is longer.
	// A repeat that needs a reply also waits for the uplink's backlog.
	minAttemptInterval = 60 * time.Millisecond
	// A controller repeats no report within the announced round trip, and may keep that schedule after the disks have recovered.
	maxAnnouncedCommitLatency = 1500 * time.Millisecond
	// A silent controller that is needed is asked every silentAttemptInterval.
	silentAttemptInterval = 200 * time.Millisecond
)

// sendMessage sends one message with all that is due to the controller of sw.
func (m *Manager) sendMessage(sw grid.SwitchIndex) {
	c, collector, command := m.getContact(sw), m.getCollector(sw), m.getSendableCommand(sw)
	isAttemptDue := (command != nil || c.isPolling) && m.now >= c.nextAttemptAt || c.isSilent && c.needsAnswer
	if isAttemptDue {
		if allowedAt := m.getAttemptTime(sw, command != nil); allowedAt > m.now {
			isAttemptDue = false // An acknowledgement leaves without the poll.
			m.scheduleContact(sw, allowedAt)
		}
	}
	if !isAttemptDue && !c.needsAnswer {
		return
	}
	s, isFirstCopy := m.getShard(sw), isAttemptDue && command != nil && c.attemptCount == 0 && !c.isAccepted
	message, byteCount := &s.message, downlinkBytes
	*message = fieldlink.Downlink{Backlog: m.GetUplinkBacklog(sw)}
	if isAttemptDue && command != nil {
		message.Command, byteCount = encodeCommand(command, c.cancelledEpoch == command.Epoch), byteCount+commandBytes
	} else {
		message.Poll, message.Grant = isAttemptDue, m.buildMissingGrant(sw)
		message.Schedule = fieldlink.Schedule{
			Heartbeat: collector.heartbeat, RoundTrip: m.Links.RoundTrip(sw) + min(m.commitLatency, maxAnnouncedCommitLatency), BurstTime: m.GetBurstTime(sw), DetourCount: uint8(m.getDetourCount(sw)),
		}
		byteCount += message.Grant.SizeVT()
	}
	if isAttemptDue {
		message.SaveWitness, c.needsWitness = c.needsWitness, false
		m.recordAttempt(sw, command != nil)
	}
	if link := m.Links.Link(sw); link.IsHeard() && !link.NeedsFull {
		c.answeredSequence, message.HasAcknowledgement = m.getCommittedSequence(sw), true
		message.Acknowledgement = fieldlink.Acknowledgement{TimeMS: uint32(link.Status.Time.Milliseconds()), Sequence: c.answeredSequence}
	}
	m.addWitness(sw, message)
	c.needsAnswer, c.sentAt, c.sentGrantVersion = false, m.now, max(c.sentGrantVersion, message.Grant.GetVersion())
	collector.downlink.spendTokens(m.now, time.Duration(byteCount)*collector.byteTime)
	detourCount := 0
	if isAttemptDue {
		detourCount = m.getAttemptDetourCount(sw, command != nil)
	}
	if message.Grant != nil { // It is several times as long as a poll.
		detourCount = min(detourCount, 1)
	}
	if message.UsesDetours = detourCount > 0; message.UsesDetours || command != nil || collector.isBackhaulLost {
		s.shared = append(s.shared, sharedMessage{*message, sw, detourCount, byteCount, isFirstCopy})
		return
	}
	m.Field.Send(sw, message)
	if message.WitnessTerm != 0 && !c.isSilent {
		m.sendProbe(sw)
	}
}

// getAttemptTime returns when the collector has room for the due poll or command of sw, and for its reply.
// A poll that restores contact, the base of the reports or a grant does not wait.
func (m *Manager) getAttemptTime(sw grid.SwitchIndex, hasCommand bool) time.Duration {
	c := m.getContact(sw)
	if c.isSilent || m.Links.Link(sw).NeedsFull || m.isGrantMissing(sw) {
		return m.now
	}
	return m.getAllowedTime(m.getShard(sw), m.getCollector(sw), c.getAttemptPriority(m.now, hasCommand))
}

// getAttemptDetourCount returns through how many neighbours the poll or the command that was just counted is copied.
func (m *Manager) getAttemptDetourCount(sw grid.SwitchIndex, isCommand bool) int {
	switch c, count := m.getContact(sw), m.getDetourCount(sw); {
	case m.getCollector(sw).isBackhaulLost: // The route is the only copy.
	case c.attemptCount == 1 && (isCommand || c.isUrgent):
		return count
	case count == 0 && c.attemptCount <= minAttemptCount: // Only the last attempt before silence is worth a copy.
		return int(c.attemptCount / minAttemptCount)
	case c.attemptCount%2 == 0 || c.isSilent && m.now >= c.neededUntil:
		return 1
	}
	return 0
}

// recordAttempt starts the silence timeout, charges the reply to the budgets, and schedules the next attempt.
func (m *Manager) recordAttempt(sw grid.SwitchIndex, isCommand bool) {
	c, collector := m.getContact(sw), m.getCollector(sw)
	if c.attemptCount++; c.firstAttemptAt == state.Never {
		c.firstAttemptAt = m.now
	}
	if !isCommand {
		m.getShard(sw).pollCount++
		collector.polledAt = m.now
	}
	if !isCommand || c.attemptCount != 2 { // A controller that holds the command does not answer its second copy.
		m.chargeUplink(collector)
	}
	if !isCommand || c.isSilent {
		collector.polls.spendTokens(m.now, time.Duration(float64(reportBytes*collector.byteTime)/pollShare))
	}
	interval := max(minAttemptInterval, m.Links.RoundTrip(sw)/2)
	if !isCommand || !m.areBreakersPrompt || m.Model.Switches[sw].Heads == grid.None {
		interval += m.inputDelay
	}
	switch {
	case !isCommand && !c.isUrgent:
		interval += m.Links.RoundTrip(sw)*3/2 + m.GetBurstTime(sw)*3/4
	case !isCommand || c.attemptCount > 1 || c.isAccepted:
		interval += m.GetUplinkBacklog(sw) + m.GetBurstTime(sw)/4
	}
	if c.attemptCount <= m.getMinAttemptCount(sw) {
		c.lastCountedAt = m.now
	}
	if c.isSilent {
		m.getShard(sw).silentPolls.spendTokens(m.now, silentPollGap*time.Duration(len(m.shards)))
		if interval = max(interval, silentAttemptInterval); m.now >= c.neededUntil {
			interval = collector.heartbeat
		}
	}
	c.nextAttemptAt = m.now + interval
	m.scheduleContact(sw, min(c.nextAttemptAt, m.getSilenceDeadline(sw)))
}
