package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/workers"
)

// All trips of one reclosing sequence belong to one incident, although segments have supply between them.

// shotReportTime is how long after the report of a reclose the losses of its trip may be reported, beyond a round trip.
const shotReportTime = 2 * time.Second

// inheritSequences counts each logged sequence as in a dead time until the first status of its switch in this term,
// since any of its shots may have come while there was no leader.
func inheritSequences(t *termView) {
	isInSequence := func(sw grid.SwitchIndex) bool { return t.Draft.Switch(sw).InSequence }
	for _, sw := range workers.SelectIndexes(t.Workers, len(t.Model.Switches), isInSequence) {
		t.Shots[sw] = term.Shot{IsInDeadTime: true}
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
		return o.Draft.MayReclose(sw) || o.Shots[sw].IsInDeadTime || o.Now < o.Shots[sw].ReportedBefore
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

// findShotIncident returns the incident, or 0, of an interruption beside segment that a reclose has ended, and that the
// present outage of segment shares or follows within a shot. A new leader logs such an interruption as a correction,
// with no dead time that findSequenceIncident could see. A recloser that has been unheard since before that
// interruption may have reclosed too.
func (o *Observer) findShotIncident(e *estimate.Estimate, segment grid.SegmentIndex) uint64 {
	conducts := func(sw grid.SwitchIndex) bool { return o.Draft.IsClosed(sw) || o.Draft.MayReclose(sw) }
	if !o.HasReclosing() {
		return 0
	}
	reclosers := slices.DeleteFunc(slices.Clone(o.Walker.FindSupplyPath(conducts, segment)),
		func(sw grid.SwitchIndex) bool { return !o.Model.Switches[sw].HasReclosing() })
	if len(reclosers) == 0 {
		return 0
	}
	isUnheardSince := func(wallMS int64) bool {
		return slices.ContainsFunc(reclosers, func(sw grid.SwitchIndex) bool {
			link := o.Links.Link(sw)
			return link.IsHeard() && o.Draft.WallMS()-(o.Now-link.ReceivedAt).Milliseconds() < wallMS
		})
	}
	// The shot may have been too short to be logged as a supply.
	if record := o.Draft.Segment(segment); record.Dead && !o.hasHadUnloggedSupply(e, segment) &&
		isUnheardSince(state.GetOutageStartMS(record)) {
		return state.GetIncident(record)
	}
	lostMS := o.dateLoss(e, segment)
	for _, member := range o.Walker.WalkClosed(o.Draft.IsClosed, segment).Segments {
		last := o.Draft.Segment(member).LastInterruption
		if last.GetIncident() != 0 && isShot(last.EndWallMs, lostMS) &&
			(lostMS > last.StartWallMs || areClose(lostMS, last.StartWallMs)) &&
			(slices.ContainsFunc(reclosers, o.isLastCloseAReclose) || isUnheardSince(last.StartWallMs)) {
			return last.Incident
		}
	}
	return 0
}

// isLastCloseAReclose reports that sw may reclose, or that its latest retained close was a reclose.
func (o *Observer) isLastCloseAReclose(sw grid.SwitchIndex) bool {
	for _, event := range slices.Backward(o.Draft.Observation(sw).Events) {
		if event.Closed {
			return event.Cause == switchio.CauseReclose || o.Draft.MayReclose(sw)
		}
	}
	return o.Draft.MayReclose(sw)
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

// findContinuedIncident returns the incident, or 0, of the present outage that continues ended, the last outages of
// segment. A segment that closed switches join to it may have reported that outage first.
func (o *Observer) findContinuedIncident(
	e *estimate.Estimate, segment grid.SegmentIndex, ended []estimate.Outage,
) uint64 {
	for _, member := range slices.Clone(o.Walker.WalkClosed(o.Draft.IsClosed, segment).Segments) {
		if (member == segment || !o.Draft.IsDead(segment)) && o.isContinuedByShots(e, member, ended) {
			return state.GetIncident(o.Draft.Segment(member))
		}
	}
	return 0
}

// isContinuedByShots reports that only shots divide ended and the present outage of segment.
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
