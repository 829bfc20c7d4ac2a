package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
)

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
	message.Poll = message.Poll || l.now-link.ContactAt > l.getHeartbeatTimeout(sw) && slices.ContainsFunc(l.model.Switches[sw].Segments[:], l.draft.IsDead)
	// The copies of an event share one acknowledgement. If that is lost, a retry gets another.
	c := &l.contacts[sw]
	if message.Poll || c.acknowledgedReading != link.Status.Reading || link.SampledAfter+l.Settings.SenseTime >= c.acknowledgedAt {
		c.acknowledgedReading, c.acknowledgedAt = link.Status.Reading, l.now
		l.send(sw, message)
	}
}
