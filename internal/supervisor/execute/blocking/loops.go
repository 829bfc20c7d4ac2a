package blocking

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A fault in a loop that a person has closed trips both of its supplies, and their recloses would close it again.
// So reclosing is blocked in each switch of a loop for as long as that lasts.

// loopHolderID holds those blocks. No tag or plan has that id.
const loopHolderID = batteryHolderID - 1

func (b *Blocker) conductsLoop(sw grid.SwitchIndex) bool {
	return b.Draft.IsClosed(sw) || b.Draft.MayReclose(sw)
}

func (b *Blocker) isRecloserInLoop(sw grid.SwitchIndex) bool {
	return b.Model.Switches[sw].HasReclosing() && b.conductsLoop(sw) && len(b.FindInterruptedWith(sw, b.conductsLoop)) == 0
}

// endLoopBlocks ends the blocks of the loops that have been opened.
func (b *Blocker) endLoopBlocks() {
	for _, held := range slices.Clone(b.switchesByHolder[loopHolderID]) {
		if !b.isRecloserInLoop(held) {
			b.removeHolder(held, loopHolderID)
			if b.Draft.IsClosed(held) {
				b.tripsSensedBy[held] = b.Now + b.Settings.GetMaxTripTime() + b.Settings.SenseTime
			}
		}
	}
}

// awaitsTripReport reports that the fault which opened a loop may have tripped sw too, and asks for its status. That
// lockout would seem to be one by hand if it were first reported with the end of the block.
func (b *Blocker) awaitsTripReport(sw grid.SwitchIndex) bool {
	sensedBy, isAwaited := b.tripsSensedBy[sw]
	if !isAwaited || !b.Draft.IsClosed(sw) || b.IsLoggedUntil(sw, sensedBy) {
		delete(b.tripsSensedBy, sw)
		return false
	}
	b.Contacts.RequestStatus(sw, max(0, sensedBy-b.Now), false)
	return true
}

// followLoops has the loops blocked that a change of the position of sw may have closed.
func (b *Blocker) followLoops(sw grid.SwitchIndex) {
	if !b.Draft.BordersLoopFeeder(sw) {
		return
	}
	for _, segment := range b.Walker.WalkClosed(b.conductsLoop, b.Model.Switches[sw].Segments[:]...).Segments {
		for _, other := range b.Model.Segments[segment].Switches {
			if b.isRecloserInLoop(other) {
				b.addHolder(other, loopHolderID)
			}
		}
	}
}
