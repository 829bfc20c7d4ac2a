package advice

import (
	"errors"
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/wording"
)

// isClosedByHand reports a switch that only a crew can close, and that no tag keeps open.
func (a *Advisor) isClosedByHand(sw grid.SwitchIndex) bool {
	return !a.model.Switches[sw].Remote && !a.current.IsSwitchTagged(sw)
}

// forbidsSupply reports a segment that no advised close may energize.
func (a *Advisor) forbidsSupply(segment grid.SegmentIndex) bool {
	return a.forbidsManualSupply(segment) || a.current.IsUnderOrder(segment)
}

// forbidsManualSupply reports a segment that no crew may energize, even under a switching order.
func (a *Advisor) forbidsManualSupply(segment grid.SegmentIndex) bool {
	return a.holdsFault(segment) || a.current.IsSegmentTagged(segment) || a.current.FindZoneTag(segment) != nil ||
		a.current.NeedsRelease(segment)
}

// listRequiredOpens returns the switches that may be closed between start and the segments that forbid
// supply, and those segments. Each switch is the last one on its path, so that the least load stays dead.
func (a *Advisor) listRequiredOpens(start grid.SegmentIndex) (opens []grid.SwitchIndex, barriers []grid.SegmentIndex) {
	a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		if !a.current.MayBeClosed(sw) || !a.current.IsDead(far) {
			return false
		}
		if a.forbidsSupply(far) {
			opens, barriers = append(opens, sw), append(barriers, far)
		}
		return !a.forbidsSupply(far)
	}, start)
	return opens, barriers
}

// adviseBeforeManualClose returns what the log requires before sw may be closed by hand onto the dead segment start, or nil.
func (a *Advisor) adviseBeforeManualClose(sw grid.SwitchIndex, start grid.SegmentIndex) *fenmarkv1.NextAction {
	id, supply := a.model.Switches[sw].ID, a.model.Switches[sw].Across(start)
	switch opens, barriers := a.listRequiredOpens(start); {
	case a.current.Policy().EntriesLost:
		return AdviseResumption()
	case a.holdsFault(start):
		return a.AdviseRepair(a.FindFault(start)...)
	case a.forbidsSupply(start):
		return a.findOwnObstacle(start).NextAction
	case a.current.Switch(sw).Held:
		return a.AdviseOnHeldSwitch(sw)
	case a.findSupplyTag(sw) != nil:
		obstacle := a.findSupplyTag(sw)
		obstacle.NextAction.Text = fmt.Sprintf("Do NOT close %s yet: %s. %s", id, obstacle.Detail, obstacle.NextAction.Text)
		return obstacle.NextAction
	case a.isBehindCandidate(supply):
		reason := a.explainCandidate(a.findCandidateAbove(supply))
		reason.NextAction.Text = fmt.Sprintf("Do NOT close %s yet: %s may be dead and hold a fault. %s", id, a.model.SegmentID(supply), reason.NextAction.Text)
		return reason.NextAction
	case len(opens) > 0:
		var barrierNames []string
		for _, barrier := range barriers {
			barrierNames = append(barrierNames, a.nameBarrier(barrier))
		}
		action := a.adviseOpen(opens)
		action.Text = fmt.Sprintf("Do NOT close %s yet: it would energize %s. First %s must be open. %s", id, wording.JoinNames(barrierNames), a.nameSwitches(opens), action.Text)
		return action
	}
	return nil
}

// adviseManualClose returns the next step toward closing sw by hand onto the dead segment start. That is the close itself only
// if it passes the admission check. needsAdmission means that the log allows it, and that this Advisor cannot run that check.
func (a *Advisor) adviseManualClose(sw grid.SwitchIndex, start grid.SegmentIndex) (action *fenmarkv1.NextAction, needsAdmission bool) {
	id := a.model.Switches[sw].ID
	if action := a.adviseBeforeManualClose(sw, start); action != nil {
		return action, false
	}
	if a.Admission == nil {
		return Advise("Do not close %s by hand until the leader has checked that close: see `fenmark outages`.", id), true
	}
	if err := a.admitManualClose(sw, start); err != nil {
		if refusal, isRefusal := errors.AsType[*estimate.Refusal](err); isRefusal && refusal.Verdict.AllowsLineTest() {
			action = a.adviseReport([]grid.SegmentIndex{refusal.Segment})
			action.Text = fmt.Sprintf("Do NOT close %s by hand: %v. Have a crew patrol %s, then report it repaired.", id, err, action.Bus)
			return action, false
		}
		if refusal, isRefusal := errors.AsType[*admit.OpenMarkError](err); isRefusal {
			action = a.AdviseOnOpenMark(refusal.Switch)
			action.Text = fmt.Sprintf("Do NOT close %s by hand yet: %v. %s", id, err, action.Text)
			return action, false
		}
		if opens := a.findOpensWithinLimits(sw, start); opens != nil {
			action = a.adviseOpen(opens)
			action.Text = fmt.Sprintf("Do NOT close %s by hand: %v. With %s open, it can supply the rest. %s", id, err, a.nameSwitches(opens), action.Text)
			return action, false
		}
		return Advise("Do NOT close %s by hand: %v. Repair the fault, or use another supply.", id, err), false
	}
	return a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_CLOSED, sw, "Closing %s passes the check for faults, tags, holds and limits, which reserves nothing. "+
		"Check again when the crew is at the switch. If it still passes and everyone is clear, have them close it by hand, then record that."), false
}

