package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// contact is the leader's exchange with one controller.
type contact struct {
	// needsWitness makes the next poll ask for a saved witness.
	needsWitness bool
	// requested means that a status is needed; the next poll or command copy is due at sendAt.
	requested bool
	sendAt    time.Duration
	// isUrgent exempts the request from the poll budget, since a command waits for it.
	isUrgent  bool
	pollCount int
	// askedAt is when the oldest unanswered poll or command was sent, or state.Never.
	askedAt time.Duration
	heardAt time.Duration
	// savedWitness is the highest log index that the controller has reported as on its disk.
	savedWitness uint64
	// reading is the reading number last taken in.
	reading uint64
	// acknowledgedReading is the reading number of the last acknowledgement, sent at acknowledgedAt.
	acknowledgedReading uint64
	acknowledgedAt      time.Duration
	// epoch is the command being sent, and copyCount how often it has gone out.
	epoch     uint64
	copyCount int
	// wasSilent is the value of isSilent that the dead areas were last told.
	wasSilent bool
	// avoidUntil keeps a switch that failed a command out of plans.
	avoidUntil time.Duration
	// refusal is why admission last refused a close of the switch.
	refusal   error
	refusedAt time.Duration
	// unplannedClose is the last close by hand, or nil.
	unplannedClose *unplannedClose
}

// pollBudget is a token bucket that keeps polls, and their replies, from crowding out reports.
type pollBudget struct{ fullAt time.Duration }

// Polls may use pollShare of a collector, in bursts of up to pollBurst of that rate.
const (
	pollShare = 0.35
	pollBurst = 200 * time.Millisecond
)

func (l *Leader) getAirTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount*8) / l.Settings.CollectorKbitS * float64(time.Millisecond))
}

func (l *Leader) getHeartbeatInterval(sw grid.SwitchIndex) time.Duration {
	controllerCount := len(l.model.Substations[l.model.Switches[sw].Substation].Switches)
	return max(minHeartbeatInterval, 2*l.getAirTime(controllerCount*statusBytes))
}

// getHeartbeatTimeout is the longest gap that a working link leaves between heartbeats.
func (l *Leader) getHeartbeatTimeout(sw grid.SwitchIndex) time.Duration {
	return l.getHeartbeatInterval(sw) + time.Second + 4*l.Links.RoundTrip(sw)
}

// getSilenceDeadline returns when the controller counts as silent unless it is heard.
func (l *Leader) getSilenceDeadline(sw grid.SwitchIndex) time.Duration {
	c := &l.contacts[sw]
	deadline := c.heardAt + l.getHeartbeatTimeout(sw)
	if c.askedAt != state.Never {
		deadline = min(deadline, c.askedAt+max(minSilenceTimeout, silenceRoundTrips*l.Links.RoundTrip(sw)))
	}
	return deadline
}

// isSilent reports that plans should go around the controller. It decides only
// what to wait for: no safety argument rests on it.
func (l *Leader) isSilent(sw grid.SwitchIndex) bool {
	return !l.model.Switches[sw].Remote || l.contacts[sw].wasSilent || l.now >= l.getSilenceDeadline(sw)
}

// isOperable reports whether a command to sw can be expected to work.
func (l *Leader) isOperable(sw grid.SwitchIndex) bool {
	return !l.isSilent(sw) && !l.draft.Switch(sw).Local && !l.draft.IsSwitchTagged(sw) && l.now >= l.contacts[sw].avoidUntil
}

func (l *Leader) avoidSwitch(sw grid.SwitchIndex) {
	l.contacts[sw].avoidUntil = l.now + retryInterval
	l.wakeSwitch(sw)
}

// requestStatus polls the controller after delay, unless a status arrives first.
func (l *Leader) requestStatus(sw grid.SwitchIndex, delay time.Duration) {
	c := &l.contacts[sw]
	if !l.model.Switches[sw].Remote || l.draft.Switch(sw).Pending != nil { // A repeated command serves as a poll.
		return
	}
	if !c.requested || c.askedAt == state.Never && l.now+delay < c.sendAt {
		c.requested, c.sendAt = true, l.now+delay
		l.switchTimers.schedule(sw, c.sendAt)
	}
}

