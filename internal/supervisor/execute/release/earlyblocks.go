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
		if r.isOpenUnverified(other) { // Such ties may join the whole utility, and admission waits for their proof.
			isLate = isLate || other != sw
			return false
		}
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

// awaitsBlocks reports that a block which the close of sw by active has requested is still needed, and unconfirmed.
// It renews the request, so the close is not checked again in each attempt that it cannot be released in.
func (r *Releaser) awaitsBlocks(active *statepb.Plan, sw grid.SwitchIndex) bool {
	device := &r.Model.Switches[sw]
	index := slices.IndexFunc(device.Segments[:], r.Draft.IsDead)
	if index < 0 || r.IsDeadSwitch(sw) {
		return false
	}
	awaited := r.Blocker.ListAwaitedBlocks(active.Id, sw)
	if len(awaited) == 0 {
		return false
	}
	exposure := r.Blocker.FindCloseExposure(r.Draft.IsClosed, sw, device.Segments[index])
	if !slices.ContainsFunc(slices.Concat(exposure.Required, exposure.Backups), func(recloser grid.SwitchIndex) bool {
		return slices.Contains(awaited, recloser)
	}) {
		return false
	}
	settleDelay := r.GetSettleDelay(sw, device.GetCloseTime(r.Settings.CloseTime))
	_, err := r.Blocker.RequireBlocksForMove(active.Id, sw, exposure, settleDelay)
	return err == nil
}
