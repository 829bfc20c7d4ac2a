package modelchange

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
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

// gainsReclosing reports that a switch of the feeder of segment recloses only in the next model.
func (c *conversion) gainsReclosing(segment grid.SegmentIndex) bool {
	feeder := c.next.Segments[segment].Feeder
	isGained := func(sw grid.SwitchIndex) bool {
		earlier := c.earlierSwitches[sw]
		return c.next.Switches[sw].HasReclosing() && (earlier == grid.None || !c.base.Switches[earlier].HasReclosing())
	}
	return feeder != grid.None &&
		slices.ContainsFunc(c.next.Feeders[feeder].Segments, func(member grid.SegmentIndex) bool {
			return slices.ContainsFunc(c.next.Segments[member].Switches, isGained)
		})
}
