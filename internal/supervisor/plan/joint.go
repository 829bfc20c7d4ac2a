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
	loaded []grid.FeederIndex // the feeders that gain load
	// isLimited reports that a limit leaves a segment dead unless live load moves.
	isTruncated, isLimited bool
	// spentWork includes the work for the groups that were merged into this one.
	spentWork int
	steps     sequence
}

// solveRegions leaves the best state for all regions applied, and returns its steps. It solves
// each region alone, and merges only the regions whose solutions conflict. So independent
// outages cost the sum of their searches and not the product, and share no work limit.
func (p *Planner) solveRegions(regions []region) (steps sequence) {
	p.active, p.weightLimits = p.active[:0], slices.Repeat([]int64{math.MaxInt64}, len(regions))
	groups := make([]*group, len(regions))
	for i, r := range regions {
		groups[i] = p.solveGroup(regions[i:i+1], nil, 0, len(regions) > 1)
		if !groups[i].isTruncated {
			p.weightLimits[p.segments.get(r[0]).region] = groups[i].weight
		}
	}
	groups = p.resolveConflicts(groups)
	if slices.ContainsFunc(groups, p.canResumeSearch) {
		p.undoMoves(0)
		for i, g := range groups {
			if p.canResumeSearch(g) {
				groups[i] = p.solveGroup(g.regions, [][]grid.SwitchIndex{g.moves}, g.spentWork, false)
			}
		}
		groups = p.resolveConflicts(groups)
	}
	for i := range p.weightLimits {
		p.weightLimits[i] = math.MaxInt64
	}
	for _, g := range groups {
		p.activateRegions(g.regions)
		g.isLimited = p.computeBound().frontier != grid.None
	}
	if slices.ContainsFunc(groups, func(g *group) bool { return g.isLimited }) {
		groups = p.finishGroups(groups)
	}
	p.undoMoves(0)
	for _, g := range groups {
		if !g.isLimited {
			p.activateRegions(g.regions)
			p.orderGroup(g)
		}
	}
	p.truncated = false
	for _, g := range groups {
		p.applyMoves(g.moves)
		steps.appendSequence(g.steps)
		p.truncated = p.truncated || g.isTruncated
	}
	p.activateRegions(regions)
	return steps
}

// getPickupWork returns the work that a group has left for pickups. The last quarter of the limit is kept for transfers.
func (p *Planner) getPickupWork(spentWork int) int { return p.options.WorkLimit*3/4 - spentWork }

func (p *Planner) canResumeSearch(g *group) bool {
	return g.isTruncated && p.getPickupWork(g.spentWork) > 0
}

// resolveConflicts merges groups until all their solutions hold together, and leaves them applied.
func (p *Planner) resolveConflicts(groups []*group) []*group {
	for {
		p.undoMoves(0)
		conflicting := p.applyGroups(groups)
		if conflicting == nil {
			return groups
		}
		p.undoMoves(0)
		var merged []region
		var seeds [][]grid.SwitchIndex
		spentWork := 0
		for _, i := range slices.Backward(conflicting) {
			merged, seeds, spentWork = append(merged, groups[i].regions...), append(seeds, groups[i].moves), spentWork+groups[i].spentWork
			groups = slices.Delete(groups, i, i+1)
		}
		groups = slices.Insert(groups, conflicting[0], p.solveGroup(merged, seeds, spentWork, len(groups) > 0))
	}
}

// solveGroup finds the best solution without transfers for regions, from the initial state.
// With mayBeMerged, it leaves most of the group's work for a joint search.
func (p *Planner) solveGroup(regions []region, seeds [][]grid.SwitchIndex, spentWork int, mayBeMerged bool) *group {
	start, workLimit := p.work, p.getPickupWork(spentWork)
	if mayBeMerged {
		workLimit /= 4
	}
	p.activateRegions(regions)
	g := &group{regions: regions, solution: p.findBestPickup(seeds, start+workLimit)}
	g.spentWork = spentWork + p.work - start
	g.isTruncated = p.wasStopped
	for _, index := range g.moves {
		if _, feeder := p.findDeadSide(index); feeder != grid.None && !p.switches.get(index).isClosed {
			g.loaded = append(g.loaded, feeder)
		}
		p.applyMove(index)
	}
	p.undoMoves(0)
	return g
}

// applyGroups applies the solutions in order. At the first one that conflicts
// with earlier ones it stops, and returns the indexes of them all, ascending.
func (p *Planner) applyGroups(groups []*group) []int {
	for i := range groups {
		p.applyMoves(groups[i].moves)
		for _, loaded := range groups[i].loaded {
			v := p.evaluateFeeder(loaded)
			if v.isFeasible {
				continue
			}
			contributes := func(feeder grid.FeederIndex) bool {
				return feeder == loaded || v.isUtilityWide ||
					(v.isSourceWide && p.model.Feeders[feeder].Source == p.model.Feeders[loaded].Source)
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