// ensureStamp reports whether the newest status is recent enough to tie a command
// to, and the controller has heard the leader within maxContactAge. Otherwise it polls.
func (l *Leader) ensureStamp(sw grid.SwitchIndex, maxContactAge time.Duration) bool {
	link := l.Links.Link(sw)
	if link.IsTimed && l.now-link.SampledAfter < l.getMaxStampAge(sw) && l.now-link.ContactAt < maxContactAge && l.isCurrent(sw) {
		return true
	}
	l.requestStatus(sw, 0)
	l.contacts[sw].isUrgent = true
	return false
}

// isCurrent reports that the newest status is not older than the log's record.
func (l *Leader) isCurrent(sw grid.SwitchIndex) bool {
	link := l.Links.Link(sw)
	return link.IsHeard() && link.Status.Reading >= l.draft.Switch(sw).Reading
}

// noteAnswer updates the contact for a new status, and reports whether anything waited for it.
func (l *Leader) noteAnswer(sw grid.SwitchIndex) bool {
	c, link := &l.contacts[sw], l.Links.Link(sw)
	wasSilent, wasRequested := l.isSilent(sw), c.requested
	l.noteCollectorContact(sw, link.ContactAt)
	c.heardAt = l.now
	if link.Has(fieldpb.Flag_FLAG_WITNESS_SAVED) {
		c.savedWitness = link.Status.WitnessIndex
	}
	// Stamps are truncated to milliseconds.
	if c.askedAt == state.Never || link.ContactAt >= c.askedAt-time.Millisecond && l.now-link.ContactAt < maxAnswerDelay {
		c.askedAt, c.requested, c.wasSilent, c.isUrgent, c.pollCount = state.Never, false, false, false, 0
		if pending := l.draft.Switch(sw).Pending; pending != nil && link.Status.Epoch == pending.Epoch {
			c.copyCount, c.sendAt = commandCopies, max(c.sendAt, l.now+l.getResultDelay(sw, pending))
		}
		return wasSilent || wasRequested
	}
	return !wasSilent
}

// noteCollectorContact notices a collector that works again, and gives all of its
// controllers a new timeout. Otherwise the first to answer would be planned
// around the others, which answer moments later.
func (l *Leader) noteCollectorContact(sw grid.SwitchIndex, contactAt time.Duration) {
	substation := l.model.Switches[sw].Substation
	previous := l.collectorContacts[substation]
	l.collectorContacts[substation] = max(previous, contactAt)
	if contactAt-previous < l.getHeartbeatTimeout(sw) {
		return
	}
	for _, other := range l.model.Substations[substation].Switches {
		if c := &l.contacts[other]; l.model.Switches[other].Remote && l.isSilent(other) {
			c.askedAt, c.heardAt, c.wasSilent, c.sendAt = state.Never, l.now, false, l.now
			l.switchTimers.schedule(other, l.now)
			l.wakeSwitch(other)
		}
	}
}

// restartTimeouts gives every controller a full timeout from now.
func (l *Leader) restartTimeouts(now time.Duration) {
	for i := range l.contacts {
		l.contacts[i].askedAt, l.contacts[i].heardAt = state.Never, now
	}
}

// getResultDelay is how long after an acknowledgement the result of command is overdue.
func (l *Leader) getResultDelay(sw grid.SwitchIndex, command *statepb.Command) time.Duration {
	if command.Close {
		delay := telemetry.FromMilliseconds(command.TimeMs+uint64(command.DelayMs)) - telemetry.FromMilliseconds(l.Links.Link(sw).Status.TimeMs)
		return max(0, delay) + l.Settings.CloseTime + l.Links.RoundTrip(sw)/2
	}
	return l.Settings.CloseTime/4 + l.Links.RoundTrip(sw)/2
}

