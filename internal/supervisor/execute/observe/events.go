package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// recordEvents logs the events of sw that follow those in the draft.
func (o *Observer) recordEvents(sw grid.SwitchIndex, link *telemetry.Link) {
	record := o.Draft.Switch(sw)
	if record.Cabinet != link.Status.Cabinet || o.hasMissedOutage(sw, link) {
		o.startRecord(sw)
		return
	}
	var added []switchio.Event
	for next, index := record.Sequence+1, 0; index < len(link.Events); index++ {
		// An event that the switch can no longer send leaves a gap.
		if event := link.Events[index]; event.Sequence >= next && event.Sequence <= max(next, link.FirstRetained) {
			event.LossCounts[grid.From] += record.FromLossOffset
			event.LossCounts[grid.To] += record.ToLossOffset
			if planted.IsActive(planted.EventDropped) && index+1 < len(link.Events) && link.Events[index+1].Time == event.Time {
				event.Passage, event.TestFailed = switchio.NoPassage, false // The next event of the same millisecond overwrites it.
			}
			added, next = append(added, event), event.Sequence+1
		}
	}
	if len(added) == 0 {
		return
	}
	last := &added[len(added)-1]
	observation := estimate.Observation{Events: added, CompleteUntil: last.Time}
	if last.Sequence == link.Status.Sequence {
		observation.CompleteUntil = link.Status.Time
	}
	if last.Sequence != record.Sequence+uint64(len(added)) {
		o.Counters["event_gap"]++
	}
	logged := o.Draft.Observation(sw).Events
	previous := &logged[len(logged)-1]
	o.putObservation(sw, observation, false)
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Sequence = last.Sequence })
	for i := range added {
		event := &added[i]
		if o.IsDebugging() {
			o.Logger.Debug("event logged", "switch", o.Model.Switches[sw].ID, "age", link.GetClockBound(o.Now)-event.Time,
				"closed", event.Closed, "live", event.Live, "outages", event.LossCounts, "passage", event.Passage, "sag", event.HasSag)
		}
		o.Judge.NoteEvent(sw, previous, event)
		if command := record.Pending; command.GetClose() && !command.Dead &&
			event.LossCounts[command.SupplySide] != previous.LossCounts[command.SupplySide] {
			o.Contacts.CancelCommand(sw) // It was admitted without the cold load of that outage.
		}
		// Across a gap, only the cause shows that an open switch was closed and opened again.
		if event.Closed != previous.Closed || event.Sequence != previous.Sequence+1 && !event.Closed && event.Cause != previous.Cause {
			o.recordMove(sw, event)
		}
		if previous = event; event.TestFailed {
			o.recordFailedTest(sw, event)
		}
	}
	if len(o.Draft.Observation(sw).Events) > maxEventCount {
		o.overflows.Schedule(sw, o.Now)
	}
	o.watchForSilentTrip(sw, added)
	o.releaseAfterLateReport(sw)
	o.noteChange(sw)
}

// putObservation logs observation with the anchors of the newest status.
func (o *Observer) putObservation(sw grid.SwitchIndex, observation estimate.Observation, replaces bool) {
	o.StampLogTime()
	// The local clock may have stopped since, unless the wall clock has measured the same time.
	for _, then := range o.unanchored[sw] {
		elapsed := max(o.Now-then.local, time.Duration(o.Draft.WallMS()-then.wallMS)*time.Millisecond)
		// A clock that may have started since then had no reading.
		if cabinetTime := o.Links.Link(sw).GetClockBound(o.Now) - telemetry.Lengthen(elapsed); cabinetTime >= 0 {
			observation.Anchors = append(observation.Anchors, estimate.Anchor{LogTime: then.logTime, CabinetTime: cabinetTime, IsArrival: true})
		}
	}
	delete(o.unanchored, sw)
	observation.Anchors = o.AppendStatusAnchors(observation.Anchors, sw, o.Now)
	o.Draft.PutObservation(sw, observation, replaces)
}

// moment is one time on the leader's three clocks.
type moment struct {
	local, logTime time.Duration
	wallMS         int64
}

// AnchorClocks logs a lower bound on the clock of each switch around segment, so that
// events which are reported later can be ordered before the present.
func (o *Observer) AnchorClocks(segment grid.SegmentIndex) {
	for _, sw := range o.Model.Segments[segment].Switches {
		if link := o.Links.Link(sw); link.IsHeard() && link.Status.Cabinet == o.Draft.Switch(sw).Cabinet {
			o.putObservation(sw, estimate.Observation{}, false)
		} else if o.Model.Switches[sw].Remote {
			earlier := o.unanchored[sw]
			o.unanchored[sw] = append(earlier[:min(1, len(earlier))], moment{o.Now, o.Draft.LogTime(o.Now), o.Draft.WallMS()})
		}
	}
}

