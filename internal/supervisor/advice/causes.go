package advice

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The causes that the log shows, besides plan.CauseInseparable and plan.CauseNoPath.
const (
	CauseFaulted   = "faulted"
	CauseTagged    = "tagged"
	CauseHeld      = "held"
	CauseUnproved  = "unproved"
	CauseMode      = "mode"
	CauseStopped   = "closing_stopped"
	CauseApproval  = "awaiting_approval"
	CauseRestoring = "restoring"
)

// The leader's causes while it waits for indications, and after admission has refused a close.
const (
	CauseLocating = "locating"
	causeRefused  = "close_refused"
)

// ExplainSegment returns why a dead segment is dead. Cause is empty if the log
// shows a usable path to a supply; only the leader then knows, and CompleteReason takes its answer.
func (a *Advisor) ExplainSegment(segment grid.SegmentIndex) Reason {
	if reason := a.findOwnObstacle(segment); reason != nil {
		return *reason
	}
	if fuse := a.findBlownFuse(segment); fuse != grid.None {
		return a.explainCandidate(fuse)
	}
	if reason := a.explainReclosing(segment); reason != nil {
		return *reason
	}
	restoring := a.FindRestoringPlan(segment)
	var reason Reason
	switch lost := a.explainLostSource(segment); {
	case restoring.GetState() == statepb.PlanState_PLAN_STATE_PROPOSED:
		return Reason{Cause: CauseApproval, Detail: fmt.Sprintf("plan %d waits for approval", restoring.Id), NextAction: AdviseApproval(restoring)}
	case restoring != nil:
		reason = Reason{
			Cause: CauseRestoring, Detail: fmt.Sprintf("plan %d is restoring supply", restoring.Id), NextAction: Advise("%s", leaderAdvice[CauseRestoring]), NeedsLeader: true,
		}
	case lost != nil:
		return *lost
	case a.findJoinObstacle(segment) != nil:
		return *a.findJoinObstacle(segment)
	default:
		reason = *a.explainRegion(segment)
	}
	if a.current.Policy().ClosingStopped && (reason.Cause == "" || restoring.GetPurpose() == statepb.Purpose_PURPOSE_RESTORATION) {
		return Reason{Cause: CauseStopped, Detail: "automatic closing is stopped", NextAction: AdviseResumption(),
			RejectedTies: reason.RejectedTies, ReadsOtherFeeders: reason.ReadsOtherFeeders}
	}
	return reason
}

const limitAdvice = "Repair the fault, or lower the forecast if the measured load has fallen and will stay below it. " +
	"After a load spike, set the forecast again with `fenmark forecast --discard-measured TIME=SCALE...`, " +
	"which drops the measurements of segments dead for 5 minutes."

// leaderAdvice holds the next action for the causes that only the leader knows.
var leaderAdvice = map[string]string{
	CauseRestoring:         "Wait a few seconds.",
	CauseReclosing:         "Wait for the reclose or the lockout.",
	CauseLocating:          "Wait a few seconds, then check the radio.",
	plan.CauseLimit:        limitAdvice,
	CauseSourceLost:        sourceAdvice,
	plan.CauseAllowance:    allowanceAdvice,
	CauseOrder:             "Have the order completed or cancelled, or repair the fault.",
	plan.CauseInseparable:  "Repair the fault, or have the switches between it and the fault opened.",
	plan.CauseNoPath:       "Repair the fault, or restore the dead segments around it.",
	"failed_line_test":     "Have a crew patrol the tested segments, then report each one repaired.",
	"unreported_line_test": "Restore the radio, or have a crew patrol the segment and report it repaired.",
	"fault_zone":           "Have a crew patrol the zone, then report each of its segments repaired.",
	"unheard":              "Check the radio links of the switches around it.",
	"switch_in_doubt":      "Check the radio links of the switches around it.",
	CausePositionUnknown:   "Have a crew inspect the fuses and manual switches on its supply path, then record each position.",
	causeRefused:           "Remove what the refusal names; the close is then tried again.",
}

// needsPatrol reports a cause that a crew's repair report ends.
func needsPatrol(cause string) bool {
	return slices.Contains([]string{"failed_line_test", "unreported_line_test", "fault_zone"}, cause)
}

// weakCauses never replace a cause from the log: ExplainSegment derives them too, or they pass within seconds.
var weakCauses = []string{
	CauseFaulted, CauseTagged, CauseHeld, CauseMode, CauseStopped, CauseApproval, CauseRestoring, plan.CauseInseparable, plan.CauseNoPath, causeRefused, CauseLocating,
}

// supplyCauses are the leader's causes that another supply would end.
var supplyCauses = []string{plan.CauseLimit, plan.CauseAllowance, plan.CauseNoPath, CauseHeld, CauseTagged, CauseMode}

