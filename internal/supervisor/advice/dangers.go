package advice

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/supply"
)

// Danger is a state that only a person can cause, and that endangers a crew or equipment.
type Danger struct {
	// One of Segment and Switch is grid.None.
	Segment    grid.SegmentIndex
	Switch     grid.SwitchIndex
	Text       string
	NextAction *fenmarkv1.NextAction
}

// MayBeLive reports a segment that is logged as live, or that closed switches join to a source.
// A crew is told that a segment is dead only if its voltage and the positions agree on that.
func (a *Advisor) MayBeLive(segment grid.SegmentIndex) bool {
	return !a.current.IsDead(segment) || a.walker.FindSupplyPath(a.current.IsClosed, segment) != nil
}

// UnsensedSupplyWarning describes a segment for which HasUnsensedSupply holds.
const UnsensedSupplyWarning = "is joined to a source, and may be LIVE"

// HasUnsensedSupply reports a segment that is logged as dead although closed switches join it to a source, and that no controller of its own senses.
// A suspect and the segments behind it stay so after a close by hand, since a closed mark proves no repair.
func (a *Advisor) HasUnsensedSupply(segment grid.SegmentIndex) bool {
	return a.current.IsDead(segment) && a.Supply.GetSupply(segment).Doubt == supply.JoinedToSource
}

// IsLive reports a segment whose supply is known to be live.
func (a *Advisor) IsLive(segment grid.SegmentIndex) bool {
	return a.Supply.GetSupply(segment).Supply == supply.Live
}

// MayGainSupply reports a segment that the possible positions join to a source.
func (a *Advisor) MayGainSupply(segment grid.SegmentIndex) bool {
	return a.walker.FindSupplyPath(a.current.MayConduct, segment) != nil
}

// findSupplyingOrder returns an open order whose steps may have given supply to a segment that counts as dead, or nil.
func (a *Advisor) findSupplyingOrder(segment grid.SegmentIndex) *statepb.Order {
	if a.current.CountOrders() == 0 {
		return nil
	}
	for _, sw := range a.walker.ListPossibleSupplyPaths(a.current.MayConduct, segment) {
		if a.current.IsUnsettled(sw) && !a.current.IsClosed(sw) {
			return a.current.FindSwitchOrder(sw)
		}
	}
	return nil
}

// describeLiveness returns the predicate for a segment for which MayBeLive holds.
func (a *Advisor) describeLiveness(segment grid.SegmentIndex) string {
	if a.current.IsDead(segment) {
		return UnsensedSupplyWarning
	}
	if !a.IsLive(segment) {
		return "may be LIVE"
	}
	return "is LIVE"
}

// ListLiveTagged returns the segments that have supply under a do-not-energize tag.
func (a *Advisor) ListLiveTagged(feeders ...grid.FeederIndex) (dangers []Danger) {
	for _, segment := range a.SelectSegments(a.current.IsSegmentTagged, feeders...) {
		tags := a.current.ListSegmentTags(segment)
		if !a.MayBeLive(segment) || a.current.HasOnlyLiveLineTags(segment) {
			continue
		}
		action := Advise("Find the switch that supplies it, and open it.")
		if path := a.walker.FindSupplyPath(a.current.IsClosed, segment); path != nil {
			action = a.adviseOpen(path)
		}
		action.Text = "Warn the crew. " + action.Text
		text := fmt.Sprintf("Segment %s %s under %s", a.model.SegmentID(segment), a.describeLiveness(segment), nameTags(tags))
		dangers = append(dangers, Danger{segment, grid.None, text, action})
	}
	return dangers
}

