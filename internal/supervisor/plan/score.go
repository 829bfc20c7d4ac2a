package plan

import (
	"cmp"

	"fenmark.example/fenmark/internal/grid"
)

// score holds the objectives in order of precedence.
type score struct {
	weight int64
	// interruption is the interrupted live customers, with their segment count in the low 16 bits.
	interruption int64
	// segmentCount makes the plan energize segments that have no weight.
	segmentCount   int
	operationCount int
	// closeDepth sums the closes that each restored segment waits for, any of which may fail its line test.
	closeDepth int
	tieCount   int
	// untestedCount is that of the closes with no line test, which a hidden fault would trip.
	untestedCount int
	margin        float64
}

// compareBounded compares the objectives that computeBound bounds. It is positive if s is better than other.
func (s *score) compareBounded(other *score) int {
	if s.weight != other.weight {
		return cmp.Compare(s.weight, other.weight)
	}
	return cmp.Or(
		cmp.Compare(other.interruption, s.interruption),
		cmp.Compare(s.segmentCount, other.segmentCount),
		cmp.Compare(other.operationCount, s.operationCount))
}

func (s *score) isBetter(other *score) bool {
	return cmp.Or(
		s.compareBounded(other),
		cmp.Compare(other.closeDepth, s.closeDepth),
		cmp.Compare(other.tieCount, s.tieCount),
		cmp.Compare(other.untestedCount, s.untestedCount),
		cmp.Compare(s.margin, other.margin)) > 0
}

// computeScore scores the state under consideration, which must supply every live segment.
func (p *Planner) computeScore() score {
	result := score{interruption: p.computeInterruption(), operationCount: len(p.trail), margin: 1}
	for _, index := range p.active {
		if s := p.segments.get(index); s.isEnergized() {
			result.weight += s.weight
			result.segmentCount++
			result.operationCount += int(s.isolatingOpenCount)
			result.closeDepth += p.countClosesAbove(index)
		}
	}
	for _, index := range p.getOwnMoves() {
		child := p.findChild(index)
		if child == grid.None {
			continue
		}
		if p.model.Switches[index].NormallyOpen {
			result.tieCount++
		}
		if c := p.options.Conditions; c != nil && c.HasLineTest != nil && !c.HasLineTest(index) {
			result.untestedCount++
		}
		result.margin = min(result.margin, p.evaluateFeeder(p.segments.get(child).feeder).margin)
	}
	return result
}

// countClosesAbove counts the closes, planned or under way, on the supply path of an energized segment.
func (p *Planner) countClosesAbove(index grid.SegmentIndex) (count int) {
	for ; p.segments.get(index).feeder != grid.None; index = p.getParentSegment(index) {
		if parent := p.segments.get(index).parent; !p.switches.get(parent).wasClosed ||
			p.options.IsClosing != nil && p.options.IsClosing(parent) {
			count++
		}
	}
	return count
}

func (p *Planner) computeInterruption() int64 {
	total := int64(len(p.interrupted))
	for _, index := range p.interrupted {
		total += int64(p.model.Segments[index].Customers) << 16
	}
	return total
}
