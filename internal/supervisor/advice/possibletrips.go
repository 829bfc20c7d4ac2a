package advice

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// CausePossibleTrip is that of a segment which counts as live, behind a switch that may have tripped unreported.
const CausePossibleTrip = "possible_trip"

// ExplainPossibleTrip returns, for a switch that may have tripped, the segments behind it that count as live, and their Reason.
func (a *Advisor) ExplainPossibleTrip(sw grid.SwitchIndex) (behind []grid.SegmentIndex, reason Reason) {
	sides := a.model.Switches[sw].Segments
	isOtherClosed := func(other grid.SwitchIndex) bool { return other != sw && a.current.IsClosed(other) }
	isInLoop := a.walker.WalkClosed(isOtherClosed, sides[grid.From]).IsSupplied() && a.walker.WalkClosed(isOtherClosed, sides[grid.To]).IsSupplied()
	// The second supply of a loop may have tripped too.
	conducts := func(other grid.SwitchIndex) bool {
		return isOtherClosed(other) && (!isInLoop || !a.current.Switch(other).MayHaveTripped)
	}
	for _, side := range sides {
		if island := a.walker.WalkClosed(conducts, side); !island.IsSupplied() {
			behind = append(behind, slices.DeleteFunc(island.Segments, a.current.IsDead)...)
		}
	}
	// A closed mark may precede its close, so it does not show that a suspect has another supply.
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](a.current.Switch(sw).TripZone) {
		if !a.current.IsDead(segment) && !a.hasReportingSensor(segment) && slices.Contains(a.current.ListPossibleTripsOf(segment), sw) && !slices.Contains(behind, segment) {
			behind = append(behind, segment)
		}
	}
	reason = Reason{
		Cause:  CausePossibleTrip,
		Detail: fmt.Sprintf("fault current that no reported trip explains may have opened %s", a.model.Switches[sw].ID),
		NextAction: a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_OPEN, sw,
			"Have a crew inspect %s. Record it as open if it has tripped, and otherwise as closed."),
	}
	reason.NextAction.NeedsInspection = true
	if a.model.Switches[sw].Remote {
		reason.NextAction = Advise("Restore the radio of %s.", a.model.Switches[sw].ID)
	}
	return behind, reason
}

// AddPossibleFault returns the Reason of a dead segment, with any possible trips whose fault may lie there added to its Detail.
func (a *Advisor) AddPossibleFault(segment grid.SegmentIndex, reason Reason) Reason {
	if switches := a.current.ListPossibleTripsOf(segment); len(switches) > 0 && reason.Detail != "" && reason.Cause != CauseFaulted {
		reason.Detail += "; it may hold a fault that opened " + a.nameSwitches(switches)
	}
	return reason
}

// findPossibleTrip returns a switch on the supply path of segment that may have tripped, or grid.None.
func (a *Advisor) findPossibleTrip(segment grid.SegmentIndex) grid.SwitchIndex {
	for _, sw := range a.walker.FindSupplyPath(a.current.IsClosed, segment) {
		if a.current.Switch(sw).MayHaveTripped {
			return sw
		}
	}
	return grid.None
}

func (a *Advisor) isBehindPossibleTrip(segment grid.SegmentIndex) bool {
	return a.findPossibleTrip(segment) != grid.None
}
