package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// sequence is one reclosing sequence of a device with reclose_s. It starts at the first trip, and ends at the lockout
// or once the device has stayed closed for reset_s. end and settledAt are forever if the run ends in a dead time.
type sequence struct {
	interval
	device grid.SwitchIndex
	// settledAt is the time of the lockout, or of the last close if there is no lockout.
	settledAt  time.Duration
	lastTripAt time.Duration
}

func isTrip(record *trace.Record) bool {
	return record.Cause == trace.CauseProtection && record.Position == trace.Open
}

// collectSequences returns the sequences of each device, in order.
func collectSequences(d *runData) map[grid.SwitchIndex][]sequence {
	sequences := map[grid.SwitchIndex][]sequence{}
	for i := range d.records {
		record := &d.records[i]
		if record.Type != trace.TypeSwitch && record.Type != trace.TypeLockout {
			continue
		}
		index := d.model.SwitchByID[record.Switch]
		device, list := &d.model.Switches[index], sequences[index]
		if len(list) == 0 || list[len(list)-1].end <= record.T {
			if !isTrip(record) || !device.HasReclosing() {
				continue
			}
			list = append(list, sequence{interval: interval{start: record.T}, device: index})
			sequences[index] = list
		}
		switch current := &list[len(list)-1]; {
		case isTrip(record):
			current.lastTripAt, current.settledAt, current.end = record.T, forever, forever
		case record.Type == trace.TypeLockout:
			current.settledAt, current.end = record.T, record.T
		case record.Position == trace.Closed:
			current.settledAt, current.end = record.T, record.T+device.GetResetTime()
		}
	}
	return sequences
}

// checkSequencesEnd rejects a sequence that outlasts all its dead times. It would suspend the time limits for good.
func checkSequencesEnd(d *runData) {
	for index := range grid.SwitchIndex(len(d.model.Switches)) {
		for _, s := range d.sequences[index] {
			dueAt := s.lastTripAt
			for _, deadTime := range d.model.Switches[index].ListDeadTimes() {
				dueAt += deadTime + d.getCloseTime(index) + maxEventLateness
			}
			if id := d.model.Switches[index].ID; s.settledAt == forever && dueAt < d.end {
				d.summary.addViolation(InvalidTrace, dueAt, []string{id},
					"switch %q neither reclosed nor locked out after its trip at t=%.3f", id, s.lastTripAt.Seconds())
			}
		}
	}
}

// sequenceState is what a replay has found out about a sequence.
type sequenceState struct {
	sequence
	// causes holds the faults that its trips and its failed tests have met.
	causes []*fault
	// outages holds the latest outage that it has caused in each segment.
	outages map[grid.SegmentIndex]*outage
}

// findSequence returns the sequence to which a trip of the device at time now belongs, or nil if it has no reclose_s.
func (r *replay) findSequence(index grid.SwitchIndex) *sequenceState {
	state := &r.switches[index]
	if state.sequence != nil && r.now <= state.sequence.lastTripAt {
		return state.sequence
	}
	i := slices.IndexFunc(r.sequences[index], func(s sequence) bool { return s.start == r.now })
	if i < 0 {
		return nil
	}
	state.sequence = &sequenceState{sequence: r.sequences[index][i], outages: map[grid.SegmentIndex]*outage{}}
	r.sequenceStates = append(r.sequenceStates, state.sequence)
	r.longestFirstDeadTime = max(r.longestFirstDeadTime, r.model.Switches[index].ListDeadTimes()[0])
	return state.sequence
}

// isInDeadTime reports a device that is open, and has not locked out since its last trip.
func (r *replay) isInDeadTime(index grid.SwitchIndex) bool {
	state := &r.switches[index]
	return !state.closed && state.sequence != nil && r.now <= state.sequence.settledAt
}

func (s *sequenceState) addCauses(faults []*fault) {
	for _, f := range faults {
		s.causes = appendUnique(s.causes, f)
	}
}

// addOutage continues the segment's earlier outage in the sequence, if it has one.
func (s *sequenceState) addOutage(o *outage) {
	if earlier := s.outages[o.segment]; earlier != nil {
		earlier.isContinued, o.firstLossAt = true, earlier.firstLossAt
	}
	s.outages[o.segment] = o
}

// isSustained reports that a fault of the sequence was still there at its end, and that no fuse had cleared it.
// A fault that vanishes in the trip that locks out was still there.
func (s *sequenceState) isSustained() bool {
	return slices.ContainsFunc(s.causes, func(f *fault) bool {
		return f.clearedAt+maxTripLateness >= s.end &&
			(f.blownAt == forever || f.blownAt < s.start || f.blownAt > s.end)
	})
}

// countMomentaryEvents counts the sequences that were not sustained, and the moves on their tripped parts.
func (r *replay) countMomentaryEvents() {
	needless := map[*trace.Record]bool{}
	for _, s := range r.sequenceStates {
		if s.isSustained() {
			continue
		}
		r.summary.MomentaryCount++
		for segment := range s.outages {
			for _, index := range r.model.Segments[segment].Switches {
				for _, move := range r.history.listMovesBetween(index, s.start-1, s.end+1) {
					if move.Cause == trace.CauseCommand || move.Cause == trace.CauseGrant {
						needless[move] = true
					}
				}
			}
		}
	}
	r.summary.NeedlessOperations = len(needless)
}
