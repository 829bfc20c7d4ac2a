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
	// batteryTimers holds the switches for which followBattery is due.
	batteryTimers term.Timers[grid.SwitchIndex]
	// refusals holds the switches that have refused their last command, until the next attempt.
	refusals term.Timers[grid.SwitchIndex]
	// verificationEnd, unless it is 0, is when every unverified switch should have been verified.
	verificationEnd time.Duration
}

// New returns the Blocker of a term.
func New(t *term.Term) *Blocker {
	return &Blocker{termView: newTermView(t), switchesByHolder: map[uint64][]grid.SwitchIndex{},
		moveBlocks: map[uint64][]moveBlock{}}
}

// Resume takes over the blocks of earlier terms, and of an earlier model.
func (b *Blocker) Resume() {
	if !b.HasReclosing() {
		return
	}
	var unverifiedUntilMS uint64
	for sw := range grid.SwitchIndex(len(b.Model.Switches)) {
		unverifiedUntilMS = max(unverifiedUntilMS, b.Draft.Switch(sw).UnverifiedUntilMs)
		if b.Links.Link(sw).Status.Equipment.OnBattery {
			b.batteryTimers.Schedule(sw, b.Now)
		}
		if b.Model.Switches[sw].HasReclosing() && b.Draft.BordersLoopFeeder(sw) {
			b.DueBlockPaths.Schedule(sw, b.Now)
		}
		if block := b.Draft.Switch(sw).RecloseBlock; block != nil {
			b.dueSwitches.Schedule(sw, b.Now)
			for _, id := range block.HolderIds {
				if b.switchesByHolder[id] = append(b.switchesByHolder[id], sw); b.Draft.Tag(id) == nil &&
					id < loopHolderID {
					b.extendBlock(id, grid.None, sw, b.GetCloseDelay())
				}
			}
		}
	}
	b.startVerificationWait(unverifiedUntilMS)
	b.requireAllBlocks()
}

func (b *Blocker) requireAllBlocks() {
	for _, tag := range b.Draft.Tags() {
		b.RequireBlocks(tag, grid.None)
	}
}

// listReclosers returns the switches whose reclosing could energize the zone of tag, if the switch closing, unless
// it is grid.None, were closed too. isSupplied is false if no source is joined to that zone outside the switching orders.
// isPartial means that a path ends at a switch which awaits its verification, or whose sequence may be unreported.
func (b *Blocker) listReclosers(
	tag *statepb.Tag, closing grid.SwitchIndex,
) (switches []grid.SwitchIndex, isSupplied, isPartial bool) {
	wait := verificationWait{Blocker: b}
	isJoined := func(sw grid.SwitchIndex) bool {
		if sw != closing && wait.awaitsVerification(sw) {
			isPartial = true
			return false
		}
		return sw == closing || b.Draft.MayReachTag(tag, sw)
	}
	segment := b.Model.Buses[tag.Bus].Segment
	members := b.Walker.WalkClosed(isJoined, segment).Segments
	isSupplied = b.Walker.FindSupplyPath(func(sw grid.SwitchIndex) bool {
		return isJoined(sw) && (b.Draft.IsClosed(sw) || !b.Draft.IsUnsettled(sw))
	}, segment) != nil
	// Such a supply passes a switch that is recorded as open, as after a close with no mark.
	hasUnknownSupply := !isSupplied && (!b.Draft.IsDead(segment) || b.isReportedLive(members))
	isMember := func(side grid.SegmentIndex) bool { return slices.Contains(members, side) }
	isOtherDead := func(side grid.SegmentIndex) bool { return b.Draft.IsDead(side) && !isMember(side) }
	// A block takes a report and a command, so it must precede a close by hand that is declared, or that nothing reports.
	switches = b.Walker.ListPossibleSupplyPaths(func(sw grid.SwitchIndex) bool {
		device := &b.Model.Switches[sw]
		return isJoined(sw) || b.Draft.IsOrdered(sw) || !device.Remote &&
			(tag.LiveLine && slices.ContainsFunc(device.Segments[:], isMember) ||
				hasUnknownSupply && !slices.ContainsFunc(device.Segments[:], isOtherDead))
	}, segment)
	isPartial = isPartial || !isSupplied && !tag.Confirmed && slices.ContainsFunc(members, b.mayBorderUnreportedSequence)
	return slices.DeleteFunc(switches, func(sw grid.SwitchIndex) bool { return !b.Model.Switches[sw].HasReclosing() }),
		isSupplied, isPartial
}

// mayBorderUnreportedSequence reports a recloser of segment whose newest status precedes the last change of segment,
// and whose sequence time has not elapsed since the last supply.
func (b *Blocker) mayBorderUnreportedSequence(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(b.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		device := &b.Model.Switches[sw]
		return device.HasReclosing() && b.Links.Link(sw).SampledAfter < b.Times[segment].ChangedBefore &&
			b.GetTimeSinceSupply(segment) < b.Settings.GetSequenceTime(device)
	})
}

// isReportedLive reports that the latest status of some controller shows voltage on one of segments. An open mark logs
// them as dead before any controller has confirmed or contradicted it.
func (b *Blocker) isReportedLive(segments []grid.SegmentIndex) bool {
	return slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(b.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			return !b.Contacts.IsSilent(sw) && b.Links.Link(sw).Status.Live[b.Model.Switches[sw].SideOf(segment)]
		})
	})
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
//
// A block stays while the tag has no supply, so that a close by hand after a trip finds it in force.
func (b *Blocker) RequireBlocks(tag *statepb.Tag, closing grid.SwitchIndex) (areConfirmed bool) {
	if tag.Bus == grid.None || !b.HasReclosing() {
		return true
	}
	needed, isSupplied, isPartial := b.listReclosers(tag, closing)
	for _, sw := range slices.Clone(b.switchesByHolder[tag.Id]) {
		if isSupplied && !isPartial && closing == grid.None && !slices.Contains(needed, sw) {
			b.removeHolder(sw, tag.Id)
		}
	}
	areConfirmed = !isPartial && (tag.Confirmed || isSupplied || !b.awaitsShotBeyondMark(tag))
	for _, sw := range needed {
		areConfirmed = b.addHolder(sw, tag.Id) && areConfirmed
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

// followPaths has the blocks of the loops and the tags around sw follow a change of its position.
func (b *Blocker) followPaths(sw grid.SwitchIndex) {
	if !b.HasReclosing() {
		return
	}
	if b.followLoops(sw); b.Draft.TagCount() == 0 {
		return
	}
	wait := verificationWait{Blocker: b}
	conducts := func(other grid.SwitchIndex) bool {
		return !b.Model.Switches[other].Remote || b.Draft.IsOrdered(other) ||
			b.Draft.MayConduct(other) && !wait.awaitsVerification(other)
	}
	for _, segment := range b.Walker.WalkClosed(conducts, b.Model.Switches[sw].Segments[:]...).Segments {
		for _, tag := range b.Draft.ListSegmentTags(segment) {
			b.RequireBlocks(tag, grid.None)
		}
	}
}
