package advice

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

var faultDetails = map[statepb.Condition]string{
	statepb.Condition_CONDITION_SUSPECT:  "the indications place a fault in it",
	statepb.Condition_CONDITION_DOUBTFUL: "it may hold a fault, and the indications do not decide",
	statepb.Condition_CONDITION_FAULTED:  "it holds a fault",
}

// holdsFault reports whether the log places a fault in segment.
func (a *Advisor) holdsFault(segment grid.SegmentIndex) bool {
	record := a.current.Segment(segment)
	return record.Dead && record.Condition != statepb.Condition_CONDITION_NONE && record.Condition != statepb.Condition_CONDITION_REPAIRED
}

// selectFaulted returns a list of segment alone if it holds a fault, or else nil.
func (a *Advisor) selectFaulted(segment grid.SegmentIndex) []grid.SegmentIndex {
	if a.holdsFault(segment) {
		return []grid.SegmentIndex{segment}
	}
	return nil
}

// findSuspectZone returns the faulted and the repaired segments, of one feeder and one incident, that closed switches join to segment.
func (a *Advisor) findSuspectZone(segment grid.SegmentIndex) []grid.SegmentIndex {
	return a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := a.current.Segment(far)
		return a.current.IsClosed(sw) && record.Dead && record.Condition != statepb.Condition_CONDITION_NONE &&
			record.Incident == a.current.Segment(segment).Incident && a.model.Segments[far].Feeder == a.model.Segments[segment].Feeder
	}, segment).Segments
}

// FindFault returns, in ascending order, the segments in which the fault of segment may lie, or nil if it holds none.
func (a *Advisor) FindFault(segment grid.SegmentIndex) []grid.SegmentIndex {
	if a.faults[segment] == nil && a.holdsFault(segment) {
		fault := slices.DeleteFunc(a.findSuspectZone(segment), func(member grid.SegmentIndex) bool { return !a.holdsFault(member) })
		slices.Sort(fault)
		for _, member := range fault {
			a.faults[member] = fault
		}
	}
	return a.faults[segment]
}

// ListReported returns the segments that have left fault through a repair report.
func (a *Advisor) ListReported(fault []grid.SegmentIndex) []grid.SegmentIndex {
	return slices.DeleteFunc(a.findSuspectZone(fault[0]), a.holdsFault)
}

// ListFaults returns each fault that needs a crew, as FindFault gives it.
func (a *Advisor) ListFaults(feeders ...grid.FeederIndex) (faults [][]grid.SegmentIndex) {
	for _, segment := range a.SelectSegments(a.holdsFault, feeders...) {
		if fault := a.FindFault(segment); fault[0] == segment {
			faults = append(faults, fault)
		}
	}
	return faults
}

// AdviseRepair returns the next step of the work on a fault.
func (a *Advisor) AdviseRepair(fault ...grid.SegmentIndex) *fenmarkv1.NextAction {
	if fuse := a.findBlownFuse(fault[0]); fuse != grid.None { // By the recorded positions, the fault is still connected.
		return a.explainCandidate(fuse).NextAction
	}
	for _, segment := range fault {
		if a.current.HasOnlyLiveLineTags(segment) {
			action := a.adviseOnSegment(fenmarkv1.NextAction_KIND_PLACE_TAG, segment, "Tag %s, then send a crew.")
			if tags := a.current.ListSegmentTags(segment); len(tags) > 0 {
				action.Text = "DANGER: a crew works there under live-line " + nameTags(tags) + ". Call it NOW. " + action.Text
			}
			return action
		}
		if !a.HasConfirmedTag(segment) {
			return Advise("Keep the crew clear until tag %d is confirmed.", a.current.ListSegmentTags(segment)[0].Id)
		}
	}
	action := a.adviseReport(fault)
	if action.NeedsFinding {
		action.Text += " If they found a fault, say so (`--found`), or the laterals stay suspect."
	}
	for _, segment := range fault {
		for _, sw := range a.model.Segments[segment].Switches {
			if len(a.current.ListUnsensedLateral(a.walker, sw, segment)) > 0 {
				action.Text += fmt.Sprintf(" If they find no fault, first check that %s is still open: no sensor would show its close.", a.model.Switches[sw].ID)
			}
		}
	}
	return action
}

