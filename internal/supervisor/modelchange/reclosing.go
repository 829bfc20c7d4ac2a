package modelchange

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// checkRecloseBlock refuses to forget a block on which a tag relies. The device may still reclose.
func (c *conversion) checkRecloseBlock(sw grid.SwitchIndex) {
	if later := c.switches[sw]; later == grid.None || c.next.Switches[later].HasReclosing() {
		return
	}
	for _, id := range c.current.Switch(sw).RecloseBlock.GetHolderIds() {
		if c.current.Tag(id) != nil {
			c.addObstacle("switch %q would lose reclose_s while tag %d needs its reclosing blocked", c.base.Switches[sw].ID, id)
		}
	}
}

// convertReclosing drops the sequence and the block from the record of a switch that no longer recloses.
func (c *conversion) convertReclosing(device *grid.Switch, record *statepb.Switch) {
	if device.HasReclosing() {
		return
	}
	if record.RecloseBlock != nil {
		c.addNote("switch %q no longer has reclose_s, so its block of reclosing is left as it is", device.ID)
	}
	record.InSequence, record.RecloseBlock = false, nil
}

// gainsReclosing reports that a switch recloses only in the next model, on a feeder that could supply the segment of
// tag: its own, one that switches may join to it, or a neighbour of those. segment is its segment in the next model.
func (c *conversion) gainsReclosing(tag *statepb.Tag, segment grid.SegmentIndex) bool {
	if c.gainingFeeders == nil {
		c.gainingFeeders, c.walker = map[string]bool{}, topology.NewWalker(c.base)
		for sw, earlier := range c.earlierSwitches {
			device := &c.next.Switches[sw]
			if device.HasReclosing() && (earlier == grid.None || !c.base.Switches[earlier].HasReclosing()) {
				for _, side := range device.Segments {
					c.gainingFeeders[getFeederID(c.next, side)] = true
				}
			}
		}
		delete(c.gainingFeeders, "")
	}
	if len(c.gainingFeeders) == 0 || c.gainingFeeders[getFeederID(c.next, segment)] {
		return len(c.gainingFeeders) > 0
	}
	mayReachTag := func(sw grid.SwitchIndex) bool { return c.current.MayReachTag(tag, sw) }
	joined := c.walker.WalkClosed(mayReachTag, c.base.Buses[tag.Bus].Segment).Segments
	return slices.ContainsFunc(joined, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(c.base.Segments[member].Switches, func(sw grid.SwitchIndex) bool {
			return c.gainingFeeders[getFeederID(c.base, c.base.Switches[sw].Across(member))]
		})
	})
}

// getFeederID returns "" for the segment of a source.
func getFeederID(model *grid.Model, segment grid.SegmentIndex) string {
	if feeder := model.Segments[segment].Feeder; feeder != grid.None {
		return model.Feeders[feeder].ID
	}
	return ""
}
