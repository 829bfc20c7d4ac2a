package judge

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/indexmap"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Each terminal needs to know whether its far side has a source or protection. A walk for each would make the cost of
// an outage cubic in its size, so the terminals of one radial component share a tree with the counts of each subtree.

// maxTreeSize bounds the walk that builds a tree. Where many ties may be closed, a component can span the utility.
const maxTreeSize = 4096

// sideCounts holds the breakers that lead to a source, and the switches and laterals that can trip.
type sideCounts struct{ sourceCount, protectionCount int32 }

// closedTree is a component of the switches for which zoneView.wasClosed holds, without the ordinary laterals.
type closedTree struct {
	// isRadial is false if the component has a loop or more than maxTreeSize segments. The counts are then missing.
	isRadial bool
	// parents holds the switch through which each segment was reached, and counts those of its subtree.
	parents []grid.SwitchIndex
	counts  []sideCounts
	indexes indexmap.Map[grid.SegmentIndex, int32]
	// moved lists the switches for which wasClosed depends on the view, and wasClosed the results that the tree has.
	moved     []grid.SwitchIndex
	wasClosed []bool
}

// examineFarSide reports whether switches that may have been closed join far to a source without sw and, if not, to
// protection. sw must be one of those switches, and its other side no source.
func (v zoneView) examineFarSide(sw grid.SwitchIndex, far grid.SegmentIndex) (isSupplied, isProtected bool) {
	if v.isSource(far) {
		return true, false
	}
	if tree := v.getClosedTree(far); tree.isRadial {
		counts := tree.counts[tree.indexes.Get(far)]
		if tree.parents[tree.indexes.Get(far)] != sw {
			excluded := tree.counts[tree.indexes.Get(v.Model.Switches[sw].Across(far))]
			excluded.addSwitch(&v.Model.Switches[sw])
			counts = sideCounts{
				tree.counts[0].sourceCount - excluded.sourceCount, tree.counts[0].protectionCount - excluded.protectionCount,
			}
		}
		return counts.sourceCount > 0, counts.protectionCount > 0
	}
	isProtected = v.hasLaterals(far)
	isSupplied = v.Walker.WalkToSource(func(other grid.SwitchIndex, next grid.SegmentIndex) bool {
		conducts := other != sw && !v.Draft.Laterals.Contains(next) && v.wasClosed(other)
		isProtected = isProtected || conducts && (v.Model.Switches[other].IsProtective() || v.hasLaterals(next))
		return conducts
	}, far).IsSupplied()
	return isSupplied, isProtected
}

func (c *sideCounts) addSwitch(device *grid.Switch) {
	if device.IsProtective() {
		c.protectionCount++
	}
}

// getClosedTree returns the tree that holds segment, which it builds unless an earlier view had the same positions.
func (v zoneView) getClosedTree(segment grid.SegmentIndex) *closedTree {
	for _, tree := range v.trees.Get(segment) {
		if slices.EqualFunc(tree.moved, tree.wasClosed, func(sw grid.SwitchIndex, wasClosed bool) bool {
			return v.wasClosed(sw) == wasClosed
		}) {
			return tree
		}
	}
	// wasClosed holds for more switches as the period of the view grows.
	tree, widest, narrowest := &closedTree{}, v, v
	widest.since, widest.until, widest.untilMS = evidence.Never, time.Duration(math.MaxInt64), 0
	narrowest.since, narrowest.until, narrowest.untilMS = max(v.since, v.Now), min(v.until, state.Never), 1
	component, isWhole := v.Walker.WalkAtMost(maxTreeSize, func(sw grid.SwitchIndex, next grid.SegmentIndex) bool {
		switch {
		case v.Draft.Laterals.Contains(next):
			return false
		case narrowest.wasClosed(sw):
			return true
		case !widest.wasClosed(sw):
			return false
		}
		wasClosed := v.wasClosed(sw)
		tree.moved, tree.wasClosed = append(tree.moved, sw), append(tree.wasClosed, wasClosed)
		return wasClosed
	}, segment)
	only := []*closedTree{tree}
	for index, member := range component.Segments {
		tree.indexes.Set(member, int32(index))
		if earlier := v.trees.Get(member); earlier != nil {
			v.trees.Set(member, slices.Concat(only, earlier))
		} else {
			v.trees.Set(member, only)
		}
	}
	if tree.isRadial = isWhole && !component.HasLoop; !tree.isRadial {
		return tree
	}
	tree.parents, tree.counts = component.Parents, make([]sideCounts, len(component.Segments))
	for _, breaker := range component.Breakers {
		device := &v.Model.Switches[breaker]
		head := device.Segments[grid.To]
		if v.isSource(head) {
			head = device.Segments[grid.From]
		}
		counts := &tree.counts[tree.indexes.Get(head)]
		counts.sourceCount++
		counts.addSwitch(device)
	}
	for index, member := range slices.Backward(component.Segments) {
		counts := &tree.counts[index]
		if v.hasLaterals(member) {
			counts.protectionCount++
		}
		if index > 0 {
			device := &v.Model.Switches[tree.parents[index]]
			parent := &tree.counts[tree.indexes.Get(device.Across(member))]
			parent.sourceCount += counts.sourceCount
			parent.protectionCount += counts.protectionCount
			parent.addSwitch(device)
		}
	}
	return tree
}
