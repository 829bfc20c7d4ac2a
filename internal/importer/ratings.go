package importer

import (
	"math"
	"math/cmplx"
	"slices"
)

// An element that the network does not keep passes its rating to one in series with it, or to those that share it.

// selectTighterRating returns the lower of two ratings, of which 0 is unlimited.
func selectTighterRating(a, b float64) float64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// getSwitchRatingKVA returns the rating of the switch at one end of b, in the terms of b.ratingKVA. It is 0 if there is none.
func (c *circuit) getSwitchRatingKVA(b *branch, side int) float64 {
	if b.switches[side] == nil {
		return 0
	}
	kva := math.Sqrt(3) * c.buses[b.ends[side]].kv * b.switches[side].ratingA
	if side == 0 {
		return kva / b.ratio
	}
	return kva
}

// getSeriesRatingKVA returns the tightest rating of b and its switches.
func (c *circuit) getSeriesRatingKVA(b *branch) float64 {
	return selectTighterRating(b.ratingKVA, selectTighterRating(c.getSwitchRatingKVA(b, 0), c.getSwitchRatingKVA(b, 1)))
}

// limitBranch lowers the rating of b to ratingKVA, which may be 0.
func (c *circuit) limitBranch(b *branch, ratingKVA float64) {
	if b.kind == couplerBranch {
		b.switches[0].ratingA = selectTighterRating(b.switches[0].ratingA, ratingKVA/(math.Sqrt(3)*c.buses[b.ends[0]].kv))
	} else {
		b.ratingKVA = selectTighterRating(b.ratingKVA, ratingKVA)
	}
}

// listOtherBranches returns the branches of a bus that isSelected accepts, apart from excluded and those with both ends there.
func (c *circuit) listOtherBranches(index int, excluded *branch, isSelected func(*branch) bool) []*branch {
	return slices.DeleteFunc(slices.Clone(c.buses[index].branches), func(b *branch) bool { return b == excluded || b.ends[0] == b.ends[1] || !isSelected(b) })
}

// limitTransformer gives a substation's transformer the ratings of its switches, and of the branches in series above it.
func (c *circuit) limitTransformer(d descent) {
	visited := map[*branch]bool{}
	for b, index := d.transformer, d.from; !visited[b]; {
		visited[b] = true
		c.limitBranch(d.transformer, c.getSeriesRatingKVA(b))
		above := c.listOtherBranches(index, b, (*branch).isClosed)
		if len(above) != 1 || slices.ContainsFunc(c.slacks, func(s slack) bool { return s.bus == index }) {
			return
		}
		b, index = above[0], above[0].getOppositeBus(index)
	}
}

// keepCouplerRating passes on the rating of a coupler that is about to be merged into the bus of s.
func (c *circuit) keepCouplerRating(s *source, coupler *branch) {
	ratingKVA := c.getSeriesRatingKVA(coupler)
	if ratingKVA == 0 {
		return
	}
	far := coupler.getOppositeBus(s.bus)
	listOutgoing := func(index int) []*branch {
		return c.listOtherBranches(index, coupler, func(b *branch) bool { return !c.isUpstreamBranch(b) })
	}
	for _, index := range []int{s.bus, far} {
		if b := &c.buses[index]; b.source != nil && b.load == 0 && len(listOutgoing(index)) == 0 {
			b.source.ratingKVA = selectTighterRating(b.source.ratingKVA, ratingKVA)
			return
		}
	}
	outgoing, farSource := listOutgoing(far), c.buses[far].source
	switch {
	case len(outgoing) == 1 && c.buses[far].load == 0 && farSource == nil:
		c.limitBranch(outgoing[0], ratingKVA)
	case !c.isCoupledToSource(far, map[int]bool{s.bus: true}):
		c.shareCoupler(coupler, far, 1)
	case farSource == nil || farSource.impedance == 0 || s.impedance == 0:
		c.shareCoupler(coupler, far, 1)
		c.shareCoupler(coupler, s.bus, 1)
	default: // Each section draws the other transformer's share of its load through the coupler.
		sum := s.impedance + farSource.impedance
		c.shareCoupler(coupler, far, cmplx.Abs(farSource.impedance/sum))
		c.shareCoupler(coupler, s.bus, cmplx.Abs(s.impedance/sum))
	}
}

// isCoupledToSource reports whether closed couplers lead from a bus to a source's bus that is not in visited.
func (c *circuit) isCoupledToSource(index int, visited map[int]bool) bool {
	if visited[index] {
		return false
	}
	visited[index] = true
	return c.buses[index].source != nil || slices.ContainsFunc(c.buses[index].branches, func(b *branch) bool {
		return b.kind == couplerBranch && b.isClosed() && c.isCoupledToSource(b.getOppositeBus(index), visited)
	})
}
