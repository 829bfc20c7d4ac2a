package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/position"
)

// isolateFaults opens the nearest operable switches around every fault in the area, and around every segment
// at which contradictory indications point, so that each of those is tested by itself.
func (v *planView) isolateFaults() {
	var faults, doubtful []grid.SegmentIndex
	for index, segment := range v.area {
		if v.awaitsReturn(segment) || v.awaitsLockout(segment) {
			continue
		}
		isOverdue := v.segments[index].verdict == estimate.Pending && !v.isUnsettled(segment) && !v.awaitsSourceDelay(segment)
		if v.segments[index].holdsFault || isOverdue || v.bordersUnreportedOutage(segment) {
			faults = append(faults, segment)
		} else if v.segments[index].verdict == estimate.Doubtful {
			doubtful = append(doubtful, segment)
		} else if !v.Draft.Laterals.Contains(segment) && v.Draft.HasBlownItsFuse(segment) {
			v.isolateBlownSegment(segment)
		}
	}
	zone := v.encloseSegments(faults)
	for _, segment := range zone {
		v.getSegment(segment).isExcluded = true
	}
	v.retryStuckOpens(zone)
	v.openBackups(append(zone, v.encloseSegments(doubtful)...))
	v.encloseOverdueZones()
	v.isolateLostSources()
}

// isolateBlownSegment opens the operable switches of a segment whose fault has blown its fuse. No close may reach it
// through them, but its trunk may still be energized.
func (v *planView) isolateBlownSegment(segment grid.SegmentIndex) {
	for _, sw := range v.listOuterSwitches(segment) {
		if v.IsClosed(sw) && v.CanOpen(sw) {
			v.addSteps(plan.Step{Switch: sw})
		}
	}
}

// bordersUnreportedOutage reports an unproved segment that a silent switch joins to one whose loss of supply no controller has reported.
// The fault may be in either, so the zone that operable switches allow holds both.
func (v *planView) bordersUnreportedOutage(segment grid.SegmentIndex) bool {
	if v.getSegment(segment).verdict != estimate.Unproved {
		return false
	}
	sw := v.findUnexplainedSwitch(segment)
	return sw != grid.None && v.Draft.IsClosed(sw) && v.Contacts.IsSilent(sw)
}

// encloseSegments opens the nearest operable switches around seeds, and returns the enclosed segments.
func (v *planView) encloseSegments(seeds []grid.SegmentIndex) []grid.SegmentIndex {
	zone, opens := v.findEnclosure(seeds)
	v.addSteps(opens...)
	return zone
}

// findEnclosure returns the segments within the nearest operable switches around seeds, and the opens of those switches.
func (v *planView) findEnclosure(seeds []grid.SegmentIndex) (zone []grid.SegmentIndex, opens []plan.Step) {
	zone = v.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return v.joinsDead(sw, far) && !v.CanOpen(sw)
	}, seeds...).Segments
	for _, segment := range zone {
		for _, sw := range v.Model.Segments[segment].Switches {
			if v.IsClosed(sw) && v.CanOpen(sw) {
				opens = append(opens, plan.Step{Switch: sw})
			}
		}
	}
	return zone, opens
}

// encloseUnknownSwitches opens the operable switches around each silent one that may have opened by itself, and that
// steps would energize. A line test through it would reach an unknown set of segments. If that test failed, no division
// of the far side could be tested without perhaps repeating it. It reports whether it has added a step.
func (v *planView) encloseUnknownSwitches(steps []plan.Step) bool {
	isUnknown := func(sw grid.SwitchIndex) bool {
		// The reports of a large area delay some of its controllers until they seem silent.
		return v.Model.Switches[sw].Remote && v.Contacts.IsSilent(sw) && v.IsDeadSwitch(sw) && v.IsClosed(sw) &&
			position.Get(v.estimate.Timeline, sw) == position.Unknown &&
			(len(v.area) <= maxEarlySegments || v.isUnreachable(sw))
	}
	isClosedAfterSteps := func(sw grid.SwitchIndex) bool {
		return slices.Contains(steps, plan.Step{Switch: sw, Close: true}) || v.IsClosed(sw) && !slices.Contains(steps, plan.Step{Switch: sw})
	}
	// The planner does not know that the side from which a close reaches such a switch matters to the estimator.
	hasRefusal := len(v.refused) > 0
	var unknown []grid.SegmentIndex
	for index, segment := range v.area {
		if !v.segments[index].isExcluded && !v.Draft.Segment(segment).Held && slices.ContainsFunc(v.Model.Segments[segment].Switches, isUnknown) &&
			(hasRefusal || v.Walker.FindSupplyPath(isClosedAfterSteps, segment) != nil) {
			unknown = append(unknown, segment)
		}
	}
	// A switch with no line test could not close again onto a segment that the missing report leaves unproved.
	_, opens := v.findEnclosure(unknown)
	opens = slices.DeleteFunc(opens, func(open plan.Step) bool {
		return !hasRefusal && !v.Links.HasLineTest(open.Switch)
	})
	if v.addSteps(opens...); len(opens) > 0 {
		v.refused = nil
	}
	return len(opens) > 0
}
