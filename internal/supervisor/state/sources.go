package state

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// GetSourceLoss returns the present or the latest loss of source, or nil.
func (s *State) GetSourceLoss(source grid.SourceIndex) *statepb.SourceLoss {
	return s.Segment(s.Model.Sources[source].Segment).SourceLoss
}

// IsSourceLost reports that source is logged as supplying nothing. It still counts as a source in every walk.
func (s *State) IsSourceLost(source grid.SourceIndex) bool {
	return s.IsLostSourceSegment(s.Model.Sources[source].Segment)
}

// IsLostSourceSegment reports the own segment of a lost source, for which IsDead never holds.
func (s *State) IsLostSourceSegment(segment grid.SegmentIndex) bool {
	return HoldsLostSource(s.Segment(segment))
}

// HoldsLostSource reports the record of a lost source's own segment.
func HoldsLostSource(record *statepb.Segment) bool {
	return record.SourceLoss != nil && record.SourceLoss.ReturnedWallMs == 0
}

// LacksVoltage is IsDead, but also holds for the segment of a lost source.
func (s *State) LacksVoltage(segment grid.SegmentIndex) bool {
	return s.IsDead(segment) || s.IsLostSourceSegment(segment)
}

// HasLostSource reports that some source is lost.
func (s *State) HasLostSource() bool { return s.lostSourceCount > 0 }

// CountLostSources returns the number of lost sources.
func (s *State) CountLostSources() int { return s.lostSourceCount }

// ListLostSources returns the lost sources in ascending order.
func (s *State) ListLostSources() (sources []grid.SourceIndex) {
	for source := grid.SourceIndex(0); len(sources) < s.lostSourceCount; source++ {
		if s.IsSourceLost(source) {
			sources = append(sources, source)
		}
	}
	return sources
}

// countLostSources precedes the replacement of a segment's record by record.
func (s *State) countLostSources(record *statepb.Segment) {
	if HoldsLostSource(&s.segments[record.Index]) {
		s.lostSourceCount--
	}
	if HoldsLostSource(record) {
		s.lostSourceCount++
	}
}
