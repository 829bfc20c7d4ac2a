package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// maxInDoubtSegments bounds the dead segments that switches in doubt join. After an unproved election in a lost grid,
// every tie is in doubt, and they join the whole utility.
const maxInDoubtSegments = 2048

// ListOutageSegments returns seeds and the dead segments that isJoined joins to them, but crosses no open switch
// between two incidents. A switch in doubt counts as open if the result would otherwise exceed maxInDoubtSegments.
func (s *State) ListOutageSegments(
	walker *topology.Walker, isJoined func(grid.SwitchIndex, grid.SegmentIndex) bool, seeds ...grid.SegmentIndex,
) []grid.SegmentIndex {
	isClosed := s.MayBeClosed
	conducts := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		near := s.Model.Switches[sw].Across(far)
		return (isClosed(sw) || s.Segment(far).Incident == s.Segment(near).Incident) && isJoined(sw, far)
	}
	outage, isWhole := walker.WalkAtMost(maxInDoubtSegments, conducts, seeds...)
	if isClosed = s.IsClosed; !isWhole {
		outage = walker.Walk(conducts, seeds...)
	}
	return outage.Segments
}
