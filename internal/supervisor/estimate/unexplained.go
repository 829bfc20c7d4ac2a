package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// Fault current that left a switch live was cleared further out. If several switches that cannot report may have done that,
// no position is proved: one missed indicator would make the wrong fuse count as open. They are only listed for the operators.

// livePassage is fault current into the segment of entry, between two moments.
type livePassage struct {
	entry            terminal
	earliest, latest eventorder.Stamp
}

// PossibleTrip is a switch that may have cleared fault current. If it did, the fault lies in Zone.
type PossibleTrip struct {
	Switch grid.SwitchIndex
	Zone   []grid.SegmentIndex
	// IsMarkedOpen means that its open mark may have followed the current, so that no inspection is due. Zone then omits the repaired segments.
	IsMarkedOpen bool
}

// ListPossibleTrips returns the switches that cannot report, and may have cleared fault current that passed sw and that no known
// trip explains. It skips each passage of the last reportTime, and then sets isIncomplete.
func (e *Estimate) ListPossibleTrips(sw grid.SwitchIndex, reportTime time.Duration) (candidates []PossibleTrip, isIncomplete bool) {
	s := e.getSwitch(sw)
	for index := 1; index < len(s.Events); index++ {
		for _, entry := range []terminal{{s, grid.From}, {s, grid.To}} {
			switch sensedAt := s.Events[index].Time; {
			case !e.hasOutlastedPassage(entry, index) && !e.isPassageAtPersonOpen(entry, index):
			case s.HasAge && s.CompleteUntil+s.Age-sensedAt < reportTime:
				isIncomplete = true
			default:
				candidates = append(candidates, e.listTripCandidates(livePassage{entry, e.getEarliestCause(s, sensedAt), e.getLatestCause(s, sensedAt)}, reportTime)...)
			}
		}
	}
	return candidates, isIncomplete
}

// hasOutlastedPassage is isLivePassage for a switch that may have lost its supply since, for another cause.
func (e *Estimate) hasOutlastedPassage(t terminal, index int) bool {
	return e.isLivePassageUntil(t, index, t.Events[index].Time+2*e.settings.SenseTime)
}

// isPassageAtPersonOpen reports that event index is fault current into the segment of t, sensed together with the start of
// its present outage, and that a person's open began that outage. The current may then have been cleared further out.
func (e *Estimate) isPassageAtPersonOpen(t terminal, index int) bool {
	event := &t.Events[index]
	if event.Passage == switchio.NoPassage || !event.HasSag || !t.isEntry(event) || t.HasBadIndicator || !isDeadPhase(t.getLastPhase()) {
		return false
	}
	lost, segment := t.findPhaseStart(t.getLastPhase()), t.device.Segments[t.side]
	if lost < 0 || (t.Events[lost].Time-event.Time).Abs() > 2*e.settings.SenseTime || e.ListOrigins([]grid.SegmentIndex{segment})[0] != OriginPerson {
		return false
	}
	return !slices.ContainsFunc(e.listPresentLosses(e.getMatchedSegment(segment)), func(l *loss) bool {
		trip, _ := e.collectTrip(l)
		return containsBorder(trip, func(b border) bool { return b.hasTripped })
	})
}

// isBehindPossibleTrip reports that nothing measures segment behind a switch that may have tripped, and through which its next supply need not pass.
func (e *Estimate) isBehindPossibleTrip(s *segmentState, isOnPath func(*switchState) bool) bool {
	if s.hasSensor() {
		return false
	}
	island, isSupplied := e.walk(s.index, func(t terminal) bool { return (t.IsSilent || t.MayBeSilent) && !t.MayHaveTripped && t.isKnownClosed() })
	return !isSupplied && !slices.ContainsFunc(island, (*segmentState).hasSensor) && slices.ContainsFunc(island, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool { return t.MayHaveTripped && !t.isSupplySideOfTrip() && !isOnPath(t.switchState) })
	})
}

// isSupplySideOfTrip reports that the TripZone of the switch lies only on the side opposite to t.
func (t terminal) isSupplySideOfTrip() bool {
	return slices.Contains(t.TripZone, t.getFarSegment()) && !slices.Contains(t.TripZone, t.device.Segments[t.side])
}

// isCutFromPossibleTrip reports that s has no sensor, that a fault in it may have tripped a switch, and that its next supply need not pass that switch.
// The logged zone decides that, not the present positions: a closed mark may precede its close, and an open mark may have been compacted.
func (e *Estimate) isCutFromPossibleTrip(s *segmentState, isOnPath func(*switchState) bool) bool {
	return !s.hasSensor() && slices.ContainsFunc(e.records.GetSegmentRecord(s.index).PossibleTrips, func(sw grid.SwitchIndex) bool {
		tripper := e.getSwitch(sw)
		if !isOnPath(tripper) {
			return true
		}
		joined, _ := e.walk(s.index, func(t terminal) bool {
			return t.isKnownClosed() && slices.Contains(tripper.TripZone, t.getFarSegment())
		})
		return !containsSegment(joined, tripper.device.Segments[grid.From]) && !containsSegment(joined, tripper.device.Segments[grid.To])
	})
}

