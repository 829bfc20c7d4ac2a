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
	if !r.segments[segment].live {
		return grid.None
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
	r.collectedCount += len(collected)
	return collected
}

// collectComponent returns the segments that closed switches join to start in the state v.
func (r *replay) collectComponent(start grid.SegmentIndex, v *variant) []grid.SegmentIndex {
	return r.collectSegments(start, func(index grid.SwitchIndex, _ grid.SegmentIndex) bool { return r.isClosedIn(v, index) })
}

// listJoinedSegments returns the components of both sides of a switch. If it is closed, each segment appears twice.
func (r *replay) listJoinedSegments(index grid.SwitchIndex) []grid.SegmentIndex {
	sides := r.model.Switches[index].Segments
	return append(r.collectComponent(sides[grid.From], &variant{}), r.collectComponent(sides[grid.To], &variant{})...)
}

// findSupplyIn returns the source and the feeder that supply segment in the state v. Either may be None.
func (r *replay) findSupplyIn(v *variant, segment grid.SegmentIndex) (grid.SourceIndex, grid.FeederIndex) {
	if len(v.positions) == 0 || r.isSourceSegment(segment) {
		return r.getSupplyingSource(segment), r.segments[segment].supplier
	}
	breaker := r.findClosedBreaker(r.collectComponent(segment, v), v)
	if breaker == grid.None {
		return grid.None, grid.None
	}
	feeder := r.model.Switches[breaker].Heads
	return r.model.Feeders[feeder].Source, feeder
}

// listSupplyPath returns the switches between a live segment and its source, nearest first.
func (r *replay) listSupplyPath(segment grid.SegmentIndex) (path []grid.SwitchIndex) {
	for !r.isSourceSegment(segment) {
		parent := r.segments[segment].parent
		path, segment = append(path, parent), r.model.Switches[parent].Across(segment)
	}
	return path
}

// listSuppliedSegments returns the segments that closed switches join to the feeder's source through its breaker.
func (r *replay) listSuppliedSegments(feeder grid.FeederIndex) []grid.SegmentIndex {
	if !r.switches[r.model.Feeders[feeder].Breaker].closed {
		return nil
	}
	return r.collectComponent(r.getFirstSegment(feeder), &variant{})
}

// getFirstSegment returns the segment across the breaker of feeder. If that is normally open, it is another feeder's.
func (d *runData) getFirstSegment(index grid.FeederIndex) grid.SegmentIndex {
	feeder := &d.model.Feeders[index]
	return d.model.Switches[feeder.Breaker].Across(d.model.Sources[feeder.Source].Segment)
}

func (r *replay) countLiveSides(index grid.SwitchIndex) (count int) {
	for _, side := range r.model.Switches[index].Segments {
		if r.segments[side].live {
			count++
		}
	}
	return count
}

