// Package blocking blocks the reclosing of each switch that could energize a tag, or a fault that a close connects.
//
// A tag relies only on a block that a command has confirmed since the tag first needed it. A status alone does not
// suffice: an earlier unblock may still be on its way, and only a higher epoch fences that.
// spec/reclose.pml checks this.
package blocking

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// Blocker keeps the blocks in line with the tags.
type Blocker struct {
	*termView
	// moveBlocks holds the blocks of each plan, and planTimers a time at or before the first of their ends.
	moveBlocks map[uint64][]moveBlock
	planTimers term.Timers[uint64]
	// switchesByHolder indexes the records' holder ids.
	switchesByHolder map[uint64][]grid.SwitchIndex
	dueSwitches      term.Timers[grid.SwitchIndex]
	// tagsWithTies holds the ids of the tags whose blocks may reach beyond a tie with a controller.
	tagsWithTies map[uint64]bool
	// batteryTimers holds the switches for which followBattery is due.
	batteryTimers term.Timers[grid.SwitchIndex]
	// refusals holds the switches that have refused their last command, until the next attempt.
	refusals term.Timers[grid.SwitchIndex]
	// tripsSensedBy holds, for a closed switch of a loop that has been opened, a local time by which it has sensed its
	// own trip for the same fault.
	tripsSensedBy map[grid.SwitchIndex]time.Duration
	// verificationEnd, unless it is 0, is when every unverified switch should have been verified.
	verificationEnd time.Duration
}

// New returns the Blocker of a term.
func New(t *term.Term) *Blocker {
	return &Blocker{termView: newTermView(t), switchesByHolder: map[uint64][]grid.SwitchIndex{},
		moveBlocks: map[uint64][]moveBlock{}, tagsWithTies: map[uint64]bool{},
		tripsSensedBy: map[grid.SwitchIndex]time.Duration{}}
}

// Resume takes over the blocks of earlier terms, and of an earlier model.
func (b *Blocker) Resume() {
	if !b.HasReclosing() {
		return
	}
	var unverifiedUntilMS uint64
	settledTimes := map[uint64]time.Duration{}
	for _, sw := range workers.SelectIndexes(b.Workers, len(b.Model.Switches), func(sw grid.SwitchIndex) bool {
		record := b.Draft.Switch(sw)
		return record.UnverifiedUntilMs != 0 || record.RecloseBlock != nil || record.Pending != nil ||
			b.Links.Link(sw).Status.Equipment.OnBattery || b.Model.HasController(sw) && b.reclosesBesideLoop(sw)
	}) {
		unverifiedUntilMS = max(unverifiedUntilMS, b.Draft.Switch(sw).UnverifiedUntilMs)
		if command := b.Draft.Switch(sw).Pending; command != nil {
			settledTimes[command.Plan] = max(settledTimes[command.Plan], b.GetSettledTime(sw))
		}
		if b.Links.Link(sw).Status.Equipment.OnBattery {
			b.batteryTimers.Schedule(sw, b.Now)
		}
		if b.reclosesBesideLoop(sw) {
			b.DueBlockPaths.Schedule(sw, b.Now)
		}
		if block := b.Draft.Switch(sw).RecloseBlock; block != nil {
			b.dueSwitches.Schedule(sw, b.Now)
			for _, id := range block.HolderIds {
				b.switchesByHolder[id] = append(b.switchesByHolder[id], sw)
			}
		}
	}
	b.startVerificationWait(unverifiedUntilMS)
	b.resumePlanBlocks(settledTimes)
	b.requireAllBlocks()
}

func (b *Blocker) reclosesBesideLoop(sw grid.SwitchIndex) bool {
	return b.Model.Switches[sw].HasReclosing() && b.Draft.BordersLoopFeeder(sw)
}

func (b *Blocker) requireAllBlocks() {
	for _, tag := range b.Draft.Tags() {
		b.RequireBlocks(tag, grid.None)
	}
}

// awaitsShotBeyondMark reports a sequence beyond an open manual switch of the zone of tag. Its mark may precede its
// move, which no reading shows before the next shot. A block would lock the recloser out, so the tag waits instead.
func (b *Blocker) awaitsShotBeyondMark(tag *statepb.Tag) (isAwaited bool) {
	b.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		conducts := b.Draft.MayReachTag(tag, sw)
		isAwaited = isAwaited || !conducts && b.Model.Switches[sw].Kind != grid.Fuse && !b.Model.Switches[sw].Remote &&
			b.FindAwaitedLockout(far) != grid.None
		return conducts
	}, b.Model.Buses[tag.Bus].Segment)
	return isAwaited
}

