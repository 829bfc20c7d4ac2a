// Package reservation finds the states in which a feeder carries the most that open switching orders can give it.
//
// Each ordered switch may be open or closed, and every other switch keeps its position. The fixed closed switches
// divide the network into components. One that contains a closed feeder breaker belongs to that feeder, since crews
// keep the network radial. A feeder may carry each other component that it reaches through ordered switches.
package reservation

import (
	"iter"
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Network holds the present positions, and the switches that people may move.
type Network struct {
	Model               *grid.Model
	Walker              *topology.Walker
	IsClosed, IsOrdered func(grid.SwitchIndex) bool
}

// Positions replaces the positions of some ordered switches. True is closed.
type Positions map[grid.SwitchIndex]bool

// edge is an ordered switch between two components of a graph.
type edge struct {
	sw       grid.SwitchIndex
	from, to int
}

// graph has the components that one feeder may carry. Component 0 is the one at its breaker.
type graph struct {
	componentCount int
	edges          []edge
}

// IterateStates yields each radial state in which the feeder of breakers[0] carries every component that it may.
// The feeders of the other breakers, in turn, take what they may of the rest. Every state in which the first feeder
// carries less is a subtree of one of those.
func (n Network) IterateStates(breakers []grid.SwitchIndex) iter.Seq[Positions] {
	return func(yield func(Positions) bool) {
		common, isTaken := Positions{}, map[grid.SegmentIndex]bool{}
		first := n.buildGraph(breakers[0], isTaken, common)
		for _, breaker := range breakers[1:] {
			n.buildGraph(breaker, isTaken, common).visitTrees(nil, func(tree []edge) bool {
				closeEdges(common, tree)
				return false
			})
		}
		first.visitTrees(nil, func(tree []edge) bool {
			positions := maps.Clone(common)
			closeEdges(positions, tree)
			return yield(positions)
		})
	}
}

func closeEdges(positions Positions, edges []edge) {
	for _, e := range edges {
		positions[e.sw] = true
	}
}

func (n Network) isFixedClosed(sw grid.SwitchIndex) bool { return n.IsClosed(sw) && !n.IsOrdered(sw) }

// buildGraph returns what the feeder of breaker may carry outside isTaken, and adds that to isTaken. It opens each
// ordered switch of those components in positions, except breaker.
func (n Network) buildGraph(breaker grid.SwitchIndex, isTaken map[grid.SegmentIndex]bool, positions Positions) graph {
	var components [][]grid.SegmentIndex
	indexes := map[grid.SegmentIndex]int{}
	addComponent := func(start grid.SegmentIndex, ownBreaker grid.SwitchIndex) {
		if isTaken[start] || n.Model.Segments[start].Source != grid.None {
			return
		}
		component := n.Walker.WalkClosed(n.isFixedClosed, start)
		if slices.ContainsFunc(component.Breakers, func(sw grid.SwitchIndex) bool { return sw != ownBreaker }) {
			return
		}
		for _, segment := range component.Segments {
			isTaken[segment], indexes[segment] = true, len(components)
		}
		components = append(components, component.Segments)
	}
	if n.IsClosed(breaker) || n.IsOrdered(breaker) {
		for _, side := range n.Model.Switches[breaker].Segments {
			addComponent(side, breaker)
		}
	}
	var edges []edge
	for from := 0; from < len(components); from++ {
		for _, segment := range components[from] {
			for _, sw := range n.Model.Segments[segment].Switches {
				if !n.IsOrdered(sw) {
					continue
				}
				far := n.Model.Switches[sw].Across(segment)
				addComponent(far, grid.None)
				positions[sw] = sw == breaker
				if to, isMember := indexes[far]; isMember && to > from {
					edges = append(edges, edge{sw, from, to})
				}
			}
		}
	}
	return graph{len(components), edges}
}

// visitTrees calls visit with each spanning tree that consists of chosen and some of g.edges, until it returns false.
// chosen has no loop, and together with g.edges it joins every component.
func (g graph) visitTrees(chosen []edge, visit func([]edge) bool) bool {
	if len(chosen) >= g.componentCount-1 {
		return visit(chosen)
	}
	next, rest := g.edges[0], graph{g.componentCount, g.edges[1:]}
	if !g.areJoined(next, chosen) && !rest.visitTrees(append(slices.Clip(chosen), next), visit) {
		return false
	}
	return !g.areJoined(next, slices.Concat(chosen, rest.edges)) || rest.visitTrees(chosen, visit)
}

// areJoined reports that edges join the two ends of target.
func (g graph) areJoined(target edge, edges []edge) bool {
	parents := slices.Repeat([]int{grid.None}, g.componentCount)
	findRoot := func(node int) int {
		for parents[node] != grid.None {
			node = parents[node]
		}
		return node
	}
	for _, e := range edges {
		if a, b := findRoot(e.from), findRoot(e.to); a != b {
			parents[max(a, b)] = min(a, b)
		}
	}
	return findRoot(target.from) == findRoot(target.to)
}