// findClosedBreaker returns the breaker of a live source, on the boundary of segments and closed in
// the state v, or None.
func (r *replay) findClosedBreaker(segments []grid.SegmentIndex, v *variant) grid.SwitchIndex {
	for _, segment := range segments {
		for _, index := range r.model.Segments[segment].Switches {
			device := &r.model.Switches[index]
			if device.Heads != grid.None && r.isClosedIn(v, index) && r.segments[device.Across(segment)].live {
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
		r.setSupplier(segment, feeder)
	}
	r.segments[first].parent = breaker
}

// setSupplier moves the segment's load to feeder, which may be None.
func (r *replay) setSupplier(segment grid.SegmentIndex, feeder grid.FeederIndex) {
	state := &r.segments[segment]
	if state.supplier == feeder {
		return
	}
	r.watchers.notifyKey(watchKey{topicSegment, int32(segment)})
	r.notifyLoadRemoved(state.supplier)
	r.notifyLoadAdded(feeder)
	state.supplier = feeder
	for _, boundary := range r.model.Segments[segment].Switches {
		r.trackDoubt(boundary)
	}
}

// moveSwitch sets the position, and returns the segments that gained or lost supply.
func (r *replay) moveSwitch(index grid.SwitchIndex, closed bool) (changed []grid.SegmentIndex) {
	if !r.isOperable(index) {
		r.notifySwitch(index)
	}
	r.switches[index].closed, r.switches[index].movedAt, r.switches[index].connectedFaults = closed, r.now, nil
	for _, side := range r.model.Switches[index].Segments {
		r.watchers.notifyKey(watchKey{topicPositions, int32(side)})
		changed = append(changed, r.updateSupply(side)...)
	}
	if len(changed) == 0 && r.countLiveSides(index) == 2 { // a loop has closed or opened
		r.notifySwitch(index)
	}
	return changed
}

// updateSupply derives the supply of all that closed switches join to start, and returns the segments
// that gained or lost it.
func (r *replay) updateSupply(start grid.SegmentIndex) (changed []grid.SegmentIndex) {
	component := r.collectComponent(start, &variant{})
	breaker := r.findClosedBreaker(component, &variant{})
	if breaker != grid.None {
		r.assignSupplier(breaker)
	}
	for _, segment := range component {
		state := &r.segments[segment]
		if breaker == grid.None {
			r.setSupplier(segment, grid.None)
		}
		if state.live != (breaker != grid.None) {
			state.live = !state.live
			changed = append(changed, segment)
		}
	}
	return changed
}

func (r *replay) handleMove(record *trace.Record) {
	index := r.model.SwitchByID[record.Switch]
	state, isClose := &r.switches[index], record.Position == trace.Closed
	r.checkAuthority(index, record)
	if isClose == state.closed {
		return
	}
	r.notePossibleReleases()
	state.isReportedOpen = state.isReportedOpen && !isClose
	if state.manualMove = nil; record.Cause == trace.CauseManual {
		state.manualMove = r.addManualMove(index, isClose)
	}
	isRequested := record.Cause == trace.CauseCommand && r.matchOperatorMove(index, record)
	isAutomatic := record.Cause == trace.CauseCommand && !isRequested
	if isRequested || record.Cause == trace.CauseManual {
		r.personMoves[record] = true
	}
	if isClose && isAutomatic {
		r.checkHolds(index, record)
	}
	if isClose && (isAutomatic || record.Probe) {
		r.checkSupplyOfClose(index, record)
	}
	var affected []grid.SegmentIndex
	if isClose {
		affected = r.handleClose(index, record, isRequested)
	} else {
		affected = r.handleOpen(index, record, r.findPersonHold(index, record, isRequested))
	}
	if isAutomatic {
		r.checkRestrictions(index, record, affected)
	}
}

// handleOpen applies an open, and returns the segments that lost supply. h is nil unless a person may have made it.
func (r *replay) handleOpen(index grid.SwitchIndex, record *trace.Record, h *hold) []grid.SegmentIndex {
	source := r.getSupplyingSource(r.model.Switches[index].Segments[0])
	r.checkOpenDuringShots(index, record)
	r.checkOpenInFirstDeadTime(index, record)
	lost := r.moveSwitch(index, false)
	var sequence *sequenceState
	if record.Cause == trace.CauseProtection {
		sequence = r.findSequence(index)
	}
	if h != nil {
		if r.holdSwitch(index, h, lost); len(lost) == 0 {
			r.holdCutOffSegments(index, h)
		}
	} else if record.Cause == trace.CauseCommand && slices.Contains(r.refusedPlans, record.Plan) {
		h = &hold{reportedAt: r.findReportTime(index, r.now)}
	}
	if len(lost) == 0 {
		if record.Cause == trace.CauseProtection {
			r.recordLoopTrip(index)
		}
		return nil
	}
	template := outage{hold: h}
	if undone := r.findUndoneReclose(index, record, lost[0]); undone != nil && h == nil {
		template.trip, sequence = undone.trip, undone.sequence
	}
	loss := r.addEpisode(record, index, lost[0])
	if record.Cause == trace.CauseProtection {
		loss.trip = r.recordTrip(loss, sequence)
		loss.trip.source, template.trip = source, loss.trip
	}
	for _, f := range loss.faults {
		f.loopMisses = nil
	}
	if sequence != nil {
		template.sequence, template.countsFrom = sequence, sequence.settledAt
	}
	r.beginOutages(lost, source, template)
	r.holdUnorderedLoss(loss)
	return lost
}
