package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/zone"
)

// A fuse or a recloser with no controller can trip for a fault beyond the next controller. The exit explains that
// passage, so no incident opens, and only the dead controller puts the segments before it in doubt. An open mark
// between the two ends that doubt. So the protective switch then becomes a candidate that protects no suspect.

// recordTripAboveMark opens that incident for sw, which has an open mark, if it is due.
func (o *Observer) recordTripAboveMark(sw grid.SwitchIndex) {
	device := &o.Model.Switches[sw]
	if o.Draft.Switch(sw).ClosedUntilMs == 0 {
		return // It has never been closed.
	}
	for _, side := range device.Segments {
		protection := o.findManualProtection(side)
		if protection == grid.None || o.Draft.MayHaveTripped(protection) {
			continue
		}
		l, record := o.NewTimeline(), o.Draft.Switch(protection)
		dead, lostAt := o.findLossWithFault(l, device.Across(side), o.isUnindicatedSupply(l, side))
		markedMS := max(record.Inferred.GetLogTimeMs(), record.SightingDroppedMs)
		precedesLoss := func(ms uint64) bool { return l.IsBefore(timeline.NewLogInstant(term.FromMS(ms)), lostAt) }
		if dead == grid.None || markedMS != 0 && !precedesLoss(markedMS) ||
			precedesLoss(o.Draft.Switch(sw).Inferred.GetLogTimeMs()) || precedesLoss(o.Draft.Switch(sw).ClosedUntilMs) {
			continue
		}
		o.Counters["lateral_incidents_opened"]++
		o.putIncident(&statepb.LateralIncident{
			Id: o.Draft.AllocateID(), BeforeMs: term.RoundUpMS(o.StampLogTime()),
			WallMs:     state.GetOutageStartMS(o.Draft.Segment(dead)),
			Candidates: []*state.Candidate{o.buildCandidate(protection, nil)},
		})
	}
}

// findManualProtection returns the nearest protective switch with no controller on the supply path of segment, or
// grid.None. It returns none above a segment that a controller measures.
func (o *Observer) findManualProtection(segment grid.SegmentIndex) grid.SwitchIndex {
	if o.Draft.Laterals.Contains(segment) {
		return grid.None
	}
	hasController := func(s grid.SegmentIndex) bool {
		return slices.ContainsFunc(o.Model.Segments[s].Switches,
			func(sw grid.SwitchIndex) bool { return o.Model.Switches[sw].Remote })
	}
	if hasController(segment) {
		return grid.None
	}
	for _, sw := range o.Walker.FindSupplyPath(o.Draft.IsClosed, segment) {
		if o.Model.Switches[sw].IsProtective() {
			return sw
		}
		if segment = o.Model.Switches[sw].Across(segment); hasController(segment) {
			break
		}
	}
	return grid.None
}

// isUnindicatedSupply reports that segment counts as live, and that no indicator lies on its supply path.
func (o *Observer) isUnindicatedSupply(l *timeline.Timeline, segment grid.SegmentIndex) bool {
	return !o.Draft.IsDead(segment) && !slices.ContainsFunc(o.Walker.FindSupplyPath(o.Draft.IsClosed, segment),
		func(sw grid.SwitchIndex) bool { return l.GetSwitch(sw).HasUsableIndicator() })
}

// findLossWithFault returns a dead segment of the zone of start, or grid.None, and the start of its outage. Fault
// current may have left the zone through one of its controllers at that time. If isUnindicated, no passage would show
// a fault before them, so a measured sag counts too.
func (o *Observer) findLossWithFault(
	l *timeline.Timeline, start grid.SegmentIndex, isUnindicated bool,
) (grid.SegmentIndex, timeline.Moment) {
	for _, segment := range zone.Find(o.Model, o.Draft.IsClosed, start).Segments {
		if !o.Draft.IsDead(segment) || o.Draft.Laterals.Contains(segment) {
			continue
		}
		s := l.GetSegment(segment)
		for _, t := range s.Terminals {
			if loss, _ := l.ReadLoss(t, s.Phase); loss.ExitCount > 0 ||
				isUnindicated && loss.HasSag && !t.Device.LatchedFlags ||
				loss.EntryCount > 0 && !loss.HasTripped && t.Device.Indicator == grid.IndicatorUndirected {
				return segment, l.DatePhase(s, s.Phase)
			}
		}
	}
	return grid.None, timeline.Moment{}
}
