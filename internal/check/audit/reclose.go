package audit

import (
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// isReclose reports protection's own close, or its failed line test.
func isReclose(record *trace.Record) bool {
	return record.Cause == trace.CauseReclose || record.Reclose
}

// noteConnectedFaults follows a close. A commanded one connects the faults that it energizes, or joins while dead.
func (r *replay) noteConnectedFaults(index grid.SwitchIndex, record *trace.Record, energized []grid.SegmentIndex) {
	if record.Cause != trace.CauseCommand {
		return
	}
	for _, side := range r.model.Switches[index].Segments {
		if state := &r.segments[side]; state.live {
			r.commandedSources[r.getSupplyingSource(side)] = true
		} else if state.lastSource != grid.None {
			r.commandedSources[state.lastSource] = true
		}
	}
	if r.countLiveSides(index) == 0 {
		energized = r.listJoinedSegments(index)
	}
	r.switches[index].connectedFaults = r.listPresentFaults(energized)
}

// listCommandedFaults returns the faults of the reclose e that a command has connected to their present supply.
func (r *replay) listCommandedFaults(e *episode) []*fault {
	return slices.DeleteFunc(slices.Clone(e.faults), func(f *fault) bool {
		return !slices.ContainsFunc(r.listSupplyPath(f.segment), func(index grid.SwitchIndex) bool {
			return slices.Contains(r.switches[index].connectedFaults, f)
		})
	})
}

// handleReclose follows the energization e by a reclose.
func (r *replay) handleReclose(e *episode) {
	commanded := r.listCommandedFaults(e)
	for _, f := range commanded {
		if f.energizationCount < maxEnergizationCount {
			continue
		}
		r.reportHazard(CloseOntoFault, e.root, e.record, func(v *variant) *hazard {
			if source, _ := r.findSupplyIn(v, f.segment); source == grid.None {
				return nil
			}
			return newHazard([]string{e.record.Switch, f.bus},
				"switch %q reclosed onto the fault on bus %q, which commands had already energized %d times",
				e.record.Switch, f.bus, f.energizationCount)
		})
	}
	r.countEnergizations(commanded)
	r.noteShots(e)
	for _, f := range e.faults {
		if f.sequence == r.switches[e.root].sequence { // A dead time enclosed the fault only until now.
			f.isolatedAt = forever
			r.watchers.enqueue(f.segment)
		}
	}
}

// findUndoneReclose returns the outage of segment that a reclose ended, if the open by command or grant
// in record was under way by then, and so leaves the segment dead after that reclose. Otherwise it returns nil.
func (r *replay) findUndoneReclose(index grid.SwitchIndex, record *trace.Record, segment grid.SegmentIndex) *outage {
	episodes := r.segments[segment].episodes
	if len(episodes) == 0 || record.Cause != trace.CauseCommand && record.Cause != trace.CauseGrant {
		return nil
	}
	supply := episodes[len(episodes)-1]
	if sequence := r.switches[supply.root].sequence; sequence != nil && isReclose(supply.record) &&
		r.getOpenStart(index, record) <= supply.record.T {
		return sequence.outages[segment]
	}
	return nil
}

// selectCommandedFeeder returns the feeder whose limits a reclose on feeder must keep. If no command has added load to
// feeder, that is another one of its source, so that only the limits which they share count.
func (r *replay) selectCommandedFeeder(feeder grid.FeederIndex) grid.FeederIndex {
	isCommandedClose := func(move *trace.Record) bool {
		return move.T <= r.now && move.Cause == trace.CauseCommand && move.Position == trace.Closed
	}
	if r.switchedFeeders[feeder] || slices.ContainsFunc(r.listSuppliedSegments(feeder), func(s grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.history.moves[r.segments[s].parent], isCommandedClose)
	}) {
		return feeder
	}
	for _, other := range r.model.Sources[r.model.Feeders[feeder].Source].Feeders {
		if other != feeder {
			return other
		}
	}
	return feeder
}

// checkRatingsAfterReclose checks promise 3 on the reclose e, if a command has changed the load of its source.
// It does not blame the reclose for load that a close which is exempt from that promise has added.
func (r *replay) checkRatingsAfterReclose(e *episode) {
	source := r.getSupplyingSource(e.segments[0])
	if !r.commandedSources[source] {
		return
	}
	exempt := map[grid.SwitchIndex]bool{}
	for _, feeder := range r.model.Sources[source].Feeders {
		for _, segment := range r.listSuppliedSegments(feeder) {
			if entry := r.segments[segment].parent; r.switches[entry].isLoadExempt || r.switches[entry].isReturnExempt {
				exempt[entry] = false
			}
		}
	}
	r.reportHazard(Ratings, e.root, e.record, func(v *variant) *hazard {
		withoutExempt := &variant{positions: maps.Clone(exempt), undone: v.undone}
		maps.Copy(withoutExempt.positions, v.positions)
		if h := r.findOverload(e, r.getPresentLevel(), v); h != nil &&
			r.findOverload(e, r.getPresentLevel(), withoutExempt) != nil {
			return h
		}
		return nil
	})
}
