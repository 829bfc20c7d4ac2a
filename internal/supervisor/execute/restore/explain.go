package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The reasons, apart from limits and missing ties, for which a segment stays dead.
const (
	causeTagged         = "tagged"
	causeFaulted        = "faulted"
	causeZone           = "fault_zone"
	causeLocating       = "locating"
	causeUnproved       = "unproved"
	causeHeld           = "held"
	causeUnheard        = "unheard"
	causeMode           = "mode"
	causeStopped        = "closing_stopped"
	causeFailedTest     = "failed_line_test"
	causeUnreportedTest = "unreported_line_test"
	causeInDoubt        = "switch_in_doubt"
	causeManualInDoubt  = "position_unknown"
	causeRefused        = "close_refused"
	causeRestoring      = "restoring"
	causeReclosing      = "reclosing"
	causeApproval       = "awaiting_approval"
	causeOrder          = "switching_order"
	causeOpenMark       = "open_mark"
)

var obstacleCauses = map[error]string{release.ErrTagged: causeTagged, release.ErrTaggedZone: causeTagged,
	release.ErrLiveLine: causeTagged,
	release.ErrUnheard:  causeUnheard, release.ErrHeld: causeHeld, release.ErrUnexplained: causeUnproved}

var causeDetails = map[string]string{
	causeTagged:           release.ErrTagged.Error(),
	causeHeld:             release.ErrHeld.Error(),
	causeUnheard:          release.ErrUnheard.Error(),
	causeFaulted:          "it holds a fault",
	causeZone:             "it lies in a fault zone that silent or manual switches keep from being divided",
	plan.CauseInseparable: "closed switches that cannot be opened now join it to a fault",
	causeLocating:         "the indications that would clear it have not arrived",
	causeUnproved:         "the indications cannot rule out a fault in it, and no switch with a line test can energize it",
	plan.CauseUntestable:  "its supply path may hold a fault, and no switch with a line test can energize that path",
	causeMode:             "its feeder's mode forbids automatic restoration",
	causeStopped:          "automatic closing is stopped",
	causeFailedTest:       "a line test failed, and no operable switch can test fewer of its segments",
	causeUnreportedTest:   "a close went unanswered and energized nothing, so its line test may have failed",
	causeInDoubt:          "a switch on its boundary may be closed, and its controller is silent",
	causeManualInDoubt:    "a switch on its supply path may be closed, and has no controller",
	causeReclosing:        "protection may still reclose, so automation waits for the lockout",
	causeRefused:          "no switch with a line test can energize it, and a recloser in it cannot be blocked",
	causeRestoring:        "a plan is restoring it",
	causeApproval:         "its plan waits for approval",
}

// explanation is a cached answer of Explain.
type explanation struct {
	reason  plan.Reason
	validTo time.Duration
}

// Explain returns why a dead segment is dead. The answer is kept until the
// area is next planned, so that many consoles cost no more than one.
func (r *Restorer) Explain(segment grid.SegmentIndex) plan.Reason {
	if reason, isCached := r.FindExplanation(segment, r.Now); isCached {
		return reason
	}
	r.ExplainAreas([]grid.SegmentIndex{segment})
	return r.explanations[segment].reason
}

// ExplainAreas renews, on workers, the results of Explain for the areas of dead segments, and returns their number.
func (r *Restorer) ExplainAreas(segments []grid.SegmentIndex) (areaCount int) {
	var areas [][]grid.SegmentIndex
	isCovered := map[grid.SegmentIndex]bool{}
	for _, segment := range segments {
		if !isCovered[segment] {
			areas = append(areas, r.findArea([]grid.SegmentIndex{segment}))
			for _, member := range areas[len(areas)-1] {
				isCovered[member] = true
			}
		}
	}
	r.refreshReservations()
	reasons := make([][]plan.Reason, len(areas))
	r.RunOnWorkers(len(areas), func(own *term.Term, task int) {
		reasons[task] = r.copyWithTerm(own).explainArea(areas[task])
	})
	for task, area := range areas {
		for index, member := range area {
			r.explanations[member] = explanation{reasons[task][index], r.Now + term.TransferInterval}
		}
	}
	return len(areas)
}