// answerStatus acknowledges a heartbeat or an event, and repairs what it lacks.
func (l *Leader) answerStatus(sw grid.SwitchIndex) {
	link := l.Links.Link(sw)
	if link.Has(fieldpb.Flag_FLAG_REPLY) && !link.Has(fieldpb.Flag_FLAG_EVENT) {
		return
	}
	// An event that only a deposed leader has heard of must be sent again.
	if link.Has(fieldpb.Flag_FLAG_EVENT) && l.isUncommitted(sw) {
		version := l.draft.Version
		if !l.draft.HasChanges() {
			version--
		}
		l.heldAnswers = append(l.heldAnswers, heldAnswer{sw, version})
		return
	}
	l.sendAnswer(sw)
}

// isUncommitted reports that the position of sw, or the supply beside it, is not yet committed.
func (l *Leader) isUncommitted(sw grid.SwitchIndex) bool {
	return l.draft.IsClosed(sw) != l.Committed.IsClosed(sw) || slices.ContainsFunc(l.model.Switches[sw].Segments[:], func(segment grid.SegmentIndex) bool {
		return l.draft.IsDead(segment) != l.Committed.IsDead(segment)
	})
}

// heldAnswer is an acknowledgement that waits for a log version to commit.
type heldAnswer struct {
	sw      grid.SwitchIndex
	version uint64
}

func (l *Leader) sendHeldAnswers() {
	for len(l.heldAnswers) > 0 && l.heldAnswers[0].version <= l.Committed.Version {
		l.sendAnswer(l.heldAnswers[0].sw)
		l.heldAnswers = l.heldAnswers[1:]
	}
}

func (l *Leader) sendAnswer(sw grid.SwitchIndex) {
	link, message := l.Links.Link(sw), &l.acknowledgement
	*message = fieldpb.Downlink{AcknowledgedReading: link.Status.Reading, Grant: l.getMissingGrant(sw)}
	message.Poll = message.Grant != nil || l.contacts[sw].wasSilent || l.now-link.SampledAfter > fieldlink.CommandLifetime
	// The copies of an event share one acknowledgement. If that is lost, a retry gets another.
	c := &l.contacts[sw]
	if message.Poll || c.acknowledgedReading != link.Status.Reading || link.SampledAfter >= c.acknowledgedAt {
		c.acknowledgedReading, c.acknowledgedAt = link.Status.Reading, l.now
		l.send(sw, message)
	}
}

func (l *Leader) send(sw grid.SwitchIndex, message *fieldpb.Downlink) {
	// A new witness would overwrite the controller's proof of lost entries. So that
	// proof is read first, and any stop that it causes is committed.
	if !l.isWitnessChecked(sw) || l.draft.Policy().EntriesLost && !l.Committed.Policy().EntriesLost {
		message.Poll = true
	} else {
		message.WitnessTerm, message.WitnessIndex = l.Term, l.Committed.Version
	}
	// The tracked value pairs the fastest downlink with a typical uplink, so it understates a typical round trip.
	message.RoundTripMs = uint32(l.Links.RoundTrip(sw).Milliseconds() * 3 / 2)
	l.Field.Send(sw, message)
}

// isWitnessChecked reports that a leader has compared the controller's witness with
// the log since the last unproved election. An entry is lost only if it was proposed
// before the restart of a voter, so a status from that voter's recovery is late enough.
func (l *Leader) isWitnessChecked(sw grid.SwitchIndex) bool {
	link := l.Links.Link(sw)
	return l.isWitnessRenewed(sw) || link.Status.WitnessTerm <= l.Term && link.SampledAfter >= l.since-l.MinRecoveryTime
}

