package release

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// blockLeadRoundTrips is how long before the read-back of its opens the blocks of a close are requested. An earlier
// block would only prolong the time in which a temporary fault locks out the backup.
const blockLeadRoundTrips = 2

// prepareBlocks has reclosing blocked for the close of step, which waits for opens, so that the two overlap.
func (r *Releaser) prepareBlocks(active *statepb.Plan, step *statepb.Step) {
	sw := grid.SwitchIndex(step.Switch)
	device := &r.Model.Switches[sw]
	if step.Dead || !r.HasReclosing() || r.IsDeadSwitch(sw) {
		return
	}
	leadTime := blockLeadRoundTrips * r.Links.RoundTrip(sw)
	isLate := false
	staysClosed := func(other grid.SwitchIndex) bool {
		_, otherStep := r.Draft.FindStep(other)
		if otherStep == nil || otherStep.Close || !r.Draft.IsClosed(other) {
			return r.Draft.MayBeClosed(other)
		}
		isLate = isLate || !r.IsUnderWay(other) || r.Draft.Switch(other).Stuck || r.GetRemainingTime(other) > leadTime
		return false
	}
	index := slices.IndexFunc(device.Segments[:], r.Draft.IsDead)
	if index < 0 {
		return
	}
	target := device.Segments[index]
	exposure := r.Blocker.FindCloseExposure(staysClosed, sw, target)
	// A block would end the sequence of a switch in its dead time.
	if !isLate && !slices.ContainsFunc(slices.Concat(exposure.Required, exposure.Backups), r.Draft.MayReclose) {
		// The admission of the close repeats this, and reports an error.
		_, _ = r.Blocker.RequireBlocksForMove(active.Id, sw, exposure, leadTime)
	}
}
