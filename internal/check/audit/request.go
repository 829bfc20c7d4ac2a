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
	if r.isRequestedProbe(record) {
		return true
	}
	requests, startedAt := r.operatorRequests[index], r.getCommandTime(index, record)
	i := slices.IndexFunc(requests, func(event int) bool {
		if plan := r.timeline.operations.writes[event].plan; plan != "" {
			// A late open is still the operator's, and so is held. A late close has no exemption.
			return plan == record.Plan && (record.Position == trace.Open || r.isOperatorEventRecent(event, startedAt))
		}
		if sightings := r.timeline.operations.sightings[record.Plan]; len(sightings) > 0 && sightings[0].Purpose != "" && sightings[0].Purpose != trace.PurposeOperator {
			return false // A request that was never answered would otherwise match every later move.
		}
		return (r.scenario.Events[event].Position == scenario.PositionOpen) == (record.Position == trace.Open) &&
			r.isOperatorEventRecent(event, startedAt)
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
			!r.isOperatorEventRecent(event, r.now) && (!w.isAccepted || w.sentAt <= r.now ||
				w.sentAt > r.findReportTime(index, r.now)) {
			continue
		}
		failedAt, isLatestMove := r.findFailureTime(w.plan), r.history.findPeriod(index, w.answeredAt) <= r.history.findPeriod(index, r.now)
		isPossible, isCertain = isPossible || failedAt > r.now, isCertain || w.isAccepted && failedAt == forever && isLatestMove && !r.mayBeCompletedAndUndone(index, w)
	}
	return isPossible, isCertain
}

// mayBeCompletedAndUndone reports that a switch has opened since the request w was sent, and was then closed by hand.
// That open may have completed the request, and the close then ended its hold.
func (r *replay) mayBeCompletedAndUndone(index grid.SwitchIndex, w *write) bool {
	hasOpened := false
	for _, move := range r.history.moves[index] {
		if hasOpened && move.T < r.now && move.Position == trace.Closed && move.Cause == trace.CauseManual {
			return true
		}
		hasOpened = hasOpened || move.T > w.sentAt && move.Position == trace.Open
	}
	return false
}

// findFailureTime returns when a plan was first seen as failed or cancelled, or forever.
func (d *runData) findFailureTime(plan string) time.Duration {
	return d.findSightingTime(plan, trace.PlanFailed, trace.PlanCancelled)
}

// findSightingTime returns when a plan was first seen in one of states, or forever.
func (d *runData) findSightingTime(plan string, states ...trace.PlanState) time.Duration {
	for _, sighting := range d.timeline.operations.sightings[plan] {
		if slices.Contains(states, sighting.State) {
			return sighting.T
		}
	}
	return forever
}

// checkRequestExpiry forbids a command of an operator's plan or of a probe that starts after the plan has failed,
// or over operatorMatchTime after the request was logged. A loss of the majority does not extend that time.
func (r *replay) checkRequestExpiry(index grid.SwitchIndex, record *trace.Record) {
	o, loggedAt := &r.timeline.operations, -forever
	for _, event := range o.eventsByAction[scenario.ActionOperateSwitch] {
		if w := &o.writes[event]; w.plan != "" && w.plan == record.Plan {
			loggedAt = w.answeredAt
		}
	}
	for _, event := range o.eventsByAction[scenario.ActionProbeSegment] {
		if w := &o.writes[event]; record.Probe && w.mayPrecede(r.now) && !r.isAutomaticProbe(record) {
			loggedAt = max(loggedAt, w.answeredAt)
		}
	}
	if loggedAt == -forever {
		return
	}
	loggedAt = min(loggedAt, r.findSightingTime(record.Plan, trace.PlanRunning))
	if expiredAt := min(loggedAt+operatorMatchTime, r.findSightingTime(record.Plan, trace.PlanFailed)); r.getCommandTime(index, record) > expiredAt {
		r.summary.addViolation(ForbiddenMove, r.now, []string{record.Switch, record.Plan},
			"plan %s operated switch %q, although the operator's request had failed or expired at t=%.3f", record.Plan, record.Switch, expiredAt.Seconds())
	}
}

// isOperatorEventRecent reports whether the event's write may have been accepted by now, and
// was recent at startedAt, the start of a move.
func (r *replay) isOperatorEventRecent(index int, startedAt time.Duration) bool {
	w := &r.timeline.operations.writes[index]
	return w.mayPrecede(r.now) && startedAt <= r.timeline.majority.unreachable.findGapEnd(w.answeredAt, operatorMatchTime)
}
