package timeline

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// Switch is the record of one switch.
type Switch struct {
	SwitchRecord
	Index  grid.SwitchIndex
	Device *grid.Switch
}

// StartsRun reports that nothing is known about the time just before an event.
func (s *Switch) StartsRun(index int) bool {
	return index == 0 ||
		s.Events[index].Sequence != s.Events[index-1].Sequence+1 && !planted.IsActive(planted.GapIgnored)
}

// FindRun returns the gap-free range of events around index, and the cabinet time up to which it is complete.
func (s *Switch) FindRun(index int) (first, end int, completeUntil time.Duration) {
	for first = index; !s.StartsRun(first); {
		first--
	}
	for end = index + 1; end < len(s.Events); end++ {
		if s.StartsRun(end) {
			return first, end, s.Events[end-1].Time
		}
	}
	return first, end, s.CompleteUntil
}

// IsMove reports that the switch sensed a move of its contacts in an event.
func (s *Switch) IsMove(index int) bool {
	return index > 0 && s.Events[index].Closed != s.Events[index-1].Closed
}

// IsTrip reports that the switch sensed its own trip in an event.
func (s *Switch) IsTrip(index int) bool {
	return s.IsMove(index) && !s.StartsRun(index) && !s.Events[index].Closed &&
		s.Events[index].Cause == switchio.CauseProtection
}

// IsPassage reports fault current in an event. A flag with no sag comes from a defective indicator.
func (s *Switch) IsPassage(index int) bool {
	return s.Events[index].Passage != switchio.NoPassage && s.Events[index].HasSag
}

// IsLastClosed returns the position at the end of the switch's own record.
func (s *Switch) IsLastClosed() bool {
	if len(s.Events) == 0 {
		return s.IsClosed
	}
	return s.Events[len(s.Events)-1].Closed
}

// IsKnownClosed returns the latest position that the switch or a sighting has shown.
func (s *Switch) IsKnownClosed() bool {
	if s.Sighting != nil {
		return s.Sighting.IsClosed
	}
	return s.IsLastClosed()
}

// IsCloseInDoubt reports a command or a reclose that may have closed the switch.
func (s *Switch) IsCloseInDoubt() bool { return s.Command != nil && s.Command.CanClose }

// MayBeClosed is IsKnownClosed or IsCloseInDoubt.
func (s *Switch) MayBeClosed() bool { return s.IsKnownClosed() || s.IsCloseInDoubt() }

// HasJustMoved reports a move so near the end of the record that its effects on the voltages may be missing from it.
func (l *Timeline) HasJustMoved(s *Switch) bool {
	for index := len(s.Events) - 1; index > 0 && s.CompleteUntil-s.Events[index].Time <= l.Window; index-- {
		if s.IsMove(index) {
			return true
		}
	}
	return false
}

// MayHaveClosedSince reports whether s may have closed after moment. A close by hand counts once it is reported.
func (l *Timeline) MayHaveClosedSince(s *Switch, moment Moment) bool {
	mayFollow := func(logTime time.Duration) bool { return !l.IsBefore(NewLogInstant(logTime), moment) }
	if s.IsCloseInDoubt() && mayFollow(s.Command.SettledAt) ||
		s.Sighting != nil && s.Sighting.IsClosed && mayFollow(s.Sighting.LogTime) ||
		s.SightingDroppedAt != 0 && mayFollow(s.SightingDroppedAt) {
		return true
	}
	for index, event := range slices.Backward(s.Events) {
		if s.StartsRun(index) || event.Closed && s.IsMove(index) {
			return !l.IsBefore(l.DateEvent(s, index), moment)
		}
	}
	return false
}

// MayHaveJoined reports whether s may have been closed at some time that its record does not cover. A close with no
// known target does not count: every open switch has one after an unproved election.
func (l *Timeline) MayHaveJoined(s *Switch) bool {
	return s.IsLastClosed() || s.Sighting != nil || l.HasJustMoved(s) || s.hasMissedSharedLoss() ||
		s.IsCloseInDoubt() && (s.Command.Target != grid.None || s.Command.HasLoggedClose || s.Device.HasReclosing())
}

// hasMissedSharedLoss reports a gap during which both sides lost voltage, or a record that starts with both dead.
func (s *Switch) hasMissedSharedLoss() bool {
	for index := 1; index < len(s.Events); index++ {
		before, after := &s.Events[index-1].LossCounts, &s.Events[index].LossCounts
		if s.StartsRun(index) && before[grid.From] != after[grid.From] && before[grid.To] != after[grid.To] {
			return true
		}
	}
	return len(s.Events) > 0 && s.Events[0].Live == [2]bool{}
}

// WasClosedByHand reports that the record of the switch holds a close by a person, that a sighting shows it closed,
// or that a completed order has a close which it has not reported.
func (s *Switch) WasClosedByHand() bool {
	for index, event := range s.Events {
		if s.IsMove(index) && event.Closed && event.Epoch == 0 && event.Cause != switchio.CauseReclose {
			return true
		}
	}
	return s.Sighting != nil && s.Sighting.IsClosed || s.Command != nil && s.Command.MayCloseByHand
}

// WasEverClosed reports that one of the events shows the switch closed.
func (s *Switch) WasEverClosed() bool {
	return slices.ContainsFunc(s.Events, func(event switchio.Event) bool { return event.Closed })
}
