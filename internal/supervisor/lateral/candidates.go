package lateral

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/switchio"
)

// listOtherTerminals returns one terminal of each switch of zone, apart from the entry of c.
func listOtherTerminals(
	c current, zone []*timeline.Segment, listTerminals func(*timeline.Segment) []timeline.Terminal,
) (terminals []timeline.Terminal) {
	isListed := map[grid.SwitchIndex]bool{c.entry.Index: true}
	for _, member := range zone {
		for _, t := range listTerminals(member) {
			if !isListed[t.Index] {
				isListed[t.Index], terminals = true, append(terminals, t)
			}
		}
	}
	return terminals
}

func getTerminals(s *timeline.Segment) []timeline.Terminal { return s.Terminals }

// countExplanations counts the exits and the trips at c around the zone that conducts bounds. The current of a trip on
// the supply side can leave through several switches, so the exits that came with a loss count at one switch only,
// and not again if a switch inside the zone has tripped on them.
// With isOutlasted, the entry of c had no loss, and so an exit that may belong to another of its trips does not count.
func (x Examiner) countExplanations(c current, conducts func(timeline.Terminal) bool, isOutlasted bool) (count int) {
	l, maxSharedCount, innerTripCount := x.timeline, 0, 0
	zone, _ := l.Walk(c.entry.GetNearSegment(), conducts)
	for _, t := range listOtherTerminals(c, zone, getTerminals) {
		if t.Sighting != nil && t.Sighting.HasTripped &&
			!l.IsBefore(timeline.NewLogInstant(t.Sighting.LogTime), c.moment) && !x.hasSupplyOutlasted(t, c) ||
			x.startsWithTrip(t, c) {
			count++
			continue
		}
		tripCount, exitCount, sharedCount := 0, 0, 0
		for index := 1; index < len(t.Events); index++ {
			if !t.IsTrip(index) && !t.IsPassage(index) || l.AreApart(l.DateEvent(t.Switch, index), c.moment, 0) {
				continue
			}
			if t.IsTrip(index) {
				tripCount++
			}
			if x.isExit(t, index) && (!isOutlasted || !x.mayPairWithOtherEntry(t, index, c)) {
				if exitCount++; x.isLastBeforeLoss(t, index) {
					sharedCount++
				}
			}
		}
		if timeline.ContainsSegment(zone, t.GetFarSegment()) {
			innerTripCount += tripCount
		}
		sharedCount = min(sharedCount, max(exitCount-tripCount, 0))
		count, maxSharedCount = count+max(tripCount, exitCount)-sharedCount, max(maxSharedCount, sharedCount)
	}
	return count + max(0, maxSharedCount-innerTripCount)
}

// startsWithTrip reports that the record of t begins after a trip of its switch which may have cleared c.
func (x Examiner) startsWithTrip(t timeline.Terminal, c current) bool {
	l := x.timeline
	if !x.mayHaveRestartedSince(t, c) || t.Events[0].Closed || t.Events[0].Cause != switchio.CauseProtection ||
		t.ClosedUntil == 0 || l.IsBefore(timeline.NewLogInstant(t.ClosedUntil), c.moment) || l.IsSource(t.GetFarSegment()) {
		return false
	}
	phase := t.GetOpposite().GetPhase(0)
	return timeline.IsDeadPhase(phase) && !l.AreApart(l.DatePhase(l.GetSegment(t.GetFarSegment()), phase), c.moment, 0)
}

// mayPairWithOtherEntry reports that the exit of t at index came with a loss of voltage, and may belong to a passage
// that came with one at the entry of c, and is no part of c.
func (x Examiner) mayPairWithOtherEntry(t timeline.Terminal, index int, c current) bool {
	l, entry := x.timeline, c.entry
	if !x.isLastBeforeLoss(t, index) {
		return false
	}
	for other := 1; other < len(entry.Events); other++ {
		if entry.IsPassage(other) && x.isLastBeforeLoss(entry, other) {
			moment := l.DateEvent(entry.Switch, other)
			if l.AreApart(moment, c.moment, 0) && !l.AreApart(moment, l.DateEvent(t.Switch, index), 0) {
				return true
			}
		}
	}
	return false
}

