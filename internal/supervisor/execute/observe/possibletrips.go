package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// getPassageReportTime returns how long the switches beyond sw have to explain fault current that passed it.
func (o *Observer) getPassageReportTime(sw grid.SwitchIndex) time.Duration {
	return min(o.Contacts.GetHeartbeatTimeout(sw), compactionDelay/2)
}

// recordPossibleTrips logs the switches that may have cleared fault current which passed sw, if no known trip explains it.
func (o *Observer) recordPossibleTrips(sw grid.SwitchIndex) {
	candidates, isIncomplete := o.NewEstimate().ListPossibleTrips(sw, o.getPassageReportTime(sw))
	if isIncomplete {
		o.passages.Schedule(sw, o.Now+inferenceInterval)
	}
	for _, candidate := range candidates {
		if candidate.IsMarkedOpen {
			for _, segment := range slices.DeleteFunc(candidate.Zone, o.Draft.HoldsKnownFault) {
				o.markInZone(segment)
			}
			continue
		}
		zone := slices.Concat(o.Draft.Switch(candidate.Switch).TripZone, state.ConvertIndexes[int32](candidate.Zone))
		slices.Sort(zone)
		nowMS := term.RoundUpMS(o.StampLogTime())
		o.Draft.UpdateSwitch(candidate.Switch, func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone, record.TripBeforeMs = true, slices.Compact(zone), nowMS
		})
	}
}

// ListPendingPassages returns the switches whose events hold fault current that recordPossibleTrips has yet to examine. It changes nothing.
func (o *Observer) ListPendingPassages() (switches []grid.SwitchIndex) {
	for sw := range grid.SwitchIndex(len(o.Model.Switches)) {
		if o.passages.IsScheduled(sw) {
			switches = append(switches, sw)
		}
	}
	return switches
}

func (o *Observer) removePossibleTrip(sw grid.SwitchIndex) {
	if o.Draft.Switch(sw).MayHaveTripped {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
			record.MayHaveTripped, record.TripZone, record.TripBeforeMs = false, nil, 0
		})
	}
}

// clearPossibleTrip ends the possible trip of sw, which observations have confirmed. They may no longer
// lead to each of its suspects, since marks have changed the positions. Such a suspect stays unproved.
func (o *Observer) clearPossibleTrip(sw grid.SwitchIndex) {
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](o.Draft.Switch(sw).TripZone) {
		if e := o.NewEstimate(); slices.Contains(o.Draft.ListPossibleTripsOf(segment), sw) && !e.IsSensed(segment) && e.GetCarriedVerdict(segment) == estimate.Clear {
			o.markUnsensedUnproved(segment)
		}
	}
	o.removePossibleTrip(sw)
}

// resolvePossibleTrip precedes a person's report of the position of sw. If it was found open, the fault lies behind it, unless it has been repaired.
// A closed mark unlists only the segments still joined to it, since a crew may have disconnected the fault and replaced the fuse.
// Those stay unproved, since the mark may precede the replacement.
// A report that it has been closed again resolves nothing, since it may have tripped between the close and the report.
func (o *Observer) resolvePossibleTrip(sw grid.SwitchIndex, isClosed bool) {
	previous := *o.Draft.Switch(sw)
	if !previous.MayHaveTripped || isClosed && !previous.Closed {
		return
	}
	if o.removePossibleTrip(sw); isClosed == previous.Closed {
		o.carrySettledFindings(sw)
		o.putSighting(sw, &statepb.Sighting{ByPerson: true})
	}
	joined := slices.Clone(o.Walker.WalkClosed(o.Draft.MayBeClosed, o.Model.Switches[sw].Segments[:]...).Segments)
	mayHaveTrippedAgain := slices.ContainsFunc(o.ListPendingPassages(), func(other grid.SwitchIndex) bool {
		return slices.ContainsFunc(o.Model.Switches[other].Segments[:], func(side grid.SegmentIndex) bool { return slices.Contains(joined, side) })
	})
	zone := state.ConvertIndexes[grid.SegmentIndex](previous.TripZone)
	connected := o.listConnectedSegments(sw, zone)
	for _, segment := range zone {
		switch isUnrepaired := o.Draft.Segment(segment).RepairedMs < previous.TripBeforeMs; {
		case isClosed && slices.Contains(connected, segment):
			if isUnrepaired && !slices.Contains(o.Model.Switches[sw].Segments[:], segment) {
				o.recordAssumedSupply(segment) // The open of a switch between them may await its mark.
			}
			if mayHaveTrippedAgain || isUnrepaired {
				o.markUnsensedUnproved(segment)
			}
		case mayHaveTrippedAgain || isUnrepaired:
			o.markInZone(segment)
		}
	}
}

// markUnsensedUnproved makes the next close onto segment need a line test or a repair report, unless a sensor shows its supply. It lowers no verdict.
func (o *Observer) markUnsensedUnproved(segment grid.SegmentIndex) {
	if e := o.NewEstimate(); !e.IsSensedLive(segment) && e.GetCarriedVerdict(segment) <= estimate.Unproved {
		o.putFindings(state.Findings{Segments: []state.SegmentFinding{{Segment: segment, Finding: o.newUnprovedFinding(e, segment)}}})
	}
}

// listConnectedSegments returns the members of zone that are joined to sw within zone, or whose supply is sensed or needs no closed mark.
// A switch that was marked closed after an open joins nothing, since that mark may precede its close.
// Neither does a silent switch within zone, which may have opened at the trip.
func (o *Observer) listConnectedSegments(sw grid.SwitchIndex, zone []grid.SegmentIndex) []grid.SegmentIndex {
	e := o.NewEstimate()
	inner := slices.DeleteFunc(slices.Clone(o.Model.Switches[sw].Segments[:]), func(side grid.SegmentIndex) bool { return !slices.Contains(zone, side) })
	mayHaveOpened := func(other grid.SwitchIndex) bool {
		device := &o.Model.Switches[other]
		return device.Remote && o.Contacts.MayBeSilent(other) && slices.Contains(zone, device.Segments[grid.From]) && slices.Contains(zone, device.Segments[grid.To])
	}
	passesSupply := func(other grid.SwitchIndex) bool { return o.mayBeClosedWithoutMark(other) && !mayHaveOpened(other) }
	joined := slices.Clone(o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		isMarkedReclosed := !o.mayBeClosedWithoutMark(other) && o.Draft.Switch(other).Inferred.GetLastOpenMs() != 0
		return o.Draft.MayBeClosed(other) && (other == sw || !isMarkedReclosed) && !mayHaveOpened(other) && slices.Contains(zone, far)
	}, inner...).Segments)
	return slices.DeleteFunc(slices.Clone(zone), func(segment grid.SegmentIndex) bool {
		return !slices.Contains(joined, segment) &&
			(o.Draft.IsDead(segment) || !e.IsSensedLive(segment) && !o.Walker.WalkClosed(passesSupply, segment).IsSupplied())
	})
}

// containsTripSuspect reports that one of segments lies in the zone of a possible trip, and has had no repair since.
func (o *Observer) containsTripSuspect(segments []grid.SegmentIndex) bool {
	return slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool { return len(o.Draft.ListPossibleTripsOf(segment)) > 0 })
}

func (o *Observer) markInZone(segment grid.SegmentIndex) {
	finding := &statepb.Finding{Verdict: statepb.Finding_VERDICT_IN_ZONE, LogTimeMs: term.RoundUpMS(o.StampLogTime())}
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Finding = finding })
	o.changed = append(o.changed, segment)
	o.WakeSegment(segment)
}
