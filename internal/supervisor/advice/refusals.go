package advice

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

// AdviseOnRefusedMove returns what would let an operator's refused open or close succeed.
func (a *Advisor) AdviseOnRefusedMove(sw grid.SwitchIndex, closing bool) *fenmarkv1.NextAction {
	if obstacle := a.findCommandObstacle(sw, closing); obstacle != nil && obstacle.NextAction != nil {
		return obstacle.NextAction
	}
	sides := a.model.Switches[sw].Segments
	switch active, _ := a.current.FindStep(sw); {
	case closing && a.current.Policy().EntriesLost:
		return AdviseResumption()
	case a.current.Switch(sw).Pending != nil:
		return Advise("Wait for the controller's answer, then try again.")
	case active != nil:
		return &fenmarkv1.NextAction{Kind: fenmarkv1.NextAction_KIND_ABORT_PLAN, Id: active.Id, Text: fmt.Sprintf("Let plan %d finish, or abort it.", active.Id)}
	case a.current.IsClosed(sw) == closing:
		return Advise("Nothing needs to be done.")
	case a.current.Policy().EntriesLost:
		return Advise("Check the tags with the crews, then resume closing. To release no automatic close by that, first set the mode to advisory.")
	case !closing:
		return Advise("Check the radio link of %s, then try again.", a.model.Switches[sw].ID)
	case a.findLostSupply(sw) != nil:
		return a.findLostSupply(sw).NextAction
	case !slices.ContainsFunc(sides[:], a.current.IsDead):
		return Advise("Both sides are live. First open the switch that supplies one of them.")
	case a.current.IsDead(sides[grid.From]) && a.current.IsDead(sides[grid.To]):
		return Advise("Both sides are dead. First close the switches nearer to a source.")
	case a.isClosedByHand(sw):
		action, _ := a.adviseManualClose(sw, a.findDeadSide(sw))
		return action
	}
	energized := a.findUnsuppliedSide(sw)
	if index := slices.IndexFunc(energized, a.current.IsSegmentTagged); index >= 0 {
		return adviseRelease(a.current.ListSegmentTags(energized[index])[0])
	}
	for _, segment := range energized {
		if a.holdsFault(segment) {
			return a.adviseReport(a.FindFault(segment))
		}
	}
	return Advise("Open a switch beyond it, so that it energizes less, or use another supply.")
}

// AdviseOnRefusedProbe returns what to do instead of a refused line test.
func (a *Advisor) AdviseOnRefusedProbe(segment grid.SegmentIndex) *fenmarkv1.NextAction {
	switch {
	case !a.holdsFault(segment):
		return Advise("Select a faulted segment.")
	case a.current.IsSegmentTagged(segment):
		return adviseRelease(a.current.ListSegmentTags(segment)[0])
	}
	if reason := a.ExplainIsolation([]grid.SegmentIndex{segment}); reason != nil {
		return reason.NextAction
	}
	return a.AdviseRepair(a.FindFault(segment)...)
}