// isLastBeforeLoss reports that the passage at index came with a loss of voltage at t, and that no other lies between.
func (x Examiner) isLastBeforeLoss(t timeline.Terminal, index int) bool {
	for later := index; later < len(t.Events) && t.Events[later].Time-t.Events[index].Time <= x.timeline.Window; later++ {
		if later > index && t.IsPassage(later) {
			return false
		}
		if switchio.IsLoss(t.Events, later, int(t.Side)) {
			return true
		}
	}
	return false
}

// hasSupplyOutlasted reports that a supply behind the switch of t began before c, and ended only after it.
func (x Examiner) hasSupplyOutlasted(t timeline.Terminal, c current) bool {
	l := x.timeline
	cutOff, hasSource := l.Walk(t.GetFarSegment(), func(other timeline.Terminal) bool {
		return other.IsSilent && other.IsKnownClosed() && other.Sighting == nil
	})
	return !hasSource && slices.ContainsFunc(cutOff, func(s *timeline.Segment) bool {
		return timeline.IsDeadPhase(s.Phase) && s.FirstPhase < s.Phase &&
			l.IsBefore(l.DatePhase(s, s.Phase-1), c.moment) &&
			l.IsBeforeBy(c.moment, l.DatePhase(s, s.Phase), timeline.OverlapMargin)
	})
}

// mayBeMarkedAfter reports a switch with no controller whose mark may have followed c.
func (x Examiner) mayBeMarkedAfter(t timeline.Terminal, c current) bool {
	return !t.Device.Remote && t.Sighting != nil &&
		!x.timeline.IsBefore(timeline.NewLogInstant(t.Sighting.LogTime), c.moment)
}

// isLoopContradicted reports that a mark or an order of the switch of t closes a loop, and that a controller beyond it
// lost voltage at c while the entry of c kept it. Either the switch was still open, or one between the two has cleared
// c. The exits and trips beyond it may come from the other supply.
func (x Examiner) isLoopContradicted(t timeline.Terminal, c current) bool {
	if t.Device.Remote || t.Sighting == nil && !t.IsUnsettled || !x.hasStayedLiveThrough(c.entry.GetNearSegment(), c) {
		return false
	}
	_, hasOtherSupply := x.timeline.Walk(t.GetFarSegment(), func(other timeline.Terminal) bool {
		return other.Switch != t.Switch && position.MayBeClosedAt(x.timeline, other.Switch, c.moment)
	})
	return hasOtherSupply &&
		x.countSensedLosses(Candidate{Switch: t.Index, Segments: []grid.SegmentIndex{t.GetFarSegment()}}, c) > 0
}

// listCandidates returns the switches in the zone that conducts bounds which may have cleared c.
func (x Examiner) listCandidates(c current, conducts func(timeline.Terminal) bool) (candidates []Candidate) {
	l := x.timeline
	for _, t := range listOtherTerminals(c, l.WalkWithLaterals(c.entry.GetNearSegment(), conducts), l.ListAllTerminals) {
		if !x.mayHaveCleared(t, c) {
			continue
		}
		protected := l.WalkWithLaterals(t.GetFarSegment(), func(other timeline.Terminal) bool {
			return !other.Device.IsProtective() && !x.hasIndicated(other, c) &&
				!x.hasStayedLiveThrough(other.GetFarSegment(), c) &&
				(other.MayBeClosed() || position.MayBeClosedAt(l, other.Switch, c.moment))
		})
		candidates = append(candidates, Candidate{
			Switch: t.Index, IsMarked: x.mayBeMarkedAfter(t, c), Segments: timeline.ListIndexes(protected),
		})
	}
	return candidates
}

// ListUnindicatedCandidates returns the switches that may have cleared fault current which entered at breaker between
// two log times, and which passed no indicator.
func (x Examiner) ListUnindicatedCandidates(breaker timeline.Terminal, after, before time.Duration) []Candidate {
	c := current{breaker, timeline.NewLogMoment(after, before)}
	return x.listCandidates(c, func(t timeline.Terminal) bool {
		return t.Switch != breaker.Switch && !t.HasUsableIndicator() && (t.MayBeClosed() || x.mayBeMarkedAfter(t, c))
	})
}

