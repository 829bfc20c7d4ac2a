package plan

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// clusterGroups partitions groups by the sources that their transfers could load. The initial state must be applied.
func (p *Planner) clusterGroups(groups []*group) (clusters [][]*group) {
	if len(groups) == 1 || !p.options.MoveLiveLoad {
		return slices.Collect(slices.Chunk(groups, 1))
	}
	var clusterSources [][]grid.SourceIndex
	for _, g := range groups {
		own := p.listNearbySources(g)
		cluster, sources := []*group{g}, own
		for i := len(clusters) - 1; i >= 0; i-- {
			if slices.ContainsFunc(own, func(source grid.SourceIndex) bool { return slices.Contains(clusterSources[i], source) }) {
				cluster, sources = append(clusters[i], cluster...), append(clusterSources[i], sources...)
				clusters, clusterSources = slices.Delete(clusters, i, i+1), slices.Delete(clusterSources, i, i+1)
			}
		}
		clusters, clusterSources = append(clusters, cluster), append(clusterSources, sources)
	}
	return clusters
}

// listNearbySources returns the sources of the feeders that border g, and of those that have a tie to one of them.
func (p *Planner) listNearbySources(g *group) (sources []grid.SourceIndex) {
	var feeders []grid.FeederIndex
	var addNeighbors func(grid.SegmentIndex)
	addNeighbors = func(index grid.SegmentIndex) {
		s := p.segments.get(index)
		for _, e := range s.edges {
			if feeder := p.getSupplyFeeder(p.getSegment(e.across), e.index); feeder != grid.None && !slices.Contains(feeders, feeder) {
				feeders, sources = append(feeders, feeder), append(sources, p.model.Feeders[feeder].Source)
			}
			if p.switches.get(e.index).isLive && e.index != s.parent {
				addNeighbors(e.across)
			}
		}
	}
	for _, index := range slices.Concat(g.regions...) {
		addNeighbors(index)
	}
	for _, backup := range slices.Clone(feeders) {
		if head := p.findChild(p.model.Feeders[backup].Breaker); head != grid.None {
			addNeighbors(head)
		}
	}
	return sources
}

// finishGroups extends the solutions of the limited groups, and returns the groups in an order in which their steps can
// run. Each group has its own limits on work and on transfers. The groups of a cluster are then searched together, since
// live load can leave a backup through another outage's segments.
func (p *Planner) finishGroups(groups []*group) []*group {
	p.undoMoves(0)
	clusters := p.clusterGroups(groups)
	groups = slices.Concat(clusters...)
	workLimit := p.options.WorkLimit
	for _, cluster := range clusters {
		joint := &group{}
		for _, g := range cluster {
			if g.isLimited {
				p.finishGroup(g, groups, max(workLimit-g.spentWork, workLimit/4)/min(len(cluster), 2))
			}
			joint.regions, joint.moves = append(joint.regions, g.regions...), append(joint.moves, g.moves...)
			joint.isLimited = joint.isLimited || g.isLimited
		}
		switch {
		case len(cluster) == 1 || !joint.isLimited:
		case len(p.selectLiveOpens(joint.moves)) > maxTransferCount:
			cluster[0].isTruncated = true
		default:
			start := slices.Index(groups, cluster[0])
			groups = slices.Replace(groups, start, start+len(cluster), joint)
			p.finishGroup(joint, groups, workLimit/2)
		}
	}
	return groups
}

// finishGroup adds to g every further pickup that fits, and searches for transfers.
// The solutions of the other groups are applied meanwhile, and their switches are fixed.
func (p *Planner) finishGroup(g *group, groups []*group, workLimit int) {
	var fixed []grid.SwitchIndex
	for _, other := range groups {
		if other == g {
			continue
		}
		p.applyMoves(other.moves)
		for _, r := range other.regions {
			for _, index := range r {
				fixed = append(fixed, p.model.Segments[index].Switches...)
			}
		}
	}
	fixed, p.baseLength = append(fixed, p.trail...), len(p.trail)
	p.setFixed(fixed, true)
	p.activateRegions(g.regions)
	g.solution = p.completeSolution(g.moves)
	if p.options.MoveLiveLoad {
		best := p.findBestTransfers(g.solution, p.work+workLimit)
		g.isTruncated = p.wasStopped || p.needsMoreTransfers
		g.solution = p.completeSolution(best.moves)
	}
	p.orderGroup(g)
	p.setFixed(fixed, false)
	p.baseLength = 0
	p.undoMoves(0)
}

// orderGroup sets the steps of g, whose regions must be active. Ordering can fail only where the normal state
// depends on capacitors or negative load. The steps found until then are safe, and the moves are reduced to them.
func (p *Planner) orderGroup(g *group) {
	p.applyMoves(g.moves)
	g.steps, _ = p.orderSteps()
	g.moves = slices.Clone(p.getOwnMoves())
	p.undoOwnMoves()
}