// explainArea returns the reason of each segment of area. It changes nothing, so a worker may call it.
func (r *Restorer) explainArea(area []grid.SegmentIndex) (explained []plan.Reason) {
	v := r.newPlanView(area)
	v.allowsApproval, v.avoidsStuck = true, true
	v.isolateFaults()
	reasons := map[grid.SegmentIndex]plan.Reason{}
	for _, reason := range v.planPickups(plan.Options{Explain: true}).Unrestored {
		reasons[reason.Segment] = reason
	}
	v.blameReservations(reasons)
	blamed := v.blameMarks(reasons)
	for index, member := range v.area {
		reason, isUnrestored := reasons[member]
		if cause, sw := v.findCause(member, isUnrestored || !v.CanEnergize(member)); cause != "" {
			if reason = (plan.Reason{Segment: member, Cause: cause, Detail: causeDetails[cause]}); sw != grid.None {
				reason.Detail += fmt.Sprintf(" (switch %s)", r.Model.Switches[sw].ID)
			}
		}
		if reason.Cause == plan.CauseNoPath && v.isRefusedAsUnproved(member) {
			if reason.Cause = plan.CauseUntestable; v.segments[index].verdict == estimate.Unproved {
				reason.Cause = causeUnproved
			}
			reason.Detail = causeDetails[reason.Cause]
		}
		if refusal := v.findRefusal(member); refusal != nil && (isUnrestored || reason.Cause == causeRestoring) &&
			!v.segments[index].isExcluded {
			reason.Segment, reason.Cause, reason.Detail = member, causeRefused, refusal.Error()
			estimated, isFound := errors.AsType[*estimate.Refusal](refusal)
			if isFound && estimated.Verdict == estimate.Pending {
				reason.Cause = causeLocating
			}
		}
		if marked, isBlamed := blamed[member]; isBlamed && reason.Cause != causeStopped {
			reason = marked
		} else if reason.Cause == plan.CauseExcluded { // Only a crew can supply it, so no plan awaits the mark.
			if mark := v.findMarkBefore(member, forbidsLineTest); mark != grid.None {
				reason = v.describeMarkWait(member, mark)
			}
		}
		explained = append(explained, reason)
	}
	return explained
}

// isRefusedAsUnproved reports that the estimator has refused a planned close with no line test into an unproved segment
// of the dead section of segment. The planner takes that switch for inoperable.
func (v *planView) isRefusedAsUnproved(segment grid.SegmentIndex) bool {
	return len(v.refused) > 0 && slices.ContainsFunc(v.FindDeadComponent(segment), func(member grid.SegmentIndex) bool {
		return v.getSegment(member).verdict == estimate.Unproved &&
			slices.ContainsFunc(v.listOuterSwitches(member), func(sw grid.SwitchIndex) bool {
				return slices.Contains(v.refused, sw) && !v.Links.HasLineTest(sw)
			})
	})
}

// FindExplanation returns the cached result of Explain, unless it had expired by the time validAt or the segment's area has changed.
func (r *Restorer) FindExplanation(segment grid.SegmentIndex, validAt time.Duration) (plan.Reason, bool) {
	cached, exists := r.explanations[segment]
	return cached.reason, exists && validAt < cached.validTo
}

// findRefusal describes a close into the dead section of segment that admission
// has just refused, or would for the lack of a reclose block or for the unknown load of a source.
// Otherwise it returns nil.
func (v *planView) findRefusal(segment grid.SegmentIndex) error {
	for _, member := range v.FindDeadComponent(segment) {
		for _, sw := range v.Model.Segments[member].Switches {
			refusal := v.releaser.ExplainRefusal(sw)
			if refusal == nil && !v.Draft.IsClosed(sw) && v.CanEnergize(segment) && v.isAvailable(sw) {
				refusal = cmp.Or(v.checkBlocks(sw), v.CheckSupplyLoad(v.Draft.IsClosed, sw))
			}
			if refusal != nil {
				return fmt.Errorf("the close of %s was not admitted: %w", v.Model.Switches[sw].ID, refusal)
			}
		}
	}
	return nil
}

