package modelchange

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// convertReturns keeps a switch covered by a return to normal only if its move means what it did at the request.
// Each covered switch then belongs to a feeder with a pending return, by which it is listed and withdrawn.
func (c *conversion) convertReturns() {
	c.convertDisplacedFeeders()
	var ties []grid.SwitchIndex
	hasCoveredClose := map[grid.FeederIndex]bool{}
	for i, record := range c.Entry.Switches {
		if !record.Returning {
			continue
		}
		sw, device := grid.SwitchIndex(i), &c.next.Switches[i]
		switch earlier := &c.base.Switches[c.earlierSwitches[sw]]; {
		case device.NormallyOpen != earlier.NormallyOpen:
			c.removeFromReturn(sw)
		case device.NormallyOpen:
			ties = append(ties, sw)
		case !c.isSameFeeder(earlier.Feeder, device.Feeder):
			c.removeFromReturn(sw)
		default:
			feeder := c.Entry.Feeders[device.Feeder]
			feeder.ReturnRequested, feeder.ReturnNamed = true, c.current.Feeder(earlier.Feeder).ReturnNamed
			feeder.ReturnOrigins = c.convertFeederIDs(c.current.Feeder(earlier.Feeder).ReturnOrigins)
			hasCoveredClose[device.Feeder] = true
		}
	}
	for _, tie := range ties {
		if !slices.ContainsFunc(c.next.Switches[tie].Segments[:], func(side grid.SegmentIndex) bool { return hasCoveredClose[c.next.Segments[side].Feeder] }) {
			c.removeFromReturn(tie)
		}
	}
}

// convertDisplacedFeeders keeps what each feeder's next return covers, whichever of the feeders is renamed.
func (c *conversion) convertDisplacedFeeders() {
	for i := range c.base.Feeders {
		if displaced := c.current.Feeder(grid.FeederIndex(i)).DisplacedFeeders; len(displaced) > 0 {
			for _, id := range c.convertFeederIDs([]string{c.base.Feeders[i].ID}) {
				c.Entry.Feeders[c.next.FeederByID[id]].DisplacedFeeders = c.convertFeederIDs(displaced)
			}
		}
	}
}

// convertFeederIDs returns the ids in next of the feeders of base with earlierIDs, and omits those that were removed.
func (c *conversion) convertFeederIDs(earlierIDs []string) (ids []string) {
	for _, id := range earlierIDs {
		earlier, exists := c.base.FeederByID[id]
		for i := range c.next.Feeders {
			if exists && c.isSameFeeder(earlier, grid.FeederIndex(i)) {
				ids = append(ids, c.next.Feeders[i].ID)
			}
		}
	}
	return ids
}

func (c *conversion) removeFromReturn(sw grid.SwitchIndex) {
	c.Entry.Switches[sw].Returning = false
	c.addNote("the pending return to normal no longer covers switch %q; request another if it should move", c.next.Switches[sw].ID)
}

// isSameFeeder reports that a feeder of base and one of next, either of which may be grid.None, share their id or their breaker.
func (c *conversion) isSameFeeder(earlier, later grid.FeederIndex) bool {
	if earlier == grid.None || later == grid.None {
		return false
	}
	before, after := &c.base.Feeders[earlier], &c.next.Feeders[later]
	return before.ID == after.ID || c.switches[before.Breaker] == after.Breaker
}
