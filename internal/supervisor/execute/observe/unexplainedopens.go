package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
)

// An open that neither automation nor protection explains counts as a person's. A cabinet does not record every such
// open: its battery may be empty, and an open by hand in a dead time moves no contacts.

// attributeMove returns the cause to log for a move of sw, for which its cabinet reports cause.
func (o *Observer) attributeMove(sw grid.SwitchIndex, isClosed bool, cause switchio.Cause) switchio.Cause {
	record := o.Draft.Switch(sw)
	isCommanded := record.Pending != nil && !record.Pending.Close
	if !isClosed && cause == switchio.CauseNone && record.Closed && !isCommanded && !o.explainsTrip(sw) {
		return switchio.CauseManual
	}
	return cause
}

// explainsTrip reports that a fault began the outage on one side of the protective switch sw, and that no other
// switch has reported the trip.
func (o *Observer) explainsTrip(sw grid.SwitchIndex) bool {
	device := &o.Model.Switches[sw]
	if !device.IsProtective() {
		return false
	}
	finder := newOriginFinder(o.termView, o.NewEstimate().Timeline, nil)
	return slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
		return o.Model.Segments[side].Source == grid.None && finder.GetOrigin(side) == origin.Trip &&
			!finder.HasReportedTrip(side)
	})
}

// holdInferredOpen precedes the replacement of the record of sw by one that begins with start. The neighbours may have
// proved an open that the earlier record lacks, and start is all that will ever be known of its cause.
func (o *Observer) holdInferredOpen(sw grid.SwitchIndex, start *switchio.Event) {
	record, logged := o.Draft.Switch(sw), o.Draft.Observation(sw).Events
	if record.Closed || record.Held || start.Closed || len(logged) == 0 || !logged[len(logged)-1].Closed {
		return
	}
	if start.Cause == switchio.CauseManual || start.Cause == switchio.CauseNone && !record.MovedByAutomation {
		o.logPosition(sw, false, switchio.CauseManual)
	}
}

// noteSeenDeadTime follows a status in a sequence. An open switch then had a shot left, however little its record holds.
// An adapter may learn of a lockout up to SenseTime after its trip.
func (o *Observer) noteSeenDeadTime(sw grid.SwitchIndex, status *fieldlink.Status) {
	events := o.Draft.Observation(sw).Events
	switch {
	case status.Closed || !o.IsLogged(sw) || len(events) == 0:
	case o.Model.Switches[sw].LatchedFlags && status.Time-events[len(events)-1].Time <= o.Settings.SenseTime:
		o.Contacts.RequestStatus(sw, telemetry.Lengthen(o.Settings.SenseTime), false)
	default:
		o.seenDeadTimes[sw] = status.Sequence
	}
}

// settleLockout follows a status that shows the end of the sequence of sw. If nothing explains a lockout, it holds sw
// and the dead segments behind it. It returns false while a late sensor may still explain one.
func (o *Observer) settleLockout(sw grid.SwitchIndex, status *fieldlink.Status) (isSettled bool) {
	seenAt, wasSeen := o.lockoutsSeenAt[sw]
	delete(o.lockoutsSeenAt, sw)
	loadSide, isUnexplained := o.findUnexplainedLockout(sw, status)
	if !isUnexplained {
		return true
	}
	if !wasSeen || seenAt > status.Time {
		seenAt = status.Time
	}
	if wait := telemetry.Lengthen(o.Settings.SenseTime); status.Time-seenAt < wait {
		o.lockoutsSeenAt[sw] = seenAt
		o.Contacts.RequestStatus(sw, wait, false)
		return false
	}
	o.Counters["lockout_by_hand"]++
	o.setPosition(sw, false, switchio.CauseManual)
	start := o.Model.Switches[sw].Segments[loadSide]
	behind := o.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		// The lockout itself lets the grants isolate, and their reports may come first.
		events := o.Draft.Observation(other).Events
		return o.Draft.IsClosed(other) || len(events) > 0 && events[len(events)-1].Cause == switchio.CauseGrant &&
			o.Draft.IsDead(far) && o.Draft.Segment(far).Incident == o.Draft.Segment(start).Incident
	}, start).Segments
	o.droppedSegments = append(o.droppedSegments, state.ConvertIndexes[int32](behind)...)
	o.noteChange(sw)
	return true
}

// findUnexplainedLockout reports that sw has locked out after a trip although it had a shot left, its voltages
// allowed that shot, and no block or command prevented it. loadSide is the side that the shot would have supplied.
func (o *Observer) findUnexplainedLockout(
	sw grid.SwitchIndex, status *fieldlink.Status,
) (loadSide grid.Side, isUnexplained bool) {
	record, events := o.Draft.Switch(sw), o.Draft.Observation(sw).Events
	if status.Equipment.Reclose != switchio.RecloseLockedOut || status.Equipment.RecloseBlocked || !record.Tripped ||
		record.Held || record.Pending != nil || record.RecloseBlock.GetConfirmed() {
		return grid.From, false
	}
	deadTimeStart, hasShot := o.FindUnusedShot(sw)
	// The record of a new cabinet may begin within the dead time.
	seenSequence, wasSeen := o.seenDeadTimes[sw]
	if !hasShot && (!wasSeen || seenSequence < events[deadTimeStart].Sequence ||
		events[len(events)-1].Sequence-events[deadTimeStart].Sequence >= uint64(len(events)-deadTimeStart)) {
		return grid.From, false
	}
	// The loss on the load side may be sensed before or after the trip.
	first, last := &events[deadTimeStart], &events[len(events)-1]
	loadSide = grid.Side(max(0, slices.Index(last.Live[:], false)))
	supplySide := loadSide.Opposite()
	hasKeptSupply := first.Live[supplySide] && last.LossCounts[supplySide] == first.LossCounts[supplySide]
	expectedLossCount := first.LossCounts[loadSide]
	if first.Live[loadSide] {
		expectedLossCount++
	}
	return loadSide, hasKeptSupply && !last.Live[loadSide] && last.LossCounts[loadSide] == expectedLossCount ||
		o.hasRegainedVoltagesBeforeShot(sw, events[deadTimeStart:])
}

// hasRegainedVoltagesBeforeShot reports that events, which begin with a dead time of sw, end before its shot was due,
// and with the voltages that the trip had left. Their changes in between did not prevent that shot.
func (o *Observer) hasRegainedVoltagesBeforeShot(sw grid.SwitchIndex, events []switchio.Event) bool {
	deadSince, length, isKnown := o.FindShortestDeadTime(sw)
	last := &events[len(events)-1]
	loss := slices.IndexFunc(events, func(event switchio.Event) bool { return event.Live != [2]bool{true, true} })
	return isKnown && last.Time < deadSince+length && last.Live[grid.From] != last.Live[grid.To] &&
		events[loss].Live == last.Live
}
