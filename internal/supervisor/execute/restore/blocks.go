package restore

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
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

var errUnblockedShots = errors.New("a recloser on the supply path would stay unblocked")

// planWithFewShots is planAdmittedPickups that leaves a recloser unblocked only if no other step remains. A trip after
// such a close can use up all the supplies that its segments may have with no line test, so each zone is then energized
// by itself.
func (v *planView) planWithFewShots(options plan.Options) plan.Result {
	v.avoidsShots, v.hasAvoidedShots = true, false
	result := v.planAdmittedPickups(options)
	if v.avoidsShots = false; len(result.Steps) == 0 && v.hasAvoidedShots {
		v.usesLastSupplies = true
		result = v.planAdmittedPickups(options)
		v.usesLastSupplies = false
	}
	return result
}

// checkBlocks returns an error if a close of sw needs a block on the supply path of its live side that it cannot get.
func (v *planView) checkBlocks(sw grid.SwitchIndex) error {
	blocker := v.releaser.Blocker
	sides := v.Model.Switches[sw].Segments
	for index, side := range sides {
		if !v.Draft.IsDead(side) && v.Draft.IsDead(sides[1-index]) {
			exposure := blocker.FindSupplyExposure(v.Walker, v.Draft.MayBeClosed, sw, side)
			if v.avoidsShots && exposure.UnblockedShotCount > 0 {
				v.hasAvoidedShots = true
				return errUnblockedShots
			}
			err := blocker.CheckExposure(exposure)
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
