package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/zone"
)

// MarkPosition records where a crew has left a switch that has no controller. Nothing else changes that record.
func (o *Observer) MarkPosition(sw grid.SwitchIndex, isClosed bool) {
	previous, isLateral := *o.Draft.Switch(sw), o.Draft.Laterals.ContainsSwitch(&o.Model.Switches[sw])
	isCandidate := o.Draft.MayHaveTripped(sw)
	if isClosed == previous.Closed && previous.Inferred.GetByPerson() && !isCandidate {
		return
	}
	if !isLateral {
		o.recordExtentsBeforeMark(sw)
	}
	var dropped []grid.SegmentIndex
	if !isClosed && previous.Closed {
		dropped = o.listHeldByOpen(sw)
		o.dateContradictedOutage(sw)
		o.suspectFusedSegments(sw)
	}
	o.recordCandidateMark(sw, isClosed)
	sighting := &statepb.Sighting{ByPerson: true, Unexamined: isLateral}
	if !previous.Closed {
		sighting.LastOpenMs = previous.Inferred.GetLogTimeMs()
	}
	if isClosed && !previous.Closed && !isLateral {
		o.extendRestrictions(sw)
	}
	if isClosed != previous.Closed || !isClosed && previous.Inferred != nil {
		o.setPosition(sw, isClosed, switchio.CauseManual)
		o.ReissueGrants(sw)
	}
	o.putSighting(sw, sighting)
	o.deriveSupply()
	for _, segment := range dropped {
		o.holdPossiblyDeadSegment(segment)
	}
	if !isClosed {
		o.holdUnexplainedOutages(sw)
		o.reinstateFaults(sw)
	}
}

// listHeldByOpen returns the segments that an open mark of sw holds. If a sibling may have cleared the current that is
// attributed to sw, a crew may have pulled sw at that moment, so the mark holds the whole outage.
func (o *Observer) listHeldByOpen(sw grid.SwitchIndex) []grid.SegmentIndex {
	for _, incident := range o.Draft.ListIncidentsOfSwitch(sw) {
		candidate := state.FindCandidate(incident, sw)
		switch {
		case candidate.State != state.CandidateBlown:
		case len(incident.Candidates) == 1 || len(candidate.Segments) == 0:
			return nil
		default:
			first := grid.SegmentIndex(candidate.Segments[0])
			return o.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool {
				return o.Draft.IsDead(far) && o.Draft.Segment(far).Incident == o.Draft.Segment(first).Incident
			}, first).Segments
		}
	}
	return o.listPossiblySupplied(sw)
}

// dateContradictedOutage precedes the open mark of sw. If a controller behind it has
// been dead beside a live supply, the unsensed segments between them lost supply with that controller.
func (o *Observer) dateContradictedOutage(sw grid.SwitchIndex) {
	e, behind := o.NewEstimate(), o.FindInterruptedWith(sw, o.Draft.IsClosed)
	if len(behind) == 0 || o.Draft.IsDead(behind[0]) || o.Draft.MayHaveTripped(sw) {
		return
	}
	z := zone.Find(o.Model, func(other grid.SwitchIndex) bool { return other != sw && o.Draft.IsClosed(other) }, behind[0])
	index := slices.IndexFunc(z.Segments,
		func(segment grid.SegmentIndex) bool { return o.Draft.IsDead(segment) && e.IsMeasured(segment) })
	if index >= 0 && !slices.ContainsFunc(z.Segments, e.IsSensedLive) {
		sensed := o.Draft.Segment(z.Segments[index])
		o.startUnsensedOutages(z.Segments, sensed.Incident, state.GetOutageStartMS(sensed))
	}
}

// listPossiblySupplied returns the segments whose supply an open of sw may end. One with no sensor may be live
// although it is logged as dead. A close in doubt may not have happened, so it is no second supply.
func (o *Observer) listPossiblySupplied(sw grid.SwitchIndex) []grid.SegmentIndex {
	for _, side := range o.Model.Switches[sw].Segments {
		if o.Draft.Laterals.Contains(side) && o.Draft.Laterals.GetSupplySwitch(side) == sw {
			return o.Walker.WalkClosed(func(other grid.SwitchIndex) bool { return other != sw && o.Draft.IsClosed(other) },
				side).Segments
		}
	}
	e := o.NewEstimate()
	return slices.DeleteFunc(o.FindInterruptedWith(sw, o.Draft.IsClosed), func(segment grid.SegmentIndex) bool {
		return o.Draft.IsDead(segment) && e.IsMeasured(segment)
	})
}

// suspectFusedSegments precedes the open mark of a fuse. If a fault was located on one side, the fuse may have failed
// to clear it on the other. That side is about to leave the zone, whose restriction has covered it.
func (o *Observer) suspectFusedSegments(fuse grid.SwitchIndex) {
	device := &o.Model.Switches[fuse]
	for _, side := range device.Segments {
		far := device.Across(side)
		if !zone.IsFuse(device) || !o.Draft.HoldsKnownFault(side) || !o.Draft.IsDead(far) || o.Draft.MayHaveTripped(fuse) ||
			len(o.Draft.ListIncidentsOfSegment(side)) > 0 || o.Draft.Laterals.Contains(side) {
			continue
		}
		beyond := zone.Find(o.Model, func(sw grid.SwitchIndex) bool { return sw != fuse && o.Draft.IsClosed(sw) }, far)
		for _, segment := range beyond.Segments {
			if o.Draft.IsDead(segment) && o.Draft.Segment(segment).Incident == o.Draft.Segment(side).Incident &&
				o.Draft.Segment(segment).Condition != statepb.Condition_CONDITION_REPAIRED {
				o.markUnsensedUnproved(segment)
			}
		}
	}
}