// recordMove logs the position in which an event left sw.
func (o *Observer) recordMove(sw grid.SwitchIndex, event *switchio.Event) {
	record := o.Draft.Switch(sw)
	// A late report of an open does not undo a close that the neighbours have proved since.
	if record.Inferred != nil && record.Closed && !event.Closed {
		return
	}
	isCommanded := event.Epoch != 0 && event.Epoch == record.Pending.GetEpoch()
	if isCommanded && !event.Closed {
		o.orderOpenAfterTests(sw, record.Pending)
	}
	isLostOpen := !event.Closed && event.Cause == switchio.CauseCommand &&
		o.needsLostOpenHold(sw, event.Epoch, event.Live)
	if event.Closed || record.Inferred == nil || event.Cause != switchio.CauseCommand || isCommanded {
		// A controller counts as silent until its downlink works too, so its events can precede the end of that.
		o.Judge.NoteMove(sw, event.Closed, true)
		o.logPosition(sw, event.Closed, o.attributeMove(sw, event.Closed, event.Cause))
	}
	if !event.Closed && event.Cause == switchio.CauseManual && (o.mayHaveBeenDead(sw, event) || o.beginsRecord(sw, event)) {
		o.cutOffSwitches = append(o.cutOffSwitches, sw)
	}
	if !event.Closed && event.Cause == switchio.CauseProtection && o.Model.Switches[sw].HasReclosing() {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.InSequence = true }) // A status must end it.
	}
	if isLostOpen {
		o.holdLostOpen(sw, event.Epoch)
	}
	if event.Closed && record.Inferred != nil {
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred = nil })
	}
	// A lost entry may have opened it, and another may be about to close it.
	if !event.Closed && !isCommanded && o.UnprovedElection && o.Links.Link(sw).SampledAfter < o.Since+o.GetCloseDelay() {
		o.markUnverified(sw)
	}
}

// mayHaveBeenDead reports that sw had no voltage at event, or within a sensing time before it.
func (o *Observer) mayHaveBeenDead(sw grid.SwitchIndex, event *switchio.Event) bool {
	for _, earlier := range slices.Backward(o.Draft.Observation(sw).Events) {
		if earlier.Sequence > event.Sequence {
			continue
		}
		if earlier.Live == [2]bool{} || earlier.Time < event.Time-o.Settings.SenseTime {
			return earlier.Live == [2]bool{}
		}
	}
	return event.Live == [2]bool{}
}

// beginsRecord reports that event was sensed together with the first event of the record of sw, as in a new cabinet.
// That record cannot show which loss of voltage came with it.
func (o *Observer) beginsRecord(sw grid.SwitchIndex, event *switchio.Event) bool {
	return event.Time-o.Draft.Observation(sw).Events[0].Time <= switchio.GetGroupWindow(o.Settings.SenseTime)
}

// setPosition logs a move that no event of sw shows.
func (o *Observer) setPosition(sw grid.SwitchIndex, isClosed bool, cause switchio.Cause) {
	o.Judge.NoteMove(sw, isClosed, o.Model.Switches[sw].Remote && !o.Contacts.IsSilent(sw))
	o.logPosition(sw, isClosed, cause)
}

// logPosition logs a move. A switch that a person has opened is held. So is one that an
// operator has asked to open, even if a grant or protection opened it before the command did.
func (o *Observer) logPosition(sw grid.SwitchIndex, isClosed bool, cause switchio.Cause) {
	active, step := o.Draft.FindStep(sw)
	pending, wasClosed := o.Draft.Switch(sw).Pending, o.Draft.IsClosed(sw)
	// A command outlasts its step if the controller is silent. A sighting has no cause.
	isOpenRequested := active.GetPurpose() == statepb.Purpose_PURPOSE_OPERATOR && !step.Close ||
		pending.GetByOperator() && !pending.Close && (cause == switchio.CauseCommand || cause == switchio.CauseNone)
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Closed, record.Tripped = isClosed, !isClosed && cause == switchio.CauseProtection
		record.HeldByOperator = !isClosed && cause != switchio.CauseManual && (isOpenRequested || record.HeldByOperator)
		if !isClosed && pending.GetByOperator() && !pending.Close {
			record.OperatorOpenEpoch = pending.Epoch
		}
		record.HeldUnderLoad = record.HeldByOperator && (record.HeldUnderLoad || isOpenRequested && !o.IsDeadSwitch(sw))
		record.Held = record.HeldByOperator || !isClosed && cause == switchio.CauseManual
		isAutomatic := cause == switchio.CauseProtection || cause == switchio.CauseGrant ||
			cause == switchio.CauseReclose || cause != switchio.CauseManual && pending != nil && !pending.ByOperator
		record.MovedByAutomation, record.Returning = isAutomatic && !record.Held, false
		if !record.MovedByAutomation {
			record.SuppliedFeeder = ""
		} else if isClosed && o.Model.Switches[sw].NormallyOpen && len(pending.GetEnergizes()) > 0 {
			if feeder := o.Model.Segments[pending.Energizes[0]].Feeder; feeder != grid.None {
				record.SuppliedFeeder = o.Model.Feeders[feeder].ID
			}
		}
	})
	if !isClosed {
		o.noteFreedCapacity(sw)
	} else if cause == switchio.CauseManual {
		o.noteLoopChange(sw, true)
	}
	if wasClosed && o.Draft.Switch(sw).Held {
		o.holdBackfedFeeders(sw)
	}
	if !isClosed && active.GetPurpose() == statepb.Purpose_PURPOSE_OPERATOR {
		o.requestedOpens = append(o.requestedOpens, requestedOpen{sw, active.Segments})
	}
	o.MovedSwitches = append(o.MovedSwitches, sw)
	o.DueBlockPaths.Schedule(sw, o.Now)
}

// noteFreedCapacity follows the proof that sw is open.
func (o *Observer) noteFreedCapacity(sw grid.SwitchIndex) {
	o.noteLoopChange(sw, false)
	o.DueBlockPaths.Schedule(sw, o.Now)
	for _, segment := range o.Model.Switches[sw].Segments {
		if !o.Draft.IsDead(segment) {
			if source := o.FindSource(segment); source != grid.None {
				o.FreedSources = append(o.FreedSources, source)
			}
		}
	}
}
