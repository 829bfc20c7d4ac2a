package topology

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ListSupplySegments returns segment and the segments through which closed switches supply it, nearest first
// and ending with the source's own. It returns nil if closed switches reach no source.
func (w *Walker) ListSupplySegments(
	isClosed func(grid.SwitchIndex) bool,
	segment grid.SegmentIndex,
) []grid.SegmentIndex {
	path := w.FindSupplyPath(isClosed, segment)
	if path == nil && w.model.Segments[segment].Source == grid.None {
		return nil
	}
	segments := append(make([]grid.SegmentIndex, 0, len(path)+1), segment)
	for _, sw := range path {
		segment = w.model.Switches[sw].Across(segment)
		segments = append(segments, segment)
	}
	return segments
}

// FindOnSupplyPaths returns a segment that matches, among those that supply either side of sw
// while it is open. It returns grid.None if there is none.
func (w *Walker) FindOnSupplyPaths(
	isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex, matches func(grid.SegmentIndex) bool,
) grid.SegmentIndex {
	conducts := func(other grid.SwitchIndex) bool { return other != sw && isClosed(other) }
	for _, side := range w.model.Switches[sw].Segments {
		for _, segment := range w.ListSupplySegments(conducts, side) {
			if matches(segment) {
				return segment
			}
		}
	}
	return grid.None
}

// ListSuppliedSegments returns segment and the segments whose supply passes through it.
// If segment has no supply, those are all that closed switches join to it.
func (w *Walker) ListSuppliedSegments(
	isClosed func(grid.SwitchIndex) bool,
	segment grid.SegmentIndex,
) []grid.SegmentIndex {
	if w.model.Segments[segment].Source == grid.None {
		path := w.FindSupplyPath(isClosed, segment)
		return w.WalkClosed(func(sw grid.SwitchIndex) bool {
			return isClosed(sw) && (path == nil || sw != path[0])
		}, segment).Segments
	}
	var heads []grid.SegmentIndex
	for _, breaker := range w.model.Segments[segment].Switches {
		if isClosed(breaker) {
			heads = append(heads, w.model.Switches[breaker].Across(segment))
		}
	}
	return append([]grid.SegmentIndex{segment}, w.WalkClosed(isClosed, heads...).Segments...)
}

// ListPossibleSupplyPaths returns the switches of every path from segment to a source through those for which
// mayConduct holds. A loop counts as part of a path. For a radial component, the result is that of FindSupplyPath.
func (w *Walker) ListPossibleSupplyPaths(
	mayConduct func(grid.SwitchIndex) bool, segment grid.SegmentIndex,
) (switches []grid.SwitchIndex) {
	component := w.WalkClosed(mayConduct, segment)
	if !component.HasLoop && len(component.Breakers) == 1 || !component.IsSupplied() {
		return w.FindSupplyPath(mayConduct, segment)
	}
	isTreeEdge, isOnPath := map[grid.SwitchIndex]bool{}, map[grid.SegmentIndex]bool{}
	for _, sw := range component.Parents {
		isTreeEdge[sw] = true
	}
	for index, member := range slices.Backward(component.Segments) {
		for _, sw := range w.model.Segments[member].Switches {
			if !isTreeEdge[sw] && mayConduct(sw) {
				if isOnPath[member] = true; !slices.Contains(switches, sw) {
					switches = append(switches, sw)
				}
			}
		}
		if parent := component.Parents[index]; isOnPath[member] && parent != grid.None {
			switches, isOnPath[w.model.Switches[parent].Across(member)] = append(switches, parent), true
		}
	}
	slices.Reverse(switches)
	return switches
}
