package audit

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func (r *replay) isSourceSegment(segment grid.SegmentIndex) bool {
	return r.model.Segments[segment].Source != grid.None
}

// getSupplyingSource returns the source that supplies segment now, or None.
func (r *replay) getSupplyingSource(segment grid.SegmentIndex) grid.SourceIndex {
	if feeder := r.segments[segment].supplier; feeder != grid.None {
		return r.model.Feeders[feeder].Source
	}
	return r.model.Segments[segment].Source
}

// collectSegments returns start and the segments that it reaches through the
// switches that canCross accepts, in breadth-first order. It never enters a
// source's segment. canCross is asked only about segments not yet collected.
func (r *replay) collectSegments(start grid.SegmentIndex, canCross func(index grid.SwitchIndex, next grid.SegmentIndex) bool) []grid.SegmentIndex {
	if r.isSourceSegment(start) {
		return nil
	}
	r.componentMark++
	r.segments[start].componentMark = r.componentMark
	collected := []grid.SegmentIndex{start}
	for i := 0; i < len(collected); i++ {
		for _, index := range r.model.Segments[collected[i]].Switches {
			next := r.model.Switches[index].Across(collected[i])
			if r.segments[next].componentMark != r.componentMark && !r.isSourceSegment(next) && canCross(index, next) {
				r.segments[next].componentMark = r.componentMark
				collected = append(collected, next)
			}
		}
	}
	return collected
}

// collectComponent returns the segments that closed switches join to start.
func (r *replay) collectComponent(start grid.SegmentIndex) []grid.SegmentIndex {
	return r.collectSegments(start, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool { return r.switches[index].closed })
}

// findClosedBreaker returns a closed feeder breaker on the boundary of segments, or None.
func (r *replay) findClosedBreaker(segments []grid.SegmentIndex) grid.SwitchIndex {
	for _, segment := range segments {
		for _, index := range r.model.Segments[segment].Switches {
			if r.switches[index].closed && r.model.Switches[index].Heads != grid.None {
				return index
			}
		}
	}
	return grid.None
}

// assignSupplier sets supplier and parent on all that a closed feeder breaker supplies.
func (r *replay) assignSupplier(breaker grid.SwitchIndex) {
	feeder := r.model.Switches[breaker].Heads
	first := r.model.Switches[breaker].Across(r.model.Sources[r.model.Feeders[feeder].Source].Segment)
	supplied := r.collectSegments(first, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		if r.switches[index].closed {
			r.segments[next].parent = index
		}
		return r.switches[index].closed
	})
	for _, segment := range supplied {
		r.segments[segment].supplier = feeder
	}
	r.segments[first].parent = breaker
}

// moveSwitch sets the position, and returns the segments that gained or lost supply.
func (r *replay) moveSwitch(index grid.SwitchIndex, closed bool) (changed []grid.SegmentIndex) {
	r.notifySwitch(index)
	r.switches[index].closed, r.switches[index].movedAt = closed, r.now
	for _, side := range r.model.Switches[index].Segments {
		component := r.collectComponent(side)
		breaker := r.findClosedBreaker(component)
		if breaker != grid.None {
			r.assignSupplier(breaker)
		}
		for _, segment := range component {
			state := &r.segments[segment]
			if breaker == grid.None {
				state.supplier = grid.None
			}
			if state.live != (breaker != grid.None) {
				state.live = !state.live
				changed = append(changed, segment)
			}
			r.notifySegment(segment)
		}
	}
	for _, segment := range changed {
		for _, boundary := range r.model.Segments[segment].Switches {
			if r.switches[boundary].inDoubt {
				r.notifySwitch(boundary)
			}
		}
	}
	return changed
}

func (r *replay) handleMove(record *trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	closed := record.Position == trace.Closed
	r.checkAuthority(index, record)
	if closed == r.switches[index].closed {
		return
	}
	excused := record.Cause == trace.CauseManual || (closed && r.precedesManualReport(index, record.CommandT))
	r.switches[index].excused = excused
	if record.Cause == trace.CauseManual {
		r.addManualMove(index, record.Position)
	}
	if closed {
		r.handleClose(index, record, excused)
		return
	}
	lost := r.moveSwitch(index, false)
	if len(lost) == 0 {
		return
	}
	var tripped *trip
	if record.Cause == trace.CauseProtection {
		tripped = r.recordTrip(index, lost)
	}
	isHeld := record.Cause == trace.CauseManual || r.matchOperatorOpen(record)
	for _, segment := range lost {
		r.beginOutage(segment, tripped, isHeld)
	}
}

func (r *replay) handleClose(index grid.SwitchIndex, record *trace.Record, excused bool) {
	if !excused {
		r.checkLoop(index)
	}
	energized := r.moveSwitch(index, true)
	if len(energized) == 0 {
		return
	}
	if !excused {
		r.checkEnergized(record, energized)
	}
	for _, segment := range energized {
		r.endOutage(segment, record)
		r.segments[segment].energizedAt = r.now
		if slices.ContainsFunc(r.segments[segment].faults, (*fault).isGone) {
			r.discardGoneFaults(segment)
		}
	}
	r.switchedSources[r.getSupplyingSource(energized[0])] = true
	if !excused {
		r.checkRatingsAfterClose(index, r.segments[energized[0]].supplier)
	}
}
