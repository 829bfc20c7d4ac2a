package judge

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// Each terminal needs to know whether its far side has a source or protection. A walk for each would make the cost of
// an outage cubic in its size, so the terminals of one component share a spanning tree with the counts of each subtree.

// maxBreakerCount bounds the walk that builds a tree. Where many ties may be closed, a component can span the utility.
const maxBreakerCount = 16

// sideCounts holds the breakers that lead to a source, and the switches and laterals that can trip.
type sideCounts struct{ sourceCount, protectionCount int32 }

// closedTree is a component of the switches for which zoneView.wasClosed holds, without the ordinary laterals.
type closedTree struct {
	// isWhole is false if the component has more than maxBreakerCount breakers. It then has no nodes.
	isWhole bool
	nodes   []treeNode
	indexes indexmap.Map[grid.SegmentIndex, int32]
	// moved lists the switches for which wasClosed depends on the view, and wasClosed the results that the tree has.
	moved     []grid.SwitchIndex
	wasClosed []bool
}

// treeNode is one segment of a closedTree.
type treeNode struct {
	// entry is the switch that joins it to the node with the index parent.
	entry  grid.SwitchIndex
	parent int32
	// isInLoop means that another path joins the two.
	isInLoop bool
	// subtree counts what lies beyond entry.
	subtree sideCounts
}

// examineFarSide reports whether switches that may have been closed join far to a source without sw and, if not, to
// protection. sw must be one of those switches, and its other side no source.
func (v zoneView) examineFarSide(sw grid.SwitchIndex, far grid.SegmentIndex) (isSupplied, isProtected bool) {
	if v.isSource(far) {
		return true, false
	}
	if tree := v.getClosedTree(far); tree.isWhole {
		counts, device := tree.nodes[0].subtree, &v.Model.Switches[sw]
		farNode, nearNode := &tree.nodes[tree.indexes.Get(far)], &tree.nodes[tree.indexes.Get(device.Across(far))]
		if device.IsProtective() {
			counts.protectionCount--
		}
		if farNode.entry == sw && !farNode.isInLoop {
			counts = farNode.subtree
		} else if nearNode.entry == sw && !nearNode.isInLoop {
			counts.sourceCount -= nearNode.subtree.sourceCount
			counts.protectionCount -= nearNode.subtree.protectionCount
		}
		return counts.sourceCount > 0, counts.protectionCount > 0
	}
	return v.walkFarSide(sw, far)
}

// walkFarSide is examineFarSide without a tree.
func (v zoneView) walkFarSide(sw grid.SwitchIndex, far grid.SegmentIndex) (isSupplied, isProtected bool) {
	isProtected = v.mayFeedFuse(far)
	isSupplied = v.Walker.WalkToSource(func(other grid.SwitchIndex, next grid.SegmentIndex) bool {
		conducts := other != sw && !v.Draft.Laterals.Contains(next) && v.wasClosed(other)
		isProtected = isProtected || conducts && (v.Model.Switches[other].IsProtective() || v.mayFeedFuse(next))
		return conducts
	}, far).IsSupplied()
	return isSupplied, isProtected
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
	widest.awaitedSensors, narrowest.awaitedSensors = nil, nil
	conducts := func(sw grid.SwitchIndex, next grid.SegmentIndex) bool {
		switch {
		case v.Draft.Laterals.Contains(next):
			return false
		case narrowest.wasClosed(sw) && !v.isOpenJoint(sw):
			return true
		case !widest.wasClosed(sw):
			return false
		}
		wasClosed := v.wasClosed(sw)
		tree.moved, tree.wasClosed = append(tree.moved, sw), append(tree.wasClosed, wasClosed)
		return wasClosed
	}
	var closed []grid.SwitchIndex
	breakerCount := 0
	component := v.Walker.Walk(func(sw grid.SwitchIndex, next grid.SegmentIndex) bool {
		if breakerCount > maxBreakerCount || !conducts(sw, next) {
			return false
		}
		if closed = append(closed, sw); v.isSource(next) {
			breakerCount++
		}
		return true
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
	if tree.isWhole = breakerCount <= maxBreakerCount; tree.isWhole {
		v.buildNodes(tree, component, closed)
	}
	return tree
}

// buildNodes sets the nodes of tree for component. closed lists its switches, and those outside the tree twice.
func (v zoneView) buildNodes(tree *closedTree, component topology.Component, closed []grid.SwitchIndex) {
	nodes := make([]treeNode, len(component.Segments))
	for index, segment := range component.Segments {
		if nodes[index].entry = component.Parents[index]; index > 0 {
			nodes[index].parent = tree.indexes.Get(v.Model.Switches[nodes[index].entry].Across(segment))
		}
		if v.mayFeedFuse(segment) {
			nodes[index].subtree.protectionCount++
		}
	}
	if component.HasLoop {
		slices.Sort(closed)
		closed = slices.Compact(closed)
	}
	for _, sw := range closed {
		device := &v.Model.Switches[sw]
		inner, outer := device.Segments[grid.To], device.Segments[grid.From]
		if v.isSource(inner) {
			inner, outer = outer, inner
		}
		first, second := tree.indexes.Get(inner), tree.indexes.Get(outer)
		if v.isSource(outer) {
			nodes[first].subtree.sourceCount++
			second = first
		} else if nodes[first].entry == sw || nodes[second].entry == sw {
			first = min(first, second)
			second = first
		}
		// The two sides of a switch outside the tree are in a loop up to their common ancestor, where it then counts.
		for first != second {
			deeper := max(first, second)
			nodes[deeper].isInLoop = true
			first, second = min(first, second), nodes[deeper].parent
		}
		if device.IsProtective() {
			nodes[first].subtree.protectionCount++
		}
	}
	for index := len(nodes) - 1; index > 0; index-- {
		parent := &nodes[nodes[index].parent].subtree
		parent.sourceCount += nodes[index].subtree.sourceCount
		parent.protectionCount += nodes[index].subtree.protectionCount
	}
	tree.nodes = nodes
}
