package observe

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// All trips of one reclosing sequence belong to one incident, although segments have supply between them.

// shotReportTime is how long after the report of a reclose the losses of its trip may be reported, beyond a round trip.
const shotReportTime = 2 * time.Second

// noteDeadTime follows the recording of a status of sw, which may have begun or ended a dead time.
func (o *Observer) noteDeadTime(sw grid.SwitchIndex) {
	if !o.Model.Switches[sw].HasReclosing() {
		return
	}
	shot := o.Shots[sw]
	if shot.IsInDeadTime {
		shot.ReportedBefore = o.Now + shotReportTime + o.Links.RoundTrip(sw)
	}
	shot.IsInDeadTime = o.Draft.MayReclose(sw)
	o.Shots[sw] = shot
}

// findSequenceIncident returns the incident of the reclosing sequence that has interrupted segment, or 0.
func (o *Observer) findSequenceIncident(segment grid.SegmentIndex) uint64 {
	if !o.HasReclosing() {
		return 0
	}
	hasJustTripped := func(sw grid.SwitchIndex) bool {
		return o.Draft.MayReclose(sw) || o.Now < o.Shots[sw].ReportedBefore
	}
	conducts := func(sw grid.SwitchIndex) bool { return o.Draft.IsClosed(sw) || hasJustTripped(sw) }
	loadSide := segment
	for _, sw := range o.Walker.FindSupplyPath(conducts, segment) {
		switch record := o.Draft.Segment(loadSide); {
		case record.Dead && hasJustTripped(sw):
			return record.Incident
		case o.Now < o.Shots[sw].ReportedBefore:
			return record.PreviousIncident
		}
		loadSide = o.Model.Switches[sw].Across(loadSide)
	}
	return 0
}