// PredictMark returns the effects of recording that a crew has moved sw, which has no controller. The state may already show what the move did.
func (a *Advisor) PredictMark(sw grid.SwitchIndex, closing bool) Effects {
	id := a.model.Switches[sw].ID
	switch {
	case closing && a.current.MayHaveTripped(sw) && a.current.IsClosed(sw):
		return a.predictInspection(sw)
	case !closing && !a.current.IsClosed(sw) && !a.current.Switch(sw).Inferred.GetByPerson() &&
		!a.current.MayHaveTripped(sw):
		return buildNote("%s is already recorded as open. A mark can precede its move, so it will count as in either "+
			"position until a reading or a person proves the open. %s", id, a.AdviseOnOpenMark(sw).Text)
	case a.current.IsClosed(sw) == closing:
		return buildNote("%s is already recorded in that position.", id)
	case !closing:
		return a.predictOpenMark(sw)
	}
	sides := a.model.Switches[sw].Segments
	segments := a.findUnsuppliedSide(sw)
	names := a.nameBarriers(segments)
	var effects Effects
	switch {
	case len(segments) == 0:
		effects = buildWarning("Closing %s joins two supplies, or makes a loop.", id)
	case slices.Contains(segments, sides[grid.From]) && slices.Contains(segments, sides[grid.To]):
		effects = buildNote("By the recorded positions, neither side of %s has a supply now.", id)
		if len(names) > 0 {
			effects = append(effects, buildWarning("DANGER: any supply that either side had since the close, or gets later, reaches %s.", wording.JoinNames(names))...)
		}
	case len(names) > 0:
		effects = append(a.PredictMove(sw, true), buildWarning("DANGER: that includes %s.", wording.JoinNames(names))...)
	default:
		effects = a.PredictMove(sw, true)
		var err error
		if slices.ContainsFunc(sides[:], a.current.IsDead) {
			err = a.Admission.CheckManualClose(sw, nil, nil)
		} else {
			err = a.Admission.CheckCompletedClose(sw)
		}
		if err != nil {
			effects = append(effects, buildWarning("A command to close it would be refused: %v.", err)...)
		}
	}
	for _, side := range sides {
		if a.isBehindCandidate(side) {
			effects = append(effects, buildWarning("DANGER: %s may be dead and hold a fault, since a switch on its supply path may have tripped.", a.model.SegmentID(side))...)
		}
	}
	return append(effects, a.warnOfSwitchTags(sw)...)
}

func (a *Advisor) warnOfSwitchTags(sw grid.SwitchIndex) Effects {
	if tags := a.current.ListSwitchTags(sw); len(tags) > 0 {
		return buildWarning("DANGER: %s carries do-not-operate %s.", a.model.Switches[sw].ID, nameTags(tags))
	}
	return nil
}

// nameBarriers names each fault, tag and hold in segments.
func (a *Advisor) nameBarriers(segments []grid.SegmentIndex) (names []string) {
	// A long list is cut short, so the tagged segments come first.
	isUntagged := func(segment grid.SegmentIndex) bool { return !a.current.IsSegmentTagged(segment) }
	for _, segment := range slices.Concat(slices.DeleteFunc(slices.Clone(segments), isUntagged),
		slices.DeleteFunc(slices.Clone(segments), a.current.IsSegmentTagged)) {
		if a.forbidsManualSupply(segment) {
			names = append(names, a.nameBarrier(segment))
		}
		if a.holdsFault(segment) && a.current.IsSegmentTagged(segment) {
			names = append(names, "tagged segment "+a.model.SegmentID(segment))
		}
	}
	return names
}

// predictInspection returns the effects of the closed mark of a candidate. If it has blown, the mark stands for a
// close.
func (a *Advisor) predictInspection(sw grid.SwitchIndex) Effects {
	id := a.model.Switches[sw].ID
	effects := buildNote("%s is recorded as inspected or replaced. "+
		"Its segments stay suspect until their repair report, or until another fuse is found blown.", id)
	var behind []grid.SegmentIndex
	for _, incident := range a.current.ListIncidentsOfSwitch(sw) {
		candidate := state.FindCandidate(incident, sw)
		behind = append(behind, a.current.ListSegmentsBehind(a.walker, candidate,
			func(grid.SwitchIndex) bool { return true })...)
	}
	slices.Sort(behind)
	if names := a.nameBarriers(slices.Compact(behind)); len(names) > 0 {
		effects = append(effects, buildWarning("DANGER: a supply through %s reaches %s.", id, wording.JoinNames(names))...)
	}
	if tags := a.current.ListSwitchTags(sw); len(tags) > 0 {
		effects = append(effects, buildWarning("DANGER: %s carries do-not-operate %s.", id, nameTags(tags))...)
	}
	return effects
}
