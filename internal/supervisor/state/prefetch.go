package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/prefetch"
)

// PrefetchSegment starts to load what IsDead and SegmentTimes read.
func (s *State) PrefetchSegment(segment grid.SegmentIndex) {
	prefetch.LoadObject(&s.segments[segment].Dead)
	prefetch.LoadObject(&s.segmentTimes[segment])
}
