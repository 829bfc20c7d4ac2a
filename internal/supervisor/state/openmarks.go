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
	record := &s.switches[sw]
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

// FindUnprovedOpenBefore returns an unproved open of segment through which its supply may reach a dead segment that
// isMatch selects, with no controller between them. It returns grid.None if there is none.
func (s *State) FindUnprovedOpenBefore(
	walker *topology.Walker, segment grid.SegmentIndex, isMatch func(grid.SegmentIndex) bool,
) grid.SwitchIndex {
	for _, sw := range s.ListUnprovedOpens([]grid.SegmentIndex{segment}) {
		beyond := walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			isOtherExit := other != sw && slices.Contains(s.Model.Switches[other].Segments[:], segment)
			return !isOtherExit && s.MayBeClosedByHand(other) && s.IsDead(far)
		}, segment).Segments[1:]
		if slices.ContainsFunc(beyond, isMatch) {
			return sw
		}
	}
	return grid.None
}