// RequireBlocks has reclosing blocked in each switch that could energize tag, and reports whether all of those blocks
// are confirmed. The switch closing, unless it is grid.None, counts as closed.
func (b *Blocker) RequireBlocks(tag *statepb.Tag, closing grid.SwitchIndex) (areConfirmed bool) {
	if tag.Bus == grid.None || !b.HasReclosing() {
		return true
	}
	reach := b.findTagReach(tag, closing)
	if tag.LiveLine || reach.isSupplied {
		b.tagsWithTies[tag.Id] = true
	} else {
		delete(b.tagsWithTies, tag.Id)
	}
	if !reach.isPartial && closing == grid.None {
		for _, sw := range b.listNeedlessBlocks(tag, reach) {
			b.removeHolder(sw, tag.Id)
		}
	}
	areConfirmed = !reach.isPartial && (tag.Confirmed || reach.isSupplied || !b.awaitsShotBeyondMark(tag))
	for _, sw := range reach.required {
		areConfirmed = b.addHolder(sw, tag.Id) && areConfirmed
	}
	for _, sw := range reach.beyondTies {
		areConfirmed = (b.addHolder(sw, tag.Id) || b.refusesBlock(sw)) && areConfirmed
	}
	return areConfirmed
}

// RequireBlocksForClose is RequireBlocks for the tags on energized, which a close of sw would supply.
func (b *Blocker) RequireBlocksForClose(sw grid.SwitchIndex, energized []grid.SegmentIndex) (areConfirmed bool) {
	areConfirmed = true
	tags := b.Draft.ListReachedTags(b.Walker, energized, func(_ grid.SwitchIndex, far grid.SegmentIndex) bool {
		return b.Draft.IsDead(far)
	})
	for _, segment := range energized {
		tags = append(tags, b.Draft.ListSegmentTags(segment)...)
	}
	for _, tag := range tags {
		areConfirmed = b.RequireBlocks(tag, sw) && areConfirmed
	}
	return areConfirmed
}

// ReleaseBlocks ends the need of the tag or the plan with that id.
func (b *Blocker) ReleaseBlocks(id uint64) {
	for _, sw := range slices.Clone(b.switchesByHolder[id]) {
		b.removeHolder(sw, id)
	}
	delete(b.switchesByHolder, id)
	delete(b.tagsWithTies, id)
}

// addHolder has sw blocked for the tag or the plan with that id, and reports whether the block is confirmed.
func (b *Blocker) addHolder(sw grid.SwitchIndex, id uint64) bool {
	if !slices.Contains(b.switchesByHolder[id], sw) {
		b.switchesByHolder[id] = append(b.switchesByHolder[id], sw)
		b.updateBlock(sw, func(block *statepb.RecloseBlock) {
			block.HolderIds = append(block.HolderIds, id)
			block.Confirmed = block.Confirmed && b.Draft.Tag(id) == nil
		})
	}
	return b.Draft.Switch(sw).RecloseBlock.Confirmed
}

func (b *Blocker) removeHolder(sw grid.SwitchIndex, id uint64) {
	b.switchesByHolder[id] = slices.DeleteFunc(
		b.switchesByHolder[id],
		func(other grid.SwitchIndex) bool { return other == sw },
	)
	b.updateBlock(sw, func(block *statepb.RecloseBlock) {
		block.HolderIds = slices.DeleteFunc(block.HolderIds, func(other uint64) bool { return other == id })
	})
}

// updateBlock changes a copy of the record of the block of sw, and has sw advanced.
func (b *Blocker) updateBlock(sw grid.SwitchIndex, change func(*statepb.RecloseBlock)) {
	block := &statepb.RecloseBlock{}
	if logged := b.Draft.Switch(sw).RecloseBlock; logged != nil {
		block = logged.CloneVT()
	}
	if change(block); len(block.HolderIds) == 0 && !block.Owned && block.Pending == nil {
		block = nil
	}
	b.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.RecloseBlock = block })
	b.dueSwitches.Schedule(sw, b.Now)
}

// followPaths has the blocks of the loops and the tags around each due switch follow a change of its position. A tag
// that several of them concern is visited once.
func (b *Blocker) followPaths() {
	isFollowed := map[uint64]bool{}
	b.DueBlockPaths.RunDue(b.Now, nil, func(sw grid.SwitchIndex) {
		if !b.HasReclosing() {
			return
		}
		b.followLoops(sw)
		for _, tag := range b.listAffectedTags(sw) {
			if !isFollowed[tag.Id] {
				isFollowed[tag.Id] = true
				b.RequireBlocks(tag, grid.None)
			}
		}
	})
}

// listAffectedTags returns the tags whose blocks may depend on the position of sw.
func (b *Blocker) listAffectedTags(sw grid.SwitchIndex) (tags []*statepb.Tag) {
	if b.Draft.TagCount() == 0 {
		return nil
	}
	wait := verificationWait{Blocker: b}
	conducts := func(other grid.SwitchIndex) bool {
		return !b.Model.Switches[other].Remote || b.Draft.IsOrdered(other) ||
			b.Draft.MayConduct(other) && !wait.awaitsVerification(other)
	}
	joined := b.Walker.WalkClosed(conducts, b.Model.Switches[sw].Segments[:]...).Segments
	affected := joined
	if len(b.tagsWithTies) > 0 { // Their blocks reach one tie further.
		starts := slices.Clone(joined)
		for _, segment := range joined {
			for _, other := range b.Model.Segments[segment].Switches {
				starts = append(starts, b.Model.Switches[other].Across(segment))
			}
		}
		affected = b.Walker.WalkClosed(conducts, starts...).Segments
	}
	for index, segment := range affected {
		for _, tag := range b.Draft.ListSegmentTags(segment) {
			if index < len(joined) || b.tagsWithTies[tag.Id] {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}