// listTripCandidates searches up to the next indicators that flagged nothing or, if that yields neither a candidate nor a fuse since marked open, beyond them.
func (e *Estimate) listTripCandidates(p livePassage, reportTime time.Duration) (candidates []PossibleTrip) {
	for _, trustsIndicators := range []bool{true, false} {
		region, _ := e.findIsland(p.entry.device.Segments[p.entry.side], func(t terminal) bool {
			return t.index != p.entry.index && (t.mayBeClosed() || e.mayBeMarkedOpenAfter(t, p)) &&
				(!trustsIndicators || t.HasBadIndicator || !e.isCompleteBeyond(t.switchState, p.latest))
		})
		for position, member := range region {
			for _, t := range member.terminals {
				switch {
				case t.index == p.entry.index || containsSegment(region[:position], t.getFarSegment()):
				case e.hasTrippedAfter(t, p):
				case e.explainsPassage(t, p):
					return e.selectCuttingFuses(candidates, member, p)
				case e.isFuseMarkedOpen(t, p):
					candidates = append(candidates, PossibleTrip{t.index, e.listMarkedZone(t, p), true})
				case e.mayHaveCleared(t, p, reportTime):
					candidates = append(candidates, PossibleTrip{Switch: t.index, Zone: e.listTripZone(t, p)})
				}
			}
		}
		if len(candidates) > 0 {
			break
		}
	}
	return candidates
}

// selectCuttingFuses returns the fuses among candidates that may have cut off unmeasured segments together with traversed, which
// lost voltage at p. The current passed on through a switch of traversed, whose events locate the fault, so the results have no Zone.
func (e *Estimate) selectCuttingFuses(candidates []PossibleTrip, traversed *segmentState, p livePassage) (fuses []PossibleTrip) {
	if !isDeadPhase(traversed.phase) || e.isBefore(p.latest, e.getPhaseStart(traversed, traversed.phase)) {
		return nil
	}
	for _, candidate := range candidates {
		if s := e.getSwitch(candidate.Switch); !s.device.Remote && s.isKnownClosed() &&
			slices.Contains(candidate.Zone, traversed.index) && countMatches(candidate.Zone, e.IsMeasured) < len(candidate.Zone) {
			fuses = append(fuses, PossibleTrip{Switch: candidate.Switch})
		}
	}
	return fuses
}

// isFuseMarkedOpen reports a fuse whose open mark may have followed p.
func (e *Estimate) isFuseMarkedOpen(t terminal, p livePassage) bool {
	return t.device.IsProtective() && e.mayBeMarkedOpenAfter(t, p)
}

// mayBeMarkedOpenAfter reports a switch with no controller whose open mark may have followed p. A release ends the hold, but not the mark.
func (e *Estimate) mayBeMarkedOpenAfter(t terminal, p livePassage) bool {
	return !t.device.Remote && t.Sighting != nil && (t.IsHeld || !t.Sighting.IsClosed && !t.Sighting.HasTripped) && !e.isBefore(getLogStamp(t.Sighting.LogTime), p.earliest)
}

// listMarkedZone returns the dead segments behind the open fuse of t that may hold the fault of p, and that have not been repaired since.
func (e *Estimate) listMarkedZone(t terminal, p livePassage) []grid.SegmentIndex {
	zone := e.listTripZone(t, p)
	if slices.ContainsFunc(zone, func(segment grid.SegmentIndex) bool {
		s := e.getSegment(segment)
		return isDeadPhase(s.phase) && s.phase > s.firstPhase && e.isBefore(e.getPhaseStart(s, s.phase-1), p.earliest) && e.isBeforeBy(p.latest, e.getPhaseStart(s, s.phase), e.getOverlapTime())
	}) {
		return nil // Its supply outlasted the current.
	}
	return slices.DeleteFunc(zone, func(segment grid.SegmentIndex) bool {
		return !e.IsDead(segment) || e.wasDeadBefore(e.getSegment(segment), p.earliest) || e.isRepairedAfter(segment, p) || e.isJudgedByReports(segment, p)
	})
}

// isJudgedByReports reports that a final finding clears a loss of segment that may coincide with p, and that its
// controllers have reported in full that fault current left it then, or never entered it.
func (e *Estimate) isJudgedByReports(segment grid.SegmentIndex, p livePassage) bool {
	s := e.getMatchedSegment(segment)
	f := e.findStandingFinding(s)
	if f == nil || f.Verdict != Clear || f.CanRise || len(s.losses) == 0 {
		return false
	}
	latest := s.losses[len(s.losses)-1]
	return e.isCovered(latest) && !e.isBefore(e.getLossStamp(latest), p.earliest) && !e.isBefore(p.latest, e.getLossStamp(latest)) &&
		(slices.ContainsFunc(latest.borders, func(b border) bool { return b.isFinal && e.hasFinalExit(&b) }) ||
			!slices.ContainsFunc(latest.borders, func(b border) bool { return !b.isFinal || !b.hasNoPassage() }))
}

