// Package topology traverses the graph whose nodes are segments and whose edges
// are switches.
package topology

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Component is a connected set of segments. It contains no source's segment: a
// traversal stops at a feeder breaker.
type Component struct {
	// Segments is in breadth-first order, starting segments first.
	Segments []grid.SegmentIndex
	// Parents[i] is the switch through which Segments[i] was reached, or grid.None.
	Parents []grid.SwitchIndex
	// Breakers lists the conducting switches that lead to a source.
	Breakers []grid.SwitchIndex
	// HasLoop reports a conducting switch that closes a cycle.
	HasLoop bool
}

// IsSupplied reports whether the component reaches a source.
func (c Component) IsSupplied() bool { return len(c.Breakers) > 0 }

// Walker finds components in time proportional to their size.
type Walker struct {
	model     *grid.Model
	adjacency *grid.Adjacency
	// marks holds one set for each level of nested walks, of which depth are in use.
	marks []*visitMarks
	depth int
	// VisitCount is the number of segments that all walks so far have visited.
	VisitCount int
}

// visitMarks is a set of segments that is emptied in constant time.
type visitMarks struct {
	// component holds the buffers of the walk that uses the set.
	component  Component
	visited    []uint32
	generation uint32
}

// NewWalker returns a Walker for model.
func NewWalker(model *grid.Model) *Walker {
	return &Walker{model: model, adjacency: model.GetAdjacency()}
}

// acquireMarks returns an empty set for a new level of nesting.
func (w *Walker) acquireMarks() *visitMarks {
	if w.depth == len(w.marks) {
		w.marks = append(w.marks, &visitMarks{visited: make([]uint32, len(w.model.Segments))})
	}
	marks := w.marks[w.depth]
	w.depth++
	if marks.generation++; marks.generation == 0 {
		clear(marks.visited)
		marks.generation = 1
	}
	return marks
}

// Walk returns the segments reachable from starts through the switches for which
// conducts(switch, far segment) holds. conducts may call Walk. Starts that
// are a source's segment are ignored.
func (w *Walker) Walk(conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, starts ...grid.SegmentIndex) Component {
	return w.walk(conducts, wholeComponent, math.MaxInt, starts).clone()
}

// WalkAtMost is Walk, but stops once it has more than maxCount segments. It reports whether the component is whole.
func (w *Walker) WalkAtMost(maxCount int, conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, starts ...grid.SegmentIndex) (Component, bool) {
	component := w.walk(conducts, wholeComponent, maxCount, starts).clone()
	return component, len(component.Segments) <= maxCount
}

// MaxMeshedCount is the usual maxCount of WalkRadial. With every tie in doubt, a component spans the utility.
const MaxMeshedCount = 256

// WalkRadial is Walk, but stops after more than maxCount segments if it has found a loop or a second source by then.
func (w *Walker) WalkRadial(
	maxCount int, conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, starts ...grid.SegmentIndex,
) Component {
	return w.walk(conducts, whileRadial, maxCount, starts).clone()
}

// WalkToSource is Walk, but stops at the nearest source. The component is whole only if it has none.
func (w *Walker) WalkToSource(conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, start grid.SegmentIndex) Component {
	return w.walk(conducts, untilSource, math.MaxInt, []grid.SegmentIndex{start}).clone()
}

// extent selects what a walk visits.
type extent uint8

const (
	wholeComponent extent = iota
	untilSource
	// pathsToSource is untilSource without the dead ends.
	pathsToSource
	// whileRadial applies the limit on the segments only once there is a loop or a second source.
	whileRadial
)

// walk returns a component that is valid until the next walk.
func (w *Walker) walk(
	conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, e extent, maxCount int, starts []grid.SegmentIndex,
) *Component {
	marks := w.acquireMarks()
	defer func() { w.depth-- }()
	c := &marks.component
	c.Segments, c.Parents, c.Breakers, c.HasLoop = c.Segments[:0], c.Parents[:0], c.Breakers[:0], false
	visit := func(segment grid.SegmentIndex, parent grid.SwitchIndex) {
		marks.visited[segment] = marks.generation
		c.Segments, c.Parents = append(c.Segments, segment), append(c.Parents, parent)
	}
	for _, start := range starts {
		if marks.visited[start] != marks.generation && w.model.Segments[start].Source == grid.None {
			visit(start, grid.None)
		}
	}
	for i := 0; i < len(c.Segments); i++ {
		if len(c.Segments) > maxCount && (e != whileRadial || c.HasLoop || len(c.Breakers) > 1) ||
			len(c.Breakers) > 0 && (e == untilSource || e == pathsToSource) {
			break
		}
		for _, edge := range w.adjacency.ListEdges(c.Segments[i]) {
			switch {
			case edge.Switch == c.Parents[i] || edge.IsDeadEnd && e == pathsToSource || !conducts(edge.Switch, edge.Far):
			case edge.IsToSource:
				c.Breakers = append(c.Breakers, edge.Switch)
			case marks.visited[edge.Far] == marks.generation:
				c.HasLoop = true
			default:
				visit(edge.Far, edge.Switch)
			}
		}
	}
	w.VisitCount += len(c.Segments)
	return c
}

func (c *Component) clone() Component {
	return Component{
		append([]grid.SegmentIndex{}, c.Segments...), append([]grid.SwitchIndex{}, c.Parents...),
		append([]grid.SwitchIndex(nil), c.Breakers...), c.HasLoop,
	}
}

// WalkClosed is Walk with a condition on the switch alone.
func (w *Walker) WalkClosed(isClosed func(grid.SwitchIndex) bool, starts ...grid.SegmentIndex) Component {
	return w.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return isClosed(sw) }, starts...)
}

// TracePath returns the switches through which a walk from one start reached segment, nearest to segment first.
func (w *Walker) TracePath(component Component, segment grid.SegmentIndex) []grid.SwitchIndex {
	return w.appendPath(nil, component, segment)
}

func (w *Walker) appendPath(path []grid.SwitchIndex, component Component,
	segment grid.SegmentIndex) []grid.SwitchIndex {
	for i := len(component.Segments) - 1; i > 0; i-- {
		if component.Segments[i] == segment {
			path = append(path, component.Parents[i])
			segment = w.model.Switches[component.Parents[i]].Across(segment)
		}
	}
	return path
}

// FindSupplyPath returns the switches from segment to its source, nearest first
// and ending with the feeder breaker, or nil if closed switches reach no source.
func (w *Walker) FindSupplyPath(isClosed func(grid.SwitchIndex) bool, segment grid.SegmentIndex) []grid.SwitchIndex {
	conducts := func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return isClosed(sw) }
	component := *w.walk(conducts, pathsToSource, math.MaxInt, []grid.SegmentIndex{segment})
	if !component.IsSupplied() {
		return nil
	}
	breaker := component.Breakers[0]
	current := w.model.Switches[breaker].Segments[grid.To]
	if w.model.Segments[current].Source != grid.None {
		current = w.model.Switches[breaker].Segments[grid.From]
	}
	const usualLength = 8
	path := w.appendPath(append(make([]grid.SwitchIndex, 0, usualLength), breaker), component, current)
	slices.Reverse(path)
	return path
}
