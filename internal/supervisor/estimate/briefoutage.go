package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// If an outage is shorter than the sensors' delay, a switch can sense the return of voltage before the rest of the loss.
// switchio.GroupLoss ends at that return, so it omits those events, or counts them with the next loss.

// completeBriefOutage adds to group, which is that of the loss in the event at lossIndex, an open that t sensed only after
// the return of voltage. It removes a close that must have followed the loss, since the other side kept its voltage.
func (e *Estimate) completeBriefOutage(t terminal, group *switchio.Loss, lossIndex int) {
	lostAt := t.Events[lossIndex].Time
	first, end, _ := t.findRun(lossIndex)
	for first+1 < end && t.Events[first+1].Time < lostAt-e.settings.SenseTime {
		first++
	}
	for t.Events[end-1].Time > lostAt+e.settings.SenseTime {
		end--
	}
	window := t.Events[first:end]
	if closeIndex := slices.IndexFunc(window, isClosedEvent); closeIndex > 0 && countMatches(window, isClosedEvent) == len(window)-closeIndex &&
		!slices.ContainsFunc(window, func(event switchio.Event) bool { return !event.Live[t.side.Opposite()] }) {
		group.WasClosed = false
	}
	if !group.WasClosed || group.HasOpened || group.FarIndex >= 0 || !e.hasStayedOpenSince(t, t.getPhase(lossIndex), lostAt+e.settings.SenseTime) {
		return
	}
	for _, event := range t.Events[lossIndex:] {
		if !event.Closed {
			group.HasOpened, group.HasTripped = true, event.Cause == switchio.CauseProtection
			return
		}
	}
}

func isClosedEvent(event switchio.Event) bool { return event.Closed }

// findSharedPhase returns the phase of the other side of t that began with the one in the event at lossIndex, if the
// switch has been closed from a steady state until after it. Both sides then count the same outages. Otherwise it returns 0.
func (e *Estimate) findSharedPhase(t terminal, lossIndex int) int {
	first, end, _ := t.findRun(lossIndex)
	steady := lossIndex - 1
	for steady > first && t.Events[steady+1].Time-t.Events[steady].Time <= e.settings.SenseTime {
		steady--
	}
	if t.Events[steady+1].Time-t.Events[steady].Time <= e.settings.SenseTime || slices.ContainsFunc(t.Events[steady:end], func(event switchio.Event) bool {
		return !event.Closed && event.Time <= t.Events[lossIndex].Time+e.settings.SenseTime
	}) {
		return 0
	}
	far := terminal{t.switchState, t.side.Opposite()}
	if phase := t.getPhase(lossIndex) + far.getPhase(steady) - t.getPhase(steady); isDeadPhase(phase) && far.findPhaseStart(phase) >= 0 {
		return phase
	}
	return 0
}

// hasStayedOpenSince reports that the switch of t was open from the start of a dead phase to the cabinet time until:
// its other side kept its voltage at that loss, it showed open within SenseTime, and it sensed no close.
func (e *Estimate) hasStayedOpenSince(t terminal, phase int, until time.Duration) bool {
	lossIndex, sense := t.findPhaseStart(phase), e.settings.SenseTime
	if lossIndex < 0 {
		return false
	}
	first, end, completeUntil := t.findRun(lossIndex)
	lostAt, isOpen := t.Events[lossIndex].Time, false
	for index := first; index < end && t.Events[index].Time <= until; index++ {
		switch event := &t.Events[index]; {
		case event.Time < lostAt-sense:
		case index == first || event.Closed && !t.Events[index-1].Closed:
			return false
		case event.Time > lostAt+sense:
		case !event.Live[t.side.Opposite()]:
			return false
		default:
			isOpen = !event.Closed
		}
	}
	return isOpen && completeUntil > until
}

// mayHaveTrippedEarlier reports a trip with no passage at l, which the next status of b may assign to the previous loss.
func (b border) mayHaveTrippedEarlier(l *loss) bool {
	previous := l.findPrevious()
	return b.hasTripped && !b.isFinal && len(b.passages) == 0 && previous != nil && !previous.isProved
}

// mayHaveClosedUnsensed reports whether a commanded close that s has yet to sense may have joined the losses in the events at
// lossIndex and farIndex. That close energized a side, which s then showed dead before both losses, and within SenseTime of the former.
func (e *Estimate) mayHaveClosedUnsensed(s *switchState, lossIndex, farIndex int) bool {
	for index := min(lossIndex, farIndex); s.Events[lossIndex].Time-s.Events[index].Time <= e.settings.SenseTime; index-- {
		if s.startsRun(index) || hasDeadSide(s.Events[index-1]) {
			return true
		}
	}
	return false
}
