package history

import (
	"expvar"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Replay derives the history of a whole log in memory, with no Store.
type Replay struct {
	recorder *Recorder
	// Events holds those of the entries so far, oldest first.
	Events []*fenmarkv1.Event
}

// NewReplay returns a Replay at the start of a log that began with model.
func NewReplay(model *grid.Model) *Replay {
	config := Config{Model: model, Counters: new(expvar.Map), Logger: slog.New(slog.DiscardHandler)}
	return &Replay{recorder: NewRecorder(config)}
}

// ApplyEntry takes the arguments of Recorder.ObserveEntry. The state that it returns is valid until the next call.
// isDerived is false if the entry leaves a gap.
func (r *Replay) ApplyEntry(model *grid.Model, index uint64, data []byte) (after *state.State, isDerived bool) {
	r.recorder.ObserveEntry(model, index, data)
	r.recorder.ReadState(func(current *state.State) {
		for _, batch := range r.recorder.unpublished {
			r.Events, isDerived = append(r.Events, batch.Events...), isDerived || batch.After < index
		}
		after, r.recorder.unpublished = current, nil
	})
	return after, isDerived
}

// BuildReport is Recorder.BuildReport at the end of the period.
func (r *Replay) BuildReport(from, to time.Time) *report.Report {
	var c *collector
	r.recorder.ReadState(func(current *state.State) { c = newCollector(current, from, to, to) })
	var steps clockSteps
	for _, event := range slices.Backward(r.Events) {
		event = proto.CloneOf(event)
		steps.convertEvent(event)
		if c.addEvent(event); event.Kind == fenmarkv1.Event_KIND_CLOCK_STEP {
			steps = append(steps, event)
		}
	}
	return c.buildReport()
}
