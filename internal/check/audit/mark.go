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
	// isCompletion: it is that of an order, and so attests the position.
	isCompletion bool
}

// orderStep is a step of an order for a switch with no controller, from the order's sending to the answer to its end.
type orderStep struct {
	interval
	index    grid.SwitchIndex
	position trace.Position
}

// collectMarks lists the marks, and then the completions, which state the plant's positions at their sending.
// It also lists the steps of the orders.
func (o *operations) collectMarks(d *runData) {
	for _, event := range o.eventsByAction[scenario.ActionMarkSwitch] {
		e, w := &d.scenario.Events[event], &o.writes[event]
		if e.Mode != scenario.PositionOpen && e.Mode != scenario.PositionClosed {
			continue
		}
		for _, index := range e.ResolveSwitches(d.model) {
			o.marks = append(o.marks, positionMark{w, index, e.Mode == scenario.PositionOpen, false})
		}
	}
	// Several orders can be answered at one time, so an opening belongs to the answer that precedes it in the trace.
	steps, answered := map[string][]*orderStep{}, -1
	for i := range d.records {
		switch record := &d.records[i]; {
		case record.Type == trace.TypeOperator:
			answered = record.Event
		case record.Type != trace.TypeOrder:
		case record.State == trace.OrderOpen:
			if slices.Contains(o.eventsByAction[scenario.ActionOpenOrder], answered) && steps[record.ID] == nil {
				steps[record.ID] = o.addSteps(d.model, &d.scenario.Events[answered], record.SentT)
			}
		default:
			w := &write{sentAt: record.SentT, answeredAt: record.T, isAccepted: true}
			for _, step := range steps[record.ID] {
				step.end = record.T
				o.marks = append(o.marks, positionMark{w, step.index,
					!d.history.isClosedAt(step.index, record.SentT), true})
			}
			delete(steps, record.ID)
		}
	}
}

// addSteps adds and returns the steps of an open_order event that was sent at sentAt.
func (o *operations) addSteps(model *grid.Model, event *scenario.Event, sentAt time.Duration) (steps []*orderStep) {
	for _, index := range event.ResolveSwitches(model) {
		if !model.Switches[index].Remote {
			steps = append(steps, &orderStep{interval{sentAt, forever}, index, trace.Position(event.Position)})
		}
	}
	o.steps = append(o.steps, steps...)
	return steps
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
			r.setTimer(mark.sentAt, func() { r.handleAnnouncement(mark.index) })
			r.setTimer(mark.getAcceptanceTime(), func() { r.handleAnnouncement(mark.index) })
		}
	}
	for _, step := range r.timeline.operations.steps {
		r.setTimer(step.start, func() { r.handleAnnouncement(step.index) })
	}
}

// handleAnnouncement follows a mark, an order or an attestation of a switch, which may begin or end a position history.
func (r *replay) handleAnnouncement(index grid.SwitchIndex) {
	if r.findsUndecidable && !r.model.Switches[index].Remote {
		r.announcedSwitches[index] = true
		r.notifySwitch(index)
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
