package estimate

import (
	"fenmark.example/fenmark/internal/arena"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/supervisor/lateral"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/outage"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// Memory backs any number of Estimates, and all that they return, until Reset. The zero value is ready.
// It is not safe for concurrent use, and neither are two of its Estimates.
type Memory struct {
	order        eventorder.Memory
	switches     arena.Arena[switchState]
	segments     arena.Arena[segmentState]
	segmentLists arena.Arena[*segmentState]
	terminals    arena.Arena[terminal]
	losses       arena.Arena[loss]
	lossLists    arena.Arena[*loss]
	borders      arena.Arena[border]
	borderLists  arena.Arena[*border]
	passages     arena.Arena[passage]
	stamps       arena.Arena[eventorder.Stamp]
	// estimates keeps up to maxKeptEstimates for their maps. The first usedCount are in use.
	estimates []*Estimate
	usedCount int

	traversalDepth visitMark
	trail          []replacedMark
	// scannedEventCount sums, over all losses, the events in which their reports were searched.
	scannedEventCount int
}

// GetWork returns a count that grows with the computation of all Estimates so far. Reset keeps it.
func (m *Memory) GetWork() int { return m.order.Work + m.scannedEventCount }

// maxKeptSwitches bounds the size of a kept map, since clearing one takes time in proportion to its largest size.
const (
	maxKeptEstimates = 256
	maxKeptSwitches  = 200
)

// NewEstimate returns the Estimate for records. It is valid until Reset.
func (m *Memory) NewEstimate(model *grid.Model, settings Settings, records Records) *Estimate {
	l := timeline.New(model, timeline.Settings{
		SenseTime: settings.SenseTime, MaxTripTime: settings.MaxTripTime, Now: settings.Now, Laterals: settings.Laterals,
	}, records, &m.scannedEventCount)
	settings.SenseTime = switchio.GetGroupWindow(settings.SenseTime)
	return m.allocateEstimate(l, settings, records)
}

func (m *Memory) allocateEstimate(l *timeline.Timeline, settings Settings, records Records) *Estimate {
	if m.usedCount++; m.usedCount > len(m.estimates) && m.usedCount <= maxKeptEstimates {
		m.estimates = append(m.estimates, new(Estimate))
	}
	var e *Estimate
	if m.usedCount <= len(m.estimates) {
		e = m.estimates[m.usedCount-1]
	} else {
		e = new(Estimate)
	}
	if e.switches == nil || len(e.switches) > maxKeptSwitches {
		e.switches, e.segments = map[grid.SwitchIndex]*switchState{}, map[grid.SegmentIndex]*segmentState{}
	}
	clear(e.switches)
	clear(e.segments)
	*e = Estimate{memory: m, model: l.Model, settings: settings, records: records, switches: e.switches, segments: e.segments}
	e.Timeline, e.Sets = l, linetest.NewSets(l, testFacts{facts{e}})
	e.View, e.Examiner = outage.NewView(l, facts{e}), lateral.NewExaminer(l)
	return e
}

// Reset makes the memory of every Estimate so far available for the next.
func (m *Memory) Reset() {
	if m.usedCount == 0 {
		return
	}
	m.usedCount = 0
	for _, part := range []interface{ Reset() }{
		&m.order, &m.switches, &m.segments, &m.segmentLists, &m.terminals, &m.losses, &m.lossLists, &m.borders, &m.borderLists, &m.passages, &m.stamps,
	} {
		part.Reset()
	}
}
