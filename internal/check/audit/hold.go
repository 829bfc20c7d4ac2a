package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// operatorMatchTime is how far apart an operator's write and its effect may be in the trace.
const operatorMatchTime = 10 * time.Second

// hold is a person's decision that keeps a switch open or a segment dead.
type hold struct {
	// reportedAt is the time from which a release certainly applies to the hold.
	reportedAt time.Duration
	// manualMove is the open by hand that began the hold, or nil for an operator's write.
	manualMove *manualMove
}

// matchOperatorMove reports whether an operator asked for the commanded move or the line test in record.
func (r *replay) matchOperatorMove(index grid.SwitchIndex, record *trace.Record) bool {
	if record.Probe {
		return true
	}
	requests := r.operatorRequests[index]
	i := slices.IndexFunc(requests, func(event int) bool {
		return (r.scenario.Events[event].Position == scenario.PositionOpen) == (record.Position == trace.Open) && r.isOperatorEventRecent(event)
	})
	if i >= 0 {
		r.operatorRequests[index] = slices.Delete(requests, i, i+1)
	}
	return i >= 0
}

// isOperatorEventRecent reports whether the event's write may be, or has just been, accepted.
func (r *replay) isOperatorEventRecent(index int) bool {
	w := &r.timeline.operations.writes[index]
	return w.mayPrecede(r.now) && r.now <= r.timeline.majority.unreachable.findGapEnd(w.answeredAt, operatorMatchTime)
}

// holdSwitch holds a switch that a person has just opened. An open by hand also makes it inoperable.
func (r *replay) holdSwitch(index grid.SwitchIndex) *hold {
	state := &r.switches[index]
	state.hold = &hold{r.findReportTime(index, r.now), state.manualMove}
	if state.manualMove != nil {
		r.timeline.editSwitch(index).beginManualOpen(r.now)
		r.updateOperability(index)
	}
	return state.hold
}

func (r *replay) releaseSwitch(index grid.SwitchIndex) {
	state := &r.switches[index]
	if state.hold == nil {
		return
	}
	if state.hold.manualMove != nil {
		r.timeline.editSwitch(index).endManualOpen(r.now)
	}
	state.hold = nil
	r.updateOperability(index)
}

// endOperatorHolds releases the switches of a newly energized segment that an operator opened, once both sides are live.
func (r *replay) endOperatorHolds(segment grid.SegmentIndex) {
	for _, index := range r.model.Segments[segment].Switches {
		if h := r.switches[index].hold; h != nil && h.manualMove == nil && r.countLiveSides(index) == 2 {
			r.releaseSwitch(index)
		}
	}
}

// holdCancelledPlan holds the dead segments around a plan that an operator rejected or aborted.
func (r *replay) holdCancelledPlan(plan *trace.Record) {
	events := r.timeline.operations.eventsByAction
	if plan.State != trace.PlanCancelled || !slices.ContainsFunc(slices.Concat(events[scenario.ActionAbortPlan], events[scenario.ActionRejectPlan]), r.isOperatorEventRecent) {
		return
	}
	isUnheld := func(_ grid.SwitchIndex, segment grid.SegmentIndex) bool {
		o := r.segments[segment].outage
		return o != nil && o.hold == nil
	}
	for _, step := range plan.Steps {
		for _, side := range r.model.Switches[r.model.SwitchByID[step.Switch]].Segments {
			if !isUnheld(grid.None, side) {
				continue
			}
			for _, segment := range r.collectSegments(side, isUnheld) {
				r.segments[segment].outage.hold = &hold{reportedAt: r.now}
				r.notifySegment(segment)
			}
		}
	}
}

// releaseHolds applies a release_hold that was sent at sentAt to start, to the held segments joined to it, and to their switches.
func (r *replay) releaseHolds(start grid.SegmentIndex, sentAt time.Duration) {
	isReleased := func(h *hold) bool { return h != nil && h.reportedAt <= sentAt }
	isSegmentReleased := func(_ grid.SwitchIndex, segment grid.SegmentIndex) bool {
		o := r.segments[segment].outage
		return o != nil && isReleased(o.hold)
	}
	for _, segment := range r.collectSegments(start, isSegmentReleased) {
		if isSegmentReleased(grid.None, segment) {
			r.segments[segment].outage.hold = nil
			r.notifySegment(segment)
		}
		for _, index := range r.model.Segments[segment].Switches {
			if isReleased(r.switches[index].hold) {
				r.releaseSwitch(index)
			}
		}
	}
}
