package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// inferenceMargin is the least time for which two voltages must have differed to prove a switch open.
// It keeps a sensor that is somewhat later than specified from proving that of a closed one.
const inferenceMargin = 100 * time.Millisecond

func (e *Estimate) isBeforeCommand(l *loss, command *Command) bool {
	return e.isBefore(e.getLossStamp(l), getLogStamp(command.ReleasedAt))
}

func (e *Estimate) isAfterCommand(l *loss, command *Command) bool {
	return e.isBefore(getLogStamp(command.SettledAt), e.getLossStamp(l))
}

// hasSensor reports that one of the segment's switches is in contact.
func (s *segmentState) hasSensor() bool {
	return slices.ContainsFunc(s.terminals, func(t terminal) bool { return !t.IsSilent && !t.MayBeSilent })
}

// mayHaveSensor reports that one of the segment's switches has not been found silent.
func (s *segmentState) mayHaveSensor() bool {
	return slices.ContainsFunc(s.terminals, func(t terminal) bool { return !t.IsSilent })
}

// followsLastCloses reports that no switch of series can have closed after a moment.
func (e *Estimate) followsLastCloses(series []*switchState, moment eventorder.Stamp) bool {
	return !slices.ContainsFunc(series, func(s *switchState) bool { return e.mayHaveClosedSince(s, moment) })
}

func (e *Estimate) isLivePassageUntil(t terminal, index int, until time.Duration) bool {
	event := &t.Events[index]
	return event.Passage != switchio.NoPassage && event.HasSag && t.isEntry(event) && t.CompleteUntil-event.Time > e.settings.SenseTime &&
		!slices.ContainsFunc(t.Events[index:], func(later switchio.Event) bool { return later.Time <= until && (!later.Closed || !later.Live[t.side]) })
}

// isUnmovedSince reports that no move of a switch after a moment is known, and that its record reaches back to then.
func (e *Estimate) isUnmovedSince(s *switchState, moment eventorder.Stamp) bool {
	if s.Sighting != nil {
		return e.isBefore(getLogStamp(s.Sighting.LogTime), moment)
	}
	for index, event := range slices.Backward(s.Events) {
		if s.startsRun(index) || event.Closed != s.Events[index-1].Closed {
			return e.isBefore(e.getLatestCause(s, event.Time), moment)
		}
	}
	return !e.mayPrecedeDroppedSighting(s, moment)
}
