package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

// A zone continues beyond each closed switch with no indicator, but each segment is counted by itself, from the reports
// and the time bounds of that moment. So a fault that one count locates must be applied to the rest of that zone.

func (r reader) hasIndicator(sw grid.SwitchIndex) bool { return r.getEquipment(sw, r.Now).hasIndicator }

// reviewUnindicatedZone follows the location of a fault in segment. It withdraws the counts that have settled the present
// outages of its neighbours without that entry, and has the unproved segments of its zone counted again.
func (j *Judge) reviewUnindicatedZone(segment grid.SegmentIndex) {
	r, openedMS := reader{termView: j.termView}, j.Draft.Segment(segment).Restriction.GetOpenedMs()
	for _, sw := range j.Draft.Laterals.ListOuterSwitches(j.Model, segment) {
		device := &j.Model.Switches[sw]
		far := device.Across(segment)
		if record := j.Draft.Segment(far); device.Remote && !r.hasIndicator(sw) &&
			j.wasClosedSince(sw, j.ToLocalTime(openedMS)) && record.Dead && record.Restriction.GetOpenedMs() == 0 {
			j.reopenOutages(far, record.OutageCount)
		}
	}
	for _, member := range r.listUnindicatedZone(segment, openedMS) {
		if counted := j.Draft.Segment(member).Restriction.GetCounted(); counted == unproved || counted == provisional {
			j.watches.GetPointer(member).hasNewEvents = true
			j.NoteSegment(member)
		}
	}
}

// listUnindicatedZone returns segment, and the dead ones that switches which cannot flag, and have not tripped, have
// joined to it since the log time sinceMS.
func (r reader) listUnindicatedZone(segment grid.SegmentIndex, sinceMS uint64) []grid.SegmentIndex {
	return r.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		record := r.Draft.Switch(sw)
		return (record.Closed || record.ClosedUntilMs >= sinceMS) && r.Draft.IsDead(far) && !r.Draft.Laterals.Contains(far) &&
			(!r.Model.Switches[sw].Remote || !r.hasIndicator(sw)) && !r.mayHaveTripped(sw)
	}, segment).Segments
}

// mayHaveTripped reports a protective switch that cannot report, or whose record holds a trip.
func (r reader) mayHaveTripped(sw grid.SwitchIndex) bool {
	return r.Model.Switches[sw].IsProtective() && (r.Contacts.IsSilent(sw) ||
		slices.ContainsFunc(r.Draft.Observation(sw).Events, func(event switchio.Event) bool {
			return event.Cause == switchio.CauseProtection
		}))
}

// sharesZoneWithLocatedFault reports that the count of another segment of listUnindicatedZone has located a fault, in
// an outage that was logged together with that of the segment.
func (x *examination) sharesZoneWithLocatedFault() bool {
	own := x.next.Restriction
	return slices.ContainsFunc(x.listUnindicatedZone(x.segment, own.OpenedMs)[1:], func(member grid.SegmentIndex) bool {
		other := x.Draft.Segment(member).Restriction
		return other.GetCounted() == faulted &&
			(term.FromMS(other.OpenedMs)-term.FromMS(own.OpenedMs)).Abs() <= getReportHorizon(x.termView)
	})
}