// mayHaveCleared reports whether the switch of t may have tripped at c unreported.
// A fuse that is recorded open may have been replaced.
func (x Examiner) mayHaveCleared(t timeline.Terminal, c current) bool {
	l := x.timeline
	switch {
	case !t.Device.IsProtective() || t.Device.Remote && !t.MayBeClosed() || l.IsCompleteBeyond(t.Switch, c.moment):
		return false
	case l.Settings.Laterals.ContainsSwitch(t.Device):
		return true
	}
	cutOff, hasSource := l.Walk(t.GetFarSegment(), func(other timeline.Terminal) bool {
		return other.Switch != t.Switch && other.MayBeClosed()
	})
	if hasSource && !t.Device.Remote && (t.IsKnownClosed() || x.mayBeMarkedAfter(t, c)) {
		return !x.hasStayedLiveThrough(t.GetFarSegment(), c) // The positions form a loop, or have changed since c.
	}
	return !hasSource &&
		!slices.ContainsFunc(cutOff, func(s *timeline.Segment) bool { return x.hasStayedLiveThrough(s.Index, c) })
}

// mayHaveCrossedZone reports an undirected flag at c, around the zone that conducts bounds, that has a source on each
// side. The current may then have left the zone, or never have entered it.
func (x Examiner) mayHaveCrossedZone(c current, conducts func(timeline.Terminal) bool) bool {
	l := x.timeline
	zone, _ := l.Walk(c.entry.GetNearSegment(), conducts)
	return slices.ContainsFunc(append(listOtherTerminals(c, zone, getTerminals), c.entry), func(t timeline.Terminal) bool {
		for index := 1; index < len(t.Events); index++ {
			if t.IsPassage(index) && !l.AreApart(l.DateEvent(t.Switch, index), c.moment, 0) &&
				x.isEntry(t, index) && x.isEntry(t.GetOpposite(), index) {
				return true
			}
		}
		return false
	})
}

// markBlownCandidate sets HasBlown for a fuse that is the only candidate, unless mayHaveCrossed, or the only one behind
// which a controller lost voltage at c more often than the entry of c did. A trip above the entry causes a loss behind
// every candidate.
func (x Examiner) markBlownCandidate(candidates []Candidate, c current, mayHaveCrossed bool) {
	var only *Candidate
	sharedCount := x.countLosses(x.timeline.GetSegment(c.entry.GetNearSegment()), c)
	for index := range candidates {
		if len(candidates) == 1 && !mayHaveCrossed || x.countSensedLosses(candidates[index], c) > sharedCount {
			if only != nil {
				return
			}
			only = &candidates[index]
		}
	}
	if only != nil {
		only.HasBlown = !x.timeline.Model.Switches[only.Switch].Remote
	}
}

// countSensedLosses returns the highest result of countLosses among the nearest measured segments behind candidate.
func (x Examiner) countSensedLosses(candidate Candidate, c current) (lossCount int) {
	l := x.timeline
	cutOff, _ := l.Walk(candidate.Segments[0], func(t timeline.Terminal) bool {
		return t.Index != candidate.Switch && t.IsSilent && l.MayHaveJoined(t.Switch)
	})
	for _, s := range cutOff {
		lossCount = max(lossCount, x.countLosses(s, c))
	}
	return lossCount
}

// countLosses returns the number of outages of s that may have begun at c.
func (x Examiner) countLosses(s *timeline.Segment, c current) (lossCount int) {
	for phase := range s.IterateOutages {
		if !x.timeline.AreApart(x.timeline.DatePhase(s, phase), c.moment, 0) {
			lossCount++
		}
	}
	return lossCount
}

// hasStayedLiveThrough reports that the records of segment end in a supply that began before c, and outlasted it.
func (x Examiner) hasStayedLiveThrough(segment grid.SegmentIndex, c current) bool {
	l := x.timeline
	if l.IsSource(segment) {
		return true
	}
	s := l.GetSegment(segment)
	return timeline.IsLivePhase(s.Phase) && l.IsBefore(l.DatePhase(s, s.Phase), c.moment) &&
		l.IsKnownBeyond(s, c.moment)
}
