package plant

import (
	"slices"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// SourceBus is the immutable part of a source's bus. While the source is lost, its bus
// is an ordinary segment, which a closed breaker can energize from the other side.
type SourceBus struct {
	SourceID string
	Segment  SegmentLayout
}

// SourceState is the mutable part of a source's bus.
type SourceState struct {
	// LossCount is the number of source_loss events in force.
	LossCount int
	Segment   SegmentState
}

// changeSource begins or ends one loss of the source of bus.
func (t *transaction) changeSource(bus *regionSegment) {
	index := bus.ref.getSourceIndex()
	state := &bus.feeder.State.SourceBuses[index]
	wasLost := state.LossCount > 0
	state.LossCount += t.operation.HoldChange
	isLost := state.LossCount > 0
	if isLost != wasLost {
		source := bus.feeder.Layout.SourceBuses[index].SourceID
		t.addRecord(trace.Record{Type: trace.TypeSource, Source: source, Live: !isLost})
	}
	for _, breaker := range bus.boundary {
		side := slices.Index(breaker.sides[:], bus)
		if breaker.IsSourceLost[side] = isLost; !isLost {
			breaker.sides[side], breaker.Live[side] = nil, true
		}
	}
	if !isLost {
		t.segments = slices.DeleteFunc(t.segments, func(segment *regionSegment) bool { return segment == bus })
	}
}
