package supply

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/zone"
)

// IsCoveredByReadings reports whether the controllers for which hasReading holds would sense any supply of segment.
//
// A fuse or a switch under an order may be open whatever its record, so a reading holds only up to such a switch. The
// part on its other side is covered if it has a reading too, or if it has no controller and no tie that could supply
// it.
func (v *View) IsCoveredByReadings(segment grid.SegmentIndex, hasReading func(grid.SwitchIndex) bool) bool {
	isCertain := func(sw grid.SwitchIndex) bool {
		return v.isJoint(sw) && !zone.IsFuse(&v.model.Switches[sw]) && !v.current.IsUnsettled(sw)
	}
	hasAnyReading, isVisited := false, map[grid.SegmentIndex]bool{}
	for starts := []grid.SegmentIndex{segment}; len(starts) > 0; starts = starts[1:] {
		if isVisited[starts[0]] {
			continue
		}
		var beyond []grid.SegmentIndex
		isRead, hasOtherSupply := false, false
		for _, member := range v.walker.WalkClosed(isCertain, starts[0]).Segments {
			isVisited[member] = true
			for _, sw := range v.model.Segments[member].Switches {
				switch device := &v.model.Switches[sw]; {
				case device.Remote:
					isRead, hasOtherSupply = isRead || hasReading(sw), true
				case !v.isJoint(sw):
					hasOtherSupply = hasOtherSupply || device.NormallyOpen
				case !isCertain(sw):
					beyond = append(beyond, device.Across(member))
				}
			}
		}
		if hasAnyReading = hasAnyReading || isRead; isRead {
			continue
		}
		if hasOtherSupply {
			return false
		}
		starts = slices.Concat(starts, beyond)
	}
	return hasAnyReading
}
