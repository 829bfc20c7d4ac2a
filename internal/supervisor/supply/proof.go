package supply

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// IsCoveredByReadings reports whether the controllers for which hasReading holds would sense any supply of segment.
//
// A switch with no controller may be open whatever its record. So a segment with no reading of its own is covered only
// if it has no controller and no tie that could supply it, and its neighbours are covered.
func (v *View) IsCoveredByReadings(segment grid.SegmentIndex, hasReading func(grid.SwitchIndex) bool) bool {
	isRead := func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(v.model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			return v.model.Switches[sw].Remote && hasReading(sw)
		})
	}
	hasOtherSupply := func(member grid.SegmentIndex) bool {
		return !isRead(member) && slices.ContainsFunc(v.model.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			return v.model.Switches[sw].Remote || v.model.Switches[sw].NormallyOpen && !v.current.IsClosed(sw)
		})
	}
	reached := v.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.isJoint(sw) && !isRead(v.model.Switches[sw].Across(far))
	}, segment).Segments
	return slices.ContainsFunc(reached, isRead) && !slices.ContainsFunc(reached, hasOtherSupply)
}
