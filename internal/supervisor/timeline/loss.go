package timeline

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// Loss is what one terminal sensed together with a loss of voltage.
type Loss struct {
	// Index is that of the event, and OpenIndex that of an open that came with it, or 0.
	Index, OpenIndex int
	// IsFinal means that the record holds all that came with it.
	IsFinal bool
	// WasClosed, HasSag and HasTripped are those of switchio.Loss.
	WasClosed, HasSag, HasTripped bool
	// FarPhase is the phase that began on the switch's other side at the same time, or 0.
	FarPhase int
	// EntryCount counts the passages that may have entered the terminal's segment shortly before the loss, and
	// ExitCount those that left it.
	EntryCount, ExitCount int
	// FollowsBriefSupply means that the readings of the previous outage may be mixed with those of this one.
	FollowsBriefSupply bool
}

// HasUsableIndicator reports that the switch flags fault current, as far as is known.
func (s *Switch) HasUsableIndicator() bool {
	return s.Device.Remote && s.Device.Indicator != grid.IndicatorNone && !s.HasBadIndicator
}

// HadUsableIndicator reports that s has a usable indicator, and provably had it at moment.
func (l *Timeline) HadUsableIndicator(s *Switch, moment Moment) bool {
	return s.HasUsableIndicator() &&
		(s.IndicatorUnusableUntil == 0 || l.IsBefore(NewLogInstant(s.IndicatorUnusableUntil), moment))
}

// ReadLoss returns what t sensed at the start of a dead phase. isRecorded is false if its record lacks that.
func (l *Timeline) ReadLoss(t Terminal, phase int) (loss Loss, isRecorded bool) {
	*l.work += len(t.Events)
	index := t.FindPhaseStart(phase)
	if index < 0 || !IsDeadPhase(phase) {
		return Loss{}, false
	}
	first, end, completeUntil := t.FindRun(index)
	lostAt := t.Events[index].Time
	if first > 0 && lostAt-t.Events[first].Time <= l.Window {
		return Loss{}, false // The gap may hide its passage.
	}
	group := switchio.GroupLoss(t.Events[first:end], index-first, int(t.Side), l.Settings.SenseTime)
	loss = Loss{
		Index: index, IsFinal: completeUntil-lostAt > l.Window,
		WasClosed: group.WasClosed, HasSag: group.HasSag, HasTripped: group.HasTripped,
	}
	if group.FarIndex >= 0 {
		loss.FarPhase = t.GetOpposite().GetPhase(first + group.FarIndex)
	} else if start := &t.Events[0]; lostAt-start.Time <= l.Window && start.Closed && !start.Live[t.Side.Opposite()] {
		loss.FarPhase = t.GetOpposite().GetPhase(0) // The record begins between the two readings.
	}
	for other := first + 1; other < end; other++ {
		event := &t.Events[other]
		age := lostAt - event.Time
		if t.IsMove(other) && !event.Closed && age.Abs() <= l.Window {
			loss.OpenIndex = other
		}
		if other > index || age > switchio.PassageWindow+2*l.Window {
			continue
		}
		if t.GetOpposite().IsEntry(other) && event.Closed && age <= l.Window {
			loss.ExitCount++
		} else if t.IsPassage(other) && !t.GetOpposite().IsEntry(other) {
			loss.EntryCount++
		}
		if age <= 2*l.Window && event.Live[t.Side] && !t.Events[other-1].Live[t.Side] {
			loss.FollowsBriefSupply = true
		}
	}
	return loss, true
}

// CountFaultCurrents counts the passages or the trips of s that may be simultaneous with moment, or precede it by up
// to maxLead. A trip and its passage are one.
func (l *Timeline) CountFaultCurrents(s *Switch, moment Moment, maxLead time.Duration) int {
	tripCount, passageCount := 0, 0
	for index := 1; index < len(s.Events); index++ {
		if !s.IsTrip(index) && !s.IsPassage(index) {
			continue
		}
		if at := l.DateEvent(s, index); l.IsBeforeBy(at, moment, maxLead+resolution) ||
			l.IsBeforeBy(moment, at, resolution) {
			continue
		}
		if s.IsTrip(index) {
			tripCount++
		}
		if s.IsPassage(index) {
			passageCount++
		}
	}
	return max(tripCount, passageCount)
}
