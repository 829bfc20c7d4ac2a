package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// isTagged reports a segment whose tag is confirmed, or has been requested and not yet released.
func (r *replay) isTagged(segment grid.SegmentIndex) bool {
	return r.segments[segment].confirmedTags > 0 || r.timeline.operations.tags[segment].contains(r.now)
}

// listSupplySegments returns a live segment and those between it and its source, nearest first, the source's last.
func (r *replay) listSupplySegments(segment grid.SegmentIndex) []grid.SegmentIndex {
	segments := []grid.SegmentIndex{segment}
	for _, index := range r.listSupplyPath(segment) {
		segment = r.model.Switches[index].Across(segment)
		segments = append(segments, segment)
	}
	return segments
}

// isSuppliedThroughTag reports whether a path that begins on a live segment would draw its supply through a tag.
func (s *region) isSuppliedThroughTag(live grid.SegmentIndex) bool {
	tags := s.timeline.operations.tags
	if len(tags) == 0 {
		return false
	}
	supply := s.listSupplySegments(live)
	for _, segment := range supply {
		if _, isEverTagged := tags[segment]; isEverTagged {
			s.watchers.subscribe(s.subscription, watchKey{topicSegment, int32(segment)})
		}
	}
	return slices.ContainsFunc(supply, s.isTagged)
}
