package judge

import (
	"cmp"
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

// suspectBeyondOpenMarks follows an outage of trunk, before the log time outageMS, that no counts have cleared. A switch
// of its zone whose open mark is unproved may have been closed then, and have opened since, so no later proof for trunk
// covers the segments beyond it. Those with no record of their own need a line test. It returns them.
func (j *Judge) suspectBeyondOpenMarks(trunk grid.SegmentIndex, outageMS uint64) (suspects []grid.SegmentIndex) {
	reach := j.Walker.WalkClosed(j.Draft.MayBeClosedByHand, trunk)
	if len(reach.Segments) < 2 || !slices.ContainsFunc(reach.Parents[1:], j.Draft.IsOpenUnproved) {
		return nil
	}
	for _, segment := range reach.Segments[1:] {
		isBeyondMark := j.Draft.IsDead(segment) && len(j.listRecorded(segment)) == 0 &&
			slices.ContainsFunc(j.Walker.TracePath(reach, segment), j.Draft.IsOpenUnproved)
		if record := j.Draft.Segment(segment); isBeyondMark && record.RepairedMs < outageMS &&
			record.Restriction.GetImposed() <= unproved {
			j.imposeSince(segment, unproved, outageMS)
			suspects = append(suspects, segment)
		}
	}
	return suspects
}

// findUncountedOutage returns a log time after an outage of the segment that this examination has judged other than
// clear, or has settled before any count. It returns 0 if there is none, and must precede the logging of the result.
func (x *examination) findUncountedOutage() uint64 {
	logged, next := x.Draft.Segment(x.segment), x.next.Restriction
	switch wasFinal := isFinalVerdict(logged.Restriction.GetCounted()); {
	case isFinalVerdict(next.GetCounted()) && (!wasFinal || x.isRaised):
		return next.RaisedMs
	case !wasFinal && x.isSettledUncounted:
		return cmp.Or(logged.Restriction.GetRaisedMs(), x.nowMS)
	}
	return 0
}
