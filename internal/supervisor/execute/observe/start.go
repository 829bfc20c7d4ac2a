package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// startRecord replaces the record of sw with the events that its cabinet retains and the log
// has never held, once its loss counts can be aligned with its neighbours'.
func (o *Observer) startRecord(sw grid.SwitchIndex) {
	if o.awaitsRetainedEvents(sw) {
		o.Contacts.RequestStatus(sw, 0, false)
		return
	}
	link, sides, record := o.Links.Link(sw), o.Model.Switches[sw].Segments, o.Draft.Switch(sw)
	status, events := &link.Status, o.listUnloggedEvents(sw)
	var offsets [2]uint32
	for side, segment := range sides {
		number, isInitial := o.getOutageNumber(segment, sw, status.Live[side])
		if (!isInitial || record.Cabinet != 0) && link.SampledAfter < o.Times[segment].ChangedBefore {
			o.Contacts.RequestStatus(sw, 0, false)
			return
		}
		// The neighbours may not have reported the outages among these events yet, and all of them follow the replaced record.
		if logged := o.Draft.Observation(sw).Events; len(logged) > 0 && record.Cabinet != status.Cabinet {
			last := &logged[len(logged)-1]
			first := last.LossCounts[side]
			if last.Live[side] && !events[0].Live[side] {
				first++
			}
			number = max(number, first+status.LossCounts[side]-events[0].LossCounts[side])
		}
		// Outage 0 does not exist, so the events before the first numbered one are left out.
		for len(events) > 1 && (status.LossCounts[side]-events[0].LossCounts[side] > number ||
			status.LossCounts[side]-events[0].LossCounts[side] == number && !events[0].Live[side]) {
			events = events[1:]
		}
		offsets[side] = number - status.LossCounts[side]
	}
	o.keepOutages(sw)
	if record.Cabinet != 0 {
		o.examineLastPassages(sw)
		o.recordUnseenTrip(sw, &events[0])
		o.recordBatteryOutage(sw)
		o.Judge.RecordReplacement(sw)
	}
	delete(o.eventsRequestedAt, sw)
	delete(o.seenDeadTimes, sw)
	var finalSets []*estimate.FailedSet
	var located []grid.SegmentIndex
	if record.Cabinet != 0 {
		o.Counters["record_restarted"]++
		finalSets, located = o.listFinalFailedSets(sw), o.listLocatedByTests(sw)
		o.recordExtentsBeforeRestart(sw)
	}
	start, observation := events[0], estimate.Observation{CompleteUntil: status.Time}
	if mayBeSectionalizingOpen(record, start) {
		start.Cause = switchio.CauseNone
	}
	hasLostMove := o.hasUnrecordedLostMove(sw, &start)
	o.holdInferredOpen(sw, &start)
	start.LossCounts[grid.From] += offsets[grid.From]
	start.LossCounts[grid.To] += offsets[grid.To]
	if observation.Events = []switchio.Event{start}; len(events) > 1 {
		observation.CompleteUntil = start.Time
	}
	if record.Cabinet != status.Cabinet {
		closedSinceMS := o.findClosedSince(sw)
		o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
			record.ClosedSinceMs,
				record.ExaminedSequence = closedSinceMS, 0
		})
	}
	o.putObservation(sw, observation, true)
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Cabinet, record.Sequence, record.FromLossOffset, record.ToLossOffset = status.Cabinet, start.Sequence, offsets[grid.From], offsets[grid.To]
	})
	o.recordDroppedColdLoads(sw, &start)
	o.exonerateUnreachedSegments(finalSets)
	o.keepLocatedFaults(located)
	hasMoved := start.Closed != o.Draft.IsClosed(sw)
	if hasMoved {
		o.recordMove(sw, &start)
	}
	if hasLostMove {
		o.holdUnrecordedLostMove(sw)
	}
	if hasMoved || start.Live != [2]bool{true, true} || slices.ContainsFunc(sides[:], o.Draft.IsDead) {
		o.noteChange(sw)
	}
	o.recordEvents(sw, link)
}

