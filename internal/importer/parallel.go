package importer

import (
	"math/cmplx"
	"slices"
)

// rated is an impedance with its rating, which is 0 if unknown.
type rated struct {
	impedance complex128
	rating    float64
}

// combineInParallel rates the result at the flow that brings the first of a and b to its own rating.
func combineInParallel(a, b rated) rated {
	sum := a.impedance + b.impedance
	if a.impedance == 0 || b.impedance == 0 || sum == 0 {
		return rated{0, selectTighterRating(a.rating, b.rating)}
	}
	return rated{a.impedance * b.impedance / sum, selectTighterRating(a.rating*cmplx.Abs(sum/b.impedance), b.rating*cmplx.Abs(sum/a.impedance))}
}

// mergeParallelBranches replaces the closed branches of one kind between two buses with one branch.
func (c *circuit) mergeParallelBranches() {
	type route struct {
		kind      branchKind
		low, high int
	}
	firstOnRoute, isMerged := map[route]*branch{}, map[*branch]bool{}
	for _, b := range c.branches {
		if !b.isClosed() || b.kind == couplerBranch || c.isUpstreamBranch(b) {
			continue
		}
		key := route{b.kind, min(b.ends[0], b.ends[1]), max(b.ends[0], b.ends[1])}
		if first := firstOnRoute[key]; first != nil {
			c.mergeBranch(first, b)
			isMerged[b] = true
		} else {
			firstOnRoute[key] = b
		}
	}
	isRemoved := func(b *branch) bool { return isMerged[b] }
	c.branches = slices.DeleteFunc(c.branches, isRemoved)
	for index := range c.buses {
		c.buses[index].branches = slices.DeleteFunc(c.buses[index].branches, isRemoved)
	}
}

// mergeBranch adds other to target. An end keeps a switch only if both have one there.
func (c *circuit) mergeBranch(target, other *branch) {
	c.addNote("assumed: branches in parallel are merged into the first, and their switches move together", other.id)
	if target.members == nil {
		target.members = []*branch{new(*target)}
	}
	target.members = append(target.members, other)
	ratio, impedance := other.referTo(target.ends[1])
	for side, end := range target.ends {
		otherSide := slices.Index(other.ends[:], end)
		own, added := target.switches[side], other.switches[otherSide]
		if own != nil && added != nil {
			own.ratingA = combineInParallel(rated{target.impedance, own.ratingA}, rated{impedance, added.ratingA}).rating
			own.isBreaker = own.isBreaker && added.isBreaker
		} else if own != added {
			c.limitBranch(target, c.getSwitchRatingKVA(target, side))
			c.limitBranch(other, c.getSwitchRatingKVA(other, otherSide))
			target.switches[side] = nil
			c.addNote("dropped: switches that a parallel branch bypasses, on", target.id)
		}
	}
	if sum := target.impedance + impedance; sum != 0 {
		target.ratio += (ratio - target.ratio) * real(target.impedance/sum)
	}
	combined := combineInParallel(rated{target.impedance, target.ratingKVA}, rated{impedance, other.ratingKVA})
	target.impedance, target.ratingKVA = combined.impedance, combined.rating
	target.susceptance, target.noLoadKW = target.susceptance+other.susceptance, target.noLoadKW+other.noLoadKW
}
