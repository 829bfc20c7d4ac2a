package origin

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// outage holds the segments that may have lost voltage at one moment, and the switches that joined them.
type outage struct {
	moment  timeline.Moment
	members []*member
	byIndex indexmap.Map[grid.SegmentIndex, *member]
	// hasPossibleLoop is the result of mayHaveLoop.
	hasPossibleLoop bool
}

// member is one segment of an outage.
type member struct {
	*timeline.Segment
	outage *outage
	// phase is the dead phase that began, or 0 if no switch of the segment has reported the loss.
	phase int
	// borders holds the terminals that may have been closed.
	borders []*border
	part    *part
	// next is the member for another phase of the segment in Finder.members, or nil.
	next *member
}

// border is what one terminal tells about the loss of its member.
type border struct {
	timeline.Terminal
	timeline.Loss
	isReported bool
	// hasCutSupply means that the switch opened at the loss, and that its other side kept its voltage.
	hasCutSupply bool
	// wasClosedInOutage means that the record lacks the loss, and shows the switch closed in the outage that it began.
	wasClosedInOutage bool
	// far is the member on the other side, or nil.
	far *member
}

// mayHaveOpenedUnreported reports a switch that has not reported all that came with the loss.
func (b *border) mayHaveOpenedUnreported() bool { return !b.IsFinal }

// mayHaveTrippedUnreported is false if the record of a new cabinet begins with an open by hand.
func (b *border) mayHaveTrippedUnreported() bool {
	return b.Device.IsProtective() && !b.IsFinal &&
		(b.isReported || len(b.Events) != 1 || b.Events[0].Closed || b.Events[0].Cause != switchio.CauseManual)
}

// hasLossWithoutSag reports that the closed switch lost voltage on both sides with no sag.
func (b *border) hasLossWithoutSag() bool { return b.FarPhase != 0 && !b.HasSag && b.OpenIndex == 0 }

// isUnmatched reports that the switch cannot tell whether its other side lost voltage too.
func (b *border) isUnmatched() bool { return b.FarPhase == 0 && b.OpenIndex == 0 && !b.IsFinal }

func containsBorder(members []*member, isMatch func(*border) bool) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return slices.ContainsFunc(m.borders, isMatch) })
}

// containsTerminal includes the switches that were open.
func containsTerminal(members []*member, isMatch func(timeline.Terminal) bool) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return slices.ContainsFunc(m.Terminals, isMatch) })
}

// findMember returns the first member that was collected for the dead phase of segment, or nil.
func (f *Finder) findMember(segment grid.SegmentIndex, phase int) *member {
	m := f.members.Get(segment)
	for m != nil && m.phase != phase {
		m = m.next
	}
	return m
}

// getMember returns the member for the dead phase of s, whose outage it collects if no other member has.
func (f *Finder) getMember(s *timeline.Segment, phase int) *member {
	if m := f.findMember(s.Index, phase); m != nil {
		return m
	}
	o := &outage{moment: f.dateLoss(s, phase)}
	f.addMember(o, s, phase)
	for next := 0; next < len(o.members); next++ {
		m := o.members[next]
		m.borders = make([]*border, 0, len(m.Terminals))
		for _, t := range m.Terminals {
			if b := f.readBorder(m, t); b != nil && f.followBorder(o, b) {
				m.borders = append(m.borders, b)
			}
		}
	}
	o.hasPossibleLoop = o.mayHaveLoop()
	return o.members[0]
}

// dateLoss returns when a dead phase of s began. If no switch has that event, the log may still bound it.
func (f *Finder) dateLoss(s *timeline.Segment, phase int) timeline.Moment {
	moment := f.DatePhase(s, phase)
	if loggedAt := f.getUnexplainedTime(s.Index); loggedAt != 0 && phase == s.Phase && !hasLossEvent(s, phase) {
		return moment.Intersect(timeline.NewMomentBetween(timeline.Moment{}, timeline.NewLogInstant(loggedAt)))
	}
	return moment
}

// hasLossEvent reports that a switch of s has the event with which phase began.
func hasLossEvent(s *timeline.Segment, phase int) bool {
	return slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool { return t.FindPhaseStart(phase) >= 0 })
}

