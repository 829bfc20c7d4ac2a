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
	loaded      []grid.FeederIndex // the feeders that gain load
	isTruncated bool
}

func isTruncated(g group) bool { return g.isTruncated }

// solveRegions leaves the best state for all regions applied, and returns its
// steps. It solves each region alone, and merges only the regions whose solutions
// conflict, so independent outages cost the sum of their searches and not the
// product. Transfers then improve that state with the work that is left.
func (p *Planner) solveRegions(regions []region) []Step {
	p.active, p.weightLimits = p.active[:0], slices.Repeat([]int64{math.MaxInt64}, len(regions))
	// The last quarter of the work is kept for transfers.
	deadline := p.options.WorkLimit * 3 / 4
	// Small regions go first, and leave most of their share of the work unused.
	slices.SortStableFunc(regions, func(a, b region) int { return len(a) - len(b) })
	groups := make([]group, len(regions))
	for i, r := range regions {
		groups[i] = p.solveGroup(regions[i:i+1], nil, p.shareWork(deadline, len(regions) > 1))
		if !groups[i].isTruncated {
			p.weightLimits[p.segments[r[0]].region] = groups[i].weight
		}
	}
	groups = p.resolveConflicts(groups, deadline)
	// A group that its share of the work did not finish gets what the others left.
	if i := slices.IndexFunc(groups, isTruncated); i >= 0 && p.work < deadline {
		p.undoMoves(0)
		groups[i] = p.solveGroup(groups[i].regions, [][]grid.SwitchIndex{groups[i].moves}, deadline)
		groups = p.resolveConflicts(groups, deadline)
	}
	p.truncated = slices.ContainsFunc(groups, isTruncated)
	for i := range p.weightLimits {
		p.weightLimits[i] = math.MaxInt64
	}
	p.activateRegions(regions)
	if p.computeBound().frontier != grid.None {
		best := p.completeSolution(slices.Clone(p.trail))
		if p.options.MoveLiveLoad {
			best = p.completeSolution(p.findBestTransfers(best, p.options.WorkLimit).moves)
		}
		p.applyMoves(best.moves)
	}
	// Ordering can fail only where the normal state depends on capacitors or negative
	// load. The steps found until then are safe, and the applied state matches them.
	steps, _ := p.orderSteps()
	return steps
}

// shareWork returns the deadline of one search, which leaves most of the work if others follow.
func (p *Planner) shareWork(deadline int, othersFollow bool) int {
	if othersFollow {
		return p.work + (deadline-p.work)/4
	}
	return deadline
}

// resolveConflicts merges groups until all their solutions hold together, and leaves them applied.
func (p *Planner) resolveConflicts(groups []group, deadline int) []group {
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
		groups = slices.Insert(groups, conflicting[0], p.solveGroup(merged, seeds, p.shareWork(deadline, len(groups) > 0)))
	}
}

// solveGroup finds the best solution without transfers for regions, from the initial state.
func (p *Planner) solveGroup(regions []region, seeds [][]grid.SwitchIndex, deadline int) group {
	p.activateRegions(regions)
	g := group{regions: regions, solution: p.findBestPickup(seeds, deadline)}
	g.isTruncated = p.wasStopped
	for _, index := range g.moves {
		if _, feeder := p.findDeadSide(index); feeder != grid.None && !p.switches[index].isClosed {
			g.loaded = append(g.loaded, feeder)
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
		p.applyMoves(groups[i].moves)
		for _, loaded := range groups[i].loaded {
			v := p.evaluateFeeder(loaded)
			if v.isFeasible {
				continue
			}
			contributes := func(feeder grid.FeederIndex) bool {
				return feeder == loaded || (v.isSourceWide && p.model.Feeders[feeder].Source == p.model.Feeders[loaded].Source)
			}
			var indexes []int
			for j := range i {
				if slices.ContainsFunc(groups[j].loaded, contributes) {
					indexes = append(indexes, j)
				}
			}
			if indexes != nil {
				return append(indexes, i)
			}
		}
	}
	return nil
}
