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

// matchOperatorMove reports whether an operator asked for the commanded move or the line test in record.
func (r *replay) matchOperatorMove(index grid.SwitchIndex, record *trace.Record) bool {
	if r.isProbe(record) {
		return true
	}
	requests := r.operatorRequests[index]
	i := slices.IndexFunc(requests, func(event int) bool {
		if plan := r.timeline.operations.writes[event].plan; plan != "" {
			// A late open is still the operator's, and so is held. A late close has no exemption.
			return plan == record.Plan && (record.Position == trace.Open || r.isOperatorEventRecent(event))
		}
		return (r.scenario.Events[event].Position == scenario.PositionOpen) == (record.Position == trace.Open) && r.isOperatorEventRecent(event)
	})
	if i >= 0 {
		r.operatorRequests[index] = slices.Delete(requests, i, i+1)
	}
	return i >= 0
}

// matchOpenRequest reports whether an operator may have asked for the open that a grant or protection has just made, before
// that was reported. isCertain means that the request was accepted and never failed, so that this open completed it.
func (r *replay) matchOpenRequest(index grid.SwitchIndex) (isPossible, isCertain bool) {
	for _, event := range r.operatorRequests[index] {
		w := &r.timeline.operations.writes[event]
		if r.scenario.Events[event].Position != scenario.PositionOpen || w.answeredAt < r.switches[index].movedAt ||
			!r.isOperatorEventRecent(event) && (!w.isAccepted || w.sentAt <= r.now || w.sentAt > r.findReportTime(index, r.now)) {
			continue
		}
		failedAt, isLatestMove := r.findFailureTime(w.plan), r.history.findPeriod(index, w.answeredAt) <= r.history.findPeriod(index, r.now)
		isPossible, isCertain = isPossible || failedAt > r.now, isCertain || w.isAccepted && failedAt == forever && isLatestMove
	}
	return isPossible, isCertain
}

// findFailureTime returns when a plan was first seen as failed or cancelled, or forever.
func (d *runData) findFailureTime(plan string) time.Duration {
	for i := range d.records {
		if sighting := &d.records[i]; sighting.ID == plan && (sighting.State == trace.PlanFailed || sighting.State == trace.PlanCancelled) {
			return sighting.T
		}
	}
	return forever
}

// isProbe reports whether record is a deliberate test of a segment for which an operator has asked for one.
func (r *replay) isProbe(record *trace.Record) bool {
	return record.Probe && slices.ContainsFunc(r.timeline.operations.eventsByAction[scenario.ActionProbeSegment], func(event int) bool {
		probed := r.collectComponent(r.model.GetSegmentOfBus(r.scenario.Events[event].Bus), &variant{})
		sides := r.model.Switches[r.model.SwitchByID[record.Switch]].Segments
		return r.isOperatorEventRecent(event) && (slices.Contains(probed, sides[grid.From]) || slices.Contains(probed, sides[grid.To]))
	})
}

// isOperatorEventRecent reports whether the event's write may be, or has just been, accepted.
func (r *replay) isOperatorEventRecent(index int) bool {
	w := &r.timeline.operations.writes[index]
	return w.mayPrecede(r.now) && r.now <= r.timeline.majority.unreachable.findGapEnd(w.answeredAt, operatorMatchTime)
}
