package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/zone"
)

// suspectUnreportedLaterals follows a late report of an outage that preceded the repair report of trunk. A fault behind
// a fuse that did not open may have caused it, so the fused segments which that report omitted need a line test.
// It returns them.
func (j *Judge) suspectUnreportedLaterals(trunk grid.SegmentIndex) []grid.SegmentIndex {
	z, repairedMS := zone.Find(j.Model, j.Draft.IsClosed, trunk), j.Draft.Segment(trunk).RepairedMs
	layout := z.BuildLayout(trunk)
	suspects := slices.DeleteFunc(layout.ListFusedSegments(), func(segment grid.SegmentIndex) bool {
		return j.Draft.Segment(segment).RepairedMs >= repairedMS
	})
	for _, segment := range suspects {
		j.imposeSince(segment, unproved, repairedMS)
	}
	return suspects
}