func (e *Estimate) isRepairedAfter(segment grid.SegmentIndex, p livePassage) bool {
	repairedAt := e.records.GetSegmentRecord(segment).RepairedAt
	return repairedAt != 0 && e.isBefore(p.latest, getLogStamp(repairedAt))
}

// listTripZone returns the segments behind t whose nearest protection it may have been at p.
func (e *Estimate) listTripZone(t terminal, p livePassage) []grid.SegmentIndex {
	zone, _ := e.walk(t.getFarSegment(), func(other terminal) bool {
		return !other.device.IsProtective() && (other.mayBeClosed() || e.getPositionAt(other.switchState, p.earliest, true) != Open) &&
			!e.hasStayedLiveThrough(other.getFarSegment(), p)
	})
	return listIndexes(zone)
}

// hasStayedLiveThrough reports that the records of segment end in a supply that began before p, and outlasted it.
func (e *Estimate) hasStayedLiveThrough(segment grid.SegmentIndex, p livePassage) bool {
	if e.isSource(segment) {
		return true
	}
	s := e.getSegment(segment)
	return isLivePhase(s.phase) && e.isBefore(e.getPhaseStart(s, s.phase), p.earliest) && e.isKnownBeyond(s, p.latest)
}

// hasTrippedAfter reports an inferred trip of the switch of t that cannot have cleared p, since a supply behind it began before p and outlasted it.
func (e *Estimate) hasTrippedAfter(t terminal, p livePassage) bool {
	if t.Sighting == nil || !t.Sighting.HasTripped {
		return false
	}
	cutOff, isSupplied := e.walk(t.getFarSegment(), func(other terminal) bool { return other.IsSilent && other.isKnownClosed() && other.Sighting == nil })
	return !isSupplied && slices.ContainsFunc(cutOff, func(s *segmentState) bool {
		return isDeadPhase(s.phase) && s.firstPhase < s.phase && e.isBefore(e.getPhaseStart(s, s.phase-1), p.earliest) &&
			e.isBeforeBy(p.latest, e.getPhaseStart(s, s.phase), inferenceMargin)
	})
}

// explainsPassage reports that the switch of t passed the current on, or is known to have tripped on it.
func (e *Estimate) explainsPassage(t terminal, p livePassage) bool {
	if t.Sighting != nil && t.Sighting.HasTripped && !e.isBefore(getLogStamp(t.Sighting.LogTime), p.earliest) {
		return true
	}
	for index := 1; index < len(t.Events); index++ {
		event := &t.Events[index]
		hasTripped := !event.Closed && t.Events[index-1].Closed && event.Cause == switchio.CauseProtection
		if (hasTripped || event.Passage != switchio.NoPassage && event.HasSag && !t.isEntry(event)) &&
			!e.isBefore(e.getLatestCause(t.switchState, event.Time), p.earliest) && !e.isBefore(p.latest, e.getEarliestCause(t.switchState, event.Time)) {
			return true
		}
	}
	return false
}

// mayHaveCleared reports whether the switch of t may have tripped unreported. A fuse that counts as open may have been
// replaced. A person's report of its position counts only from reportTime after the passage, when the alarm had been raised.
func (e *Estimate) mayHaveCleared(t terminal, p livePassage, reportTime time.Duration) bool {
	if !t.device.IsProtective() || t.device.Remote && !t.mayBeClosed() || e.isCompleteBeyond(t.switchState, p.latest) ||
		t.Sighting != nil && e.isBeforeBy(p.latest, getLogStamp(t.Sighting.LogTime), reportTime) && !e.isBetweenMarks(t, p) {
		return false
	}
	cutOff, isSupplied := e.walk(t.getFarSegment(), func(other terminal) bool { return other.index != t.index && other.mayBeClosed() })
	if isSupplied && !t.device.Remote && t.isKnownClosed() {
		// The positions form a loop, so another of its switches with no controller may be open and await its mark.
		return !e.isSource(t.getFarSegment()) && !e.IsMeasured(t.getFarSegment())
	}
	return !isSupplied && !e.containsLiveBeyond(cutOff, p.latest)
}

// isBetweenMarks reports that p may have followed the sighting as open which a closed mark of t has replaced. The close itself may then have caused p.
func (e *Estimate) isBetweenMarks(t terminal, p livePassage) bool {
	return t.Sighting.IsClosed && t.Sighting.LastOpenAt != 0 && !e.isBefore(p.latest, getLogStamp(t.Sighting.LastOpenAt))
}

// containsLiveBeyond reports that the records of one of segments end live, after a moment.
func (e *Estimate) containsLiveBeyond(segments []*segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(segments, func(s *segmentState) bool { return isLivePhase(s.phase) && e.isKnownBeyond(s, moment) })
}
