package blocking

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A block takes a report and a command. So it must precede each close by hand that could add a recloser to a tag's
// supply: that of an order's switch, and that of a tie while the tag has supply.

// unknownSupplyInterval is how often the blocks of a tag are renewed while no switch explains its supply.
const unknownSupplyInterval = 2 * time.Second

// tagReach lists the switches whose reclosing could energize the zone of a tag.
type tagReach struct {
	required []grid.SwitchIndex
	// beyondTies could do so only after an unannounced close of a switch with a controller, which reports it at once.
	// One that cannot be blocked does not delay the tag.
	beyondTies []grid.SwitchIndex
	// isSupplied is false if no source is joined to that zone outside the switching orders.
	isSupplied bool
	// members holds the segments that are joined to that zone, in ascending order.
	members []grid.SegmentIndex
	// isPartial means that a path ends at a switch which awaits its verification, or whose sequence may be unreported.
	isPartial bool
}

func (r *tagReach) isMember(segment grid.SegmentIndex) bool {
	_, isFound := slices.BinarySearch(r.members, segment)
	return isFound
}

// findTagReach counts the switch closing as closed, unless it is grid.None.
func (b *Blocker) findTagReach(tag *statepb.Tag, closing grid.SwitchIndex) (reach tagReach) {
	wait := verificationWait{Blocker: b}
	isJoined := func(sw grid.SwitchIndex) bool {
		if sw != closing && wait.awaitsVerification(sw) {
			reach.isPartial = true
			return false
		}
		return sw == closing || b.Draft.MayReachTag(tag, sw)
	}
	segment := b.Model.Buses[tag.Bus].Segment
	members := b.Walker.WalkClosed(isJoined, segment).Segments
	reach.isSupplied = b.Walker.FindSupplyPath(func(sw grid.SwitchIndex) bool {
		return isJoined(sw) && (b.Draft.IsClosed(sw) || !b.Draft.IsUnsettled(sw))
	}, segment) != nil
	if !reach.isSupplied && !tag.Confirmed && slices.ContainsFunc(members, b.mayBorderUnreportedSequence) {
		reach.isPartial = true
	}
	// Such a supply passes a switch that is recorded as open, as after a close with no mark.
	hasUnknownSupply := !reach.isSupplied && (!b.Draft.IsDead(segment) || b.isReportedLive(members))
	if hasUnknownSupply { // It may be the reports of a loss that are missing, and those move no switch.
		b.DueBlockPaths.Schedule(b.Model.Segments[segment].Switches[0], b.Now+unknownSupplyInterval)
	}
	slices.Sort(members)
	reach.members = members
	isOtherDead := func(side grid.SegmentIndex) bool { return b.Draft.IsDead(side) && !reach.isMember(side) }
	listReclosers := func(includesRemoteTies bool) []grid.SwitchIndex {
		return slices.DeleteFunc(b.Walker.ListPossibleSupplyPaths(func(sw grid.SwitchIndex) bool {
			device := &b.Model.Switches[sw]
			return isJoined(sw) || b.Draft.IsOrdered(sw) || (!device.Remote || includesRemoteTies) &&
				(reach.isSupplied && slices.ContainsFunc(device.Segments[:], reach.isMember) ||
					hasUnknownSupply && !slices.ContainsFunc(device.Segments[:], isOtherDead))
		}, segment), func(sw grid.SwitchIndex) bool { return !b.Model.Switches[sw].HasReclosing() })
	}
	if reach.required = listReclosers(false); reach.isSupplied {
		isPartial := reach.isPartial
		// An open switch locks out on a trip that follows its close by hand.
		reach.beyondTies = slices.DeleteFunc(listReclosers(true), func(sw grid.SwitchIndex) bool {
			return slices.Contains(reach.required, sw) || !b.Draft.MayConduct(sw)
		})
		reach.isPartial = isPartial
	}
	return reach
}

// listNeedlessBlocks returns the switches whose blocks tag holds and no longer needs. While it has no supply, it keeps
// them, so that a close by hand after a trip finds them in force. Only a do-not-energize tag, whose work begins then,
// gives up those beyond an open tie: all of them or, unless people have isolated it, those whose tie no longer borders it.
func (b *Blocker) listNeedlessBlocks(tag *statepb.Tag, reach tagReach) []grid.SwitchIndex {
	needless := slices.DeleteFunc(slices.Clone(b.switchesByHolder[tag.Id]), func(sw grid.SwitchIndex) bool {
		return slices.Contains(reach.required, sw) || slices.Contains(reach.beyondTies, sw) ||
			!reach.isSupplied && tag.LiveLine
	})
	if reach.isSupplied || len(needless) == 0 {
		return needless
	}
	keepsTies := tag.Confirmed && slices.ContainsFunc(reach.members, b.bordersAutomaticOpen)
	former := b.Walker.ListPossibleSupplyPaths(func(sw grid.SwitchIndex) bool {
		device := &b.Model.Switches[sw]
		return !device.NormallyOpen || b.Draft.MayConduct(sw) || b.Draft.Switch(sw).Tripped ||
			keepsTies && slices.ContainsFunc(device.Segments[:], reach.isMember)
	}, b.Model.Buses[tag.Bus].Segment)
	return slices.DeleteFunc(needless, func(sw grid.SwitchIndex) bool { return slices.Contains(former, sw) })
}

// bordersAutomaticOpen reports a switch of segment that protection, a grant or an automatic command has opened.
func (b *Blocker) bordersAutomaticOpen(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(b.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		record := b.Draft.Switch(sw)
		return (record.Tripped || record.MovedByAutomation) && !b.Draft.IsClosed(sw)
	})
}

// mayBorderUnreportedSequence reports a recloser of segment whose record may end before the last change of segment,
// and whose sequence time has not elapsed since the last supply.
func (b *Blocker) mayBorderUnreportedSequence(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(b.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		device := &b.Model.Switches[sw]
		return device.HasReclosing() && !b.IsLoggedUntil(sw, b.Times[segment].ChangedBefore) &&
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