// addMember lets o stand for the loss of s, unless only that loss has an event. The moment of o may then span several
// losses, and the trip of one would explain the others.
func (f *Finder) addMember(o *outage, s *timeline.Segment, phase int) *member {
	m := &member{Segment: s, outage: o, phase: phase}
	o.members = append(o.members, m)
	o.byIndex.Set(s.Index, m)
	if first := o.members[0]; phase != 0 && f.findMember(s.Index, phase) == nil &&
		(hasLossEvent(first.Segment, first.phase) || !hasLossEvent(s, phase)) {
		m.next = f.members.Get(s.Index)
		f.members.Set(s.Index, m)
	}
	return m
}

// readBorder returns the border of m at t, or nil if that switch was open.
func (f *Finder) readBorder(m *member, t timeline.Terminal) *border {
	loss, isReported := f.ReadLoss(t, m.phase)
	var mayBeClosed bool
	switch {
	case isReported:
		mayBeClosed = loss.WasClosed || !loss.IsFinal && t.IsCloseInDoubt()
	case t.Sighting == nil && t.Command == nil && (m.phase == 0 || t.GetLastPhase() < m.phase) &&
		!f.HasJustMoved(t.Switch):
		mayBeClosed = t.IsLastClosed()
	default:
		mayBeClosed = position.MayBeClosedAt(f.Timeline, t.Switch, m.outage.moment) && !isOpenThroughoutRecord(t.Switch)
	}
	if !mayBeClosed {
		return nil
	}
	hasCutSupply := loss.OpenIndex != 0 && loss.FarPhase == 0 && t.Events[loss.Index].Live[t.Side.Opposite()]
	b := &border{Terminal: t, Loss: loss, isReported: isReported, hasCutSupply: hasCutSupply}
	for index := 0; index < len(t.Events) && !isReported && m.phase != 0; index++ {
		b.wasClosedInOutage = b.wasClosedInOutage || t.Events[index].Closed && t.GetPhase(index) == m.phase
	}
	return b
}

// isOpenThroughoutRecord reports a switch that can have been closed only before the start of its record, and whose
// open indicates no fault. The outages on its two sides may be unrelated, so the cause of one does not explain the
// other.
func isOpenThroughoutRecord(s *timeline.Switch) bool {
	return s.Sighting == nil && !s.MayBeClosed() && !s.IsHeld &&
		!slices.ContainsFunc(s.Events, func(event switchio.Event) bool {
			return event.Closed || event.Cause == switchio.CauseGrant || event.Cause == switchio.CauseProtection
		})
}

// followBorder adds the other side of b to o, if it may have lost voltage too. It returns false if that side was dead
// before, so that the switch was open.
func (f *Finder) followBorder(o *outage, b *border) (mayBeClosed bool) {
	if f.IsSource(b.GetFarSegment()) || b.FarPhase == 0 && !b.isUnmatched() {
		return true
	}
	far := f.GetSegment(b.GetFarSegment())
	if b.FarPhase == 0 && !f.MayHaveJoined(b.Switch) {
		return true
	}
	if f.wasOpenBefore(o, b.Switch) {
		return false
	}
	if b.far = o.byIndex.Get(far.Index); b.far != nil {
		return true
	}
	phase := b.FarPhase
	if phase == 0 {
		phase = f.findSimultaneousPhase(o, b.GetOpposite())
	}
	if phase != 0 || !f.IsKnownBeyond(far, o.moment) && !f.precedesOutage(far.Index, o) {
		b.far = f.addMember(o, far, phase)
		return true
	}
	return b.isReported || !f.wasDeadThrough(far, o.moment)
}

// wasOpenBefore reports a switch with no controller and no mark whose load side has kept its first recorded
// supply through an outage of its other side before o. The switch is open, so no later trip beyond it explains o.
func (f *Finder) wasOpenBefore(o *outage, s *timeline.Switch) bool {
	if s.Device.Remote || s.Sighting != nil {
		return false
	}
	from, to := f.GetSegment(s.Device.Segments[grid.From]), f.GetSegment(s.Device.Segments[grid.To])
	if !timeline.IsLivePhase(to.FirstPhase) || to.Phase > to.FirstPhase+1 {
		return false
	}
	for phase := range from.IterateOutages {
		if m := o.byIndex.Get(from.Index); m != nil && m.phase == phase {
			break
		}
		lostAt := f.DatePhase(from, phase)
		if f.WasLiveAt(to, lostAt) && f.IsBeforeBy(lostAt, f.DatePhase(to, to.FirstPhase+1), 2*f.Window) {
			return true
		}
	}
	return false
}

