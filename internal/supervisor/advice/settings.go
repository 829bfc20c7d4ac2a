package advice

import (
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/enumname"
	"fenmark.example/fenmark/internal/util/wording"
)

var modeConsequences = map[state.Mode]string{
	state.Automatic:  "Where no stricter mode applies, dead segments with no fault, tag or hold may be energized at once.",
	state.Advisory:   "Its plans wait for approval.",
	state.SupplyOnly: "Its faults are not isolated, and its customers are not restored, automatically. Where no other mode forbids that, it may pick up dead segments of other feeders at once.",
	state.Disabled:   "Its faults are not isolated, its customers are not restored, and it picks up no load, automatically.",
}

// PredictMode returns the effects of a checked SetModeRequest.
func (a *Advisor) PredictMode(request *fenmarkv1.SetModeRequest) Effects {
	area := "the whole system"
	if request.GetFeeder() != "" {
		area = "feeder " + request.GetFeeder()
	} else if request.GetSubstation() != "" {
		area = "substation " + request.GetSubstation()
	}
	return append(buildNote("This sets the mode of %s to %s. The strictest of a feeder's, its substation's and the system's mode applies.",
		area, enumname.FormatKeyword(request.GetMode().String())), buildWarning("%s", modeConsequences[state.Mode(request.GetMode())])...)
}

// PredictClosingStop returns the effects of stopping or resuming automatic closing.
func PredictClosingStop(isStopped bool) Effects {
	if !isStopped {
		return buildWarning("Automatic closing resumes. Dead segments with no fault, tag or hold may be energized at once.")
	}
	// The text names no switch: the console asks again when an effect changes, and that must not delay a stop.
	return buildWarning("No automatic close is released, so no customer is restored automatically. A close that is already released may still complete. " +
		"Isolation continues, and reclosers go on reclosing.")
}

// PredictReturn returns the effects of a request to return feeder to normal, which covers the switches of scope.
func (a *Advisor) PredictReturn(feeder grid.FeederIndex, scope []grid.SwitchIndex) (effects Effects) {
	var covered, held, others []string
	for _, sw := range scope {
		covered = append(covered, a.model.Switches[sw].ID)
		if a.current.Switch(sw).HeldByOperator {
			held = append(held, a.model.Switches[sw].ID)
		}
	}
	for _, segment := range a.model.Feeders[feeder].Segments {
		for _, sw := range a.model.Segments[segment].Switches {
			if device := &a.model.Switches[sw]; a.current.IsClosed(sw) == device.NormallyOpen && !slices.Contains(scope, sw) && !slices.Contains(others, device.ID) {
				others = append(others, device.ID)
			}
		}
	}
	id := a.model.Feeders[feeder].ID
	if len(covered)+len(others) == 0 {
		return buildNote("Every switch of feeder %s is in its normal position.", id)
	}
	if len(covered) > 0 {
		effects = buildWarning("The return of feeder %s covers %s. They move back only as faults, tags, holds, modes and limits allow. That may energize dead segments, and briefly interrupts the customers of each tie.",
			id, wording.JoinNames(covered))
	}
	if text, action := a.ExplainLiveUnproved(feeder); action != nil {
		effects = append(effects, buildNote("%s. %s", text, action.Text)...)
	}
	if len(held) > 0 {
		effects = append(effects, buildWarning("An operator holds %s open. The return closes such a switch once both of its sides are live.", wording.JoinNames(held))...)
	}
	if len(others) > 0 {
		effects = append(effects, buildNote("The return of feeder %s does not cover %s. A switch with no controller needs a crew, and a tie that supplies another feeder needs the return of that feeder.",
			id, wording.JoinNames(others))...)
	}
	return effects
}

// PredictReturnWithdrawal returns the effects of a withdrawal for feeder, which ends the returns of ended and not those of retained.
func (a *Advisor) PredictReturnWithdrawal(feeder grid.FeederIndex, ended, retained []grid.FeederIndex) (effects Effects) {
	if len(ended) == 0 {
		effects = buildNote("No return to normal of feeder %s is pending.", a.model.Feeders[feeder].ID)
	}
	for _, other := range ended {
		effects = append(effects, buildNote("The return of feeder %s starts no further transfer. One that has interrupted customers is completed.", a.model.Feeders[other].ID)...)
	}
	for _, backup := range retained {
		effects = append(effects, buildWarning("The return of feeder %s stays pending, since it has its own request. It may still move live load.", a.model.Feeders[backup].ID)...)
	}
	return effects
}

// PredictProbing returns the effects of a checked SetProbingRequest.
func PredictProbing(request *fenmarkv1.SetProbingRequest) Effects {
	area := "any feeder"
	if request.GetFeeder() != "" {
		area = "feeder " + request.GetFeeder()
	}
	if !request.GetAutomatic() {
		return buildNote("No fault in %s is probed automatically.", area)
	}
	return buildWarning("A fault in %s is line-tested once within 2 minutes, where a switch can test it and nothing "+
		"recloses. If the test finds no fault, the segment is energized with no patrol.", area)
}

// PredictProbe returns the effects of an admitted line test of segment.
func (a *Advisor) PredictProbe(segment grid.SegmentIndex) Effects {
	return buildWarning("This tests segment %s, and energizes it if the test finds no fault. Everyone must be clear.", a.model.SegmentID(segment))
}

// PredictSwitchTag returns the effects of a do-not-operate tag on sw.
func (a *Advisor) PredictSwitchTag(sw grid.SwitchIndex) Effects {
	device := &a.model.Switches[sw]
	effects := buildNote("Once the tag is confirmed, no command moves switch %s. Until then, a move that is under way may complete.", device.ID)
	switch {
	case device.Remote || !a.current.MayHaveRemovedController(sw):
	case a.current.Switch(sw).RemovedController.Address == state.UnknownAddress:
		effects = append(effects, buildWarning("Switch %s may have a controller that a restore or a change of the model removed, so the tag stays unconfirmed. "+
			"Have a crew check that none is connected, then run `fenmark switches mark` with `controller-disconnected`.", device.ID)...)
	default:
		effects = append(effects, buildWarning("The removed controller of %s may still open it, so the tag stays unconfirmed. "+
			"Have a crew disconnect that controller, then run `fenmark switches mark` with `controller-disconnected`.", device.ID)...)
	}
	return effects
}

// PredictCondition returns the effects of marking the indicator or the mechanism of sw.
func (a *Advisor) PredictCondition(sw grid.SwitchIndex, mark fenmarkv1.MarkSwitchRequest_Mark) Effects {
	switch id := a.model.Switches[sw].ID; mark {
	case fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD:
		return buildNote("Fault location no longer relies on the indicator of %s, so more segments may wait for a patrol.", id)
	case fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD:
		return buildWarning("Fault location relies on the indicator of %s again. Segments that it clears may be energized at once. One that is already unproved or faulted still needs a line test or a repair report.", id)
	case fenmarkv1.MarkSwitchRequest_MARK_CONTROLLER_DISCONNECTED:
		return buildWarning("Tags on %s no longer wait for its removed controller. If that is still connected, it may open the switch under a confirmed tag.", id)
	default:
		return buildWarning("Automation may move %s at once. Everyone must be clear.", id)
	}
}
