package state

import (
	"math/bits"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// segmentSet has one bit for each segment of a model. Unlike a map, it is copied and listed in order within
// milliseconds when it holds a whole utility.
type segmentSet struct {
	words []uint64
	count int
}

func newSegmentSet(segmentCount int) segmentSet {
	return segmentSet{words: make([]uint64, (segmentCount+63)/64)}
}

func (s *segmentSet) clone() segmentSet { return segmentSet{slices.Clone(s.words), s.count} }

func (s *segmentSet) contains(segment grid.SegmentIndex) bool {
	return s.words[uint32(segment)/64]>>(uint32(segment)%64)&1 != 0
}

func (s *segmentSet) setMembership(segment grid.SegmentIndex, isMember bool) {
	if isMember == s.contains(segment) {
		return
	}
	if s.words[segment/64] ^= 1 << (segment % 64); isMember {
		s.count++
	} else {
		s.count--
	}
}

// listSegments returns the members in ascending order, or nil.
func (s *segmentSet) listSegments() (segments []grid.SegmentIndex) {
	segments = slices.Grow(segments, s.count)
	for index, word := range s.words {
		for ; word != 0; word &= word - 1 {
			segments = append(segments, grid.SegmentIndex(index*64+bits.TrailingZeros64(word)))
		}
	}
	return segments
}
