package truth

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/zone"
)

// exemptUnannouncedClose applies unless the supervisor had to count with the closed position of sw.
func exemptUnannouncedClose(sw grid.SwitchIndex) exemption {
	return func(evidence audit.Evidence, at time.Duration) bool { return !evidence.MustAllowClosed(sw, at) }
}

// checkPossiblePosition requires the possible positions of a switch with no controller to include an announced close.
// Unlike checkPosition, it does not excuse an open mark that precedes its move.
func (c comparison) checkPossiblePosition(sw grid.SwitchIndex) {
	if device := &c.model.Switches[sw]; !device.Remote && c.switches[sw].isClosed &&
		!c.leader.Draft.MayConduct(c.convertSwitch(sw)) {
		c.failUnlessExempt(append(c.exemptOpensInSeries(sw), exemptUnannouncedClose(sw)),
			"switch %q is closed, which its possible positions exclude", device.ID)
	}
}

// exemptOpensInSeries returns an exemption for each switch with no controller that a person has opened at the end of
// the zone of sw. Until its mark, it gives the readings of an open of sw.
func (c comparison) exemptOpensInSeries(sw grid.SwitchIndex) (exemptions []exemption) {
	isClosed := func(other grid.SwitchIndex) bool { return c.switches[other].isClosed }
	for _, other := range zone.Find(c.model, isClosed, c.model.Switches[sw].Segments[grid.To]).OpenJoints {
		if c.switches[other].isMovedByHand {
			exemptions = append(exemptions, c.exemptUntilMoveReported(other))
		}
	}
	return exemptions
}

// checkTagBlocks requires each confirmed tag to hold the block of every recloser on its supply paths in the plant.
// The auditor checks that those blocks are in force.
func (c comparison) checkTagBlocks() {
	if c.leader.Model != c.model {
		return
	}
	for _, tag := range c.leader.Draft.Tags() {
		if tag.Confirmed && tag.Bus != grid.None {
			c.checkPathsOfTag(tag, c.model.Buses[tag.Bus].Segment, nil)
		}
	}
}

// checkPathsOfTag continues path, which leads from tag to segment, through the plant's closed switches.
func (c comparison) checkPathsOfTag(tag *statepb.Tag, segment grid.SegmentIndex, path []grid.SwitchIndex) {
	if c.model.Segments[segment].Source != grid.None {
		c.checkBlocksOnPath(tag, path)
		return
	}
	for _, sw := range c.model.Segments[segment].Switches {
		far := c.model.Switches[sw].Across(segment)
		isVisited := func(other grid.SwitchIndex) bool {
			return slices.Contains(c.model.Switches[other].Segments[:], far)
		}
		if c.switches[sw].isClosed && !slices.ContainsFunc(path, isVisited) {
			c.checkPathsOfTag(tag, far, append(slices.Clip(path), sw))
		}
	}
}

func (c comparison) checkBlocksOnPath(tag *statepb.Tag, path []grid.SwitchIndex) {
	exemptions := []exemption{func(evidence audit.Evidence, at time.Duration) bool {
		return evidence.MayLoseEntries(0, at)
	}}
	for _, sw := range path {
		switch {
		case !c.model.Switches[sw].Remote:
			exemptions = append(exemptions, exemptUnannouncedClose(sw))
		case c.switches[sw].isMovedByHand:
			exemptions = append(exemptions, c.exemptUntilMoveReported(sw))
		}
	}
	for _, sw := range path {
		if device := &c.model.Switches[sw]; device.HasReclosing() &&
			!slices.Contains(c.leader.Draft.Switch(sw).RecloseBlock.GetHolderIds(), tag.Id) {
			c.failUnlessExempt(exemptions, "switch %q supplies the confirmed tag on bus %q, which holds no block of it",
				device.ID, c.model.Buses[tag.Bus].ID)
		}
	}
}
