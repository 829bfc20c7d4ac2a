package plan

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
)

// bound describes the plans that the current branch of the search can still reach.
type bound struct {
	// score is at least as good as each of them.
	score
	// isViable is false if an interrupted live segment can no longer be supplied.
	isViable bool
	// frontier is the next switch to decide, which has one energized side, or None.
	frontier grid.SwitchIndex
}

// computeBound assumes that every segment which undecided switches can reach is restored.
func (p *Planner) computeBound() bound {
	b := bound{isViable: true, frontier: grid.None}
	b.operationCount = len(p.trail)
	mark := p.newVisitMark()
	queue, bestRank := p.queue[:0], int64(math.MinInt64)
	for _, segments := range [...][]grid.SegmentIndex{p.interrupted, p.active} {
		for _, index := range segments {
			s := &p.segments[index]
			if s.isEnergized() {
				continue
			}
			for _, e := range s.edges {
				if !p.isClosable(e.index) {
					continue
				}
				feeder := p.getSupplyFeeder(p.getSegment(e.across), e.index)
				if feeder == grid.None {
					continue
				}
				queue = append(queue, index)
				if rank := p.rankFrontier(s, feeder); rank > bestRank {
					b.frontier, bestRank = e.index, rank
				}
			}
		}
	}
	// Each tree of closed switches needs one close.
	closeCount := 0
	for i := 0; i < len(queue); i++ {
		if p.segments[queue[i]].visitMark != mark {
			closeCount++
			queue = p.markTree(queue[i], mark, queue)
		}
	}
	p.queue = queue
	p.work += 2 * (len(p.interrupted) + len(p.active))

	for _, index := range p.interrupted {
		if s := &p.segments[index]; !s.isEnergized() && s.visitMark != mark {
			b.isViable = false
		}
	}
	isCapped, isolatingOpenCount := false, 0
	for _, r := range p.activeRegions {
		var weight int64
		for _, index := range r {
			if s := &p.segments[index]; s.isEnergized() || s.visitMark == mark {
				weight += s.weight
				b.segmentCount++
				isolatingOpenCount += int(s.isolatingOpenCount)
			}
		}
		limit := p.weightLimits[p.segments[r[0]].region]
		isCapped = isCapped || weight > limit
		b.weight += min(weight, limit)
	}
	if !isCapped {
		b.operationCount += closeCount + isolatingOpenCount
	}
	b.interruption = p.computeInterruption()
	return b
}

// markTree marks a dead tree of closed switches, and appends the dead segments that a close could join to it.
func (p *Planner) markTree(index grid.SegmentIndex, mark uint32, queue []grid.SegmentIndex) []grid.SegmentIndex {
	s := &p.segments[index]
	s.visitMark = mark
	p.work += 2
	for _, e := range s.edges {
		if p.switches[e.index].isClosed {
			if p.segments[e.across].visitMark != mark {
				queue = p.markTree(e.across, mark, queue)
			}
		} else if p.isClosable(e.index) {
			if across := &p.segments[e.across]; across.feeder == grid.None && (across.isActive || across.class == liveSegment) {
				queue = append(queue, e.across)
			}
		}
	}
	return queue
}

// rankFrontier orders the decisions: interrupted live segments first, since
// they must be supplied, then the feeders with the most headroom.
func (p *Planner) rankFrontier(deadSide *segmentState, feeder grid.FeederIndex) int64 {
	rank := p.getHeadroom(feeder)
	if deadSide.class == liveSegment {
		rank += 2 * unlimitedCapacity
	}
	return rank
}

// boundByCapacity bounds the weight of a branch that can make no further
// transfer. It pools the headroom of the feeders that can still gain or must
// lose load, and fills it as a fractional knapsack. It reads the marks of the
// computeBound that precedes it.
func (p *Planner) boundByCapacity(loaded grid.FeederIndex) int64 {
	mark := p.visitMark
	var capacity, weight int64
	addFeeder := func(feeder grid.FeederIndex) {
		if feeder != grid.None && p.getFeeder(feeder).visitMark != mark {
			p.feeders[feeder].visitMark = mark
			capacity += p.getHeadroom(feeder)
		}
	}
	addFeeder(loaded)
	for _, segments := range [...][]grid.SegmentIndex{p.interrupted, p.active} {
		for _, index := range segments {
			s := &p.segments[index]
			if s.class == liveSegment && !s.isEnergized() {
				capacity -= s.size
			}
			for _, e := range s.edges {
				if p.isClosable(e.index) {
					if across := p.getSegment(e.across); across.class != unusableSegment {
						addFeeder(p.getSupplyFeeder(across, e.index))
					}
				}
			}
		}
	}
	p.work += 2 * len(p.active)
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
