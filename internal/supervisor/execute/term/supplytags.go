package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A close onto a hidden fault drives fault current through its whole supply path,
// so no automatic close draws its supply through a tagged segment.

// HasTaggedSupply reports that a tagged segment supplies either side of sw, with the positions of isClosed.
func (t *Term) HasTaggedSupply(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) bool {
	return t.Draft.TagCount() > 0 && t.Walker.FindOnSupplyPaths(isClosed, sw, t.Draft.IsSegmentTagged) != grid.None
}

// MayCloseThrough reports that a close which can still move its switch may draw its supply through segment.
func (t *Term) MayCloseThrough(segment grid.SegmentIndex) bool {
	isClosing := func(sw grid.SwitchIndex) bool { return t.Draft.IsInDoubt(sw) && t.Now < t.GetSettledTime(sw) }
	supplied := t.Walker.ListSuppliedSegments(t.Draft.MayBeClosed, segment)
	return slices.ContainsFunc(supplied, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(t.Model.Segments[member].Switches, isClosing)
	})
}

// WakeSupplied wakes segment, and the dead areas and plans whose closes could draw their supply through it.
func (t *Term) WakeSupplied(segment grid.SegmentIndex) {
	t.WakeSegment(segment)
	for _, member := range t.Walker.ListSuppliedSegments(t.Draft.MayBeClosed, segment) {
		for _, sw := range t.Model.Segments[member].Switches {
			t.WakeSwitch(sw)
		}
	}
}
