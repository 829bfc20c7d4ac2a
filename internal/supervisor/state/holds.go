package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// IsOutageUnexplained reports a dead segment that a person may have de-energized, although no hold is proved.
func (s *State) IsOutageUnexplained(segment grid.SegmentIndex) bool {
	return s.Segment(segment).Origin == statepb.Origin_ORIGIN_UNEXPLAINED
}

// NeedsRelease reports a segment that is held, or whose outage is unexplained. Automation energizes neither.
func (s *State) NeedsRelease(segment grid.SegmentIndex) bool {
	return s.Segment(segment).Held || s.IsOutageUnexplained(segment)
}
