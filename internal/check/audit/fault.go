package audit

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// reportTime is how long after the trip, with a majority to hear them, a fault's boundary switches must stay
// operable for it to be located, unless isolating it takes longer.
const reportTime = time.Second

// fault is one fault record, and what became of it.
type fault struct {
	bus     string
	segment grid.SegmentIndex
	start   time.Duration
	// The following times are forever until the event happens.
	clearedAt, trippedAt, isolatedAt, repairedAt time.Duration
	// blownAt is when a device with no controller last opened on the fault.
	blownAt time.Duration
	// endedAt is when the segment became healthy again.
	endedAt time.Duration

	onLiveBus bool
	// sequence is that of the trip at trippedAt, or nil.
	sequence *sequenceState
	// lastTrip is the latest trip that the fault caused, or nil.
	lastTrip *trip
	// unsensedTime runs from start to the supply that first tripped on the fault, if an open had cut an earlier one before protection could act.
	unsensedTime time.Duration
	// shownAt is the time of the first trip that showed the fault, or forever.
	shownAt           time.Duration
	indicatorsCorrect bool // on the whole feeder, at shownAt
	// unshown is that of ShownFault.
	unshown intervalSet
	// boundary holds the switches around the fault's zone at shownAt.
	boundary []grid.SwitchIndex
	// unfailed holds the switches of boundary that no failure, mode or tag affects, if the fault belongs to another history.
	unfailed []grid.SwitchIndex
	// loopMisses holds the switches that missed the fault's current in a trip that only opened a loop, until it loses its supply.
	loopMisses []grid.SwitchIndex
	// manualMoves are the closes by hand without which the fault would not have been shown.
	manualMoves []*manualMove
	// isolatingOpenTime is the longest open_ms among the closed boundary switches with a controller, and the others that have to isolate the fault.
	isolatingOpenTime time.Duration
	// energizationCount counts the commanded closes onto the fault since the last repair report.
	energizationCount int
	probed            bool
}

func newFault(bus string, segment grid.SegmentIndex, start time.Duration) *fault {
	return &fault{
		bus: bus, segment: segment, start: start,
		clearedAt: forever, trippedAt: forever, isolatedAt: forever, endedAt: forever, shownAt: forever, repairedAt: forever,
		blownAt: forever,
	}
}

func (f *fault) isGone() bool    { return f.clearedAt != forever }
func (f *fault) isPresent() bool { return !f.isGone() }
func (f *fault) isShown() bool   { return f.shownAt != forever }

func (r *replay) listPresentFaults(segments []grid.SegmentIndex) (faults []*fault) {
	for _, segment := range segments {
		for _, f := range r.segments[segment].faults {
			if f.isPresent() {
				faults = append(faults, f)
			}
		}
	}
	return faults
}

// isLocated reports whether the fault counts as located at time now.
func (r *replay) isLocated(f *fault) bool {
	if !f.isShown() || !f.indicatorsCorrect {
		return false
	}
	first, last := f.shownAt, r.timeline.majority.unreachable.findGapEnd(f.shownAt, reportTime)
	if f.onLiveBus && f.shownAt == f.trippedAt {
		first = f.start
	}
	if f.isolatedAt != forever {
		last = max(last, f.isolatedAt)
	}
	return !slices.ContainsFunc(f.boundary, func(index grid.SwitchIndex) bool {
		c := r.timeline.switches[index]
		inoperable := c.inoperable
		if slices.Contains(f.unfailed, index) {
			inoperable = c.manualOpens
		}
		// A switch that was operable through the trip makes up for a later failure by reporting.
		hasReported := !inoperable.overlaps(first, f.shownAt) && (!inoperable.overlaps(r.now-contactTime, r.now) ||
			unite(inoperable, r.timeline.majority.unreachable).findGapEnd(f.shownAt, contactTime) <= r.now)
		return inoperable.overlaps(first, min(last, r.now)) && !hasReported
	})
}

func (r *replay) handleFault(record *trace.Record) {
	segment := r.model.GetSegmentOfBus(record.Bus)
	state := &r.segments[segment]
	f := newFault(record.Bus, segment, r.now)
	f.onLiveBus = state.live
	r.faults = append(r.faults, f)
	state.faults = append(state.faults, f)
	r.notifySegment(segment)
	r.watchers.enqueue(segment)
}

func (r *replay) handleFaultCleared(record *trace.Record) {
	segment := r.model.GetSegmentOfBus(record.Bus)
	state := &r.segments[segment]
	for _, f := range state.faults {
		if f.bus == record.Bus {
			f.clearedAt = min(f.clearedAt, r.now)
		}
	}
	switch {
	case state.live:
		r.discardGoneFaults(segment)
	case state.repairPending:
		r.handleRepair(segment, r.now)
	}
}

