package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// All trips of one reclosing sequence belong to one incident, although segments have supply between them.

// shotReportTime is how long after the report of a reclose the losses of its trip may be reported, beyond a round trip.
const shotReportTime = 2 * time.Second

// inheritSequences counts each logged sequence as in a dead time until the first status of its switch in this term,
// since any of its shots may have come while there was no leader.
func inheritSequences(t *term.Term) {
	for sw := range grid.SwitchIndex(len(t.Model.Switches)) {
		if t.Draft.Switch(sw).InSequence {
			t.Shots[sw] = term.Shot{IsInDeadTime: true}
		}
	}
}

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

// findSavingIncident returns the incident of the fuse-saving trip whose reclose sent fault current into segment at the
// wall time passageMS, or 0. The same fault caused both.
func (o *Observer) findSavingIncident(segment grid.SegmentIndex, passageMS int64) uint64 {
	record := o.Draft.Segment(segment)
	incident, startMS := state.GetIncident(record), state.GetOutageStartMS(record)
	if last := record.LastInterruption; areClose(last.GetEndWallMs(), passageMS) {
		incident, startMS = last.GetIncident(), last.GetStartWallMs()
	} else if !record.Dead {
		return 0
	}
	elapsed := time.Duration(passageMS-startMS) * time.Millisecond
	for _, sw := range o.Walker.FindSupplyPath(o.Draft.MayBeClosed, segment) {
		if device := &o.Model.Switches[sw]; device.FuseSaving && device.HasReclosing() &&
			(elapsed-device.ListDeadTimes()[0]).Abs() < shotReportTime {
			return incident
		}
	}
	return 0
}

// isShot reports that a supply from the wall time fromMS to toMS was no longer than a close onto a fault.
func isShot(fromMS, toMS int64) bool { return toMS-fromMS < report.MaxShotTime.Milliseconds() }

// isContinuedByShots reports that only shots divide ended, the last outages of segment, and its present outage.
func (o *Observer) isContinuedByShots(e *estimate.Estimate, segment grid.SegmentIndex, ended []estimate.Outage) bool {
	if !o.Draft.IsDead(segment) || state.GetIncident(o.Draft.Segment(segment)) == 0 {
		return false
	}
	nextStartMS := o.dateLossAfter(e, segment, ended)
	for _, outage := range slices.Backward(ended) {
		startMS, endMS := o.dateOutage(outage)
		if !isShot(endMS, nextStartMS) {
			return false
		}
		nextStartMS = startMS
	}
	return true
}
