package audit

import (
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// shot is the current that a reclose drives into one fault.
type shot struct {
	reclose *episode
	fault   *fault
	// firstTripAt is the start of the reclose's sequence.
	firstTripAt time.Duration
}

// noteShots adds the fault currents of the reclose e to each sectionalizer with a start interlock that they pass.
func (r *replay) noteShots(e *episode) {
	sequence := r.switches[e.root].sequence
	if sequence == nil {
		return
	}
	for _, f := range e.faults {
		for _, index := range r.listSupplyPath(f.segment) {
			device := &r.model.Switches[index]
			if device.Kind == grid.Sectionalizer && device.Interlock == grid.InterlockStart {
				r.switches[index].shots = append(r.switches[index].shots, shot{e, f, sequence.start})
			}
		}
	}
}

// findShotEnd returns when the fault vanished or lost its supply, or now if the current still flows.
func (r *replay) findShotEnd(s shot) time.Duration {
	end, episodes := min(r.now, s.fault.clearedAt), r.segments[s.fault.segment].episodes
	if next := slices.Index(episodes, s.reclose) + 1; next < len(episodes) {
		end = min(end, episodes[next].record.T)
	}
	return end
}

// checkOpenDuringShots checks promise 1 on the open in record, before it takes effect: no shot passed
// the switch during its travel, unless that began before the sequence's first trip.
func (r *replay) checkOpenDuringShots(index grid.SwitchIndex, record *trace.Record) {
	shots := r.switches[index].shots
	if r.switches[index].shots = nil; record.Cause != trace.CauseCommand && record.Cause != trace.CauseGrant {
		return
	}
	startedAt := r.getOpenStart(index, record)
	for _, s := range shots {
		if startedAt >= s.firstTripAt && startedAt < r.findShotEnd(s) {
			r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, s.reclose.record.Switch},
				"switch %q had been opening since t=%.3f, with a start interlock, "+
					"when the reclose of switch %q at t=%.3f drove fault current through it",
				record.Switch, startedAt.Seconds(), s.reclose.record.Switch, s.reclose.record.T.Seconds())
			return
		}
	}
}

// checkOpenInFirstDeadTime checks the open in record, before it takes effect: a sectionalizer with a start interlock
// begins none between sensing the first trip of a sequence and the first reclose, which it could meet.
func (r *replay) checkOpenInFirstDeadTime(index grid.SwitchIndex, record *trace.Record) {
	device := &r.model.Switches[index]
	if device.Kind != grid.Sectionalizer || device.Interlock != grid.InterlockStart ||
		record.Cause != trace.CauseCommand && record.Cause != trace.CauseGrant {
		return
	}
	startedAt, senseTime := r.getOpenStart(index, record), scenario.Milliseconds(r.scenario.Switching.SenseMS)
	first := sort.Search(len(r.sequenceStates), func(i int) bool {
		return startedAt < r.sequenceStates[i].start+r.longestFirstDeadTime
	})
	for _, s := range r.sequenceStates[first:] {
		recloser := &r.model.Switches[s.device]
		if startedAt > s.start+senseTime && startedAt < min(s.settledAt, s.start+recloser.ListDeadTimes()[0]) &&
			s.outages[device.Segments[grid.From]] != nil && s.outages[device.Segments[grid.To]] != nil {
			r.summary.addViolation(CloseOntoFault, r.now, []string{record.Switch, recloser.ID},
				"switch %q began to open at t=%.3f, with a start interlock, in the first dead time of switch %q",
				record.Switch, startedAt.Seconds(), recloser.ID)
			return
		}
	}
}

// getOpenStart returns when the mechanism began an open by command or grant. With no command_t, that
// was open_ms earlier.
func (d *runData) getOpenStart(index grid.SwitchIndex, record *trace.Record) time.Duration {
	if record.CommandT != 0 {
		return record.CommandT
	}
	return record.T - d.model.Switches[index].GetOpenTime(scenario.Milliseconds(d.scenario.Switching.OpenMS))
}