// scheduleRepairs times each repair event by its fault_cleared record, or by
// its schedule if the fault had gone already. A reported patrol counts as a repair.
func (r *replay) scheduleRepairs() {
	clearedTimes := map[string][]time.Duration{}
	for i := range r.records {
		switch record := &r.records[i]; {
		case record.Type == trace.TypeFaultCleared:
			clearedTimes[record.Bus] = append(clearedTimes[record.Bus], record.T)
		case record.Type == trace.TypeRepairReported && record.SentT != 0:
			r.setTimer(record.SentT, func() { r.handleRepair(r.model.GetSegmentOfBus(record.Bus), record.SentT) })
		}
	}
	for index := range r.scenario.Events {
		event, due := &r.scenario.Events[index], r.timeline.eventStarts[index]
		if event.Type != scenario.Repair {
			continue
		}
		times, segment := clearedTimes[event.Bus], r.model.GetSegmentOfBus(event.Bus)
		if i, _ := slices.BinarySearch(times, due); i < len(times) && times[i] <= due+maxEventLateness {
			due = times[i]
			r.setTimer(due, func() { r.segments[segment].faultFoundAt = due })
		}
		r.setTimer(due, func() { r.handleRepair(segment, due) })
	}
}

// handleRepair makes the segment healthy, or does so once its other faults have gone. The crew finished at repairedAt.
func (r *replay) handleRepair(segment grid.SegmentIndex, repairedAt time.Duration) {
	state := &r.segments[segment]
	state.repairedAt, state.repairTimes = max(state.repairedAt, repairedAt), append(state.repairTimes, repairedAt)
	if state.repairPending = slices.ContainsFunc(state.faults, (*fault).isPresent); !state.repairPending {
		for _, f := range state.faults {
			f.repairedAt = r.now
		}
		clearedAt := max(state.clearedAt, repairedAt) // A patrol says nothing about a trip between its report and the acknowledgement.
		r.discardGoneFaults(segment)
		state.clearedAt = clearedAt
	}
}

// scheduleReport sets the timers for an operator's repair report. One that is never acknowledged counts from its sending.
func (r *replay) scheduleReport(segment grid.SegmentIndex, w *write) {
	r.setTimer(w.sentAt, func() {
		r.segments[segment].reportSentAt = r.now
		r.handleRepairReport(segment, r.now)
		if state := &r.segments[segment]; w.isAccepted {
			state.reportsInFlight = append(state.reportsInFlight, w)
			slices.SortFunc(state.reportsInFlight, compareAnswerTimes)
		}
	})
	r.setTimer(w.getAcceptanceTime(), func() {
		r.applyReport(segment, w, r.now)
		r.handleRepair(segment, w.sentAt)
	})
}

func compareAnswerTimes(a, b *write) int { return cmp.Compare(a.answeredAt, b.answeredAt) }

// applyReport lets the report w take effect at time t, unless it already has.
func (r *replay) applyReport(segment grid.SegmentIndex, w *write, t time.Duration) {
	state := &r.segments[segment]
	if i := slices.Index(state.reportsInFlight, w); i >= 0 {
		state.reportsInFlight = slices.Delete(state.reportsInFlight, i, i+1)
		r.handleRepairReport(segment, t)
	}
}

// isRepairedSince reports whether a repair, or a report of one, may have taken effect at or after time t in the state v.
func (s *segmentState) isRepairedSince(t time.Duration, v *variant) bool {
	return len(s.reportsInFlight) > 0 && !v.ignoresReportsInFlight || slices.ContainsFunc(s.repairTimes, func(at time.Duration) bool {
		return at >= t && !slices.ContainsFunc(s.reportsInFlight, func(w *write) bool { return w.sentAt == at })
	})
}

func (r *replay) handleRepairReport(segment grid.SegmentIndex, t time.Duration) {
	state := &r.segments[segment]
	state.repairReportedAt, state.repairTimes = t, append(state.repairTimes, t)
	for _, f := range state.faults {
		f.energizationCount = 0
	}
	r.noteUnshownFaults(segment)
	r.notifySegment(segment)
}

func (r *replay) discardGoneFaults(segment grid.SegmentIndex) {
	state := &r.segments[segment]
	state.faults = slices.DeleteFunc(state.faults, func(f *fault) bool {
		if f.isGone() {
			f.endedAt = r.now
		}
		return f.isGone()
	})
	if len(state.faults) == 0 {
		state.clearedAt, state.repairPending = r.now, false
	}
	r.notifySegment(segment)
}

// updateIsolation records the moment at which open switches enclose each fault
// of the segment in a zone no larger than operable switches allow.
func (r *replay) updateIsolation(segment grid.SegmentIndex) {
	for _, f := range r.segments[segment].faults {
		if !f.onLiveBus || f.isolatedAt != forever {
			continue
		}
		isExcused := func(index grid.SwitchIndex) bool {
			return r.timeline.switches[index].inoperable.overlaps(f.start, r.now)
		}
		zone := r.collectSegments(segment, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool {
			return r.switches[index].closed && isExcused(index)
		})
		isEnclosed := !r.segments[segment].live
		for _, member := range zone {
			for _, index := range r.model.Segments[member].Switches {
				device, mustOpen := &r.model.Switches[index], r.switches[index].closed && !isExcused(index)
				if mustOpen || member == segment && r.switches[index].closed && device.Remote {
					f.isolatingOpenTime = max(f.isolatingOpenTime, device.GetOpenTime(scenario.Milliseconds(r.scenario.Switching.OpenMS)))
				}
				isEnclosed = isEnclosed && !mustOpen
			}
		}
		if isEnclosed {
			f.isolatedAt = r.now
			continue
		}
		s := &subscription{[]grid.SegmentIndex{segment}}
		for _, member := range zone {
			r.watchers.subscribeWithPositions(s, member)
		}
	}
}
