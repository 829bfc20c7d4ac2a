package advice

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/enumname"
)

// findCommandObstacle returns why nobody can command sw, or nil. If isClosedByHand(sw), a close has no NextAction: adviseManualClose gives it.
func (a *Advisor) findCommandObstacle(sw grid.SwitchIndex, closing bool) *Reason {
	switch isRemote := a.model.Switches[sw].Remote; {
	case a.current.IsSwitchTagged(sw):
		tags := a.current.ListSwitchTags(sw)
		return &Reason{Detail: "it carries do-not-operate " + nameTags(tags), NextAction: adviseRelease(tags[0])}
	case !isRemote && closing:
		return &Reason{Detail: "it has no controller"}
	case !isRemote:
		return &Reason{Detail: "it has no controller", NextAction: a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_OPEN, sw, "Have a crew open %s by hand, then record that.")}
	case a.current.Switch(sw).Local:
		return &Reason{Detail: "it is in local mode", NextAction: Advise("Have the crew at %s set it to remote.", a.model.Switches[sw].ID)}
	case a.isSilent(sw) && a.IsRevoked != nil && a.IsRevoked(sw):
		return &Reason{
			Detail: "its controller is silent, and its key was revoked",
			NextAction: Advise("Install the new key file of %s, or if it has one, restore its radio link.",
				a.model.Switches[sw].ID),
		}
	case a.isUnpowered(sw):
		return &Reason{
			Detail:     "its battery is empty",
			NextAction: Advise("Restore the power of the cabinet of %s.", a.model.Switches[sw].ID),
		}
	case a.isSilent(sw) && closing:
		return &Reason{Detail: "its controller is silent", NextAction: Advise("Restore the radio link of %s.", a.model.Switches[sw].ID)}
	case a.isSilent(sw):
		return &Reason{Detail: "its controller is silent", NextAction: Advise("Restore the radio link of %s, or have a crew open it by hand.", a.model.Switches[sw].ID)}
	}
	return nil
}

// isUnpowered reports that the controller of sw is silent with an empty battery.
func (a *Advisor) isUnpowered(sw grid.SwitchIndex) bool {
	return a.isSilent(sw) && a.HasEmptyBattery != nil && a.HasEmptyBattery(sw)
}

// findPlanObstacle returns why no automatic plan moves sw, or nil.
func (a *Advisor) findPlanObstacle(sw grid.SwitchIndex, closing bool) *Reason {
	if a.current.IsOrdered(sw) && (closing || !a.model.Switches[sw].Remote) {
		order := a.current.FindSwitchOrder(sw)
		return &Reason{Cause: CauseOrder, Detail: NameOrder(order) + " has a step for it", NextAction: AdviseOnOrder(order)}
	}
	if reason := a.findCommandObstacle(sw, closing); reason != nil {
		return reason
	}
	switch record := a.current.Switch(sw); {
	case record.Stuck:
		return &Reason{Detail: "its mechanism is stuck", NextAction: a.AdviseOnStuckSwitch(sw)}
	case closing && record.DiskFailed:
		return &Reason{Detail: "its controller cannot write its state to disk", NextAction: a.AdviseOnFailedDisk(sw)}
	case closing && record.Held:
		detail := "it is held open since a person opened it"
		if record.HeldByOperator && a.current.MayLackEntries() {
			detail += ", or a command in lost log entries did"
		}
		return &Reason{Cause: CauseHeld, Detail: detail, NextAction: a.AdviseOnHeldSwitch(sw)}
	}
	for side, feeder := range a.model.ListSwitchFeeders(sw) {
		if a.current.FeederMode(feeder) != state.Disabled {
			continue
		} else if order := a.current.FindSegmentOrder(a.model.Switches[sw].Segments[side]); order != nil {
			return explainOrder(order)
		}
		return a.explainFeederMode(feeder)
	}
	return nil
}

