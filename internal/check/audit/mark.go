package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// positionMark is a person's statement of a switch's position: a mark, or the completion of a switching order.
type positionMark struct {
	*write
	index  grid.SwitchIndex
	isOpen bool
}

// collectMarks lists the marks, and then the completions, which state the plant's positions at their sending.
func (o *operations) collectMarks(d *runData) {
	for _, event := range o.eventsByAction[scenario.ActionMarkSwitch] {
		e, w := &d.scenario.Events[event], &o.writes[event]
		if e.Mode != scenario.PositionOpen && e.Mode != scenario.PositionClosed {
			continue
		}
		for _, index := range e.ResolveSwitches(d.model) {
			o.marks = append(o.marks, positionMark{w, index, e.Mode == scenario.PositionOpen})
		}
	}
	// Several orders can be answered at one time, so an opening belongs to the answer that precedes it in the trace.
	steps, answered := map[string][]grid.SwitchIndex{}, -1
	for i := range d.records {
		switch record := &d.records[i]; {
		case record.Type == trace.TypeOperator:
			answered = record.Event
		case record.Type != trace.TypeOrder:
		case record.State == trace.OrderOpen:
			if slices.Contains(o.eventsByAction[scenario.ActionOpenOrder], answered) {
				steps[record.ID] = d.scenario.Events[answered].ResolveSwitches(d.model)
			}
		default:
			w := &write{sentAt: record.SentT, answeredAt: record.T, isAccepted: true}
			for _, index := range steps[record.ID] {
				if !d.model.Switches[index].Remote {
					o.marks = append(o.marks, positionMark{w, index, !d.history.isClosedAt(index, record.SentT)})
				}
			}
			delete(steps, record.ID)
		}
	}
}

// hasMark reports a statement of that position of a switch whose write matches.
func (o *operations) hasMark(index grid.SwitchIndex, position trace.Position, matches func(*write) bool) bool {
	return slices.ContainsFunc(o.marks, func(mark positionMark) bool {
		return mark.index == index && mark.isOpen == (position == trace.Open) && matches(mark.write)
	})
}

func (r *replay) scheduleMarks() {
	for _, mark := range r.timeline.operations.marks {
		if !mark.hasNoEffect {
			r.setTimer(mark.sentAt, func() { r.handlePositionMark(mark.index, mark.isOpen, mark.write) })
			r.setTimer(mark.getAcceptanceTime(), func() { r.handleFuseReport(mark.index, mark.isOpen) })
		}
	}
}

// findMarkTime returns when the first mark of a switch as open from now on is accepted, or forever.
func (r *replay) findMarkTime(index grid.SwitchIndex) time.Duration {
	markedAt := forever
	for _, mark := range r.timeline.operations.marks {
		if mark.index == index && mark.isOpen && mark.sentAt >= r.now {
			markedAt = min(markedAt, mark.getAcceptanceTime())
		}
	}
	return markedAt
}
