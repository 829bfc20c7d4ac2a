package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// A trip or a lost source may explain an outage that only a person's open prolongs. These holds cover that.

// holdCutOffSegments follows the report of a person's open of sw. If one side has supply, or may regain it with no
// command, only that open keeps the other side dead. So that side is held, whatever began its outage.
func (o *Observer) holdCutOffSegments(sw grid.SwitchIndex) {
	device := &o.Model.Switches[sw]
	conducts := func(other grid.SwitchIndex) bool {
		return other != sw && (o.Draft.IsClosed(other) || o.Draft.MayReclose(other))
	}
	mayConduct := func(other grid.SwitchIndex) bool {
		return conducts(other) || other != sw && o.Draft.MayBeClosedByHand(other)
	}
	mayBeTrip := !device.Remote && device.IsProtective() // The supply side of a blown fuse is live too.
	for _, side := range device.Segments {
		path := o.Walker.FindSupplyPath(conducts, side)
		hasPath := path != nil || o.Model.Segments[side].Source != grid.None
		// A close with no mark may supply a side that has no recorded path.
		hasSupply := hasPath && o.hasReportedSupply(side, path) ||
			!hasPath && o.IsLogged(sw) && o.Links.Link(sw).Status.Live[device.SideOf(side)]
		mayRegainSupply := o.MayRegainSupply(side) && (hasPath || o.Walker.FindSupplyPath(mayConduct, side) != nil)
		if !mayRegainSupply && (mayBeTrip || !hasSupply || o.hasCommandedClose(path, device.Across(side))) {
			continue
		}
		behind := o.Walker.WalkToSource(func(other grid.SwitchIndex, _ grid.SegmentIndex) bool { return conducts(other) },
			device.Across(side))
		if !behind.IsSupplied() {
			o.droppedSegments = append(o.droppedSegments, state.ConvertIndexes[int32](behind.Segments)...)
			if hasPath || hasSupply { // Otherwise either side may be the one with supply.
				return
			}
		}
	}
}

// listCutOffByUnmarkedTie precedes an open mark of sw, which is recorded as open with no mark. A crew may have closed
// it unmarked, and opened it while both sides were dead. It returns each side that may be dead, with the segments that
// closed switches join to it, if the other side may regain its supply or may have regained it in that outage.
// It also returns a live side that has no recorded path to a source, since the mark may precede the open.
func (o *Observer) listCutOffByUnmarkedTie(sw grid.SwitchIndex) (segments []grid.SegmentIndex) {
	isUnreported := func(segment grid.SegmentIndex) bool {
		return !slices.ContainsFunc(zone.Find(o.Model, o.Draft.IsClosed, segment).Boundary, func(t zone.Terminal) bool {
			return !o.Contacts.MayBeSilent(t.Switch) && o.IsLogged(t.Switch)
		})
	}
	device := &o.Model.Switches[sw]
	for _, side := range device.Segments {
		record, far := o.Draft.Segment(side), device.Across(side)
		hasSharedOutage := record.Dead && (o.MayRegainSupply(far) || !o.Draft.IsDead(far) &&
			(isUnreported(far) || o.Draft.Segment(far).LastInterruption.GetEndWallMs() >= state.GetOutageStartMS(record)))
		if !record.Dead && o.FindSource(side) == grid.None {
			segments = append(segments, o.Walker.WalkClosed(o.Draft.IsClosed, side).Segments...)
		} else if hasSharedOutage && !o.MayRegainSupply(side) || !record.Dead && isUnreported(side) {
			segments = append(segments, o.Walker.Walk(func(other grid.SwitchIndex, next grid.SegmentIndex) bool {
				return o.Draft.IsClosed(other) && (o.Draft.IsDead(next) || isUnreported(next))
			}, side).Segments...)
		}
	}
	return segments
}

// hasCommandedClose reports that a command has closed a switch of path in the present outage of segment. A lockout
// preceded it, so the supply would not have returned by itself.
func (o *Observer) hasCommandedClose(path []grid.SwitchIndex, segment grid.SegmentIndex) bool {
	record := o.Draft.Segment(segment)
	return record.Dead && slices.ContainsFunc(path, func(sw grid.SwitchIndex) bool {
		events := o.Draft.Observation(sw).Events
		return len(events) > 0 && events[len(events)-1].Cause == switchio.CauseCommand &&
			o.Draft.Switch(sw).ClosedFromMs >= record.DeadBeforeMs
	})
}

// holdBackfedFeeders follows a person's open of sw. If sw fed the bus of a lost source, the loss that follows seems to
// come from that source on its other feeders.
func (o *Observer) holdBackfedFeeders(sw grid.SwitchIndex) {
	if !o.Draft.HasLostSource() {
		return
	}
	sides, isLost := o.Model.Switches[sw].Segments, func(breaker grid.SwitchIndex) bool {
		return o.Draft.IsSourceLost(o.GetBreakerSource(breaker))
	}
	for side, segment := range sides {
		source := o.FindSource(sides[1-side])
		breakers := o.Walker.WalkClosed(o.Draft.IsClosed, segment).Breakers
		if source != grid.None && !o.Draft.IsSourceLost(source) && len(breakers) == 1 && isLost(breakers[0]) {
			bus := o.Model.Sources[o.GetBreakerSource(breakers[0])].Segment
			for _, backfed := range o.Walker.ListSuppliedSegments(o.Draft.IsClosed, bus)[1:] {
				o.holdPossiblyDeadSegment(backfed)
			}
		}
	}
}

// hasReportedSupply reports that segment is logged as live, or that the nearest controller of its supply path is.
// A segment with no sensor stays logged as dead while one beyond it is.
func (o *Observer) hasReportedSupply(segment grid.SegmentIndex, path []grid.SwitchIndex) bool {
	index := slices.IndexFunc(path, func(sw grid.SwitchIndex) bool { return o.Model.Switches[sw].Remote })
	return !o.Draft.LacksVoltage(segment) || index >= 0 && o.Draft.IsClosed(path[index]) &&
		!slices.ContainsFunc(o.Model.Switches[path[index]].Segments[:], o.Draft.LacksVoltage)
}
