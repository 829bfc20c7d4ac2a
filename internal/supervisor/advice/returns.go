package advice

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// ExplainPendingReturn returns a clause that says why the return to normal of feeder has not ended.
func (a *Advisor) ExplainPendingReturn(feeder grid.FeederIndex) string {
	covered := a.current.ListReturning(feeder)
	switch uncovered := a.current.ListUncoveredOpens(feeder); {
	case slices.ContainsFunc(covered, a.current.IsReserved):
		return "one of its plans is under way"
	case len(uncovered) > 0:
		return fmt.Sprintf("switching since the request has left %s open, so it needs another request",
			a.nameSwitches(uncovered))
	case a.current.IsSourceLost(a.model.Feeders[feeder].Source):
		return "its source is lost"
	case a.current.Policy().ClosingStopped:
		return "automatic closing is stopped"
	case a.current.FeederMode(feeder) > state.Advisory:
		return "the feeder's mode forbids it"
	}
	for _, sw := range covered {
		if obstacle := a.findReturnObstacle(sw); obstacle != "" {
			return obstacle
		}
	}
	// A transfer can also be blocked by a lateral that borders none of its switches.
	if obstacle := a.findSegmentObstacle(a.model.Feeders[feeder].Segments, a.isTaggedOrJoinedOutage); obstacle != "" {
		return obstacle
	}
	if text, action := a.ExplainLiveUnproved(feeder); action != nil {
		return "a segment of the feeder needs a line test or a repair report (" + text + ")"
	}
	text := "no transfer to the normal supply is admitted at present, as when that would break a limit"
	source := a.model.Feeders[feeder].Source
	if kw := a.current.GetAllowanceKW(source); !math.IsInf(kw, 1) {
		text += fmt.Sprintf(" or the allowance of %s kW for %s", FormatKW(kw), NameSupplier(a.model.Sources[source].ID))
	}
	if kw := a.current.GetAllowanceKW(grid.None); !math.IsInf(kw, 1) {
		text += fmt.Sprintf(" or the allowance of %s kW for %s", FormatKW(kw), NameSupplier(""))
	}
	return text
}

// findReturnObstacle returns a clause on what keeps a return to normal from moving sw, or "".
func (a *Advisor) findReturnObstacle(sw grid.SwitchIndex) string {
	device := &a.model.Switches[sw]
	reason := a.findPlanObstacle(sw, !device.NormallyOpen)
	if reason != nil && (reason.Cause != CauseHeld || !a.current.Switch(sw).HeldByOperator) {
		return fmt.Sprintf("switch %s cannot move, since %s", device.ID, reason.Detail)
	}
	if tie := a.findManualTie(sw); tie != grid.None {
		return fmt.Sprintf("a crew must open %s, which has no controller, before %s can close",
			a.model.Switches[tie].ID, device.ID)
	}
	if order := a.findInterruptedOrder(sw); order != nil {
		return fmt.Sprintf("opening %s would interrupt the zone of %s", device.ID, NameOrder(order))
	}
	return a.findSegmentObstacle(device.Segments[:], func(grid.SegmentIndex) bool { return true })
}

// findManualTie returns a tie with no controller that supplies the load of the open, normally closed switch sw, or
// grid.None.
func (a *Advisor) findManualTie(sw grid.SwitchIndex) grid.SwitchIndex {
	isTie := func(other grid.SwitchIndex) bool { return a.model.Switches[other].NormallyOpen }
	for _, side := range a.model.Switches[sw].Segments {
		path := a.walker.FindSupplyPath(a.current.IsClosed, side)
		if index := slices.IndexFunc(path, isTie); index >= 0 && !isTie(sw) && !a.model.Switches[path[index]].Remote {
			return path[index]
		}
	}
	return grid.None
}

// adviseOnManualTie returns the open of a tie that findManualTie finds for one of switches, or nil.
func (a *Advisor) adviseOnManualTie(switches []grid.SwitchIndex) *fenmarkv1.NextAction {
	for _, sw := range switches {
		if tie := a.findManualTie(sw); tie != grid.None {
			return a.adviseOnSwitch(fenmarkv1.NextAction_KIND_MARK_OPEN, tie,
				"Have a crew open %s by hand, which interrupts "+
					"its customers. Record that and release their hold, so that automation closes their normal supply.")
		}
	}
	return nil
}

// isTaggedOrJoinedOutage reports a tagged segment, or a dead one that a switch with no controller may join to others.
func (a *Advisor) isTaggedOrJoinedOutage(segment grid.SegmentIndex) bool {
	return a.current.IsSegmentTagged(segment) || a.current.IsDead(segment) &&
		slices.ContainsFunc(a.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return !a.model.Switches[sw].Remote && a.current.MayBeClosed(sw)
		})
}

// findSegmentObstacle returns a clause on the first restricted one of segments that isRelevant accepts, or "".
func (a *Advisor) findSegmentObstacle(segments []grid.SegmentIndex, isRelevant func(grid.SegmentIndex) bool) string {
	for _, side := range segments {
		switch id := a.model.SegmentID(side); {
		case !isRelevant(side):
		case a.current.IsSegmentTagged(side):
			return fmt.Sprintf("segment %s carries a tag", id)
		case a.current.NeedsRelease(side):
			return fmt.Sprintf("segment %s is held", id)
		case a.current.HoldsKnownFault(side):
			return fmt.Sprintf("segment %s awaits a repair", id)
		case a.current.IsDead(side):
			return fmt.Sprintf("segment %s has no supply", id)
		}
	}
	return ""
}

// OffNormalFeeder is a feeder that stays off normal until an operator requests its return.
type OffNormalFeeder struct {
	Feeder     grid.FeederIndex
	Text       string
	NextAction *fenmarkv1.NextAction
}

// ListOffNormalFeeders returns the feeders on which automation has left a switch open
// that no return covers, apart from those with a lost source or an outage, or that one has displaced.
func (a *Advisor) ListOffNormalFeeders(feeders ...grid.FeederIndex) (found []OffNormalFeeder) {
	for _, feeder := range a.listScope(feeders) {
		if feeder == grid.None {
			continue
		}
		id, open := a.model.Feeders[feeder].ID, a.current.ListUncoveredOpens(feeder)
		if len(open) > 0 && !a.hasOutage(feeder) && !slices.ContainsFunc(a.listDisplacingFeeders(id), a.hasOutage) {
			text := fmt.Sprintf("Feeder %s is off normal: automation has left %s open, and no return covers that",
				id, a.nameSwitches(open))
			action := Advise("Request its return with `fenmark outages return-to-normal %s`. "+
				"That briefly interrupts the customers of each tie.", id)
			found = append(found, OffNormalFeeder{feeder, text, cmp.Or(a.adviseOnManualTie(open), action)})
		}
	}
	return found
}

func (a *Advisor) hasOutage(feeder grid.FeederIndex) bool {
	return a.current.IsSourceLost(a.model.Feeders[feeder].Source) ||
		slices.ContainsFunc(a.model.Feeders[feeder].Segments, a.current.IsDead)
}

// listDisplacingFeeders returns the feeders whose restoration has moved load of the feeder with that id.
func (a *Advisor) listDisplacingFeeders(id string) []grid.FeederIndex {
	if a.displacingFeeders == nil {
		a.displacingFeeders = map[string][]grid.FeederIndex{}
		for feeder := range grid.FeederIndex(len(a.model.Feeders)) {
			for _, displaced := range a.current.Feeder(feeder).DisplacedFeeders {
				a.displacingFeeders[displaced] = append(a.displacingFeeders[displaced], feeder)
			}
		}
	}
	return a.displacingFeeders[id]
}