// mayPlanOpen reports that findPlanObstacle finds none for an open. It spares the text for the two usual obstacles.
func (a *Advisor) mayPlanOpen(sw grid.SwitchIndex) bool {
	return a.model.Switches[sw].Remote && !a.isSilent(sw) && a.findPlanObstacle(sw, false) == nil
}

// IsOperable reports whether an automatic plan may move sw.
func (a *Advisor) IsOperable(sw grid.SwitchIndex) bool {
	return a.findPlanObstacle(sw, !a.current.IsClosed(sw)) == nil
}

// AdviseOnStuckSwitch returns the action that makes a stuck switch usable again.
func (a *Advisor) AdviseOnStuckSwitch(sw grid.SwitchIndex) *fenmarkv1.NextAction {
	return a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_FIXED, sw, "Automation keeps retrying %s, so tag it do-not-operate before a crew works on it. Then mark it as fixed.")
}

// AdviseOnFailedDisk returns the action that lets a controller with a failed disk close sw again.
func (a *Advisor) AdviseOnFailedDisk(sw grid.SwitchIndex) *fenmarkv1.NextAction {
	return a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_FIXED, sw,
		"Automation keeps retrying %s, so tag it do-not-operate before a crew repairs its controller's disk. Then mark it as fixed.")
}

// AdviseOnHeldSwitch returns the action that hands a held switch back to automation. If both of its sides are held, no
// single release does. The action then releases one side, and names no switch.
func (a *Advisor) AdviseOnHeldSwitch(sw grid.SwitchIndex) *fenmarkv1.NextAction {
	device := &a.model.Switches[sw]
	side := device.Segments[grid.To]
	switch far := device.Across(side); {
	case a.current.NeedsRelease(side) && a.current.NeedsRelease(far) && !a.current.IsClosed(sw):
		return &fenmarkv1.NextAction{
			Kind: fenmarkv1.NextAction_KIND_RELEASE_HOLD, Bus: a.model.SegmentID(side),
			Text: fmt.Sprintf("%[1]s stays held until both %[2]s and %[3]s are released. "+
				"Release the hold on %[3]s if automation may energize it.",
				device.ID, a.model.SegmentID(far), a.model.SegmentID(side)),
		}
	case a.current.NeedsRelease(side):
	case a.current.NeedsRelease(far), a.model.Segments[side].Source != grid.None,
		a.current.IsDead(far) && !a.current.IsDead(side):
		side = far
	}
	format := "Release the hold on %s if automation may close it."
	if !device.Remote {
		format = "Release the hold on %s if it may be closed. It has no controller, so only a crew can close it."
	}
	action := a.adviseOnSwitch(fenmarkv1.NextAction_KIND_RELEASE_HOLD, sw, format)
	action.Bus = a.model.SegmentID(side)
	return action
}

// explainMode names the setting or the switching order that gives segment its mode.
func (a *Advisor) explainMode(segment grid.SegmentIndex) *Reason {
	if order := a.current.FindSegmentOrder(segment); order != nil {
		return explainOrder(order)
	}
	return a.explainFeederMode(a.model.Segments[segment].Feeder)
}

func (a *Advisor) explainFeederMode(feeder grid.FeederIndex) *Reason {
	mode := a.current.FeederMode(feeder)
	action, area := &fenmarkv1.NextAction{Kind: fenmarkv1.NextAction_KIND_SET_AUTOMATIC}, "the system"
	switch {
	case a.current.SystemMode() == mode:
	case state.Mode(a.current.Feeder(feeder).Mode) == mode:
		action.Feeder = a.model.Feeders[feeder].ID
		area = "feeder " + action.Feeder
	default:
		action.Substation = a.model.Substations[a.model.Sources[a.model.Feeders[feeder].Source].Substation].ID
		area = "substation " + action.Substation
	}
	action.Text = fmt.Sprintf("Set %s to automatic, or switch manually. The mode rules out no fault, so patrol before a close by hand.", area)
	return &Reason{Cause: CauseMode, Detail: fmt.Sprintf("the mode of %s is %s", area, enumname.FormatKeyword(fenmarkv1.Mode(mode).String())), NextAction: action}
}
