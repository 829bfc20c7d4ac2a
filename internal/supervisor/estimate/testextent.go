package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// IsExtentFinal reports that no late report of a switch that was closed by hand can add a segment to set.Possible.
func (e *Estimate) IsExtentFinal(set *FailedSet) bool {
	return !set.IsUnanswered && !slices.ContainsFunc(set.Possible, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(e.getSegment(member).terminals, func(t terminal) bool {
			return t.index != set.Switch && set.positions[t.index] == Open && t.wasClosedByHand() && !e.isCompleteBeyond(t.switchState, set.moment)
		})
	})
}
