package blocking

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// A fault in a loop that a person has closed trips both of its supplies, and their recloses would close it again.
// So reclosing is blocked in each switch of a loop for as long as that lasts.

// loopHolderID holds those blocks. No tag or plan has that id.
const loopHolderID = batteryHolderID - 1

// followLoops has the blocks of the loops follow a change of the position of sw.
func (b *Blocker) followLoops(sw grid.SwitchIndex) {
	conducts := func(other grid.SwitchIndex) bool { return b.Draft.IsClosed(other) || b.Draft.MayReclose(other) }
	isInLoop := func(other grid.SwitchIndex) bool {
		return b.Model.Switches[other].HasReclosing() && conducts(other) &&
			len(b.FindInterruptedWith(other, conducts)) == 0
	}
	for _, held := range slices.Clone(b.switchesByHolder[loopHolderID]) {
		if !isInLoop(held) {
			b.removeHolder(held, loopHolderID)
		}
	}
	if !b.Draft.BordersLoopFeeder(sw) {
		return
	}
	for _, segment := range b.Walker.WalkClosed(conducts, b.Model.Switches[sw].Segments[:]...).Segments {
		for _, other := range b.Model.Segments[segment].Switches {
			if isInLoop(other) {
				b.addHolder(other, loopHolderID)
			}
		}
	}
}
