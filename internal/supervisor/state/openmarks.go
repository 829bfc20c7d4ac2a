package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// A mark can precede its move by any time. So a switch that is marked open may be in either position until a reading
// proves the open, or a person attests it.

// IsOpenUnproved reports a switch with no controller whose open rests on its mark alone.
func (s *State) IsOpenUnproved(sw grid.SwitchIndex) bool {
	record := s.Switch(sw)
	return !record.Closed && (record.OpenMark == statepb.Switch_OPEN_MARK_UNPROVED ||
		record.OpenMark == statepb.Switch_OPEN_MARK_UNSPECIFIED && record.Inferred.GetByPerson()) &&
		!s.Model.Switches[sw].Remote
}

// HasUnprovedOpens reports that IsOpenUnproved holds for some switch.
func (s *State) HasUnprovedOpens() bool { return s.unprovedOpenCount > 0 }

// ListUnprovedOpens returns the distinct switches of segments for which IsOpenUnproved holds.
func (s *State) ListUnprovedOpens(segments []grid.SegmentIndex) (switches []grid.SwitchIndex) {
	if !s.HasUnprovedOpens() {
		return nil
	}
	for _, segment := range segments {
		for _, sw := range s.Model.Segments[segment].Switches {
			if s.IsOpenUnproved(sw) && !slices.Contains(switches, sw) {
				switches = append(switches, sw)
			}
		}
	}
	return switches
}

// IsUnmarkedJoint reports a closed switch with no controller whose position has never rested on a mark. A closed mark
// may precede its close by any time, and so outlast its sighting.
func (s *State) IsUnmarkedJoint(sw grid.SwitchIndex) bool {
	device, record := &s.Model.Switches[sw], s.Switch(sw)
	return !device.Remote && !device.NormallyOpen && s.MustConduct(sw) && record.Inferred == nil &&
		record.SightingDroppedMs == 0
}

// MayHideFault reports that a fault which was placed on the dead side of the unproved open sw may lie in far, its other
// side. That counts as live, and so is no suspect, but only a closed mark joins it to a sensor.
func (s *State) MayHideFault(walker *topology.Walker, sw grid.SwitchIndex, far grid.SegmentIndex) bool {
	near := s.Model.Switches[sw].Across(far)
	if s.IsDead(far) || s.Model.Segments[far].Source != grid.None || !s.IsDead(near) ||
		s.Segment(near).Condition != statepb.Condition_CONDITION_REPAIRED && !s.HoldsKnownFault(near) {
		return false
	}
	joined := walker.WalkClosed(s.IsUnmarkedJoint, far)
	return !joined.IsSupplied() && !slices.ContainsFunc(joined.Segments, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(s.Model.Segments[member].Switches, func(other grid.SwitchIndex) bool {
			return s.Model.Switches[other].Remote
		})
	})
}

// FindUnprovedOpenBefore returns an unproved open of segment through which its supply may reach a dead segment that
// isMatch selects, with no controller between them, or for which MayHideFault holds. Otherwise it returns grid.None.
func (s *State) FindUnprovedOpenBefore(
	walker *topology.Walker, segment grid.SegmentIndex, isMatch func(grid.SegmentIndex) bool,
) grid.SwitchIndex {
	for _, sw := range s.ListUnprovedOpens([]grid.SegmentIndex{segment}) {
		beyond := walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			isOtherExit := other != sw && slices.Contains(s.Model.Switches[other].Segments[:], segment)
			return !isOtherExit && s.MayBeClosedByHand(other) && s.IsDead(far)
		}, segment).Segments[1:]
		if slices.ContainsFunc(beyond, isMatch) || s.MayHideFault(walker, sw, s.Model.Switches[sw].Across(segment)) {
			return sw
		}
	}
	return grid.None
}
