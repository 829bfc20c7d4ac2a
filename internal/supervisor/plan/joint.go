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
	for {
		conflicting := p.applyGroups(groups)
		if conflicting == nil {
			break
		}
		p.undoMoves(0)
		var merged []region
		var seeds []solution
		for _, i := range slices.Backward(conflicting) {
			merged, seeds = append(merged, groups[i].regions...), append(seeds, groups[i].solution)
			groups = slices.Delete(groups, i, i+1)
		}
		workBudget := (p.options.WorkLimit - p.work) / min(2, len(groups)+1)
		groups = slices.Insert(groups, conflicting[0], p.solveGroup(merged, workBudget, seeds))
	}
	for i := range p.weightLimits {
		p.weightLimits[i] = math.MaxInt64
	}
	p.activateRegions(regions)
	if p.truncated || len(p.interrupted) > 0 {
		p.pickUpRemainder()
	}
}

// solveGroup finds the best solution for regions from the initial state.
func (p *Planner) solveGroup(regions []region, workBudget int, seeds []solution) group {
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
