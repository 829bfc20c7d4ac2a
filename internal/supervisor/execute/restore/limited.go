package restore

import "fenmark.example/fenmark/internal/grid"

// ListLimitedSegments returns the dead segments with no known fault in the areas whose last plan a limit has cut short.
func (r *Restorer) ListLimitedSegments() (segments []grid.SegmentIndex) {
	for _, segment := range r.Draft.DeadSegments() {
		if r.marks[segment].isLimited && !r.Draft.HoldsKnownFault(segment) {
			segments = append(segments, segment)
		}
	}
	return segments
}
