package blocking

import (
	"maps"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// A plan holds a block only for as long as one of its moves needs that block. Meanwhile a temporary fault locks out.

// moveBlock is the need of one move for one block.
type moveBlock struct {
	// moved is grid.None for a block of an earlier term.
	moved, recloser grid.SwitchIndex
	end             time.Duration
}

// RequireBlocksForMove has the switches of exposure blocked for a move of sw by the plan with planID, which settles
// after settleDelay. It reports whether those blocks are confirmed. err is that of CheckExposure.
func (b *Blocker) RequireBlocksForMove(
	planID uint64, sw grid.SwitchIndex, exposure Exposure, settleDelay time.Duration,
) (areConfirmed bool, err error) {
	if err := b.CheckExposure(exposure); err != nil {
		return false, err
	}
	areConfirmed = true
	for _, recloser := range slices.DeleteFunc(slices.Concat(exposure.Required, exposure.Backups), b.IsUnblockable) {
		b.extendBlock(planID, sw, recloser, settleDelay)
		areConfirmed = b.addHolder(recloser, planID) && areConfirmed
	}
	return areConfirmed, nil
}

// ListAwaitedBlocks returns the switches whose blocks the move of sw by the plan with planID has requested, and whose
// confirmation is still to be expected.
func (b *Blocker) ListAwaitedBlocks(planID uint64, sw grid.SwitchIndex) (awaited []grid.SwitchIndex) {
	for _, block := range b.moveBlocks[planID] {
		if block.moved == sw && !b.Draft.Switch(block.recloser).RecloseBlock.GetConfirmed() &&
			!b.IsUnblockable(block.recloser) {
			awaited = append(awaited, block.recloser)
		}
	}
	return awaited
}

// extendBlock keeps a block until a move that settles after settleDelay can cause no further trip.
func (b *Blocker) extendBlock(planID uint64, moved, recloser grid.SwitchIndex, settleDelay time.Duration) {
	blocks, end := b.moveBlocks[planID], b.Now+settleDelay+b.Settings.GetMaxTripTime()
	index := slices.IndexFunc(blocks, func(block moveBlock) bool { return block.moved == moved && block.recloser == recloser })
	if index < 0 {
		b.moveBlocks[planID] = append(blocks, moveBlock{moved, recloser, end})
	} else {
		blocks[index].end = max(blocks[index].end, end)
	}
	b.planTimers.Schedule(planID, end)
}

// resumePlanBlocks sets the ends of the blocks that plans of earlier terms hold. settledTimes holds, by plan, when
// its unresolved commands can no longer move a switch. Each later command requires its blocks again, but a close in a
// lost entry may rely on these.
func (b *Blocker) resumePlanBlocks(settledTimes map[uint64]time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(b.switchesByHolder)) {
		if b.Draft.Tag(id) != nil || id >= loopHolderID {
			continue
		}
		settleDelay := b.GetCloseDelay()
		if b.verificationEnd == 0 {
			settleDelay = max(b.Settings.SenseTime, settledTimes[id]-b.Now)
		}
		for _, recloser := range b.switchesByHolder[id] {
			b.extendBlock(id, grid.None, recloser, settleDelay)
		}
	}
}

// EndBlocksOfMove follows a controller's report that the command of the plan with planID did not move sw.
func (b *Blocker) EndBlocksOfMove(planID uint64, sw grid.SwitchIndex) {
	end := b.Now + b.Settings.GetMaxTripTime()
	for index, block := range b.moveBlocks[planID] {
		if block.moved == sw {
			b.moveBlocks[planID][index].end = min(block.end, end)
			b.planTimers.Schedule(planID, end)
		}
	}
}

// endPlanBlocks ends the blocks that no move of the plan needs any more.
func (b *Blocker) endPlanBlocks(planID uint64) {
	blocks := slices.DeleteFunc(b.moveBlocks[planID], func(block moveBlock) bool { return block.end <= b.Now })
	if b.moveBlocks[planID] = blocks; len(blocks) == 0 {
		delete(b.moveBlocks, planID)
		b.ReleaseBlocks(planID)
		return
	}
	isNeeded, nextEnd := map[grid.SwitchIndex]bool{}, term.NoDeadline
	for _, block := range blocks {
		isNeeded[block.recloser], nextEnd = true, min(nextEnd, block.end)
	}
	for _, recloser := range slices.Clone(b.switchesByHolder[planID]) {
		if !isNeeded[recloser] {
			b.removeHolder(recloser, planID)
		}
	}
	b.planTimers.Schedule(planID, nextEnd)
}
