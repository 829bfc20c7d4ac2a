package soak

import (
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// collectWrites returns one call for each write, other than on a tag, that may have taken effect. It
// spans from the first such attempt to the first acceptance. calls and the result are ascending by Sent.
func collectWrites(calls []*Call) (writes []*Call) {
	byKey := map[string]*Call{}
	for _, call := range calls {
		switch write := byKey[call.Key]; {
		case call.Tag != "" || !call.mayTakeEffect():
		case write == nil:
			byKey[call.Key] = new(*call)
			writes = append(writes, byKey[call.Key])
		case write.Outcome != Accepted:
			write.Outcome, write.Returned, write.Version, write.ID = call.Outcome, call.Returned, call.Version, call.ID
		}
	}
	return writes
}

func (p *ProposedPlan) formatID() string { return strconv.FormatUint(p.ID, 10) }

// formatPlanID returns the id of the plan that an accepted write approved or started, or "".
func (c *Call) formatPlanID() string {
	switch {
	case c.Method == DecidePlan:
		return c.Plan.formatID()
	case c.Method == OperateSwitch && c.ID != 0:
		return strconv.FormatUint(c.ID, 10)
	default:
		return ""
	}
}

// describeWrites returns the events and the trace records that tell the auditor
// about the result of collectWrites. The first event gets the index firstIndex.
func describeWrites(writes []*Call, firstIndex int, end time.Duration) (events []scenario.Event, records []trace.Record) {
	for _, write := range writes {
		if write.Sent >= end {
			break
		}
		if write.Outcome == Accepted && write.Returned < end {
			records = append(records, trace.Record{
				T: write.Returned, Type: trace.TypeOperator, Event: firstIndex + len(events), SentT: write.Sent, Version: write.Version, ID: write.formatPlanID(),
			})
			if plan := write.Plan; plan != nil { // The run's own client may not have polled while the plan was proposed.
				records = append(records, trace.Record{T: write.Sent, Type: trace.TypePlan, ID: plan.formatID(), State: trace.PlanProposed, Steps: plan.Steps})
			}
		}
		events = append(events, describeWrite(write))
	}
	return events, records
}

func describeWrite(write *Call) scenario.Event {
	event, position := scenario.Event{AtS: write.Sent.Seconds(), Type: scenario.Operator}, string(trace.PositionOf(!write.IsOpen))
	switch setting := write.Setting; {
	case write.Method == OperateSwitch:
		event.Action, event.Switches, event.Position = scenario.ActionOperateSwitch, []string{write.Switch}, position
	case write.Method == MarkSwitch:
		event.Action, event.Switches, event.Mode = scenario.ActionMarkSwitch, []string{write.Switch}, position
	case write.Method == ReleaseHold:
		event.Action, event.Bus = scenario.ActionReleaseHold, write.Bus
	case write.Method == ReturnToNormal:
		event.Action, event.Feeder = scenario.ActionReturnToNormal, write.Feeder
	case write.Method == DecidePlan:
		event.Action = scenario.ActionApprovePlan
	case write.Method == SetMode:
		event.Action, event.Mode, event.Feeder, event.Substation = scenario.ActionSetMode, setting.Value, setting.Feeder, setting.Substation
	case setting.Value == valueStopped:
		event.Action = scenario.ActionStopClosing
	default:
		event.Action = scenario.ActionResumeClosing
	}
	return event
}

func countSwitchingWrites(writes []*Call) map[Method]int {
	counts := map[Method]int{}
	for _, write := range writes {
		if write.Outcome == Accepted && slices.Contains([]Method{OperateSwitch, MarkSwitch, ReleaseHold, ReturnToNormal}, write.Method) {
			counts[write.Method]++
		}
	}
	return counts
}
