package execute

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// explanation is a cached answer of Explain.
type explanation struct {
	reason  plan.Reason
	validTo time.Duration
}

// Explain returns why a dead segment is dead. The planner's part of the answer is
// kept until the area is next planned, so that many consoles cost no more than one.
func (l *Leader) Explain(segment grid.SegmentIndex) plan.Reason {
	if cached, ok := l.explanations[segment]; ok && l.now < cached.validTo {
		return cached.reason
	}
	view := l.newPlanView(l.findArea([]grid.SegmentIndex{segment}))
	view.allowsApproval, view.avoidsStuck = true, true
	l.isolateFaults(view)
	l.divideFailedTests(view)
	reasons := map[grid.SegmentIndex]plan.Reason{}
	for _, reason := range l.runPlanner(view, plan.Options{Explain: true}).Unrestored {
		reasons[reason.Segment] = reason
	}
	for _, member := range view.area {
		reason, unrestored := reasons[member]
		if cause := l.findCause(view, member, unrestored); cause != "" {
			reason = plan.Reason{Segment: member, Cause: cause, Detail: causeDetails[cause]}
		}
		if refusal := l.findRefusal(member); refusal != "" && (unrestored || reason.Cause == causeRestoring) && !view.excluded[member] {
			reason.Segment, reason.Cause, reason.Detail = member, causeRefused, refusal
		}
		l.explanations[member] = explanation{reason, l.now + transferInterval}
	}
	return l.explanations[segment].reason
}

// findRefusal describes a close into the dead section of segment that admission has just refused, or returns "".
func (l *Leader) findRefusal(segment grid.SegmentIndex) string {
	for _, member := range l.findDeadComponent(segment) {
		for _, sw := range l.model.Segments[member].Switches {
			if l.wasRefused(sw) {
				return fmt.Sprintf("the close of %s was not admitted: %v", l.model.Switches[sw].ID, l.contacts[sw].refusal)
			}
		}
	}
	return ""
}

// findCause returns the cause that takes precedence over the planner's, or "".
func (l *Leader) findCause(view *planView, segment grid.SegmentIndex, unrestored bool) string {
	if l.holdsFault(segment) && !l.holdsKnownFault(segment) && !view.hasLineTests {
		return causeUnproved
	}
	if l.holdsKnownFault(segment) || l.holdsFault(segment) && !l.draft.Segment(segment).Held {
		return causeFaulted
	}
	if cause := l.findObstacle(segment, view.hasLineTests, statepb.Purpose_PURPOSE_RESTORATION); cause != "" {
		return cause
	}
	switch {
	case l.draft.SegmentMode(segment) > state.Advisory:
		return causeMode
	case l.draft.Policy().ClosingStopped:
		return causeStopped
	case view.findUnexplainedSwitch(segment) != grid.None:
		return causeInDoubt
	case view.excluded[segment] && slices.ContainsFunc(l.draft.FailedTestsOf(segment), func(test *statepb.FailedTest) bool { return !test.Assumed }):
		return causeFailedTest
	case view.excluded[segment] && len(l.draft.FailedTestsOf(segment)) > 0:
		return causeUnreportedTest
	case view.excluded[segment] && l.isAwaitingReports(segment):
		return causeLocating
	case unrestored && slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return l.draft.IsInDoubt(sw) && l.isSilent(sw)
	}):
		return causeInDoubt
	case view.excluded[segment]:
		return causeZone
	case unrestored && slices.ContainsFunc(l.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool { return l.draft.Switch(sw).Held }):
		return causeHeld
	case unrestored:
		return ""
	}
	for _, id := range view.ownPlans {
		if l.draft.ActivePlan(id).State == statepb.PlanState_PLAN_STATE_PROPOSED {
			return causeApproval
		}
	}
	return causeRestoring
}

// logArea logs, for debugging, what was concluded about each segment of a planned area.
func (l *Leader) logArea(view *planView) {
	for _, segment := range view.area {
		l.Logger.Debug("segment planned", "segment", l.model.SegmentID(segment), "verdict", l.verdicts[segment],
			"excluded", view.excluded[segment], "load_scale", view.LoadScale(segment))
	}
}