// CompleteReason returns the leader's answer if it adds to the Reason from the log.
func (a *Advisor) CompleteReason(segment grid.SegmentIndex, logged Reason, answer plan.Reason) Reason {
	isPlanBlocked := logged.Cause == CauseRestoring && (answer.Cause == causeRefused || answer.Cause == CauseLocating)
	if logged.Cause != "" && slices.Contains(weakCauses, answer.Cause) && !isPlanBlocked {
		return logged
	}
	reason := Reason{Cause: answer.Cause, Detail: answer.Detail, RejectedTies: slices.Clone(logged.RejectedTies)}
	reason.NextAction = Advise("%s", cmp.Or(leaderAdvice[answer.Cause], leaderAdvice[CauseRestoring]))
	if sw, exists := a.model.SwitchByID[answer.MarkedSwitch]; exists && answer.Cause == CauseOpenMark {
		reason.NextAction = a.AdviseOnOpenMark(sw)
	} else if NeedsLineTest(answer.Cause) {
		reason.Detail, reason.NextAction = a.explainUntested(segment, answer.Detail)
	} else if answer.Cause == CausePositionUnknown {
		reason.NextAction = a.adviseInspection(segment)
	} else if needsPatrol(answer.Cause) {
		reason.NextAction.Kind, reason.NextAction.Bus = fenmarkv1.NextAction_KIND_REPORT_REPAIR, a.model.SegmentID(segment)
		reason.NextAction.Id = a.current.Segment(segment).Incident
	} else if logged.Cause == "" && len(logged.blockedSupplies) > 0 && slices.Contains(supplyCauses, answer.Cause) {
		other := a.explainBlockedSupplies(logged.blockedSupplies)
		if other.NeedsAdmission || other.NextAction.Kind != fenmarkv1.NextAction_KIND_UNSPECIFIED || leaderAdvice[answer.Cause] == "" {
			reason.NextAction, reason.NeedsAdmission = other.NextAction, other.NeedsAdmission
		}
	}
	a.blameSource(segment, logged, &reason)
	for _, tie := range answer.RejectedTies {
		id, _, _ := strings.Cut(tie, ": ")
		if !slices.ContainsFunc(logged.RejectedTies, func(known string) bool { return strings.HasPrefix(known, id+": ") }) {
			reason.RejectedTies = append(reason.RejectedTies, tie)
		}
	}
	return reason
}

// explainBlockedSupplies returns the Reason of a region that has only these supplies. The result is shared.
func (a *Advisor) explainBlockedSupplies(supplies []grid.SwitchIndex) *Reason {
	key := fmt.Sprint(supplies, a.Admission != nil)
	if a.blockedReasons[key] == nil {
		a.blockedReasons[key] = a.explainBoundary(regionBoundary{blockedSupplies: supplies})
	}
	return a.blockedReasons[key]
}

// AdviseApproval returns the next action for a proposed plan.
func AdviseApproval(proposed *statepb.Plan) *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_APPROVE_PLAN, Id: proposed.Id, Version: proposed.Version, Text: fmt.Sprintf("Review plan %d.", proposed.Id),
	}
}

// AdviseResumption returns the next action while closing is stopped.
func AdviseResumption() *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{Kind: fenmarkv1.NextAction_KIND_RESUME_CLOSING, Text: "Check the tags with the crews, then resume closing."}
}

// mustStayDead reports a dead segment that no automatic plan may energize.
func (a *Advisor) mustStayDead(segment grid.SegmentIndex) bool {
	return a.current.IsDead(segment) && (a.holdsFault(segment) || a.current.IsSegmentTagged(segment) ||
		a.current.FindZoneTag(segment) != nil || a.current.NeedsRelease(segment) ||
		a.current.SegmentMode(segment) > state.Advisory)
}

