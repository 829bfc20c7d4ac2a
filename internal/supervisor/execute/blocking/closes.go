package blocking

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// A close with no line test may connect a hidden fault, and each reclose would energize that fault again. So reclosing
// is blocked for as long as such a close can cause a trip. The block is held under the id of the close's plan.

// listExposedReclosers returns the switches that would reclose, with no line test, onto a fault among energized, which
// a close of sw supplies. The switch itself locks out at such a trip.
func (b *Blocker) listExposedReclosers(sw grid.SwitchIndex, energized []grid.SegmentIndex) []grid.SwitchIndex {
	device := &b.Model.Switches[sw]
	exposed := slices.Clone(b.Walker.WalkClosed(b.Draft.MayBeClosed, energized[0]).Parents[1:])
	if !device.IsProtective() {
		path := b.Walker.FindSupplyPath(b.Draft.MayBeClosed, device.Across(energized[0]))
		if index := slices.IndexFunc(path, func(other grid.SwitchIndex) bool {
			return b.Model.Switches[other].Remote && b.Model.Switches[other].IsProtective()
		}); index >= 0 {
			exposed = append(exposed, path[index])
		}
	}
	return slices.DeleteFunc(exposed, func(other grid.SwitchIndex) bool {
		return !b.Model.Switches[other].HasReclosing() || b.Links.HasLineTest(other)
	})
}

// RequireBlocksForUntestedClose has reclosing blocked for a close of sw by the plan with planID, if sw has no line test.
// It reports whether those blocks are confirmed. obstacle is a switch that cannot be blocked now, or grid.None.
func (b *Blocker) RequireBlocksForUntestedClose(
	planID uint64, sw grid.SwitchIndex, energized []grid.SegmentIndex,
) (areConfirmed bool, obstacle grid.SwitchIndex) {
	if !b.HasReclosing() || b.Links.HasLineTest(sw) {
		return true, grid.None
	}
	exposed := b.listExposedReclosers(sw, energized)
	for _, other := range exposed {
		if record := b.Draft.Switch(other); !record.RecloseBlock.GetConfirmed() &&
			(record.Local || b.Contacts.IsSilent(other) || b.refusals.IsScheduled(other)) {
			return false, other
		}
	}
	if len(exposed) > 0 {
		b.extendBlocks(planID, b.GetSettleDelay(sw, b.Model.Switches[sw].GetCloseTime(b.Settings.CloseTime)))
	}
	areConfirmed = true
	for _, other := range exposed {
		areConfirmed = b.addHolder(other, planID) && areConfirmed
	}
	return areConfirmed, grid.None
}

// extendBlocks keeps the blocks of a plan until a close that settles after settleDelay can cause no further trip.
func (b *Blocker) extendBlocks(planID uint64, settleDelay time.Duration) {
	b.planEnds[planID] = max(b.planEnds[planID], b.Now+settleDelay+b.Settings.GetMaxTripTime())
	b.planTimers.Cancel(planID)
	b.planTimers.Schedule(planID, b.planEnds[planID])
}

func (b *Blocker) endPlanBlocks(planID uint64) {
	delete(b.planEnds, planID)
	b.ReleaseBlocks(planID)
}
