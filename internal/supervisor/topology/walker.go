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
	model *grid.Model
	// marks holds one set for each level of nested walks, of which depth are in use.
	marks []*visitMarks
	depth int
}

// visitMarks is a set of segments that is emptied in constant time.
type visitMarks struct {
	visited    []uint32
	generation uint32
}

// NewWalker returns a Walker for model.
func NewWalker(model *grid.Model) *Walker { return &Walker{model: model} }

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
	return w.walk(conducts, false, math.MaxInt, starts)
}

// WalkAtMost is Walk, but stops once it has more than maxCount segments. It reports whether the component is whole.
func (w *Walker) WalkAtMost(maxCount int, conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, starts ...grid.SegmentIndex) (Component, bool) {
	component := w.walk(conducts, false, maxCount, starts)
	return component, len(component.Segments) <= maxCount
}

// WalkToSource is Walk, but stops at the nearest source. The component is whole only if it has none.
func (w *Walker) WalkToSource(conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, start grid.SegmentIndex) Component {
	return w.walk(conducts, true, math.MaxInt, []grid.SegmentIndex{start})
}

func (w *Walker) walk(conducts func(grid.SwitchIndex, grid.SegmentIndex) bool, stopAtSource bool, maxCount int, starts []grid.SegmentIndex) Component {
	marks := w.acquireMarks()
	defer func() { w.depth-- }()
	const usualCount = 8
	component := Component{Segments: make([]grid.SegmentIndex, 0, usualCount), Parents: make([]grid.SwitchIndex, 0, usualCount)}
	visit := func(segment grid.SegmentIndex, parent grid.SwitchIndex) {
		marks.visited[segment] = marks.generation
		component.Segments = append(component.Segments, segment)
		component.Parents = append(component.Parents, parent)
	}
	for _, start := range starts {
		if marks.visited[start] != marks.generation && w.model.Segments[start].Source == grid.None {
			visit(start, grid.None)
		}
	}
	for i := 0; i < len(component.Segments) && len(component.Segments) <= maxCount && (!stopAtSource || !component.IsSupplied()); i++ {
		segment := component.Segments[i]
		for _, sw := range w.model.Segments[segment].Switches {
			far := w.model.Switches[sw].Across(segment)
			switch {
			case sw == component.Parents[i] || !conducts(sw, far):
			case w.model.Segments[far].Source != grid.None:
				component.Breakers = append(component.Breakers, sw)
			case marks.visited[far] == marks.generation:
				component.HasLoop = true
			default:
				visit(far, sw)
			}
		}
	}
	return component
}

// WalkClosed is Walk with a condition on the switch alone.
func (w *Walker) WalkClosed(isClosed func(grid.SwitchIndex) bool, starts ...grid.SegmentIndex) Component {
	return w.Walk(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return isClosed(sw) }, starts...)
}

// TracePath returns the switches through which a walk from one start reached segment, nearest to segment first.
func (w *Walker) TracePath(component Component, segment grid.SegmentIndex) (path []grid.SwitchIndex) {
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
	component := w.WalkToSource(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return isClosed(sw) }, segment)
	if !component.IsSupplied() {
		return nil
	}
	breaker := component.Breakers[0]
	current := w.model.Switches[breaker].Segments[grid.To]
	if w.model.Segments[current].Source != grid.None {
		current = w.model.Switches[breaker].Segments[grid.From]
	}
	path := append([]grid.SwitchIndex{breaker}, w.TracePath(component, current)...)
	slices.Reverse(path)
	return path
}