// findOwnObstacle explains mustStayDead, or returns nil.
func (a *Advisor) findOwnObstacle(segment grid.SegmentIndex) *Reason {
	switch record := a.current.Segment(segment); {
	case !a.mustStayDead(segment):
		return nil
	case a.holdsFault(segment) && record.Unpatrolled:
		return &Reason{Cause: CauseFaulted, Detail: unpatrolledDetail, NextAction: a.AdviseRepair(a.FindFault(segment)...)}
	case a.holdsFault(segment):
		return &Reason{Cause: CauseFaulted, Detail: faultDetails[record.Condition],
			NextAction: a.adviseOnFault(a.FindFault(segment))}
	case a.current.IsSegmentTagged(segment):
		tags, kind := a.current.ListSegmentTags(segment), "do-not-energize "
		if a.current.HasOnlyLiveLineTags(segment) {
			kind = "live-line "
		}
		detail := "it carries " + kind + nameTags(tags)
		return &Reason{Cause: CauseTagged, Detail: detail, NextAction: adviseRelease(tags[0])}
	case a.current.FindZoneTag(segment) != nil:
		tag := a.current.FindZoneTag(segment)
		action := adviseRelease(tag)
		if !tag.LiveLine {
			action.Text += " Or have its holder replace it by one that attests the open fuse or switch."
		}
		detail := fmt.Sprintf("%s tag %d behind a fuse or an open mark blocks its zone",
			map[bool]string{false: "do-not-energize", true: "live-line"}[tag.LiveLine], tag.Id)
		return &Reason{Cause: CauseTagged, Detail: detail, NextAction: action}
	case record.Held:
		detail := "it is held, since a person opened its switch or rejected its plan"
		if a.current.MayLackEntries() {
			detail += ", or a command in lost log entries opened that switch"
		}
		return &Reason{Cause: CauseHeld, Detail: detail,
			NextAction: a.adviseOnSegment(fenmarkv1.NextAction_KIND_RELEASE_HOLD, segment, "Release the hold on %s, or close a switch that supplies it.")}
	case a.current.IsOutageUnexplained(segment):
		return &Reason{Cause: CauseUnproved, Detail: "no reported trip or command explains its outage, so a person may have opened a switch",
			NextAction: a.adviseOnSegment(fenmarkv1.NextAction_KIND_RELEASE_HOLD, segment, "Restore the radio, or check that no crew works on %s and release it.")}
	}
	return a.explainMode(segment)
}

// findJoinObstacle reports closed switches that cannot be opened between a dead segment and one that must stay dead, or returns nil.
func (a *Advisor) findJoinObstacle(segment grid.SegmentIndex) *Reason {
	if reason, ok := a.joinReasons[segment]; ok {
		return reason
	}
	isJoined := func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.current.IsClosed(sw) && a.current.IsDead(far) && !a.mayPlanOpen(sw)
	}
	var origins []grid.SegmentIndex
	for _, member := range a.walker.Walk(isJoined, segment).Segments {
		if a.joinReasons[member] = nil; a.mustStayDead(member) {
			origins = append(origins, member)
		}
	}
	joined := a.walker.Walk(isJoined, origins...)
	for i := len(origins); i < len(joined.Segments); i++ {
		member, sw := joined.Segments[i], joined.Parents[i]
		parent := a.model.Switches[sw].Across(member)
		if a.joinReasons[member] = a.joinReasons[parent]; a.mustStayDead(parent) {
			a.joinReasons[member] = a.explainJoin(parent, sw)
		}
	}
	return a.joinReasons[segment]
}

// explainJoin returns the Reason of the segments that sw, which no plan can open, joins to barrier.
func (a *Advisor) explainJoin(barrier grid.SegmentIndex, sw grid.SwitchIndex) *Reason {
	reason := &Reason{Cause: plan.CauseInseparable, Faults: a.selectFaulted(barrier)}
	hasSupply := a.model.Switches[sw].Remote
	if !hasSupply {
		hasSupply, reason.ReadsOtherFeeders = a.hasSupplyBeyond(barrier, sw)
	}
	if !hasSupply {
		reason.HasNoOtherSupply, reason.NextAction = true, a.findOwnObstacle(barrier).NextAction
		reason.Detail = fmt.Sprintf("joined to %s, and no other supply can reach it", a.nameBarrier(barrier))
		return reason
	}
	obstacle := a.findPlanObstacle(sw, false)
	reason.NextAction, reason.NeedsLeader = obstacle.NextAction, true
	reason.Detail = fmt.Sprintf("joined to %s by %s, which cannot be opened: %s", a.nameBarrier(barrier),
		a.model.Switches[sw].ID, obstacle.Detail)
	return reason
}

// hasSupplyBeyond reports that switching could join the far side of sw to a live segment, past nothing that must stay
// dead. Past plan.MaxJoinedSegments on other feeders, it assumes so.
func (a *Advisor) hasSupplyBeyond(barrier grid.SegmentIndex, sw grid.SwitchIndex) (hasSupply, readsOtherFeeders bool) {
	foreignCount := 0
	a.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		hasSupply = hasSupply || other != sw && !a.current.IsDead(far) || foreignCount > plan.MaxJoinedSegments
		isCrossed := other != sw && !hasSupply && !a.mustStayDead(far)
		if isCrossed && a.model.Segments[far].Feeder != a.model.Segments[barrier].Feeder {
			foreignCount++
		}
		return isCrossed
	}, a.model.Switches[sw].Across(barrier))
	return hasSupply, foreignCount > 0
}

// nameBarrier names a dead segment through which no supply may pass.
func (a *Advisor) nameBarrier(segment grid.SegmentIndex) string {
	switch id := a.model.SegmentID(segment); {
	case a.holdsFault(segment):
		return "the fault in " + id
	case a.current.IsSegmentTagged(segment):
		return "tagged segment " + id
	case a.current.Segment(segment).Held:
		return "held segment " + id
	default:
		return "dead segment " + id
	}
}
