package modelchange

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The count rule reads a switch's events by its indicator and its protection. A change of those may record new
// equipment, or correct the model. So it ends the counts of the logged outages, and one that is reported later is read
// by the weaker of both models.

// recordEarlierEquipment dates, in record, each property of before that weakens its evidence and that after lacks.
func (c *conversion) recordEarlierEquipment(before, after *grid.Switch, record *statepb.Switch) {
	if !after.Remote {
		return
	}
	earlier := cmp.Or(record.EarlierEquipment, &statepb.EarlierEquipment{})
	recordEnd := func(untilMS *uint64, hasEnded bool) {
		if hasEnded {
			*untilMS, record.EarlierEquipment = c.events.GetLogTimeMS(), earlier
		}
	}
	recordEnd(&earlier.NoIndicatorUntilMs,
		before.Indicator == grid.IndicatorNone && after.Indicator != grid.IndicatorNone)
	recordEnd(&earlier.LatchedFlagsUntilMs, before.LatchedFlags && !after.LatchedFlags)
	recordEnd(&earlier.FuseSavingUntilMs, before.FuseSaving && !after.FuseSaving)
	recordEnd(&earlier.ProtectiveUntilMs, before.IsProtective() && !after.IsProtective())
}

// findChangedSensors sets isRecounted and sensorVerdicts.
func (c *conversion) findChangedSensors() {
	c.isRecounted, c.sensorVerdicts = map[grid.SegmentIndex]bool{}, map[grid.SegmentIndex]statepb.Restriction_Verdict{}
	for sw, later := range c.switches {
		if later == grid.None {
			continue
		}
		before, after := &c.base.Switches[sw], &c.next.Switches[later]
		if before.Indicator == after.Indicator && before.LatchedFlags == after.LatchedFlags &&
			before.IsProtective() == after.IsProtective() && before.FuseSaving == after.FuseSaving {
			continue
		}
		for _, segment := range c.listDeadSegments(before, func(*grid.Switch) bool { return true }) {
			c.isRecounted[segment] = true
		}
		c.doubtClearedSegments(before, after)
	}
}

// doubtClearedSegments restricts the dead segments that the counts may have cleared only by what after lacks.
func (c *conversion) doubtClearedSegments(before, after *grid.Switch) {
	losesIndicator := before.Indicator != grid.IndicatorNone && after.Indicator == grid.IndicatorNone
	if !losesIndicator && (before.LatchedFlags || !after.LatchedFlags) && (before.FuseSaving || !after.FuseSaving) &&
		(before.IsProtective() || !after.IsProtective()) {
		return
	}
	joined := c.listDeadSegments(before, func(device *grid.Switch) bool {
		later := c.switches[c.base.SwitchByID[device.ID]]
		return !device.Remote || later != grid.None && c.next.Switches[later].Indicator == grid.IndicatorNone
	})
	verdict := statepb.Restriction_VERDICT_UNPROVED
	if losesIndicator && slices.ContainsFunc(joined, func(segment grid.SegmentIndex) bool {
		return getVerdict(c.current.Segment(segment).Restriction) >= statepb.Restriction_VERDICT_IN_ZONE
	}) {
		verdict = statepb.Restriction_VERDICT_IN_ZONE
	}
	for _, segment := range joined {
		if record := c.current.Segment(segment); record.Condition != statepb.Condition_CONDITION_REPAIRED &&
			max(getVerdict(record.Restriction), c.sensorVerdicts[segment]) < verdict {
			c.sensorVerdicts[segment] = verdict
			c.addNote("segment %q may hold a fault, since its outage was judged with the earlier equipment of switch %q",
				c.base.SegmentID(segment), after.ID)
		}
	}
}

// listDeadSegments returns the dead sides of start in the base model, and the dead segments that the switches for which
// conducts holds join to them, but for ordinary laterals.
func (c *conversion) listDeadSegments(start *grid.Switch, conducts func(*grid.Switch) bool) (dead []grid.SegmentIndex) {
	isListed := map[grid.SegmentIndex]bool{}
	addSides := func(device *grid.Switch) {
		for _, side := range device.Segments {
			if c.current.IsDead(side) && !c.current.Laterals.Contains(side) && !isListed[side] {
				isListed[side], dead = true, append(dead, side)
			}
		}
	}
	addSides(start)
	for next := 0; next < len(dead); next++ {
		for _, sw := range c.base.Segments[dead[next]].Switches {
			if device := &c.base.Switches[sw]; conducts(device) {
				addSides(device)
			}
		}
	}
	return dead
}
