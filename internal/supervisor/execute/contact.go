package execute

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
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
	// leasedAt is when a sectionalizing lease may last have been sent, by any leader, or state.Never.
	leasedAt time.Duration
	// avoidUntil keeps a switch that failed a command out of plans.
	avoidUntil time.Duration
	// refusal is why admission last refused a close of the switch.
	refusal   error
	refusedAt time.Duration
}

func (l *Leader) getAirTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount*8) / l.Settings.CollectorKbitS * float64(time.Millisecond))
}

func (l *Leader) isSlowLink(sw grid.SwitchIndex) bool {
	return l.Links.UsualRoundTrip(sw) >= slowRoundTrip
}

// getCopyCount returns how often an urgent message to or from sw is sent. The earliest of many copies
// arrives much sooner than one, unless the link is slow because its collector is narrow.
func (l *Leader) getCopyCount(sw grid.SwitchIndex) int {
	if !l.isSlowLink(sw) {
		return commandCopies
	}
	return min(max(int(maxCopyAirTime/max(l.getAirTime(statusBytes), 1)), commandCopies), maxCopies)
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
		roundTripCount := time.Duration(silenceRoundTrips - l.getCopyCount(sw)/maxCopies)
		deadline = min(deadline, c.askedAt+max(minSilenceTimeout, roundTripCount*l.Links.RoundTrip(sw)))
	}
	return deadline
}

// isSilent reports that plans should go around the controller. It decides only
// what to wait for, and which of two safe closes to choose.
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
			c.copyCount, c.sendAt = maxCopies, max(c.sendAt, l.now+l.getResultDelay(sw, pending))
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
