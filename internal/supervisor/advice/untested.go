package advice

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/wording"
)

// NeedsLineTest reports a leader's cause which means that only a close with a line test may energize the segment.
func NeedsLineTest(cause string) bool { return cause == CauseUnproved || cause == plan.CauseUntestable }

// ExplainLiveUnproved describes the segments of feeder that count as live with no sensor, and whose next supply
// needs a line test or a repair report. It returns a nil action if there is none.
func (a *Advisor) ExplainLiveUnproved(feeder grid.FeederIndex) (text string, action *fenmarkv1.NextAction) {
	isUnmovedJoint := func(sw grid.SwitchIndex) bool {
		device := &a.model.Switches[sw]
		return !device.Remote && !device.IsProtective() && a.current.IsClosed(sw) && a.current.Switch(sw).Inferred == nil
	}
	var segments []grid.SegmentIndex
	for _, segment := range a.model.Feeders[feeder].Segments {
		record := a.current.Segment(segment)
		isUnproved := record.Restriction != nil ||
			slices.ContainsFunc(a.current.ListSuspectingCandidates(segment),
				func(c *state.Candidate) bool { return !state.AwaitsMark(c) })
		if !record.Dead && isUnproved &&
			!slices.ContainsFunc(a.walker.WalkClosed(isUnmovedJoint, segment).Segments, a.Supply.IsSensed) {
			segments = append(segments, segment)
		}
	}
	if len(segments) == 0 {
		return "", nil
	}
	action = a.adviseReport(segments)
	action.Text = fmt.Sprintf("Have a crew check %s, then report each one repaired.", a.NameSegments(segments))
	return fmt.Sprintf("No sensor rules out a fault in %s, so a restoration or a return to normal there needs a line test", a.NameSegments(segments)), action
}

// explainUntested returns the detail and the next action for a cause of NeedsLineTest. They cover all
// restorable segments of one incident that switching could join to segment, since any may lie on its supply path.
func (a *Advisor) explainUntested(segment grid.SegmentIndex, detail string) (string, *fenmarkv1.NextAction) {
	region := a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.isRestorable(far) && a.findCloseObstacle(sw) == nil && a.current.Segment(far).Incident == a.current.Segment(segment).Incident
	}, segment).Segments
	slices.Sort(region)
	var untested, silent []string
	var faults []grid.SegmentIndex
	for _, member := range region {
		for _, sw := range a.model.Segments[member].Switches {
			switch device := &a.model.Switches[sw]; {
			case !device.Remote || slices.Contains(silent, device.ID):
			case a.isSilent(sw):
				silent = append(silent, device.ID)
			case !slices.Contains(faults, device.Across(member)):
				if fault := a.FindFault(device.Across(member)); len(a.listSupplySwitches(fault)) > 0 {
					faults = append(faults, fault...)
				}
			}
		}
	}
	for _, sw := range a.listSupplySwitches(slices.Concat(region, faults)) {
		if device := &a.model.Switches[sw]; !device.LineTest {
			untested = append(untested, device.ID)
		}
	}
	if len(untested) > 0 {
		detail += "; there is a supply but no line test at " + wording.JoinNames(untested)
	}
	action := a.adviseReport(region)
	action.Text = fmt.Sprintf("Have a crew patrol %s, then report each one repaired.", a.NameSegments(region))
	if len(faults) > 0 {
		action.Text += fmt.Sprintf(" A supply through %s needs its repair too, which may be enough.", a.NameSegments(faults))
	}
	if len(silent) > 0 {
		action.Text += fmt.Sprintf(" Restoring the radio of %s may make the patrol unnecessary.", wording.JoinNames(silent))
	}
	return detail, action
}

// listSupplySwitches returns the switches with a controller between dead segments and a live one.
func (a *Advisor) listSupplySwitches(segments []grid.SegmentIndex) (switches []grid.SwitchIndex) {
	for _, segment := range segments {
		for _, sw := range a.model.Segments[segment].Switches {
			if device := &a.model.Switches[sw]; device.Remote && !a.current.IsDead(device.Across(segment)) {
				switches = append(switches, sw)
			}
		}
	}
	return switches
}