// precedesOutage reports that the outage of segment was logged as unexplained before o began, and may have lasted.
func (f *Finder) precedesOutage(segment grid.SegmentIndex, o *outage) bool {
	loggedAt := f.getUnexplainedTime(segment)
	logged := timeline.NewLogInstant(loggedAt)
	return loggedAt != 0 && f.IsBefore(logged, o.moment) && !f.hasSupplyOnAllSidesAfter(segment, logged)
}

// hasSupplyOnAllSidesAfter reports that segment is unmeasured, and that every measured segment which may be joined to
// it has had supply after moment, as in a reclose. A person's open would have left one of them dead.
func (f *Finder) hasSupplyOnAllSidesAfter(segment grid.SegmentIndex, moment timeline.Moment) bool {
	if !f.HasJoinedSupplyAfter(segment, moment) {
		return false
	}
	joined, _ := f.Walk(segment, func(t timeline.Terminal) bool {
		return t.MayBeClosed() && f.GetSegment(t.GetNearSegment()).Phase == timeline.Unmeasured
	})
	return !slices.ContainsFunc(joined, func(s *timeline.Segment) bool {
		return s.Phase != timeline.Unmeasured && !f.IsBefore(moment, f.DatePhase(s, s.Phase|1))
	})
}

// findSimultaneousPhase returns the latest dead phase of the segment of t that may have begun with o, or 0.
func (f *Finder) findSimultaneousPhase(o *outage, t timeline.Terminal) int {
	s := f.GetSegment(t.GetNearSegment())
	for phase := (s.Phase - 1) | 1; phase >= s.FirstPhase && phase > 0; phase -= 2 {
		if loss, _ := f.ReadLoss(t, phase); loss.FarPhase != 0 && loss.FarPhase == o.byIndex.Get(t.GetFarSegment()).phase {
			return phase // The record begins between the readings of its two sides.
		} else if loss.IsFinal || loss.FarPhase != 0 {
			continue // The switch has shown with which loss that one came.
		}
		// A new cabinet leaves o with no earliest time, so that any outage which has long ended would match.
		if !f.hasEarliestTime(o.moment) && phase < f.FindLastingSupply(s) {
			break
		}
		if !f.AreApart(f.dateLoss(s, phase), o.moment, 0) {
			return phase
		}
	}
	return 0
}

// hasEarliestTime reports a lower bound on moment. The log must suffice, since a new leader may have no status yet.
func (f *Finder) hasEarliestTime(moment timeline.Moment) bool {
	_, isBounded := f.BoundAge(moment)
	return isBounded || f.IsBefore(timeline.NewLogInstant(time.Millisecond), moment)
}

// wasDeadThrough reports that s was dead at moment, and had been since before any loss that could be sensed with it.
func (f *Finder) wasDeadThrough(s *timeline.Segment, moment timeline.Moment) bool {
	for phase := range s.IterateOutages {
		if f.IsBeforeBy(f.DatePhase(s, phase), moment, 2*f.Window) && f.IsBefore(moment, f.DatePhase(s, phase+1)) {
			return true
		}
	}
	return false
}

// listPresentMembers returns the members with which the present outage of segment may have begun: that of its own
// record first, and then those of later losses nearby that its record may lack.
func (f *Finder) listPresentMembers(segment grid.SegmentIndex) []*member {
	s := f.GetSegment(segment)
	// The shared list is in the order of another segment, which matters only between two members.
	if nearby := f.nearbyLosses.Get(segment); nearby != nil {
		if present := f.listMembersOfLosses(s, nearby); len(present) <= 1 {
			return present
		}
	}
	present := f.listMembersOfLosses(s, f.listNearbyLosses(s))
	hasEnded := func(m *member) bool { return f.HasJoinedSupplyAfter(segment, m.outage.moment) }
	if len(present) > 1 && slices.ContainsFunc(present, func(m *member) bool { return !hasEnded(m) }) {
		return slices.DeleteFunc(present, hasEnded)
	}
	return present
}

