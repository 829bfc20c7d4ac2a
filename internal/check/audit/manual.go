package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// commandLifetime is how long after its admission a close may start.
	commandLifetime = 2 * time.Second
	// relayTime is how long a report that one member of the majority has may take to reach the leader.
	relayTime = 500 * time.Millisecond
	// operatorMatchTime is how far apart an operator's write and its effect may be in the trace.
	operatorMatchTime = 10 * time.Second
)

// manualMove is a move by hand that may still excuse a close.
type manualMove struct {
	index      grid.SwitchIndex
	position   trace.Position
	reportedAt time.Duration
}

func (r *replay) addManualMove(index grid.SwitchIndex, position trace.Position) {
	r.manualMoves = append(r.manualMoves, manualMove{index, position, r.timeline.findContactEnd(index, r.now)})
}

// noteReportedManualMoves uses an answer that shows a manual move as proof that it was reported.
func (r *replay) noteReportedManualMoves(query *trace.Record) {
	if len(r.manualMoves) == 0 || r.timeline.majority.outside[query.Replica].overlaps(query.SentT, query.T+relayTime) {
		return
	}
	for i := range r.manualMoves {
		move := &r.manualMoves[i]
		entry := trace.SwitchPosition{Switch: r.model.Switches[move.index].ID, Position: move.position}
		if move.reportedAt > r.now && slices.Contains(query.Switches, entry) {
			move.reportedAt = min(move.reportedAt, r.now+relayTime)
		}
	}
}

// precedesManualReport reports whether a close that started at commandT may have
// been admitted before the report of a manual move that is electrically related to it.
func (r *replay) precedesManualReport(index grid.SwitchIndex, commandT time.Duration) bool {
	for _, move := range r.manualMoves {
		if commandT > move.reportedAt+commandLifetime {
			continue
		}
		for _, side := range r.model.Switches[index].Segments {
			component, source := r.collectComponent(side), r.getSupplyingSource(side)
			for _, moved := range r.model.Switches[move.index].Segments {
				// Isolation may since have cut the path over which the move re-energized a fault.
				isSameFeeder := r.model.Segments[moved].Feeder != grid.None && slices.ContainsFunc(component, func(member grid.SegmentIndex) bool {
					return r.model.Segments[member].Feeder == r.model.Segments[moved].Feeder
				})
				if isSameFeeder || slices.Contains(component, moved) || (source != grid.None && source == r.getSupplyingSource(moved)) {
					return true
				}
			}
		}
	}
	return false
}

// operatorOpen is one switch of an operate_switch event.
type operatorOpen struct {
	event    int
	switchID string
}

// matchOperatorOpen reports whether an operator asked for the open in record.
func (r *replay) matchOperatorOpen(record *trace.Record) bool {
	if record.Cause != trace.CauseCommand {
		return false
	}
	for index := range r.scenario.Events {
		event, key := &r.scenario.Events[index], operatorOpen{index, record.Switch}
		if event.Action == scenario.ActionOperateSwitch && event.Position == scenario.PositionOpen &&
			slices.Contains(event.Switches, record.Switch) && !r.usedOperatorOpens[key] && r.isOperatorEventRecent(index) {
			r.usedOperatorOpens[key] = true
			return true
		}
	}
	return false
}

// isOperatorEventRecent reports whether the event's write is, or has just been, accepted.
func (r *replay) isOperatorEventRecent(index int) bool {
	acceptedAt := r.timeline.operations.acceptedAt[index]
	return acceptedAt != forever && r.timeline.eventStarts[index] <= r.now &&
		r.now <= r.timeline.majority.unreachable.findGapEnd(acceptedAt, operatorMatchTime)
}

// holdCancelledPlan holds the dead segments around a plan that an operator rejected or aborted.
func (r *replay) holdCancelledPlan(plan *trace.Record) {
	if plan.State != trace.PlanCancelled || !r.hasRecentPlanRefusal() {
		return
	}
	for _, step := range plan.Steps {
		for _, side := range r.model.Switches[r.model.SwitchByID[step.Switch]].Segments {
			r.setHold(side, true)
		}
	}
}

func (r *replay) hasRecentPlanRefusal() bool {
	for index := range r.scenario.Events {
		action := r.scenario.Events[index].Action
		if (action == scenario.ActionAbortPlan || action == scenario.ActionRejectPlan) && r.isOperatorEventRecent(index) {
			return true
		}
	}
	return false
}

// setHold changes the hold on a dead segment, and on the adjoining dead segments that it also changes.
func (r *replay) setHold(start grid.SegmentIndex, isHeld bool) {
	isChanged := func(_ grid.SwitchIndex, segment grid.SegmentIndex) bool {
		outage := r.segments[segment].outage
		return outage != nil && outage.isHeld != isHeld
	}
	if !isChanged(grid.None, start) {
		return
	}
	for _, segment := range r.collectSegments(start, isChanged) {
		r.segments[segment].outage.isHeld = isHeld
		r.notifySegment(segment)
	}
}

func (r *replay) scheduleOperations() {
	o := &r.timeline.operations
	for index := range r.scenario.Events {
		switch event := &r.scenario.Events[index]; {
		case event.Type == scenario.Tag:
			period, segment := r.timeline.getScheduledInterval(index, event), r.model.GetSegmentOfBus(event.Bus)
			r.setTimer(period.start, func() { r.notifySegment(segment) })
			r.setTimer(period.end, func() { r.notifySegment(segment) })
		case event.Action == scenario.ActionReleaseHold:
			r.setTimer(o.acceptedAt[index], func() { r.setHold(r.model.GetSegmentOfBus(event.Bus), false) })
		case event.Action == scenario.ActionReportRepair:
			r.setTimer(r.timeline.eventStarts[index], func() { r.forgetFailedTests(r.model.GetSegmentOfBus(event.Bus)) })
			r.setTimer(o.acceptedAt[index], func() { r.handleRepair(r.model.GetSegmentOfBus(event.Bus)) })
		case event.Action == scenario.ActionSetMode, event.Action == scenario.ActionStopClosing, event.Action == scenario.ActionResumeClosing:
			r.setTimer(r.timeline.eventStarts[index], r.notifyAll)
			r.setTimer(o.acceptedAt[index], r.notifyAll)
		}
	}
}