// ListUnobservedTagged returns the tagged segments that are logged as dead, and whose controllers are all silent,
// or to which an open order may have given supply.
func (a *Advisor) ListUnobservedTagged(feeders ...grid.FeederIndex) (dangers []Danger) {
	for _, segment := range a.SelectSegments(a.current.IsSegmentTagged, feeders...) {
		if a.current.HasOnlyLiveLineTags(segment) {
			continue
		}
		if order := a.findSupplyingOrder(segment); order != nil && !a.MayBeLive(segment) {
			text := fmt.Sprintf("Segment %s is under %s, and %s may give it supply",
				a.model.SegmentID(segment), nameTags(a.current.ListSegmentTags(segment)), NameOrder(order))
			action := Advise("Tell the crew to treat it as live. Stop the order's crew, and record each position.")
			dangers = append(dangers, Danger{segment, grid.None, text, action})
			continue
		}
		if a.hasLostReadings(segment) && !a.MayBeLive(segment) {
			text := fmt.Sprintf("No controller reports the voltage of segment %s, which is under %s", a.model.SegmentID(segment), nameTags(a.current.ListSegmentTags(segment)))
			dangers = append(dangers, Danger{segment, grid.None, text, Advise("Tell the crew to treat it as live until they have tested it. Restore the radio.")})
		}
	}
	return dangers
}

// hasLostReadings reports that the controllers in contact would not sense every supply of segment, and all of them
// would.
func (a *Advisor) hasLostReadings(segment grid.SegmentIndex) bool {
	return !a.Supply.IsCoveredByReadings(segment, a.isReporting) &&
		a.Supply.IsCoveredByReadings(segment, func(grid.SwitchIndex) bool { return true })
}

// adviseOpen returns the open of the first of switches that takes a command, or else the field action for the first with no tag.
func (a *Advisor) adviseOpen(switches []grid.SwitchIndex) *fenmarkv1.NextAction {
	for _, sw := range switches {
		if a.findCommandObstacle(sw, false) == nil && !a.current.Switch(sw).Stuck {
			if planned := a.explainPlannedOpen(sw); planned != nil {
				return planned.NextAction
			}
			return a.adviseOnSwitch(fenmarkv1.NextAction_KIND_OPEN_SWITCH, sw, "Open %s.")
		}
	}
	sw := switches[max(0, slices.IndexFunc(switches, func(sw grid.SwitchIndex) bool { return !a.current.IsSwitchTagged(sw) }))]
	if !a.model.Switches[sw].Remote || a.current.IsSwitchTagged(sw) {
		return a.findCommandObstacle(sw, false).NextAction
	}
	return Advise("Have a crew open %s by hand.", a.model.Switches[sw].ID)
}

// ListParallels returns the closed ties that join two supplies or close a live loop.
// The normal state is radial, so every loop holds one.
func (a *Advisor) ListParallels(feeders ...grid.FeederIndex) (dangers []Danger) {
	isClosedLiveTie := func(sw grid.SwitchIndex) bool {
		device := &a.model.Switches[sw]
		return device.NormallyOpen && a.current.IsClosed(sw) && !slices.ContainsFunc(device.Segments[:], a.current.IsDead)
	}
	for _, tie := range a.selectSwitches(isClosedLiveTie, feeders) {
		device := &a.model.Switches[tie]
		var supplies []*grid.Feeder
		for _, side := range device.Segments {
			if a.model.Segments[side].Source != grid.None {
				supplies = append(supplies, &a.model.Feeders[device.Heads])
			} else if component := a.walker.WalkToSource(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
				return sw != tie && a.current.IsClosed(sw) && !a.current.IsDead(far)
			}, side); component.IsSupplied() {
				supplies = append(supplies, &a.model.Feeders[a.model.Switches[component.Breakers[0]].Heads])
			}
		}
		if len(supplies) == 2 {
			dangers = append(dangers, Danger{grid.None, tie, a.describeParallel(device.ID, supplies[0], supplies[1]), a.adviseOpen([]grid.SwitchIndex{tie})})
		}
	}
	return dangers
}

func (a *Advisor) describeParallel(tie string, first, second *grid.Feeder) string {
	switch {
	case first == second:
		return fmt.Sprintf("%s closes a loop on feeder %s", tie, first.ID)
	case first.Source == second.Source:
		return fmt.Sprintf("Feeders %s and %s are paralleled through %s", first.ID, second.ID, tie)
	}
	return fmt.Sprintf("Sources %s and %s are paralleled through %s", a.model.Sources[first.Source].ID, a.model.Sources[second.Source].ID, tie)
}
