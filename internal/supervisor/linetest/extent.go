package linetest

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// findExtent sets Possible, Reached and Awaited.
func (x *Sets) findExtent(set *FailedSet) {
	set.positions = map[grid.SwitchIndex]position.Set{set.Switch: position.Open}
	entries := map[grid.SegmentIndex]timeline.Terminal{}
	set.Possible = timeline.ListIndexes(x.timeline.WalkWithLaterals(set.Segments[0], func(t timeline.Terminal) bool {
		if _, isKnown := set.positions[t.Index]; !isKnown {
			set.positions[t.Index] = x.getPositionInTest(set, t, entries)
		}
		entries[t.GetFarSegment()] = t.GetOpposite()
		set.bordersHandClose = set.bordersHandClose || t.WasClosedByHand()
		if positions := set.positions[t.Index]; positions == position.Unknown && t.WasClosedByHand() ||
			positions != position.Open && slices.Contains(set.joinedByHand, t.GetNearSegment()) {
			set.joinedByHand = append(set.joinedByHand, t.GetFarSegment())
		}
		return set.positions[t.Index] != position.Open
	}))
	set.Reached = x.listReached(set, nil)
	for _, segment := range set.Certain { // A change of the model may have cut the set in two.
		if !slices.Contains(set.Possible, segment) {
			set.Possible = append(set.Possible, segment)
		}
	}
}

// listUnloggedProofs returns FailedSet.Unlogged.
func (x *Sets) listUnloggedProofs(set *FailedSet) (proved []grid.SegmentIndex) {
	l := x.timeline
	for _, segment := range set.Segments {
		if !slices.Contains(set.Passed, segment) && x.facts.GetRepairTime(segment) < max(1, set.ReleasedAt) &&
			x.hasProofSince(l.GetSegment(segment), set, true) {
			proved = append(proved, segment)
		}
	}
	for _, start := range set.liveBeyondHandCloses {
		for _, s := range l.WalkWithLaterals(start, func(t timeline.Terminal) bool {
			far := l.GetSegment(t.GetFarSegment())
			// A later mark may show that the test has reached a dead segment by another way.
			wasDead := timeline.IsDeadPhase(far.Phase) && l.IsBefore(l.DatePhase(far, far.Phase), set.moment)
			return !wasDead && !slices.Contains(set.Possible, far.Index) && position.MayBeClosedAt(l, t.Switch, set.moment)
		}) {
			if !slices.Contains(set.Passed, s.Index) && !slices.Contains(proved, s.Index) {
				proved = append(proved, s.Index)
			}
		}
	}
	return proved
}

// listReached returns the segments that the test reached if, of the switches whose position is unknown, only those in
// closed were closed.
func (x *Sets) listReached(set *FailedSet, closed []*timeline.Switch) []grid.SegmentIndex {
	return timeline.ListIndexes(x.timeline.WalkWithLaterals(set.Segments[0], func(t timeline.Terminal) bool {
		positions := set.positions[t.Index]
		return positions == position.Closed || positions == position.Unknown && slices.Contains(closed, t.Switch)
	}))
}

// getPositionInTest returns the positions that the switch of t may have had in the test. Admission had counted every
// switch that could be closed, so only a close by hand extends a test beyond its admitted segments.
func (x *Sets) getPositionInTest(
	set *FailedSet, t timeline.Terminal, entries map[grid.SegmentIndex]timeline.Terminal,
) position.Set {
	l, near, far := x.timeline, t.GetNearSegment(), t.GetFarSegment()
	mayHaveMovedUnderOrder := t.IsUnsettled && !l.IsBefore(set.moment, timeline.NewLogInstant(t.OrderedAt))
	switch {
	case slices.Contains(set.joinedByHand, near) && slices.Contains(set.Segments, far) && !slices.Contains(set.Certain, far):
		// Admission has kept no move there apart from the test, so only time bounds order them. Those change with each
		// heartbeat, and so narrow no logged extent.
		return position.Unknown
	case l.IsSource(far):
		return position.Open
	case l.WasLiveAt(l.GetSegment(far), set.moment):
		if t.WasClosedByHand() {
			set.liveBeyondHandCloses = append(set.liveBeyondHandCloses, far)
		}
		return position.Open
	case slices.Contains(set.Certain, far) && slices.Contains(set.Certain, near):
		if t.Device.Remote && position.GetAt(l, t.Switch, set.moment) == position.Open {
			return position.Open // It has reported an open by hand after the extent was logged.
		}
		return position.Closed
	case !slices.Contains(set.Segments, far) && slices.Contains(set.Segments, near) && !t.WasClosedByHand() &&
		!mayHaveMovedUnderOrder:
		return position.Open
	}
	positions := position.GetAt(l, t.Switch, set.moment)
	if positions == position.Unknown && set.CabinetTime != 0 && set.Switch != grid.None && len(t.Events) > 0 {
		positions = position.GetAt(l, t.Switch, x.dateAt(set, t, entries))
	}
	switch {
	case positions == position.Closed && !t.Device.Remote && t.Sighting == nil && x.mayBeOpenUnmarked(t):
		return position.Unknown
	case positions != position.Unknown:
	case x.wasClosedUntilLaterOpen(set, t.Switch) || x.wasClosedAcrossCabinets(t.Switch, set.moment):
		return position.Closed
	case !t.IsSilent && !l.IsCompleteBeyond(t.Switch, timeline.NewLogInstant(set.SettledAt)):
		set.Awaited = append(set.Awaited, t.Index)
	}
	return positions
}