// findCause returns the cause that takes precedence over the planner's, or "", and the switch that it concerns, or grid.None.
func (v *planView) findCause(segment grid.SegmentIndex, isUnrestored bool) (string, grid.SwitchIndex) {
	s, obstacle := v.getSegment(segment), v.releaser.FindObstacle(segment, release.Automatic)
	set := slices.IndexFunc(v.failedSets, func(set *estimate.FailedSet) bool { return !set.IsExplained && slices.Contains(set.Suspects, segment) })
	findSwitch := func(matches func(grid.SwitchIndex) bool) grid.SwitchIndex {
		if index := slices.IndexFunc(v.Model.Segments[segment].Switches, matches); index >= 0 {
			return v.Model.Segments[segment].Switches[index]
		}
		return grid.None
	}
	inDoubt := findSwitch(func(sw grid.SwitchIndex) bool {
		return v.Contacts.IsSilent(sw) && (v.isUnexplained(sw) || v.Draft.IsInDoubt(sw))
	})
	held := findSwitch(func(sw grid.SwitchIndex) bool { return v.Draft.Switch(sw).Held && v.Model.Switches[sw].Remote })
	silent := findSwitch(func(sw grid.SwitchIndex) bool { return v.Contacts.IsSilent(sw) && v.Draft.MayBeClosed(sw) })
	switch recloser := v.FindAwaitedLockout(segment); {
	case recloser != grid.None:
		return causeReclosing, recloser
	case s.verdict == estimate.InZone:
		return causeZone, silent
	case s.holdsFault:
		return causeFaulted, grid.None
	case errors.Is(obstacle, release.ErrSilentHeld):
		return causeInDoubt, v.releaser.FindSilentHeldSwitch(segment)
	case obstacle != nil:
		return obstacleCauses[obstacle], grid.None
	case v.isUnsettled(segment):
		return causeLocating, findSwitch(func(sw grid.SwitchIndex) bool { return !v.estimate.IsCurrent(sw, segment) })
	case v.Draft.SegmentMode(segment) > state.Advisory:
		return causeMode, grid.None
	case v.Draft.Policy().ClosingStopped:
		return causeStopped, grid.None
	case !isUnrestored && slices.ContainsFunc(v.Draft.PlansServing(segment), func(id uint64) bool {
		return v.Draft.ActivePlan(id).State == statepb.PlanState_PLAN_STATE_PROPOSED
	}):
		return causeApproval, grid.None
	case !isUnrestored:
		return causeRestoring, grid.None
	case inDoubt != grid.None && !v.Model.Switches[inDoubt].Remote:
		return causeManualInDoubt, inDoubt
	case inDoubt != grid.None:
		return causeInDoubt, inDoubt
	case set >= 0 && v.failedSets[set].IsUnanswered:
		return causeUnreportedTest, v.failedSets[set].Switch
	case set >= 0:
		return causeFailedTest, v.failedSets[set].Switch
	case s.isExcluded:
		return v.explainExclusion(segment, silent)
	case s.bordersUntestedSwitch && v.findUnblockable(segment) != grid.None && !v.estimate.NeedsLineTest(segment):
		return causeRefused, v.findUnblockable(segment)
	case s.needsLineTest && s.bordersUntestedSwitch:
		return causeUnproved, silent
	case held != grid.None:
		return causeHeld, held
	}
	return "", grid.None
}

// explainExclusion tells a segment that is enclosed with a fault from one whose closed region awaits a report.
func (v *planView) explainExclusion(segment grid.SegmentIndex, silent grid.SwitchIndex) (string, grid.SwitchIndex) {
	awaited := grid.SwitchIndex(grid.None)
	for _, member := range v.Walker.Walk(v.joinsDead, segment).Segments {
		if s := v.getSegment(member); s.holdsFault || s.verdict == estimate.InZone {
			return plan.CauseInseparable, silent
		}
		awaited = max(awaited, v.findUnexplainedSwitch(member))
	}
	if awaited != grid.None && !v.Model.Switches[awaited].Remote {
		return causeManualInDoubt, awaited
	}
	return causeLocating, awaited
}
