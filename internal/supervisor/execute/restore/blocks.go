package restore

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A close with no line test is admitted only with reclosing blocked, so plans avoid the switches that cannot be.

// findUnblockable returns a closed switch of segment whose reclosing cannot be blocked now, or grid.None.
func (v *planView) findUnblockable(segment grid.SegmentIndex) grid.SwitchIndex {
	if !v.HasReclosing() {
		return grid.None
	}
	switches := v.listOuterSwitches(segment)
	index := slices.IndexFunc(switches, func(sw grid.SwitchIndex) bool {
		return v.releaser.Blocker.IsUnblockable(sw) && v.Draft.MayBeClosed(sw) && v.IsDeadSwitch(sw)
	})
	if index < 0 {
		return grid.None
	}
	return switches[index]
}

// checkBlocks returns an error if a close of sw needs a block on the supply path of its live side that it cannot get.
func (v *planView) checkBlocks(sw grid.SwitchIndex) error {
	blocker := v.releaser.Blocker
	sides := v.Model.Switches[sw].Segments
	for index, side := range sides {
		if !v.Draft.IsDead(side) && v.Draft.IsDead(sides[1-index]) {
			err := blocker.CheckExposure(blocker.FindSupplyExposure(v.Walker, v.Draft.MayBeClosed, sw, side))
			if err == nil && !v.ignoresMarks && v.Draft.HasUnprovedOpens() && !v.Links.HasLineTest(sw) &&
				v.releaser.FindRefusingMark(sw) != grid.None {
				return blocker.CheckExposure(
					blocker.FindOtherSupplyExposure(v.Walker, v.Draft.MayBeClosedByHand, sw, side))
			}
			return err
		}
	}
	return nil
}
