package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// unlimitedCapacity is the capacity, in VA, of an element whose rating gives no bound.
const unlimitedCapacity = 1 << 44

// chooseSizeFactors returns a power factor of 0.95, less any component that the model can make negative.
func chooseSizeFactors(model *grid.Model) (perKW, perKVAR float64) {
	switch {
	case slices.ContainsFunc(model.Segments, func(s grid.Segment) bool { return s.KW < 0 }):
		return 0, 0
	case slices.ContainsFunc(model.Segments, func(s grid.Segment) bool { return s.KVAR < 0 }),
		slices.ContainsFunc(model.Lines, func(l grid.Line) bool { return l.BMicroS != 0 }):
		return 1000, 0
	}
	return 950, 312
}

// computeSize returns the size of a load; see segmentState.size.
func (n *network) computeSize(kw, kvar float64) int64 {
	return int64(n.sizePerKW*kw + n.sizePerKVAR*kvar)
}

// recordLoss keeps the loss of a feeder's initial state, which pickups can only increase.
func (n *network) recordLoss(f *feederState, a *limits.Assessment) {
	if f.hash == f.initialHash && a.Violation.Kind == 0 && n.sizePerKVAR != 0 {
		f.initialLoss = max(0, int64((1-limits.CoarseError)*float64(n.computeSize(a.Demand.KW, a.Demand.KVAR)))-f.load)
	}
}

// getLoad returns a lower bound of a feeder's apparent power, in VA.
func (n *network) getLoad(f *feederState) int64 {
	if len(n.interrupted) > 0 {
		return f.load
	}
	return f.load + f.initialLoss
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
	return f.capacity - p.getLoad(f)
}

// getSourceHeadroom is getHeadroom for a source.
func (p *Planner) getSourceHeadroom(index grid.SourceIndex) int64 {
	source := &p.model.Sources[index]
	if 1000*source.RatingKVA >= unlimitedCapacity || p.checker.IsSourceExcepted(index, p.options.PeakScale) {
		return unlimitedCapacity
	}
	headroom := int64(1000*source.RatingKVA) + 1 - p.getSegment(source.Segment).size
	for _, feeder := range source.Feeders {
		headroom -= p.getLoad(p.getFeeder(feeder))
	}
	p.work += len(source.Feeders)
	return headroom
}

// boundByCapacity bounds the weight of a branch that can make no further
// transfer. It fills the pooled headroom as a fractional knapsack with the
// segments that are undecided. It reads the marks of the computeBound before it.
func (p *Planner) boundByCapacity(loaded grid.FeederIndex) int64 {
	mark := p.visitMark
	capacity, weight := p.poolHeadroom(loaded, mark), int64(0)
	for _, index := range p.interrupted {
		if s := &p.segments[index]; !s.isEnergized() {
			capacity -= s.size
		}
	}
	items := p.queue[:0]
	for _, index := range p.active {
		switch s := &p.segments[index]; {
		case !s.isEnergized():
			if s.visitMark == mark {
				items = append(items, index)
			}
		case p.switches[s.parent].isFixed || p.feeders[s.feeder].visitMark != mark:
			weight += s.weight
		default:
			capacity += s.size
			items = append(items, index)
		}
	}
	p.queue = items
	for _, index := range items {
		s := &p.segments[index]
		if s.size > capacity {
			return weight + int64(s.getDensity()*float64(max(capacity, 0))) + 1
		}
		weight, capacity = weight+s.weight, capacity-s.size
	}
	return weight
}

// poolHeadroom marks loaded and the feeders that can still gain load, and returns
// their total headroom. A source with less headroom replaces its feeders.
func (p *Planner) poolHeadroom(loaded grid.FeederIndex, mark uint32) int64 {
	p.pool = p.pool[:0]
	addFeeder := func(feeder grid.FeederIndex) {
		if feeder == grid.None || p.getFeeder(feeder).visitMark == mark {
			return
		}
		p.feeders[feeder].visitMark = mark
		source := p.model.Feeders[feeder].Source
		i := slices.IndexFunc(p.pool, func(entry poolEntry) bool { return entry.source == source })
		if i < 0 {
			i, p.pool = len(p.pool), append(p.pool, poolEntry{source: source})
		}
		// Only loaded has to shed an overload.
		if headroom := p.getHeadroom(feeder); headroom > 0 || feeder == loaded {
			p.pool[i].headroom += headroom
		}
	}
	addFeeder(loaded)
	for _, segments := range [...][]grid.SegmentIndex{p.interrupted, p.active} {
		for _, index := range segments {
			for _, e := range p.segments[index].edges {
				if p.isClosable(e.index) {
					addFeeder(p.getSupplyFeeder(p.getSegment(e.across), e.index))
				}
			}
		}
	}
	p.work += 2 * len(p.active)
	var total int64
	for i, entry := range p.pool {
		headroom := p.getSourceHeadroom(entry.source)
		if i > 0 || loaded == grid.None {
			headroom = max(headroom, 0)
		}
		if headroom < entry.headroom {
			for _, feeder := range p.model.Sources[entry.source].Feeders {
				p.getFeeder(feeder).visitMark = mark
			}
		}
		total += min(headroom, entry.headroom)
	}
	return total
}

// poolEntry is the headroom of one source's feeders in poolHeadroom.
type poolEntry struct {
	source   grid.SourceIndex
	headroom int64
}
