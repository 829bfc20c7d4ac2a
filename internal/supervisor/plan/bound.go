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
			s := p.segments.get(index)
			if s.isEnergized() || !p.canPickUp(s) {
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
		if p.segments.get(queue[i]).visitMark != mark {
			closeCount++
			queue = p.markTree(queue[i], mark, queue)
		}
	}
	p.queue = queue
	p.work += 2 * (len(p.interrupted) + len(p.active))

	for _, index := range p.interrupted {
		if s := p.segments.get(index); !s.isEnergized() && s.visitMark != mark {
			b.isViable = false
		}
	}
	isCapped, isolatingOpenCount := false, 0
	for _, r := range p.activeRegions {
		var weight int64
		for _, index := range r {
			if s := p.segments.get(index); s.isEnergized() || s.visitMark == mark {
				weight += s.weight
				b.segmentCount++
				isolatingOpenCount += int(s.isolatingOpenCount)
			}
		}
		limit := p.weightLimits[p.segments.get(r[0]).region]
		isCapped = isCapped || weight > limit
		b.weight += min(weight, limit)
	}
	if !isCapped {
		b.operationCount += closeCount + isolatingOpenCount
	}
	b.interruption = p.computeInterruption()
	return b
}

// canPickUp reports whether the next close of the branch may supply a dead segment.
func (p *Planner) canPickUp(s *segmentState) bool {
	isUnrestricted := p.allowed.closeCount == unlimitedCloses || p.closesLeft == p.allowed.closeCount
	return isUnrestricted || (p.closesLeft > 0 && (s.isInIncumbent || s.class == liveSegment))
}

// markTree marks a dead tree of closed switches, and appends the dead segments that a close could join to it.
func (p *Planner) markTree(index grid.SegmentIndex, mark uint32, queue []grid.SegmentIndex) []grid.SegmentIndex {
	s := p.segments.get(index)
	s.visitMark = mark
	p.work += 2
	for _, e := range s.edges {
		if p.switches.get(e.index).isClosed {
			if p.segments.get(e.across).visitMark != mark {
				queue = p.markTree(e.across, mark, queue)
			}
		} else if p.isClosable(e.index) {
			if across := p.segments.get(e.across); across.feeder == grid.None &&
				(across.isActive || across.class == liveSegment) {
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
