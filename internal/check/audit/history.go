package audit

import (
	"sort"
	"sync"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// history holds the switch records of each switch, in order. Period 0 of a
// switch is its normal position; period k begins with its kth move.
type history struct {
	model *grid.Model
	moves [][]*trace.Record
	// getAnswers returns, for the id of each switch that moves, the queries that gave it a position, in order.
	getAnswers func() map[string][]answer
}

// answer is the position that a query gave one switch.
type answer struct {
	query    *trace.Record
	isClosed bool
}

func buildHistory(model *grid.Model, records []trace.Record) history {
	h := history{model: model, moves: make([][]*trace.Record, len(model.Switches))}
	for i := range records {
		if record := &records[i]; record.Type == trace.TypeSwitch {
			index := model.SwitchByID[record.Switch]
			h.moves[index] = append(h.moves[index], record)
		}
	}
	h.getAnswers = sync.OnceValue(func() map[string][]answer { return h.indexAnswers(records) })
	return h
}

func (h history) indexAnswers(records []trace.Record) map[string][]answer {
	answers := map[string][]answer{}
	for index, moves := range h.moves {
		if len(moves) > 0 {
			answers[h.model.Switches[index].ID] = nil
		}
	}
	for i := range records {
		for _, entry := range records[i].Switches {
			if list, moves := answers[entry.Switch]; moves && entry.Position != trace.Unknown {
				answers[entry.Switch] = append(list, answer{&records[i], entry.Position == trace.Closed})
			}
		}
	}
	return answers
}

func (h history) getPosition(index grid.SwitchIndex, period int) trace.Position {
	if period == 0 {
		return trace.PositionOf(!h.model.Switches[index].NormallyOpen)
	}
	return h.moves[index][period-1].Position
}

func (h history) getPeriodStart(index grid.SwitchIndex, period int) time.Duration {
	if period == 0 {
		return -forever
	}
	return h.moves[index][period-1].T
}

// findPeriod returns the period in force after every move up to and including time t.
func (h history) findPeriod(index grid.SwitchIndex, t time.Duration) int {
	moves := h.moves[index]
	return sort.Search(len(moves), func(i int) bool { return moves[i].T > t })
}

func (h history) isClosedAt(index grid.SwitchIndex, t time.Duration) bool {
	return h.getPosition(index, h.findPeriod(index, t)) == trace.Closed
}

// listMovesBetween returns the switch's moves after time start and before time end.
func (h history) listMovesBetween(index grid.SwitchIndex, start, end time.Duration) []*trace.Record {
	return h.moves[index][h.findPeriod(index, min(start, end-1)):h.findPeriod(index, end-1)]
}

// findFirstMove returns the time of the switch's first move to position, or forever.
func (h history) findFirstMove(index grid.SwitchIndex, position trace.Position) time.Duration {
	for _, move := range h.moves[index] {
		if move.Position == position {
			return move.T
		}
	}
	return forever
}

// findClosedWithin returns the parts of span during which the switch is closed.
func (h history) findClosedWithin(index grid.SwitchIndex, span interval) (closed []interval) {
	for period := range len(h.moves[index]) + 1 {
		part := interval{max(span.start, h.getPeriodStart(index, period)), span.end}
		if period < len(h.moves[index]) {
			part.end = min(part.end, h.moves[index][period].T)
		}
		if h.getPosition(index, period) == trace.Closed && part.start < part.end {
			closed = append(closed, part)
		}
	}
	return closed
}
