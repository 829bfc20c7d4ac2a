package estimate

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/eventorder"
	"fenmark.example/fenmark/internal/switchio"
)

// An unmeasured segment has the voltage of the measured ones that closed switches with no controller join to it.
// That assumes no unmarked open, so the caller must reinstate a fault that this ends if such an open is marked later.

// isUnmovedJoint reports a closed switch that cannot trip, and that has no sighting.
func (t terminal) isUnmovedJoint() bool {
	return !t.device.IsProtective() && t.Sighting == nil && t.isLastClosed()
}

// sharesLastingSupply reports that s is unmeasured, and that unmoved joints connect it to measured segments, all of which have had a lasting supply after moment.
func (e *Estimate) sharesLastingSupply(s *segmentState, moment eventorder.Stamp) bool {
	sensors := e.listJoinedSensors(s, terminal.isUnmovedJoint)
	return len(sensors) > 0 && !slices.ContainsFunc(sensors, func(sensor *segmentState) bool {
		return sensor.provedPhase < sensor.firstPhase || !e.isBeforeBy(moment, e.getPhaseStart(sensor, sensor.provedPhase+1), e.settings.MaxTripTime+e.settings.SenseTime)
	})
}

// IsUnprovedBehindMark reports that no switch measures segment now, that an indicated trip or
// a lost line test may have left a fault in it, and that only a closed mark supplies it.
func (e *Estimate) IsUnprovedBehindMark(segment grid.SegmentIndex) bool {
	s, record := e.getMatchedSegment(segment), e.records.GetSegmentRecord(segment)
	return (s.phase == unmeasured || !s.hasSensor()) && e.HasOnlyMarkedSupplies(segment) && (record.RepairedAt < record.LostTestBefore || e.hasIndicatedTrip(s))
}

// hasIndicatedTrip reports that s is not clear for another reason than an outage that nothing observed, unless a silent controller may have.
func (e *Estimate) hasIndicatedTrip(s *segmentState) bool {
	if e.GetCarriedVerdict(s.index) == Clear {
		return false
	}
	if e.settings.UsesCounts {
		return true
	}
	if f := e.findStandingFinding(s); f != nil && f.Verdict != Clear && !f.HasNoTrip {
		return true
	}
	return slices.ContainsFunc(e.listOpenLosses(s), func(l *loss) bool {
		return l.origin != nil && e.judgeLoss(l).verdict != Clear && e.getLossZone(l.origin, map[*loss]*lossZone{}).hasTrip ||
			l.origin == nil && e.judgeLoss(l).verdict != Clear && e.hasSilentIndicator(s.index, l.stamp, e.mayJoin)
	})
}

// hasSilentIndicator reports that one of the controllers nearest to segment, through the switches for which conducts holds, may have sensed fault current
// before moment: it is silent and its record ends earlier, or it has reported a passage that ExaminePassages has yet
// to examine.
func (e *Estimate) hasSilentIndicator(segment grid.SegmentIndex, moment eventorder.Stamp, conducts func(terminal) bool) bool {
	zone, _ := e.walk(segment, func(t terminal) bool { return !t.device.Remote && conducts(t) })
	return slices.ContainsFunc(zone, func(member *segmentState) bool {
		return slices.ContainsFunc(member.terminals, func(t terminal) bool {
			return t.device.Remote && conducts(t) &&
				((t.IsSilent || t.MayBeSilent) && !e.isCompleteBeyond(t.switchState, moment) || e.HasUnexaminedPassage(e.Timeline.GetTerminal(t.index, member.index)))
		})
	})
}

// isRecordedBesideMark reports that l may precede the close that the mark of b reports, and that a sensor on the side of far, which is
// unmeasured, has recorded that time. If the switch was closed at l, that sensor has the loss too, or the current of a fuse between them.
func (e *Estimate) isRecordedBesideMark(l *loss, b *border, far *segmentState) bool {
	if b.device.Remote || b.Sighting == nil || !b.Sighting.IsClosed || far.phase != unmeasured {
		return false
	}
	lostAt := e.getLossStamp(l)
	if e.isBefore(getLogStamp(b.Sighting.LogTime), lostAt) {
		return false
	}
	sensors := e.listJoinedSensors(far, func(t terminal) bool {
		return t.isKnownClosed() && !t.MayHaveTripped && e.isUnmovedSince(t.switchState, lostAt)
	})
	return e.hasJoinedLiveSensor(far, lostAt) ||
		e.containsLiveBeyond(sensors, lostAt) && !slices.ContainsFunc(sensors, func(sensor *segmentState) bool { return e.mayHavePassageAt(sensor, lostAt) })
}

// hasUnmeasuredSideStayedLive is isRecordedBesideMark for the far side of b, which must not be a source's, with sensors whose records reach back to l.
func (e *Estimate) hasUnmeasuredSideStayedLive(l *loss, b *border) bool {
	far := e.getSegment(b.getFarSegment())
	sensors := e.listJoinedSensors(far, func(t terminal) bool { return t.index != b.index && t.isKnownClosed() })
	return e.isRecordedBesideMark(l, b, far) &&
		!slices.ContainsFunc(sensors, func(s *segmentState) bool { return !e.isBefore(e.getPhaseStart(s, s.firstPhase), e.getLossStamp(l)) })
}

// mayHavePassageAt reports whether a switch of s has recorded fault current that may coincide with moment.
func (e *Estimate) mayHavePassageAt(s *segmentState, moment eventorder.Stamp) bool {
	return slices.ContainsFunc(s.terminals, func(t terminal) bool {
		return slices.ContainsFunc(t.Events, func(event switchio.Event) bool {
			return event.Passage != switchio.NoPassage && !e.isBeforeBy(e.getLatestCause(t.switchState, event.Time), moment, e.getOverlapTime()) &&
				!e.isBeforeBy(moment, e.getEarliestCause(t.switchState, event.Time), e.getOverlapTime())
		})
	})
}

// hasUnsensedFault reports that s has no sensor, and that the indications of an observed trip place a fault in it, or may yet.
// A finding decides for the trips before it, except those whose late reports may raise it.
func (e *Estimate) hasUnsensedFault(s *segmentState) bool {
	f := e.records.GetSegmentRecord(s.index).Carried
	return !s.hasSensor() && slices.ContainsFunc(e.listOpenLosses(s), func(l *loss) bool {
		return l.origin != nil && (f == nil || f.Verdict == Unproved && f.CanRise && !e.isCovered(l) || !e.isBefore(e.getLossStamp(l), getLogStamp(f.LogTime))) &&
			e.judgeLoss(l).verdict >= Doubtful && e.getLossZone(l.origin, map[*loss]*lossZone{}).hasTrip
	})
}
