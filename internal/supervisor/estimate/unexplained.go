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
	// IsMarkedOpen means that its open mark may have followed the current.
	IsMarkedOpen bool
}

// ListPossibleTrips returns the switches that cannot report, and may have cleared fault current that passed sw and that no known
// trip explains. It skips each passage of the last reportTime, and then sets isIncomplete.
func (e *Estimate) ListPossibleTrips(sw grid.SwitchIndex, reportTime time.Duration) (candidates []PossibleTrip, isIncomplete bool) {
	s := e.getSwitch(sw)
	for index := 1; index < len(s.Events); index++ {
		for _, entry := range []terminal{{s, grid.From}, {s, grid.To}} {
			switch sensedAt := s.Events[index].Time; {
			case !e.hasOutlastedPassage(entry, index):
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

// isBehindPossibleTrip reports that nothing measures segment behind a switch that may have tripped, and through which its next supply need not pass.
func (e *Estimate) isBehindPossibleTrip(s *segmentState, isOnPath func(*switchState) bool) bool {
	if s.hasSensor() {
		return false
	}
	island, isSupplied := e.walk(s.index, func(t terminal) bool { return t.IsSilent && !t.MayHaveTripped && t.isKnownClosed() })
	return !isSupplied && !slices.ContainsFunc(island, (*segmentState).hasSensor) && slices.ContainsFunc(island, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool { return t.MayHaveTripped && !isOnPath(t.switchState) })
	})
}

// listTripCandidates searches up to the next indicators that flagged nothing or, if that yields neither a candidate nor a fuse since marked open, beyond them.
func (e *Estimate) listTripCandidates(p livePassage, reportTime time.Duration) (candidates []PossibleTrip) {
	hasOpenMark := false
	for _, trustsIndicators := range []bool{true, false} {
		region, _ := e.findIsland(p.entry.device.Segments[p.entry.side], func(t terminal) bool {
			return t.index != p.entry.index && t.mayBeClosed() && (!trustsIndicators || t.HasBadIndicator || !e.isCompleteBeyond(t.switchState, p.latest))
		})
		for position, member := range region {
			for _, t := range member.terminals {
				switch {
				case t.index == p.entry.index || containsSegment(region[:position], t.getFarSegment()):
				case e.explainsPassage(t, p):
					return nil
				case e.mayHaveCleared(t, p, reportTime):
					candidates = append(candidates, PossibleTrip{t.index, e.listTripZone(t, p), e.isFuseMarkedOpen(t, p)})
				case e.isFuseMarkedOpen(t, p):
					hasOpenMark = true
				}
			}
		}
		if len(candidates) > 0 || hasOpenMark {
			break
		}
	}
	return candidates
}

// isFuseMarkedOpen reports a fuse whose open mark may have followed p.
func (e *Estimate) isFuseMarkedOpen(t terminal, p livePassage) bool {
	return !t.device.Remote && t.device.IsProtective() && t.IsHeld && t.Sighting != nil && !e.isBefore(getLogStamp(t.Sighting.LogTime), p.earliest)
}

// listTripZone returns the segments behind t whose nearest protection it may have been at p.
func (e *Estimate) listTripZone(t terminal, p livePassage) []grid.SegmentIndex {
	zone, _ := e.walk(t.getFarSegment(), func(other terminal) bool {
		return !other.device.IsProtective() && (other.mayBeClosed() || e.getPositionAt(other.switchState, p.earliest, true) != Open)
	})
	return listIndexes(zone)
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
		t.Sighting != nil && e.isBeforeBy(p.latest, getLogStamp(t.Sighting.LogTime), reportTime) {
		return false
	}
	cutOff, isSupplied := e.walk(t.getFarSegment(), func(other terminal) bool { return other.index != t.index && other.mayBeClosed() })
	return !isSupplied && !e.containsLiveBeyond(cutOff, p.latest)
}

// containsLiveBeyond reports that the records of one of segments end live, after a moment.
func (e *Estimate) containsLiveBeyond(segments []*segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(segments, func(s *segmentState) bool { return isLivePhase(s.phase) && e.isKnownBeyond(s, moment) })
}
