package advice

import (
	"cmp"
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/util/wording"
)

// isRestorable reports a dead segment that needs only a supply.
func (a *Advisor) isRestorable(segment grid.SegmentIndex) bool {
	return a.current.IsDead(segment) && !a.mustStayDead(segment) && a.findJoinObstacle(segment) == nil
}

// findCloseObstacle returns why sw stays open, or nil.
func (a *Advisor) findCloseObstacle(sw grid.SwitchIndex) *Reason {
	if a.current.MayBeClosed(sw) {
		return nil
	}
	return cmp.Or(a.findLostSupply(sw), a.findPlanObstacle(sw, true), a.findSupplyTag(sw))
}

// regionBoundary is what surrounds the restorable segments that switching could join.
type regionBoundary struct {
	hasSupply bool
	// hasDeadNeighbour means that the region ends at another outage, through which a supply may yet come.
	hasDeadNeighbour bool
	// lostSupply is Reason.LostSupply.
	lostSupply string
	// blockedSupplies lead to a live segment, and cannot be closed.
	blockedSupplies []grid.SwitchIndex
	// barriers are the adjacent dead segments that are not restorable.
	barriers     []grid.SegmentIndex
	rejectedTies []string
}

// region is a result of findRegion, in ascending order. reason and feeders are nil until they are needed.
type region struct {
	segments []grid.SegmentIndex
	isWhole  bool
	reason   *Reason
	feeders  []grid.FeederIndex
}

func (a *Advisor) getRegion(segment grid.SegmentIndex) *region {
	found := a.regions[segment]
	if found == nil {
		found = &region{}
		found.segments, found.isWhole = a.findRegion(segment)
		slices.Sort(found.segments) // The answer must not depend on the segment that is asked about first.
		for _, member := range found.segments {
			a.regions[member] = found
		}
	}
	return found
}

// explainRegion returns the Reason that a restorable segment shares with all that switching could join to it.
func (a *Advisor) explainRegion(segment grid.SegmentIndex) *Reason {
	found := a.getRegion(segment)
	if found.reason == nil {
		found.reason = a.explainBoundary(a.findBoundary(found.segments, found.isWhole))
	}
	return found.reason
}

// ListRegionFeeders returns the feeders of each region that extends across one of ties. Their segments share a Reason.
func (a *Advisor) ListRegionFeeders(ties []grid.SwitchIndex) (feeders []grid.FeederIndex) {
	for _, tie := range ties {
		from, to := a.model.Switches[tie].Segments[grid.From], a.model.Switches[tie].Segments[grid.To]
		if !a.current.IsDead(from) || !a.current.IsDead(to) || a.findCloseObstacle(tie) != nil ||
			!a.isRestorable(from) || !a.isRestorable(to) {
			continue
		}
		if found := a.getRegion(from); a.regions[to] == found {
			if found.feeders == nil {
				for _, member := range found.segments {
					found.feeders = append(found.feeders, a.model.Segments[member].Feeder)
				}
				slices.Sort(found.feeders)
				found.feeders = slices.Compact(found.feeders)
			}
			feeders = append(feeders, found.feeders...)
		}
	}
	slices.Sort(feeders)
	return slices.Compact(feeders)
}

// findRegion returns the restorable segments that switching could join to segment. Past plan.MaxJoinedSegments it
// crosses no open switch between two incidents, as planning does, and isWhole is false.
func (a *Advisor) findRegion(segment grid.SegmentIndex) (segments []grid.SegmentIndex, isWhole bool) {
	isJoined := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.isRestorable(far) && a.findCloseObstacle(sw) == nil
	}
	isWhole = !a.isInLargeRegion[segment]
	region, isSmall := a.walker.WalkAtMost(plan.MaxJoinedSegments, func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !isWhole || !isJoined(sw, far) {
			return false
		}
		isWhole = !a.isInLargeRegion[far]
		return true
	}, segment)
	if isWhole && isSmall {
		return region.Segments, true
	}
	for _, member := range region.Segments {
		a.isInLargeRegion[member] = true
	}
	return a.current.ListOutageSegments(a.walker, isJoined, segment), false
}