// recordUnseenTrip precedes the replacement of the record of sw by one that begins with start. If it tripped between
// the two, or was in a sequence, its reclosing may also have failed a line test.
func (o *Observer) recordUnseenTrip(sw grid.SwitchIndex, start *switchio.Event) {
	logged, device := o.Draft.Observation(sw).Events, &o.Model.Switches[sw]
	if len(logged) == 0 || start.Closed || !device.IsProtective() {
		return
	}
	isUnseenTrip := logged[len(logged)-1].Closed &&
		(start.Cause == switchio.CauseProtection || start.Cause == switchio.CauseNone)
	if isUnseenTrip {
		o.Judge.NoteUnseenTrip(sw)
	}
	if isUnseenTrip || o.Draft.MayReclose(sw) {
		o.assumeErasedShots(sw, start)
	}
}

// recordDroppedColdLoads logs the cold load of each outage that ended before start, the first event of the new record of sw, and that no other record holds.
// If no switch has reported its start either, no loss count stands for it.
func (o *Observer) recordDroppedColdLoads(sw grid.SwitchIndex, start *switchio.Event) {
	for side, segment := range o.Model.Switches[sw].Segments {
		record := o.Draft.Segment(segment)
		if record.Dead && start.Live[side] && len(o.NewEstimate().ListOutages(segment, record.OutageCount)) == 0 {
			o.addColdLoad(segment, o.Settings.ColdLoad.GetFactor(o.GetDeadTime(segment)), 0, false)
		}
	}
}

// findClosedSince returns a log time from which the record of sw shows it closed. It returns 0 if there is none, or if a command may have closed sw after the end of that record.
func (o *Observer) findClosedSince(sw grid.SwitchIndex) uint64 {
	record, logged := o.Draft.Switch(sw), o.Draft.Observation(sw)
	if !record.Closed || len(logged.Events) == 0 || record.Inferred != nil || record.Pending.GetClose() || o.Draft.Policy().UnprovedTerm != 0 && !o.IsLogProvedComplete() {
		return 0
	}
	last := &logged.Events[len(logged.Events)-1]
	if record.ClosedSinceMs != 0 && last.Cause == switchio.CauseNone {
		return record.ClosedSinceMs
	}
	// The report of the last event may itself have caused the release that the result is to precede.
	first := last
	for index := len(logged.Events) - 2; index >= 0 && first.Closed; index-- {
		if earlier := &logged.Events[index]; earlier.Closed && earlier.Sequence+1 == first.Sequence {
			first = earlier
		}
	}
	for _, anchor := range logged.Anchors {
		if anchor.IsArrival && anchor.CabinetTime >= first.Time {
			return term.RoundUpMS(anchor.LogTime) + 1 // The time of an event is rounded down.
		}
	}
	return 0
}

// awaitsRetainedEvents reports a new cabinet that has omitted events, since a lost entry acknowledged them. It repeats them once it has a later acknowledgement.
func (o *Observer) awaitsRetainedEvents(sw grid.SwitchIndex) bool {
	link, logged := o.Links.Link(sw), o.Draft.Switch(sw).Cabinet
	if logged == 0 || logged == link.Status.Cabinet || uint64(len(link.BuildReport().Events)) >= min(link.Status.Sequence, switchio.RetainedEventCount) {
		return false
	}
	if _, isRequested := o.eventsRequestedAt[sw]; !isRequested {
		o.eventsRequestedAt[sw] = o.Now
	}
	return link.ContactAt <= o.eventsRequestedAt[sw]
}

