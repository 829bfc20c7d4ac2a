package truth

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// checkHold requires the committed hold of a segment to last until an operator releases it, or until the plant supplies the segment.
// A new leader may lack its entry after the loss of a disk.
func (c comparison) checkHold(segment grid.SegmentIndex) {
	actual, record := &c.segments[segment], c.leader.Committed.Segment(c.convertSegment(segment))
	// The hold of an earlier outage may first be committed as suspended, or after the supply that followed it has ended.
	if actual.draftHoldMS = c.leader.Draft.Segment(c.convertSegment(segment)).HeldMs; !actual.isDead && actual.outageCount > 0 {
		actual.suppliedHoldMS = actual.draftHoldMS
	}
	if record.Held {
		actual.heldDeadSinceMS = record.DeadSinceWallMs
		if actual.heldTerm = c.leader.Number; record.HeldMs != actual.heldMS {
			if actual.heldMS, actual.heldOutage = record.HeldMs, 0; c.leader.Draft.Segment(c.convertSegment(segment)).HeldMs == record.HeldMs &&
				record.HeldMs != actual.suppliedHoldMS && record.HeldMs != actual.endedHoldMS {
				actual.heldOutage, actual.mayHoldEarlierOutage = actual.outageCount, c.exemptEarlierOutage(segment)
			}
		}
		return
	}
	if !actual.isDead || actual.heldOutage != actual.outageCount {
		return
	}
	exemptions, lostAt := []exemption{actual.mayHoldEarlierOutage}, actual.lostAt
	if record.Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED && !record.Dead { // No close is admitted onto a live segment.
		c.failUnlessExempt(append(exemptions, c.exemptUntilSupplyReported(segment, actual.agreedAt)), "the hold of dead segment %q stays suspended", c.model.SegmentID(segment))
		return
	}
	if record.Origin == statepb.Origin_ORIGIN_RELEASED {
		exemptions = append(exemptions, func(evidence audit.Evidence, at time.Duration) bool { return evidence.MayBeReleased(segment, at) })
	}
	// No person has de-energized it, and no command could supply it. Only the mark of its fuse has held it. The mark of
	// that fuse's replacement can be committed together with the report.
	if actual.isTripped && record.RepairedMs != 0 {
		isJoined, moves := c.isJoinedToController(segment), c.exemptBorderingMoves([]grid.SegmentIndex{segment}, c.now)
		exemptions = append(exemptions, func(evidence audit.Evidence, at time.Duration) bool {
			return evidence.MayBeReportedRepaired(segment, at) &&
				(!isJoined || difference{at: at, exemptions: moves}.isExempt(evidence))
		})
	}
	if c.leader.UnprovedElection && c.leader.Number != actual.heldTerm {
		exemptions = append(exemptions, func(evidence audit.Evidence, at time.Duration) bool { return evidence.MayLoseEntries(lostAt, at) })
	}
	// Only the marked positions tell whether a segment with no controller has supply.
	// That supply can be committed together with its end.
	if (!record.Dead || record.DeadSinceWallMs != actual.heldDeadSinceMS) && len(c.listSensors(segment)) == 0 {
		exemptions = append(exemptions, c.exemptBorderingMoves(c.listJoined(segment), c.now)...)
		exemptions = append(exemptions, func(evidence audit.Evidence, at time.Duration) bool { return evidence.MayBeMarkedSupplied(segment, at) })
	}
	actual.heldOutage = 0
	c.failUnlessExempt(exemptions, "the hold of segment %q has ended with no release and no supply", c.model.SegmentID(segment))
}

// isJoinedToController reports that the recorded positions join segment to a switch with a controller.
func (c comparison) isJoinedToController(segment grid.SegmentIndex) bool {
	model := c.leader.Model
	joined := c.leader.Walker.WalkClosed(c.leader.Draft.IsClosed, c.convertSegment(segment)).Segments
	return slices.ContainsFunc(joined, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(model.Segments[member].Switches,
			func(sw grid.SwitchIndex) bool { return model.Switches[sw].Remote })
	})
}

// exemptEarlierOutage applies if a hold that is committed now may belong to the previous outage, since the supply between the two is unreported.
func (c comparison) exemptEarlierOutage(segment grid.SegmentIndex) exemption {
	isUnlogged, isUnreported, heldAt := c.segments[segment].outageCount > 1 && c.hasUnloggedOutage(segment), c.exemptUntilSupplyReported(segment, 0), c.now
	return func(evidence audit.Evidence, _ time.Duration) bool {
		return isUnlogged && isUnreported(evidence, heldAt)
	}
}