func (a *Advisor) findBoundary(region []grid.SegmentIndex, isWhole bool) (boundary regionBoundary) {
	for _, member := range region {
		for _, sw := range a.model.Segments[member].Switches {
			device := &a.model.Switches[sw]
			switch far, obstacle := device.Across(member), a.findCloseObstacle(sw); {
			case obstacle != nil && obstacle.Cause == CauseSourceLost:
				boundary.lostSupply = cmp.Or(boundary.lostSupply, obstacle.Detail)
				boundary.rejectedTies = append(boundary.rejectedTies, device.ID+": "+obstacle.Detail)
			case a.isRestorable(far):
				if !isWhole && obstacle == nil && !boundary.hasDeadNeighbour {
					_, isMember := slices.BinarySearch(region, far)
					boundary.hasDeadNeighbour = !isMember
				}
			case a.current.IsDead(far):
				if !slices.Contains(boundary.barriers, far) {
					boundary.barriers = append(boundary.barriers, far)
				}
				if device.NormallyOpen {
					boundary.rejectedTies = append(boundary.rejectedTies, fmt.Sprintf("%s: it leads to %s", device.ID, a.nameBarrier(far)))
				}
			case obstacle != nil:
				boundary.blockedSupplies = append(boundary.blockedSupplies, sw)
				boundary.rejectedTies = append(boundary.rejectedTies, device.ID+": "+obstacle.Detail)
			default:
				boundary.hasSupply = true
			}
		}
	}
	return boundary
}

// findDeadSide returns a dead segment at sw, which must have one.
func (a *Advisor) findDeadSide(sw grid.SwitchIndex) grid.SegmentIndex {
	sides := a.model.Switches[sw].Segments
	return sides[slices.IndexFunc(sides[:], a.current.IsDead)]
}

// selectSupply prefers a switch with a controller, which can usually be freed from the control room, then one that a crew may close, and then one with any next step.
func (a *Advisor) selectSupply(blocked []grid.SwitchIndex) grid.SwitchIndex {
	index := slices.IndexFunc(blocked, func(sw grid.SwitchIndex) bool { return a.model.Switches[sw].Remote })
	if index < 0 && len(blocked) > 1 {
		index = slices.IndexFunc(blocked, func(sw grid.SwitchIndex) bool {
			action, needsAdmission := a.adviseManualClose(sw, a.findDeadSide(sw))
			return a.isClosedByHand(sw) && (needsAdmission || action.Kind == fenmarkv1.NextAction_KIND_MARK_CLOSED)
		})
	}
	if index < 0 && len(blocked) > 1 {
		index = slices.IndexFunc(blocked, func(sw grid.SwitchIndex) bool {
			action, _ := a.adviseManualClose(sw, a.findDeadSide(sw))
			return a.isClosedByHand(sw) && action.Kind != fenmarkv1.NextAction_KIND_UNSPECIFIED
		})
	}
	return blocked[max(0, index)]
}

func (a *Advisor) explainBoundary(boundary regionBoundary) *Reason {
	reason := &Reason{RejectedTies: boundary.rejectedTies, NeedsLeader: true, blockedSupplies: boundary.blockedSupplies}
	switch reason.LostSupply = boundary.lostSupply; {
	case boundary.hasSupply:
		reason.NeedsAdmission = a.Admission == nil && slices.ContainsFunc(boundary.blockedSupplies, a.isClosedByHand)
	case len(boundary.blockedSupplies) > 0:
		sw := a.selectSupply(boundary.blockedSupplies)
		obstacle := a.findCloseObstacle(sw)
		reason.Cause, reason.NextAction = cmp.Or(obstacle.Cause, plan.CauseNoPath), obstacle.NextAction
		if a.isClosedByHand(sw) {
			reason.NextAction, reason.NeedsAdmission = a.adviseManualClose(sw, a.findDeadSide(sw))
		}
		reason.Detail = fmt.Sprintf("%s leads to a supply, but %s", a.model.Switches[sw].ID, obstacle.Detail)
		if boundary.lostSupply != "" {
			reason.Cause, reason.Detail = CauseSourceLost, boundary.lostSupply+"; "+reason.Detail
		}
	case boundary.lostSupply != "":
		reason.Cause, reason.NextAction = CauseSourceLost, Advise("%s", sourceAdvice)
		reason.Detail = boundary.lostSupply + ", and no other supply can reach it"
		if boundary.hasDeadNeighbour {
			reason.Detail = boundary.lostSupply + ", and its neighbours are dead too"
		}
	case len(boundary.barriers) > 0 && !boundary.hasDeadNeighbour:
		var names []string
		for _, barrier := range boundary.barriers {
			obstacle := cmp.Or(a.findOwnObstacle(barrier), a.findJoinObstacle(barrier))
			names, reason.NextAction = append(names, a.nameBarrier(barrier)), cmp.Or(reason.NextAction, obstacle.NextAction)
			reason.ReadsOtherFeeders = reason.ReadsOtherFeeders || obstacle.ReadsOtherFeeders
			reason.Faults = slices.Concat(reason.Faults, a.selectFaulted(barrier), obstacle.Faults)
		}
		reason.Cause, reason.Detail = plan.CauseNoPath, "cut off from every supply by "+wording.JoinNames(names)
	default:
		reason.Cause, reason.Detail = plan.CauseNoPath, "no operable switch leads to a live segment"
		reason.NextAction = Advise("Restore the dead segments around it first.")
	}
	return reason
}
