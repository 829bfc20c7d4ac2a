package stories

import (
	"maps"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// outcome is the state of the plant at AtS, and what happened since the previous outcome.
type outcome struct {
	AtS float64 `json:"at_s,omitzero"`
	// Dead lists the segments without supply, sorted and separated by spaces.
	Dead string `json:"dead"`
	// Moves lists the moves of every switch that moved, in order. An expectation
	// without it accepts any moves.
	Moves map[string]string `json:"moves,omitzero"`
	// Refused lists the indexes of the operator events that the API refused.
	Refused []int `json:"refused,omitempty"`
	// Or is an alternative, for a race that either side may win.
	Or *outcome `json:"or,omitzero"`
}

func (o *outcome) matches(actual outcome, checksMoves bool) bool {
	return o != nil && (o.Dead == actual.Dead && (!checksMoves || o.Moves == nil || maps.Equal(o.Moves, actual.Moves)) &&
		slices.Equal(o.Refused, actual.Refused) || o.Or.matches(actual, checksMoves))
}

// observer derives outcomes from the plant's trace records.
type observer struct {
	model    *grid.Model
	records  []trace.Record
	isClosed []bool
}

func newObserver(model *grid.Model, records []trace.Record) *observer {
	o := &observer{model: model, records: records}
	for i := range model.Switches {
		o.isClosed = append(o.isClosed, !model.Switches[i].NormallyOpen)
	}
	return o
}

func (o *observer) observeUntil(end time.Duration) outcome {
	actual := outcome{AtS: end.Seconds(), Moves: map[string]string{}}
	for ; len(o.records) > 0 && o.records[0].T <= end; o.records = o.records[1:] {
		record := &o.records[0]
		if record.Type == trace.TypeOperator && record.Refused {
			actual.Refused = append(actual.Refused, record.Event)
		}
		if record.Type == trace.TypeSwitch {
			o.isClosed[o.model.SwitchByID[record.Switch]] = record.Position == trace.Closed
		}
		if record.Type == trace.TypeSwitch || record.Type == trace.TypeLineTestFailed {
			actual.Moves[record.Switch] = strings.TrimSpace(actual.Moves[record.Switch] + " " + nameMove(record))
		}
	}
	actual.Dead = strings.Join(o.findDeadSegments(), " ")
	return actual
}

// nameMove does not distinguish an open under a grant from a commanded one, since the two race.
func nameMove(record *trace.Record) string {
	switch {
	case record.Type == trace.TypeLineTestFailed:
		return "test_failed"
	case record.Cause == trace.CauseProtection:
		return "trip"
	case record.Position == trace.Closed:
		return "close"
	}
	return "open"
}

func (o *observer) findDeadSegments() (ids []string) {
	isLive := make([]bool, len(o.model.Segments))
	var energize func(grid.SegmentIndex)
	energize = func(segment grid.SegmentIndex) {
		isLive[segment] = true
		for _, sw := range o.model.Segments[segment].Switches {
			if far := o.model.Switches[sw].Across(segment); o.isClosed[sw] && !isLive[far] {
				energize(far)
			}
		}
	}
	for i := range o.model.Sources {
		energize(o.model.Sources[i].Segment)
	}
	for segment, live := range isLive {
		if !live {
			ids = append(ids, o.model.SegmentID(grid.SegmentIndex(segment)))
		}
	}
	slices.Sort(ids)
	return ids
}
