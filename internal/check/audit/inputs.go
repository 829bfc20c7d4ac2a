package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// This file tells from a trace whether an input can have reached the leader at a given time.

// isRecent reports that period had begun by time now, and that a majority has not had reportTimeout since its end.
func (e Evidence) isRecent(period interval, now time.Duration) bool {
	return period.start <= now && now <= e.timeline.majority.unreachable.findGapEnd(period.end, reportTimeout)
}

// sensedTypes lists the records that change what some switch reports.
var sensedTypes = []trace.Type{
	trace.TypeSwitch, trace.TypeLineTestFailed, trace.TypeLockout, trace.TypeSource, trace.TypeBattery,
}

// MayReportEvent reports that the controller of a switch has recently had a radio, and may have sensed a change whose
// report is not overdue at time now.
func (e Evidence) MayReportEvent(index grid.SwitchIndex, now time.Duration) bool {
	c := e.timeline.switches[index]
	if slices.ContainsFunc(c.noRadio, func(silence interval) bool {
		return silence.start <= now && now < silence.end && !e.isRecent(interval{silence.start, silence.start + e.sumRadioDelays()}, now)
	}) {
		return false
	}
	for i := len(e.records) - 1; i >= 0; i-- {
		if record := &e.records[i]; record.T <= now && slices.Contains(sensedTypes, record.Type) {
			return !e.IsReportDue(index, record.T, now)
		}
	}
	return false
}

func (e Evidence) sumRadioDelays() (delay time.Duration) {
	for _, f := range e.timeline.failures {
		if f.event.Type == scenario.RadioDelay {
			delay += scenario.Seconds(f.event.DelayS)
		}
	}
	return delay
}

// MayLearnOfField reports that a position, a command or its result may change in the log at time now:
// an event may be reported, or a mark, an order, a change of a plan's state, or the start or end of a failure is
// recent.
func (e Evidence) MayLearnOfField(now time.Duration) bool {
	for index := range grid.SwitchIndex(len(e.model.Switches)) {
		if e.MayReportEvent(index, now) {
			return true
		}
	}
	return e.hasRecentWrite(scenario.ActionMarkSwitch, now, func(*scenario.Event) bool { return true }) || slices.ContainsFunc(e.records, func(record trace.Record) bool {
		switch record.Type {
		case trace.TypePlan: // The client sees a plan late.
			return e.isRecent(interval{record.T, record.T}, now) || e.isRecent(interval{now, now}, record.T)
		case trace.TypeOrder:
			return e.isRecent(interval{record.SentT, record.T}, now)
		case trace.TypeFailureStart, trace.TypeFailureEnd:
			event := &e.scenario.Events[record.Event]
			return event.Type != scenario.ModelEdit && e.isRecent(interval{record.T, record.T + scenario.Seconds(event.DelayS)}, now)
		}
		return false
	})
}

// MayMarkIndicator reports a mark or a loss of entries that is recent at time now.
func (e Evidence) MayMarkIndicator(now time.Duration) bool {
	return e.MayRecoverLostEntries(now) || e.hasRecentWrite(scenario.ActionMarkSwitch, now, func(*scenario.Event) bool { return true })
}

// MayBeReportedRepaired reports a repair report for segment that was under way at time now, or is recent.
func (e Evidence) MayBeReportedRepaired(segment grid.SegmentIndex, now time.Duration) bool {
	return e.hasRecentWrite(scenario.ActionReportRepair, now, func(event *scenario.Event) bool { return e.model.GetSegmentOfBus(event.Bus) == segment }) ||
		slices.ContainsFunc(e.records, func(record trace.Record) bool {
			return record.Type == trace.TypeRepairReported && e.model.GetSegmentOfBus(record.Bus) == segment && e.isRecent(interval{record.SentT, record.T}, now)
		}) || e.hasUnansweredRepair(now)
}

// hasUnansweredRepair reports a repair event before time now whose report has no later answer. The trace then lacks the segments that its crew patrolled.
func (e Evidence) hasUnansweredRepair(now time.Duration) bool {
	for index, start := range e.timeline.eventStarts {
		if event := &e.scenario.Events[index]; event.Type == scenario.Repair && start <= now &&
			!slices.ContainsFunc(e.timeline.operations.repairAnswers[event.Bus], func(t time.Duration) bool { return t >= start }) {
			return true
		}
	}
	return false
}

// MayRecoverLostEntries reports a replica that is down with a lost disk at time now, or recently was.
func (e Evidence) MayRecoverLostEntries(now time.Duration) bool {
	return slices.ContainsFunc(e.timeline.failures, func(f failure) bool { return f.losesEntries() && e.isRecent(f.interval, now) })
}
