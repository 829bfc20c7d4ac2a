package driver

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// startOperation makes the API write of an operator event, once for each of its
// switches, and records whether any was refused.
func (d *Driver) startOperation(index int, event *scenario.Event) {
	if event.Action == scenario.ActionOpenOrder {
		d.openOrder(index, event)
		return
	}
	if event.Action == scenario.ActionFollowAdvice {
		d.followAdvice()
		return
	}
	record := trace.Record{Type: trace.TypeOperator, Event: index, SentT: d.now}
	targets := event.Switches
	if len(targets) == 0 {
		targets = []string{""}
	}
	pendingCount := len(targets)
	handle := func(outcome result) {
		record.Refused = record.Refused || outcome.message == nil
		if response, isWrite := outcome.message.(*fenmarkv1.WriteResponse); isWrite {
			record.Version = max(record.Version, response.Version)
			if event.Action == scenario.ActionOperateSwitch && len(targets) == 1 {
				record.ID = strconv.FormatUint(response.Id, 10)
			}
		}
		if pendingCount--; pendingCount == 0 {
			d.writeRecord(record)
		}
	}
	for _, switchID := range targets {
		if event.Action == scenario.ActionTagSwitch {
			d.placeTag(index, &tag{switchID: switchID}, handle)
			continue
		}
		request := d.buildOperation(event, switchID, d.makeOptions("operator"))
		d.callLeader(func() proto.Message {
			if request == nil || event.Action == scenario.ActionReportRepair &&
				d.holdsFault(d.Model.GetSegmentOfBus(event.Bus)) {
				handle(result{})
				return nil
			}
			if forecast, isForecast := request.(*fenmarkv1.SetForecastRequest); isForecast {
				return BuildForecast(d.Scenario, d.now, forecast.Options, event.Factor) // Its times count from each attempt.
			}
			return request
		}, handle)
	}
}

// buildOperation returns nil if there is no plan to decide on.
func (d *Driver) buildOperation(event *scenario.Event, switchID string, options *fenmarkv1.WriteOptions) proto.Message {
	switch event.Action {
	case scenario.ActionSetMode:
		mode := fenmarkv1.Mode(fenmarkv1.Mode_value["MODE_"+strings.ToUpper(event.Mode)])
		return &fenmarkv1.SetModeRequest{Options: options, Mode: mode, Feeder: event.Feeder, Substation: event.Substation}
	case scenario.ActionStopClosing, scenario.ActionResumeClosing:
		return &fenmarkv1.SetClosingStoppedRequest{Options: options, Stopped: event.Action == scenario.ActionStopClosing}
	case scenario.ActionOperateSwitch:
		position := fenmarkv1.Position(fenmarkv1.Position_value["POSITION_"+strings.ToUpper(event.Position)])
		return &fenmarkv1.OperateSwitchRequest{Options: options, Switch: switchID, Position: position}
	case scenario.ActionApprovePlan:
		return d.buildDecision(event, options, trace.PlanProposed, fenmarkv1.DecidePlanRequest_DECISION_APPROVE)
	case scenario.ActionRejectPlan:
		return d.buildDecision(event, options, trace.PlanProposed, fenmarkv1.DecidePlanRequest_DECISION_REJECT)
	case scenario.ActionAbortPlan:
		return d.buildDecision(event, options, trace.PlanRunning, fenmarkv1.DecidePlanRequest_DECISION_ABORT)
	case scenario.ActionProbeSegment:
		return &fenmarkv1.ProbeSegmentRequest{Options: options, Bus: event.Bus}
	case scenario.ActionSetProbing:
		isAutomatic := event.Mode == scenario.ModeOn
		return &fenmarkv1.SetProbingRequest{Options: options, Feeder: event.Feeder, Automatic: isAutomatic}
	case scenario.ActionReleaseHold:
		return &fenmarkv1.ReleaseHoldRequest{Options: options, Bus: event.Bus}
	case scenario.ActionReportRepair:
		return &fenmarkv1.ReportRepairRequest{Options: options, Bus: event.Bus}
	case scenario.ActionReturnToNormal:
		request := &fenmarkv1.ReturnToNormalRequest{Options: options, Feeder: event.Feeder}
		if bus, given := d.Model.BusByID[event.Bus]; given && d.getBusFeeder(bus) != grid.None {
			request.Feeder = d.Model.Feeders[d.getBusFeeder(bus)].ID
		}
		return request
	case scenario.ActionSetForecast:
		return BuildForecast(d.Scenario, d.now, options, event.Factor)
	case scenario.ActionSetAllowance:
		request := &fenmarkv1.SetAllowanceRequest{Options: options, Kw: event.KW, Clear: event.KW == nil}
		if len(event.Sources) > 0 {
			request.Source = event.Sources[0]
		}
		return request
	case scenario.ActionMarkSwitch:
		mark := fenmarkv1.MarkSwitchRequest_Mark(fenmarkv1.MarkSwitchRequest_Mark_value["MARK_"+strings.ToUpper(event.Mode)])
		return &fenmarkv1.MarkSwitchRequest{Options: options, Switch: switchID, Mark: mark}
	}
	panic("operator action " + event.Action + " has no API write")
}

// buildDecision decides on the oldest plan seen in state that, if the event names a feeder, moves one of its switches.
func (d *Driver) buildDecision(event *scenario.Event, options *fenmarkv1.WriteOptions, state trace.PlanState, decision fenmarkv1.DecidePlanRequest_Decision) proto.Message {
	isSelected := func(step trace.SwitchPosition) bool {
		return event.Feeder == "" || d.Model.Switches[d.Model.SwitchByID[step.Switch]].Feeder == d.Model.FeederByID[event.Feeder]
	}
	for _, id := range slices.Sorted(maps.Keys(d.plans.byID)) {
		if plan := d.plans.byID[id]; plan.state == state && slices.ContainsFunc(plan.steps, isSelected) {
			return &fenmarkv1.DecidePlanRequest{Options: options, Id: id, Decision: decision, Version: plan.version}
		}
	}
	return nil
}
