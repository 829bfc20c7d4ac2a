package execute

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/planted"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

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
		Close: command.Close, OnlyIfDead: command.OnlyIfDead, Plan: command.Plan, Probe: command.Probe,
	}})
	l.noteAsked(sw)
	if c.copyCount++; c.copyCount < l.getCopyCount(sw) {
		c.sendAt = l.now + copyInterval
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

// getResultDelay is how long after an acknowledgement the result of command is overdue.
func (l *Leader) getResultDelay(sw grid.SwitchIndex, command *statepb.Command) time.Duration {
	if command.Close {
		return l.getCloseTime(sw) + l.Links.RoundTrip(sw)/2
	}
	return l.model.Switches[sw].GetOpenTime(l.Settings.CloseTime/4) + l.Settings.SenseTime + l.Links.RoundTrip(sw)/2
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
	message.Sectionalize = l.shouldSectionalize(sw)
	if message.Sectionalize {
		l.contacts[sw].leasedAt = l.now
	}
	if l.isSlowLink(sw) {
		message.ReportCopies = uint32(l.getCopyCount(sw))
	}
	l.Field.Send(sw, message)
}