// listNearbyLosses returns, nearest first, the segments with an unsettled loss that may have reached s unreported.
// Adjacent segments that have reported no present outage have the same ones, so it stores the result for them all.
func (f *Finder) listNearbyLosses(s *timeline.Segment) []*timeline.Segment {
	mayLackLoss := func(near *timeline.Segment) bool { return !timeline.IsDeadPhase(near.Phase) || !near.MayHaveSensor() }
	nearby, _ := f.Walk(s.Index, func(t timeline.Terminal) bool {
		near := f.GetSegment(t.GetNearSegment())
		return (near == s || mayLackLoss(near)) && f.MayHaveJoined(t.Switch)
	})
	losses := []*timeline.Segment{}
	for _, other := range nearby {
		if phase := (other.Phase - 1) | 1; phase >= max(other.FirstPhase, 0) && phase >= f.FindLastingSupply(other) {
			losses = append(losses, other)
		}
	}
	for _, other := range nearby {
		if mayLackLoss(s) && mayLackLoss(other) {
			f.nearbyLosses.Set(other.Index, losses)
		}
	}
	return losses
}

// listMembersOfLosses returns the members of s in its own outage, and in those of nearby.
func (f *Finder) listMembersOfLosses(s *timeline.Segment, nearby []*timeline.Segment) (present []*member) {
	if timeline.IsDeadPhase(s.Phase) {
		present = append(present, f.getMember(s, s.Phase))
	}
	findAdded := func(other *member) *member {
		if m := other.outage.byIndex.Get(s.Index); m != nil && m.phase == 0 && !slices.Contains(present, m) {
			return m
		}
		return nil
	}
	for _, other := range nearby {
		phase := (other.Phase - 1) | 1
		// The test of known only saves time: most of the losses nearby belong to one outage.
		if known := f.findMember(other.Index, phase); other == s || known != nil && findAdded(known) == nil ||
			f.IsKnownBeyond(s, f.DatePhase(other, phase)) {
			continue
		}
		if m := findAdded(f.getMember(other, phase)); m != nil {
			present = append(present, m)
		}
	}
	return present
}

// listSupplyPaths returns each chain of borders, from start outward, through which it may have had supply.
// The last border of a chain is that of the switch that may have cut it.
func (f *Finder) listSupplyPaths(start *member) (paths [][]*border) {
	var reportedPaths [][]*border
	isVisited := map[*member]bool{start: true}
	var extend func(from *member, path []*border, isReported bool)
	extend = func(from *member, path []*border, isReported bool) {
		for _, b := range from.borders {
			extended := append(slices.Clip(path), b)
			switch {
			case isVisited[b.far]:
			case b.far != nil:
				isVisited[b.far] = true
				extend(b.far, extended, isReported && b.FarPhase != 0)
			case b.hasCutSupply && isReported:
				reportedPaths = append(reportedPaths, extended)
			case b.hasCutSupply || b.isUnmatched() || b.FarPhase != 0:
				paths = append(paths, extended)
			}
		}
	}
	extend(start, nil, true)
	// A reported path excludes the others, unless there may be a second supply. Any path may be that one while no
	// reported trip explains a sag.
	endsInTrip := func(path []*border) bool { return path[len(path)-1].HasTripped && path[len(path)-1].hasCutSupply }
	hasSag := slices.ContainsFunc(start.borders, func(b *border) bool { return b.HasSag })
	if len(reportedPaths) > 0 && (!hasSag || slices.ContainsFunc(reportedPaths, endsInTrip)) &&
		!start.outage.hasPossibleLoop {
		paths = slices.DeleteFunc(paths, func(path []*border) bool { return !endsInTrip(path) })
	}
	return append(reportedPaths, paths...)
}

// mayHaveLoop reports whether o may have had a second supply, which only a close by hand can give it.
func (o *outage) mayHaveLoop() bool {
	cutCount := 0
	return containsBorder(o.members, func(b *border) bool {
		if b.hasCutSupply {
			cutCount++
		}
		return cutCount > 1 || b.WasClosedByHand() || !b.Device.Remote && b.Device.NormallyOpen && b.IsKnownClosed()
	})
}
