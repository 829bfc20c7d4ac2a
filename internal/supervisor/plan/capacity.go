package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// unlimitedCapacity is the capacity, in VA, of a feeder whose rating gives no bound.
const unlimitedCapacity = 1 << 44

// chooseSizeFactors returns a power factor of 0.95, less any component that the model can make negative.
func chooseSizeFactors(model *grid.Model) (perKW, perKVAR float64) {
	switch {
	case slices.ContainsFunc(model.Segments, func(s grid.Segment) bool { return s.KW < 0 }):
		return 0, 0
	case model.Phases != nil, slices.ContainsFunc(model.Segments, func(s grid.Segment) bool { return s.KVAR < 0 }),
		slices.ContainsFunc(model.Lines, func(l grid.Line) bool { return l.BMicroS != 0 }):
		return 1000, 0
	}
	return 950, 312
}

// getHeadroom returns an upper bound of the size that a feeder can still gain. It needs no load flow.
func (p *Planner) getHeadroom(feeder grid.FeederIndex) int64 {
	f := p.getFeeder(feeder)
	if f.capacity == 0 {
		f.capacity = unlimitedCapacity
		if rating := 1000 * p.model.Feeders[feeder].RatingKVA; rating < unlimitedCapacity && !p.checker.IsFeederExcepted(feeder, p.options.PeakScale) {
			f.capacity = int64(rating) + 1
		}
	}
	return f.capacity - f.load
}
