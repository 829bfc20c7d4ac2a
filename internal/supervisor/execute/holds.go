package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A hold keeps automatic plans from undoing a person's open, on the switch and on the segments that it de-energized.

func (l *Leader) setHeld(segments []grid.SegmentIndex, held bool) {
	for _, segment := range segments {
		l.draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Held = held })
		l.wakeSegment(segment)
	}
}

// ReleaseHold hands segment, the held segments next to it, and their switches back to automatic restoration.
func (l *Leader) ReleaseHold(segment grid.SegmentIndex) {
	held := l.walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return l.draft.Segment(far).Held }, segment).Segments
	l.setHeld(held, false)
	for _, member := range held {
		for _, sw := range l.model.Segments[member].Switches {
			if l.draft.Switch(sw).Held {
				l.releaseSwitchHold(sw)
			}
		}
	}
}

// endOperatorHolds follows the return of supply to a held segment, which only a person can cause.
// A switch that was opened by hand stays held, since a crew may be working at it.
func (l *Leader) endOperatorHolds(segment grid.SegmentIndex) {
	for _, sw := range l.model.Segments[segment].Switches {
		if l.draft.Switch(sw).HeldByOperator && !l.draft.Segment(l.model.Switches[sw].Across(segment)).Held {
			l.releaseSwitchHold(sw)
		}
	}
}

func (l *Leader) releaseSwitchHold(sw grid.SwitchIndex) {
	l.draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Held, record.HeldByOperator = false, false })
	l.wakeSwitch(sw)
}
