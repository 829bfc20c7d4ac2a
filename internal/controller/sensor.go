package controller

import (
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

// The sides of a switch.
const (
	fromSide = 0
	toSide   = 1
)

// sensor is the latest reading, and a copy of the switch's retained events.
type sensor struct {
	switchio.Reading
	isAttached bool
	// bootNumber is the number of the first reading of this boot.
	bootNumber uint64
	// attachTime is that of fieldlink.Status, whatever the grant asks for.
	attachTime time.Duration
	// senseTime is the longer of ownSenseTime, which is configured, and the grant's.
	senseTime, ownSenseTime time.Duration
	// events is gap-free, and ends with Reading.Event.
	events []switchio.Event
}

// isCurrent reports whether a status or a move may rest on the reading.
func (s *sensor) isCurrent(now time.Duration) bool {
	return s.isAttached && (s.ValidUntil == 0 || now < s.ValidUntil)
}

// retainEvent adds event unless it is already the last.
func (s *sensor) retainEvent(event switchio.Event) {
	if count := len(s.events); count > 0 && event.Sequence == s.events[count-1].Sequence {
		return
	} else if count > 0 && event.Sequence != s.events[count-1].Sequence+1 {
		s.events = s.events[:0]
	}
	s.events = switchio.RetainEvent(s.events, event)
}

// listEventsAfter returns the retained events whose sequence exceeds sequence.
func (s *sensor) listEventsAfter(sequence uint64) []switchio.Event {
	count := min(s.Event.Sequence-min(sequence, s.Event.Sequence), uint64(len(s.events)))
	return s.events[len(s.events)-int(count):]
}

func (s *sensor) isDead() bool { return s.Event.Live == [2]bool{} }

// findLoss returns the index of the event that began the side's present outage, or -1 if the side is live or that event is not retained.
func (s *sensor) findLoss(side int) int {
	for index := len(s.events) - 1; index > 0 && !s.events[index].Live[side]; index-- {
		if switchio.IsLoss(s.events, index, side) {
			return index
		}
	}
	return -1
}

// findMove returns the index of the latest event in which the contacts moved, or -1.
func (s *sensor) findMove() int {
	for index := len(s.events) - 1; index > 0; index-- {
		if s.events[index].Closed != s.events[index-1].Closed {
			return index
		}
	}
	return -1
}
