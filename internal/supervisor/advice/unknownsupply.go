package advice

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ListUnknownSupplies returns one Danger for each section that a controller reports as live, although no
// switch that may be closed joins it to a source. Each such section borders an open switch that is normally closed,
// and belongs to its first segment that does.
func (a *Advisor) ListUnknownSupplies(feeders ...grid.FeederIndex) (dangers []Danger) {
	isCutOff := func(segment grid.SegmentIndex) bool {
		return a.model.Segments[segment].Source == grid.None && !a.current.IsDead(segment) &&
			slices.ContainsFunc(a.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
				return !a.model.Switches[sw].NormallyOpen && !a.current.MayBeClosed(sw)
			}) && a.walker.FindSupplyPath(a.current.MayBeClosed, segment) == nil && a.findSupplyingOrder(segment) == nil
	}
	for _, side := range a.SelectSegments(isCutOff, feeders...) {
		section := a.walker.WalkClosed(a.current.MayBeClosed, side).Segments
		isEarlier := func(segment grid.SegmentIndex) bool { return segment < side && isCutOff(segment) }
		// With a dead member, the reports of a loss of supply are still arriving.
		if !slices.ContainsFunc(section, a.current.IsDead) && !slices.ContainsFunc(section, isEarlier) &&
			slices.ContainsFunc(section, a.isSensedLive) {
			text := fmt.Sprintf("Segment %s is reported LIVE, but no closed switch joins it to a source", a.model.SegmentID(side))
			dangers = append(dangers, Danger{side, grid.None, text, Advise("Treat it as live. Have its manual and silent switches and its generators inspected, and mark each manual switch's position.")})
		}
	}
	return dangers
}

// isSensedLive reports that the last logged event of a controller in contact has voltage on segment.
func (a *Advisor) isSensedLive(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(a.model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		device, events := &a.model.Switches[sw], a.current.Observation(sw).Events
		return device.Remote && a.isReporting(sw) && len(events) > 0 && events[len(events)-1].Live[slices.Index(device.Segments[:], segment)]
	})
}
