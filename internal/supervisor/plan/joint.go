package plan

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// group is a set of regions and their best joint solution.
type group struct {
	regions []region
	solution
	// loaded lists the feeders that gain load, and involved those that gain or lose it.
	loaded, involved []grid.FeederIndex
}

// solveRegions leaves the best state for all regions applied. It solves each
// region alone, and merges only the regions whose solutions conflict, so
// independent outages cost the sum of their searches and not the product.
func (p *Planner) solveRegions(regions []region) {
	p.undoMoves(0)
	p.active, p.weightLimits = p.active[:0], p.weightLimits[:0]
	groups := make([]group, len(regions))
	for i := range regions {
		p.weightLimits = append(p.weightLimits, math.MaxInt64)
		// With several regions, one share of the work is kept for joint searches.
		shareCount := len(regions) - i + min(1, len(regions)-1)
		groups[i] = p.solveGroup(regions[i:i+1], (p.options.WorkLimit-p.work)/shareCount, nil)
		p.weightLimits[i] = groups[i].weight
	}
	groups = p.resolveConflicts(groups)
	for i := range p.weightLimits {
		p.weightLimits[i] = math.MaxInt64
	}
	if p.options.MoveLiveLoad && len(regions) > 1 {
		p.resolveConflicts(p.improveNeighbors(groups))
	}
	p.activateRegions(regions)
	if p.truncated || len(p.interrupted) > 0 {
		p.pickUpRemainder()
	}
}

// resolveConflicts merges groups until all their solutions hold together, and leaves them applied.
func (p *Planner) resolveConflicts(groups []group) []group {
	for {
		p.undoMoves(0)
		conflicting := p.applyGroups(groups)
		if conflicting == nil {
			return groups
		}
		p.undoMoves(0)
		var merged []region
		var seeds [][]grid.SwitchIndex
		for _, i := range slices.Backward(conflicting) {
			merged, seeds = append(merged, groups[i].regions...), append(seeds, groups[i].moves)
			groups = slices.Delete(groups, i, i+1)
		}
		workBudget := (p.options.WorkLimit - p.work) / min(2, len(groups)+1)
		groups = slices.Insert(groups, conflicting[0], p.solveGroup(merged, workBudget, seeds))
	}
}

// improveNeighbors spends the remaining work on regions that border a common
// feeder. They can help each other: live load that moves through one of them
// makes room for another.
func (p *Planner) improveNeighbors(groups []group) []group {
	p.undoMoves(0)
	var clusters []group
	for _, g := range groups {
		cluster := group{regions: slices.Clone(g.regions), solution: solution{slices.Clone(g.moves), g.score}}
		cluster.loaded, cluster.involved = slices.Clone(g.loaded), append(p.findBorderingFeeders(g.regions), g.involved...)
		clusters = slices.DeleteFunc(clusters, func(other group) bool {
			isNeighbor := slices.ContainsFunc(other.involved, func(f grid.FeederIndex) bool { return slices.Contains(cluster.involved, f) })
			if isNeighbor {
				cluster.absorb(&other)
			}
			return isNeighbor
		})
		clusters = append(clusters, cluster)
	}
	for i := range clusters {
		if c := &clusters[i]; len(c.regions) > 1 && p.work < p.options.WorkLimit {
			p.activateRegions(c.regions)
			if c.weight < p.computeBound().weight || c.interruption > 0 {
				*c = p.solveGroup(c.regions, p.options.WorkLimit-p.work, [][]grid.SwitchIndex{c.moves})
			}
		}
	}
	return clusters
}

// absorb adds the regions and the solution of a group that does not conflict with g.
func (g *group) absorb(other *group) {
	g.regions, g.moves = append(g.regions, other.regions...), append(g.moves, other.moves...)
	g.loaded, g.involved = append(g.loaded, other.loaded...), append(g.involved, other.involved...)
	g.weight += other.weight
	g.interruption += other.interruption
}

// findBorderingFeeders returns the feeders that have a switch to one of the regions in the initial state.
func (p *Planner) findBorderingFeeders(regions []region) []grid.FeederIndex {
	var feeders []grid.FeederIndex
	for _, index := range slices.Concat(regions...) {
		for _, e := range p.segments[index].edges {
			if feeder := p.getSupplyFeeder(p.getSegment(e.across), e.index); feeder != grid.None {
				feeders = append(feeders, feeder)
			}
		}
	}
	return feeders
}

// solveGroup finds the best solution for regions from the initial state.
func (p *Planner) solveGroup(regions []region, workBudget int, seeds [][]grid.SwitchIndex) group {
	p.activateRegions(regions)
	g := group{regions: regions, solution: p.findBestSolution(workBudget, seeds)}
	for _, index := range g.moves {
		if child := p.findChild(index); child != grid.None {
			g.involved = append(g.involved, p.segments[child].feeder)
		}
		if _, feeder := p.findDeadSide(index); feeder != grid.None && !p.switches[index].isClosed {
			g.loaded, g.involved = append(g.loaded, feeder), append(g.involved, feeder)
		}
		p.applyMove(index)
	}
	p.undoMoves(0)
	return g
}

// applyGroups applies the solutions in order. At the first one that conflicts
// with earlier ones it stops, and returns the indexes of them all, ascending.
func (p *Planner) applyGroups(groups []group) []int {
	for i := range groups {
		g := &groups[i]
		findEarlier := func(conflicts func(other *group, feeder grid.FeederIndex) bool) []int {
			var indexes []int
			for j := range i {
				if slices.ContainsFunc(groups[j].involved, func(feeder grid.FeederIndex) bool { return conflicts(&groups[j], feeder) }) {
					indexes = append(indexes, j)
				}
			}
			return indexes
		}
		// A transfer changes the trees on which another group's moves depend.
		if indexes := findEarlier(func(other *group, feeder grid.FeederIndex) bool {
			return g.interruption+other.interruption > 0 && slices.Contains(g.involved, feeder)
		}); indexes != nil {
			return append(indexes, i)
		}
		p.applyMoves(g.moves)
		for _, loaded := range g.loaded {
			v := p.evaluateFeeder(loaded)
			if v.isFeasible {
				continue
			}
			if indexes := findEarlier(func(_ *group, feeder grid.FeederIndex) bool {
				return feeder == loaded || (v.isSourceWide && p.model.Feeders[feeder].Source == p.model.Feeders[loaded].Source)
			}); indexes != nil {
				return append(indexes, i)
			}
		}
	}
	return nil
}
