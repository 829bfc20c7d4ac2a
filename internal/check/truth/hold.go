package truth

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// checkHold requires the committed hold of a segment to last until its release, or until the plant supplies the segment.
// An unproved election may have lost its entry.
func (c comparison) checkHold(segment grid.SegmentIndex) {
	actual := &c.segments[segment]
	switch record := c.leader.Committed.Segment(c.convertSegment(segment)); {
	case record.Held && record.HeldMs == actual.heldMS:
	case record.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED && !record.Dead: // No close is admitted onto a live segment.
	case record.Held:
		if actual.heldMS, actual.heldOutage = record.HeldMs, 0; !c.hasUnloggedOutage(segment) && c.leader.Draft.Segment(c.convertSegment(segment)).HeldMs == record.HeldMs {
			actual.heldOutage = actual.outageCount
		}
	case record.Origin == statepb.Origin_ORIGIN_RELEASED || c.leader.UnprovedElection:
		actual.heldOutage = 0
	case actual.isDead && actual.heldOutage == actual.outageCount:
		c.fail("the hold of segment %q has ended with no release and no supply", c.model.SegmentID(segment))
	}
}
