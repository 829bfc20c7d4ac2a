package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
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
		o.withdrawSensedOpens(sw)
		o.dateContradictedOutage(sw)
		o.suspectFusedSegments(sw)
	} else if !isClosed && !isLateral && !isCandidate && previous.OpenMark == statepb.Switch_OPEN_MARK_UNSPECIFIED &&
		o.Draft.FindSwitchOrder(sw) == nil {
		dropped = o.listCutOffByUnmarkedTie(sw)
	}
	o.recordCandidateMark(sw, isClosed)
	sighting := &statepb.Sighting{ByPerson: true, Unexamined: isLateral}
	if !previous.Closed {
		sighting.LastOpenMs = previous.Inferred.GetLogTimeMs()
	}
	if !previous.Closed && !isClosed && !isLateral && previous.Inferred == nil {
		sighting.LastOpenMs = term.RoundUpMS(o.StampLogTime()) // 0 would state that sw has counted as closed until now.
	}
	if isClosed && !previous.Closed && !isLateral {
		o.extendRestrictions(sw)
	}
	if isClosed && !previous.Closed && !isCandidate {
		o.extendIncidents(sw)
	}
	if isClosed != previous.Closed || !isClosed && previous.Inferred != nil {
		o.setPosition(sw, isClosed, switchio.CauseManual)
		o.ReissueGrants(sw)
	}
	if !isClosed && previous.Closed && !isCandidate {
		o.cutOffSwitches = append(o.cutOffSwitches, sw)
	}
	o.putSighting(sw, sighting)
	o.Draft.EndOutdatedAttestations(sw)
	switch {
	case isClosed:
		o.setOpenMark(sw, statepb.Switch_OPEN_MARK_UNSPECIFIED)
	case isCandidate: // The mark reports a trip, and so precedes no move.
		o.setOpenMark(sw, statepb.Switch_OPEN_MARK_PROVED)
	default:
		o.setOpenMark(sw, statepb.Switch_OPEN_MARK_UNPROVED)
		o.openMarks.Schedule(sw, o.Now)
	}
	if isClosed && !isLateral {
		o.recordExoneratedSegments(sw)
	}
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

// suspectFusedSegments precedes the open mark of sw. A fault that was located on one side may lie behind a fuse that
// failed to open, or that a breaker saved. Such segments on the other side are about to leave the zone, whose
// restriction has covered them.
func (o *Observer) suspectFusedSegments(sw grid.SwitchIndex) {
	device, e := &o.Model.Switches[sw], o.NewEstimate()
	isOtherClosed := func(other grid.SwitchIndex) bool { return other != sw && o.Draft.IsClosed(other) }
	var suspects []grid.SegmentIndex
	for _, side := range device.Segments {
		if !o.Draft.IsDead(side) || o.Draft.MayHaveTripped(sw) {
			continue
		}
		whole, beyond := zone.Find(o.Model, o.Draft.IsClosed, side), zone.Find(o.Model, isOtherClosed, device.Across(side))
		for _, trunk := range whole.Segments {
			verdict := e.GetLoggedVerdict(trunk)
			isLocated := verdict >= estimate.InZone || o.Draft.HoldsKnownFault(trunk)
			if beyond.Contains(trunk) || verdict == estimate.Clear && !isLocated || o.Draft.Laterals.Contains(trunk) ||
				len(o.Draft.ListIncidentsOfSegment(trunk)) > 0 {
				continue
			}
			layout := whole.BuildLayout(trunk)
			for _, segment := range layout.ListFusedSegments() {
				// An ordinary lateral has no verdict of its own, so it shares every doubt about its anchor.
				if record := o.Draft.Segment(segment); (isLocated || o.Draft.Laterals.GetAnchor(segment) == trunk) &&
					beyond.Contains(segment) && !o.staysBehindSuspect(&beyond, segment) && record.Dead && record.Incident == o.Draft.Segment(trunk).Incident &&
					(record.Condition != statepb.Condition_CONDITION_REPAIRED ||
						record.RepairedMs < o.Draft.Segment(trunk).DeadBeforeMs) {
					suspects = append(suspects, segment)
				}
			}
		}
	}
	for _, segment := range suspects {
		o.markUnsensedUnproved(segment)
	}
}

// staysBehindSuspect reports a segment of an ordinary lateral whose anchor is a suspect on the trunk of z, the zone that
// a mark leaves it in. The report for that anchor then decides about the lateral, as it does with no mark.
func (o *Observer) staysBehindSuspect(z *zone.Zone, segment grid.SegmentIndex) bool {
	if !o.Draft.Laterals.Contains(segment) {
		return false
	}
	anchor := o.Draft.Laterals.GetAnchor(segment)
	if !z.Contains(anchor) || !o.Draft.IsDead(anchor) || o.NewEstimate().GetLoggedVerdict(anchor) < estimate.InZone {
		return false
	}
	layout := z.BuildLayout(anchor)
	return z.HasControllerOnTrunk(&layout)
}
