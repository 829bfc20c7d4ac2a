package plan

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// region is a maximal set of candidates that switching could join without a live segment.
type region []grid.SegmentIndex

// loadOutage starts a plan. It classifies the outage's segments, reduces their
// closed switches to a forest of candidates, and returns the regions.
func (n *network) loadOutage(v View, outage []grid.SegmentIndex, forbidden restrictions) []region {
	n.reset(v)
	for _, index := range forbidden.switches {
		n.getSegment(n.model.Switches[index].Segments[grid.From])
		n.switches.get(index).canMove = permissionNeedsTest
	}
	for _, index := range forbidden.segments {
		n.getSegment(index).isForbidden = true
	}
	for _, index := range outage {
		s := n.getSegment(index)
		if !s.isDead || s.isInOutage {
			continue
		}
		n.outage = append(n.outage, index)
		s.isInOutage, s.canEnergize = true, v.CanEnergize(index)
		s.weight = int64(math.Round(1000 * max(0, n.model.Segments[index].Weight)))
		if s.canEnergize && !s.isForbidden {
			s.class = candidateSegment
		}
	}
	slices.Sort(n.outage)
	n.excludeInseparable()
	n.clearSwitches()
	return n.findRegions()
}

// forEachClosedEdge visits each closed switch of each candidate; one between two candidates is visited once.
func (n *network) forEachClosedEdge(visit func(grid.SegmentIndex, edge)) {
	for _, index := range n.outage {
		for _, e := range n.segments.get(index).edges {
			isDuplicate := e.across < index && n.segments.get(e.across).class == candidateSegment
			if n.segments.get(index).class == candidateSegment && n.switches.get(e.index).isClosed && !isDuplicate {
				visit(index, e)
			}
		}
	}
}

// excludeInseparable removes the candidates that switches which cannot be
// opened join to an unusable segment, or to each other in a loop.
func (n *network) excludeInseparable() {
	var excluded []grid.SegmentIndex
	n.forEachClosedEdge(func(index grid.SegmentIndex, e edge) {
		if !n.canMove(e.index) && (n.segments.get(e.across).class != candidateSegment || !n.mergeSets(index, e.across)) {
			excluded = append(excluded, index)
		}
	})
	if len(excluded) == 0 {
		return
	}
	mark := n.newVisitMark()
	for _, index := range excluded {
		n.segments.get(n.findRoot(index)).visitMark = mark
	}
	for _, index := range n.outage {
		if n.segments.get(n.findRoot(index)).visitMark == mark {
			n.segments.get(index).class = unusableSegment
		}
	}
}

// clearSwitches takes as open each closed switch that leads to an unusable
// segment or closes a loop. Of a loop's switches it selects a tie if it can.
func (n *network) clearSwitches() {
	for _, isTie := range [...]bool{false, true} {
		n.forEachClosedEdge(func(index grid.SegmentIndex, e edge) {
			if n.model.Switches[e.index].NormallyOpen != isTie || !n.canMove(e.index) {
				return
			}
			if n.segments.get(e.across).class != candidateSegment || !n.mergeSets(index, e.across) {
				n.switches.get(e.index).isClosed, n.switches.get(e.index).isCleared = false, true
				n.segments.get(index).isolatingOpenCount++
			}
		})
	}
}

func (n *network) findRoot(index grid.SegmentIndex) grid.SegmentIndex {
	for s := n.segments.get(index); s.root != index; s = n.segments.get(index) {
		s.root = n.segments.get(s.root).root
		index = s.root
	}
	return index
}

// mergeSets joins the sets of a and b, and reports whether they were separate.
func (n *network) mergeSets(a, b grid.SegmentIndex) bool {
	a, b = n.findRoot(a), n.findRoot(b)
	n.segments.get(b).root = a
	return a != b
}

func (n *network) findRegions() []region {
	var regions []region
	members := make([]grid.SegmentIndex, 0, len(n.outage))
	mark := n.newVisitMark()
	addMember := func(index grid.SegmentIndex) {
		if s := n.getSegment(index); s.class == candidateSegment && s.visitMark != mark {
			s.visitMark, s.region = mark, int32(len(regions))
			members = append(members, index)
		}
	}
	for _, seed := range n.outage {
		start := len(members)
		addMember(seed)
		for i := start; i < len(members); i++ {
			for _, e := range n.segments.get(members[i]).edges {
				if n.switches.get(e.index).isClosed || n.canMove(e.index) {
					addMember(e.across)
				}
			}
		}
		if len(members) > start {
			regions = append(regions, members[start:])
		}
	}
	return regions
}