// listUnloggedEvents returns the gap-free events that end with the newest status of sw. The first only gives a state.
func (o *Observer) listUnloggedEvents(sw grid.SwitchIndex) []switchio.Event {
	link, record := o.Links.Link(sw), o.Draft.Switch(sw)
	events, status := link.BuildReport().Events, &link.Status
	// A change of the model leaves the sequence number of a record that it drops.
	for len(events) > 0 && (record.Cabinet == status.Cabinet || record.Cabinet == 0 && events[0].Sequence < record.Sequence) {
		events = events[1:]
	}
	if len(events) > 0 && events[0].Sequence == 1 && slices.ContainsFunc(events, func(event switchio.Event) bool {
		// A switch may sense its own trip before the sag, and report it before either the sag or the loss.
		isNewTrip := event.Sequence == 1 && o.mayHaveUnreportedTrip(sw) && !event.Closed && event.Cause == switchio.CauseProtection && event.Live == [2]bool{true, true}
		return isNewTrip || event.HasSag && (event.Sequence == 1 || events[0].Cause == switchio.CauseProtection && event.Time-events[0].Time <= switchio.GetGroupWindow(o.Settings.SenseTime))
	}) {
		events = slices.Concat([]switchio.Event{o.deriveInitialEvent(sw, &events[0])}, events)
	}
	if len(events) > 1 {
		return events
	}
	return []switchio.Event{{Sequence: status.Sequence, Time: status.Time, Closed: status.Closed, Cause: status.Cause, Live: status.Live, LossCounts: status.LossCounts}}
}

// mayHaveUnreportedTrip is false only if sw has itself reported a trip, and nothing suggests a close since.
func (o *Observer) mayHaveUnreportedTrip(sw grid.SwitchIndex) bool {
	record := o.Draft.Switch(sw)
	return !record.Tripped || record.Inferred != nil || o.Draft.MayBeClosed(sw)
}

// deriveInitialEvent returns event 0 of a cabinet, which no report carries, from an event 1 that came with a sag, or with a trip ahead of it.
// A sag is sensed together with any passage, and only with voltage, so the cabinet has missed nothing of that trip.
func (o *Observer) deriveInitialEvent(sw grid.SwitchIndex, first *switchio.Event) switchio.Event {
	initial := switchio.Event{Time: first.Time, Closed: first.Closed, Cause: first.Cause, Live: first.Live, LossCounts: first.LossCounts}
	if !first.Closed && first.Cause == switchio.CauseProtection && o.mayHaveUnreportedTrip(sw) {
		initial.Closed, initial.Cause = true, switchio.CauseNone
	}
	logged := o.Draft.Observation(sw).Events
	for side, isLive := range first.Live {
		if wasLive := len(logged) > 0 && logged[len(logged)-1].Live[side] || len(logged) == 0 && initial.Closed; wasLive && !isLive {
			initial.Live[side] = true
			initial.LossCounts[side]--
		}
	}
	return initial
}

// getOutageNumber returns the number of the latest outage of a segment that is now live or dead, by the switches
// other than except. isInitial means that the segment has never been known to change, so that any status will do.
func (o *Observer) getOutageNumber(segment grid.SegmentIndex, except grid.SwitchIndex, isLive bool) (number uint32, isInitial bool) {
	if o.Model.Segments[segment].Source != grid.None {
		return 0, true
	}
	number, wasLive := o.Draft.Segment(segment).OutageCount, true
	for _, sw := range o.Model.Segments[segment].Switches {
		if events := o.Draft.Observation(sw).Events; sw != except && len(events) > 0 {
			last, side := &events[len(events)-1], o.Model.Switches[sw].SideOf(segment)
			if last.LossCounts[side] > number || last.LossCounts[side] == number && last.Live[side] {
				number, wasLive = last.LossCounts[side], last.Live[side]
			}
		}
	}
	// The record that settled an outage may be gone, and with it any sign of a later supply. The settled number
	// would let a later outage pass as settled.
	settled := o.Draft.Segment(segment).SettledOutage
	if settled > number && len(o.Draft.Observation(except).Events) == 0 {
		number, wasLive = settled, true
	}
	if wasLive && !isLive {
		number++
	}
	number = max(number, settled)
	return number, number == 0
}