// dateAt returns the moment of the test with bounds on the clock of t. entries holds the terminal through which the
// test may have entered each segment after the first.
func (x *Sets) dateAt(
	set *FailedSet,
	t timeline.Terminal,
	entries map[grid.SegmentIndex]timeline.Terminal,
) timeline.Moment {
	if t.GetNearSegment() == set.Segments[0] {
		return x.timeline.Relate(set.moment, x.timeline.GetTerminal(set.Switch, set.Segments[0]), t)
	}
	entry := entries[t.GetNearSegment()]
	return x.timeline.Relate(x.dateAt(set, entry.GetOpposite(), entries), entry, t)
}

// wasClosedUntilLaterOpen reports that s was closed from before the test of set until an open that was released after it.
func (x *Sets) wasClosedUntilLaterOpen(set *FailedSet, s *timeline.Switch) bool {
	closeIndex := -1
	for index, event := range s.Events {
		switch {
		case event.Closed && (closeIndex < 0 || s.StartsRun(index)):
			closeIndex = index
		case event.Closed:
		case closeIndex >= 0 && !s.StartsRun(index) && event.Cause == switchio.CauseCommand &&
			slices.Contains(set.LaterEpochs, event.Epoch):
			return x.timeline.IsBefore(x.timeline.DateEvent(s, closeIndex), set.moment)
		default:
			closeIndex = -1
		}
	}
	return false
}

// wasClosedAcrossCabinets reports that an earlier cabinet showed s closed before moment, and that the present one still
// showed it closed, with no move, after moment. An open in between would need a close by hand that nothing has
// reported.
func (x *Sets) wasClosedAcrossCabinets(s *timeline.Switch, moment timeline.Moment) bool {
	moved := slices.IndexFunc(s.Events, func(event switchio.Event) bool {
		return !event.Closed || event.Cause != switchio.CauseNone
	})
	if s.ClosedSince == 0 || len(s.Events) == 0 || moved == 0 {
		return false
	}
	l, closedUntil := x.timeline, x.timeline.DateRecordEnd(s)
	if moved > 0 {
		if s.StartsRun(moved) {
			moved--
		}
		closedUntil = l.DateEvent(s, moved)
	}
	return l.IsBefore(timeline.NewLogInstant(s.ClosedSince), moment) && l.IsBefore(moment, closedUntil)
}

// IsExtentFinal reports that no late report of a switch that was closed by hand can add a segment to set.Possible.
func (x *Sets) IsExtentFinal(set *FailedSet) bool {
	return !set.IsUnanswered && !slices.ContainsFunc(set.Possible, func(member grid.SegmentIndex) bool {
		return slices.ContainsFunc(x.timeline.GetSegment(member).Terminals, func(t timeline.Terminal) bool {
			return t.Index != set.Switch && set.positions[t.Index] == position.Open && t.WasClosedByHand() &&
				!x.timeline.IsCompleteBeyond(t.Switch, set.moment)
		})
	})
}

// mayBeOpenUnmarked reports that the switch of t, which has no controller, lies in a zone between a segment that is
// dead and one that has had supply since. One of the switches between those two is open, whatever their records show.
func (x *Sets) mayBeOpenUnmarked(t timeline.Terminal) bool {
	l := x.timeline
	listSensors := func(start grid.SegmentIndex) []*timeline.Segment {
		joined, _ := l.Walk(start, func(other timeline.Terminal) bool {
			return other.Switch != t.Switch && !other.Device.Remote && other.IsKnownClosed()
		})
		return slices.DeleteFunc(joined, func(s *timeline.Segment) bool { return s.Phase == timeline.Unmeasured })
	}
	return !l.Settings.Laterals.ContainsSwitch(t.Device) &&
		slices.ContainsFunc(listSensors(t.GetFarSegment()), func(far *timeline.Segment) bool {
			return timeline.IsDeadPhase(far.Phase) &&
				slices.ContainsFunc(listSensors(t.GetNearSegment()), func(near *timeline.Segment) bool {
					return near.Phase&^1 >= near.FirstPhase &&
						l.IsBeforeBy(l.DatePhase(far, far.Phase), l.DatePhase(near, near.Phase|1), 2*l.Window)
				})
		})
}