// serviceSwitch sends what is due to one controller, and reacts to its silence.
func (l *Leader) serviceSwitch(sw grid.SwitchIndex) {
	c := &l.contacts[sw]
	if l.isSilent(sw) {
		if !c.wasSilent {
			c.wasSilent = true
			l.Counters["controller_silent"]++
			l.wakeSwitch(sw)
		}
		l.verifyByLog(sw)
		l.resolveSilentSwitch(sw)
	}
	record := l.draft.Switch(sw)
	switch {
	case record.Pending != nil:
		if l.Committed.Version < record.Pending.Epoch && !planted.IsActive(planted.ActBeforeCommit) {
			return // HandleCommit wakes the switch.
		}
		l.sendCommand(sw, record.Pending)
	case record.Unverified && !c.requested:
		l.requestStatus(sw, max(0, l.getSettledTime(sw)+l.Links.RoundTrip(sw)-l.now))
	case !c.requested:
		return
	case c.wasSilent && !l.isNeededWhileSilent(sw):
		c.requested = false // Its next heartbeat is answered with a poll.
		return
	case l.now >= c.sendAt:
		l.sendPoll(sw)
	}
	due := c.sendAt
	if !c.wasSilent {
		due = min(due, l.getSilenceDeadline(sw))
	}
	l.switchTimers.schedule(sw, due)
}

func (l *Leader) sendCommand(sw grid.SwitchIndex, command *statepb.Command) {
	c := &l.contacts[sw]
	if c.epoch != command.Epoch {
		c.epoch, c.copyCount, c.sendAt = command.Epoch, 0, l.now
		l.logFirstSend(sw, command)
	}
	if l.now < c.sendAt {
		return
	}
	l.send(sw, &fieldpb.Downlink{AcknowledgedReading: c.reading, Command: &fieldpb.Command{
		Epoch: command.Epoch, Boot: command.Boot, TimeMs: command.TimeMs,
		Close: command.Close, OnlyIfDead: command.OnlyIfDead, Plan: command.Plan, Probe: command.Probe, DelayMs: command.DelayMs,
	}})
	l.noteAsked(sw)
	if c.copyCount++; c.copyCount < commandCopies {
		c.sendAt = l.now + copyInterval
	}
}

func (l *Leader) sendPoll(sw grid.SwitchIndex) {
	c, budget := &l.contacts[sw], &l.budgets[l.model.Switches[sw].Substation]
	burst := pollBurst
	if c.wasSilent {
		burst /= 2 // The other half is kept for controllers that are likely to answer.
	}
	if budget.fullAt > l.now+burst && (!c.isUrgent || c.wasSilent) {
		c.sendAt = max(budget.fullAt-burst, l.now+copyInterval)
		return
	}
	budget.fullAt = max(budget.fullAt, l.now) + time.Duration(float64(l.getAirTime(pollBytes))/pollShare)
	l.send(sw, &fieldpb.Downlink{AcknowledgedReading: c.reading, Poll: true, SaveWitness: c.needsWitness, Grant: l.getMissingGrant(sw)})
	c.needsWitness = false
	l.Counters["poll_sent"]++
	l.noteAsked(sw)
	// An answer that is late is usually in the collector's queue, which another poll would lengthen.
	switch c.pollCount++; {
	case c.wasSilent:
	case c.pollCount < commandCopies && c.isUrgent && budget.fullAt <= l.now+burst && l.Links.RoundTrip(sw) >= slowRoundTrip:
		c.sendAt = l.now + pollCopyInterval
	case c.pollCount > 1:
		c.sendAt += c.sendAt - l.now
	}
}

// noteAsked starts the silence timeout and sets the time of the next retry.
func (l *Leader) noteAsked(sw grid.SwitchIndex) {
	c := &l.contacts[sw]
	if c.askedAt == state.Never {
		c.askedAt = l.now
	}
	c.sendAt = l.now + max(minPollInterval, l.Links.RoundTrip(sw)*3/4)
	if c.wasSilent {
		c.sendAt = max(c.sendAt, l.now+silentPollInterval)
	}
}

// isNeededWhileSilent reports whether the controller's return could restore load
// or shrink a fault zone, so that it is worth polling.
func (l *Leader) isNeededWhileSilent(sw grid.SwitchIndex) bool {
	for _, segment := range l.model.Switches[sw].Segments {
		if l.draft.IsDead(segment) && (l.draft.MayBeClosed(sw) || !l.holdsFault(segment)) {
			return true
		}
	}
	return l.draft.Switch(sw).Unverified || l.draft.IsReserved(sw)
}