// adviseOnFault is AdviseRepair, except that it sends no crew to a fault that is not isolated.
func (a *Advisor) adviseOnFault(fault []grid.SegmentIndex) *fenmarkv1.NextAction {
	action := a.AdviseRepair(fault...)
	if action.Kind == fenmarkv1.NextAction_KIND_PLACE_TAG {
		if isolation := a.ExplainIsolation(fault); isolation != nil {
			return isolation.NextAction
		}
	}
	return action
}

func (a *Advisor) adviseReport(fault []grid.SegmentIndex) *fenmarkv1.NextAction {
	ids := a.ListIDs(fault)
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_REPORT_REPAIR, Bus: ids[0], MoreBuses: ids[1:], Id: a.current.Segment(fault[0]).Incident,
		Text:         fmt.Sprintf("Report %s repaired when the crew has finished.", a.NameSegments(fault)),
		NeedsFinding: a.NeedsFinding(fault[0]),
	}
}

// NeedsFinding reports that segment holds a fault in a zone with fuses, so that its repair report must state a finding.
func (a *Advisor) NeedsFinding(segment grid.SegmentIndex) bool {
	if !a.holdsFault(segment) {
		return false
	}
	z := zone.Find(a.model, a.current.IsClosed, segment)
	return z.HasFuse()
}

// ExplainIsolation returns why a switch around fault may still be closed, or nil if all are open.
func (a *Advisor) ExplainIsolation(fault []grid.SegmentIndex) *Reason {
	fuse := a.findBlownFuse(fault[0])
	if fuse != grid.None && !slices.ContainsFunc(fault,
		func(s grid.SegmentIndex) bool { return a.findBlownFuse(s) != fuse }) {
		reason := a.explainCandidate(fuse)
		reason.Detail = a.model.Switches[fuse].ID + " has probably blown, and has no mark"
		return &reason
	}
	zone := a.findZone(fault...)
	for _, member := range zone {
		for _, sw := range a.model.Segments[member].Switches {
			if device := &a.model.Switches[sw]; a.current.MayBeClosed(sw) && !slices.Contains(zone, device.Across(member)) {
				reason := a.explainClosedSwitch(sw, member)
				reason.Detail = fmt.Sprintf("%s may be closed, and %s", device.ID, reason.Detail)
				return reason
			}
		}
	}
	return nil
}

// explainPlannedOpen names the unfinished plan that opens sw, or returns nil.
func (a *Advisor) explainPlannedOpen(sw grid.SwitchIndex) *Reason {
	switch opening, step := a.current.FindStep(sw); {
	case step == nil || step.Close:
		return nil
	case opening.GetState() == statepb.PlanState_PLAN_STATE_PROPOSED:
		return &Reason{Cause: CauseApproval, Detail: fmt.Sprintf("plan %d opens it once approved", opening.Id), NextAction: AdviseApproval(opening)}
	default:
		return &Reason{Cause: CauseRestoring, Detail: fmt.Sprintf("plan %d is opening it", opening.Id), NextAction: Advise("%s", leaderAdvice[CauseRestoring])}
	}
}

func (a *Advisor) explainClosedSwitch(sw grid.SwitchIndex, faulted grid.SegmentIndex) *Reason {
	if obstacle := a.findPlanObstacle(sw, false); obstacle != nil {
		return obstacle
	}
	if planned := a.explainPlannedOpen(sw); planned != nil {
		return planned
	}
	if a.current.SegmentMode(faulted) > state.Advisory {
		return a.explainMode(faulted)
	}
	return &Reason{Detail: "no plan opens it", NextAction: a.adviseOnSwitch(fenmarkv1.NextAction_KIND_OPEN_SWITCH, sw, "Open %s before a crew starts work.")}
}
