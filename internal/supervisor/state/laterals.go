package state

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// ListUnsensedLateral returns the dead segments that a close by hand of the open switch sw would supply from segment, if no controller would report that.
func (s *State) ListUnsensedLateral(walker *topology.Walker, sw grid.SwitchIndex, segment grid.SegmentIndex) []grid.SegmentIndex {
	if s.Model.Switches[sw].Remote || s.MayBeClosed(sw) {
		return nil
	}
	lateral := walker.WalkClosed(s.MayBeClosed, s.Model.Switches[sw].Across(segment)).Segments
	if slices.ContainsFunc(lateral, func(member grid.SegmentIndex) bool {
		return !s.IsDead(member) || slices.ContainsFunc(s.Model.Segments[member].Switches, func(other grid.SwitchIndex) bool { return s.Model.Switches[other].Remote })
	}) {
		return nil
	}
	return lateral
}
