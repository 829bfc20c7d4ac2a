package advice

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// ListUnknownSupplies returns one Danger for each section that a controller reports as live, although no
// switch that may be closed joins it to a source. Each such section borders an open switch that is normally closed.
func (a *Advisor) ListUnknownSupplies() (dangers []Danger) {
	isListed := map[grid.SegmentIndex]bool{}
	for i := range a.model.Switches {
		if a.model.Switches[i].NormallyOpen || a.current.MayBeClosed(grid.SwitchIndex(i)) {
			continue
		}
		for _, side := range a.model.Switches[i].Segments {
			if isListed[side] || a.model.Segments[side].Source != grid.None || a.current.IsDead(side) || a.MayGainSupply(side) {
				continue
			}
			section := slices.Clone(a.walker.WalkClosed(a.current.MayBeClosed, side).Segments)
			for _, segment := range section {
				isListed[segment] = true
			}
			// With a dead member, the reports of a loss of supply are still arriving.
			if !slices.ContainsFunc(section, a.current.IsDead) && slices.ContainsFunc(section, a.isSensedLive) {
				text := fmt.Sprintf("Segment %s is reported LIVE, but no closed switch joins it to a source", a.model.SegmentID(side))
				dangers = append(dangers, Danger{side, grid.None, text, Advise("Treat it as live. Have its manual and silent switches and its generators inspected, and mark each manual switch's position.")})
			}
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
