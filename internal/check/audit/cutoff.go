package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// A person's open with no voltage de-energizes nothing. But if a reclose or the return of a source supplies one side,
// only that open keeps the other side dead, so promise 8 covers it.

// listCutOffSegments returns the segments on one side of a switch, if only the other side has a path to a source,
// lost or not, through closed switches and those in a dead time.
func (r *replay) listCutOffSegments(index grid.SwitchIndex) (behind []grid.SegmentIndex) {
	conducts := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool {
		return other != index && (r.switches[other].closed || r.isInDeadTime(other))
	}
	bordersSource := func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(r.model.Segments[segment].Switches, func(other grid.SwitchIndex) bool {
			far := r.model.Switches[other].Across(segment)
			return r.isSourceSegment(far) && conducts(other, far)
		})
	}
	suppliedCount := 0
	for _, side := range r.model.Switches[index].Segments {
		joined := r.collectSegments(side, conducts)
		if r.isSourceSegment(side) || slices.ContainsFunc(joined, bordersSource) {
			suppliedCount++
		} else {
			behind = joined
		}
	}
	if suppliedCount != 1 {
		return nil
	}
	return behind
}

// holdCutOffSegments follows the open with no voltage that began h. The supervisor may hold what it cuts off now, or at
// its report. It must if the open cuts a segment off at both times, unless a fuse's own blowing could explain that.
func (r *replay) holdCutOffSegments(index grid.SwitchIndex, h *hold) {
	atOpen := r.listCutOffSegments(index)
	r.holdSegments(atOpen, hold{reportedAt: h.reportedAt, isUncertain: true})
	r.setTimer(h.reportedAt, func() {
		if r.switches[index].hold != h {
			return
		}
		device := &r.model.Switches[index]
		for _, segment := range r.listCutOffSegments(index) {
			earlier := r.getSegmentHold(segment)
			isCertain := h.isStanding() && slices.Contains(atOpen, segment) && earlier != nil && !earlier.mayHaveEnded &&
				(device.Remote || !device.IsProtective())
			if isCertain || !slices.Contains(atOpen, segment) {
				r.holdSegments([]grid.SegmentIndex{segment},
					hold{reportedAt: h.reportedAt, opened: h.opened, isUncertain: !isCertain, isCutOff: true})
			}
		}
	})
}

// holdLockoutByHand holds a switch that a person has locked out in a dead time, and allows a hold on what its next shot
// would have supplied. No reading has that cause, so the first hold is certain only if nothing else explains the lockout.
func (r *replay) holdLockoutByHand(index grid.SwitchIndex, record *trace.Record) {
	if r.switches[index].hold.isStanding() {
		return
	}
	h := &hold{reportedAt: r.timeline.findContactEnd(index, r.now), opened: record, requestedAt: forever, isUncertain: true}
	r.holdSwitch(index, h, nil)
	r.holdSegments(r.listCutOffSegments(index), hold{reportedAt: h.reportedAt, isUncertain: true})
	if sequence := r.switches[index].sequence; sequence != nil {
		r.setTimer(h.reportedAt, func() { h.isUncertain = r.mayExplainLockout(index, sequence.start) })
	}
}

// mayExplainLockout reports what could have ended the sequence of a switch that began at start, or have hidden its dead
// time: its block, a change of voltage on its supply side, a request to operate it, a failure of its controller,
// or an adapter. A block, a failure or a request that ended over contactTime before start explains nothing.
func (r *replay) mayExplainLockout(index grid.SwitchIndex, start time.Duration) bool {
	device, since := &r.model.Switches[index], start-contactTime
	hasKeptSupply := func(side grid.SegmentIndex) bool {
		return r.segments[side].outage == nil && r.segments[side].energizedAt < start
	}
	isRequested := func(event int) bool { return r.isOperatorEventRecent(event, since) }
	mayHideDeadTime := func(f failure) bool {
		return f.start <= r.now && f.end >= since && slices.Contains(f.event.ResolveSwitches(r.model), index)
	}
	blocks := r.collectPeriods(trace.TypeRecloseBlock, func(record *trace.Record) bool { return record.Blocked })
	return device.LatchedFlags || !slices.ContainsFunc(device.Segments[:], hasKeptSupply) ||
		blocks[index].overlaps(since, r.now) || r.timeline.switches[index].batteryEmpty.overlaps(since, r.now) ||
		slices.ContainsFunc(r.operatorRequests[index], isRequested) ||
		slices.ContainsFunc(r.timeline.failures, mayHideDeadTime)
}
