package driver

import (
	"slices"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// ImpliedIndex is the Action.Index of an event that the scenario does not list: a
// crew's close of a fuse, or the stop of a controller whose battery is empty.
const ImpliedIndex = -1

// Action is the start or the end of an event, for the runtime to carry out.
// Tag and operator events have none.
//
// For kills, pauses and full disks, Switches and Replicas hold only the targets
// whose state changes, because overlapping events each hold. For every other
// type they hold all targets.
type Action struct {
	Index int // in the scenario's events, or ImpliedIndex
	Event *scenario.Event
	End   bool
	// Due is the scheduled time.
	Due      time.Duration
	Switches []grid.SwitchIndex
	Replicas []int
	// Disks is set at the end of a kill: the disk with which each target restarts.
	Disks []string
}

type timeline struct {
	events   []*scenario.Event
	triggers map[scenario.Trigger][]int // indexes of the events that wait for each
}

func (d *Driver) scheduleEvents() {
	d.timeline.triggers = map[scenario.Trigger][]int{}
	for i := range d.Scenario.Events {
		d.AddEvent(&d.Scenario.Events[i])
	}
}

// AddEvent schedules a validated event after those of the scenario, with the next index.
func (d *Driver) AddEvent(event *scenario.Event) {
	index := len(d.timeline.events)
	d.timeline.events = append(d.timeline.events, event)
	switch {
	case d.Passive && needsResolution(event):
	case event.After != nil:
		d.timeline.triggers[*event.After] = append(d.timeline.triggers[*event.After], index)
	default:
		d.scheduleStart(index, scenario.Seconds(event.AtS))
	}
}

// GetEvent returns the event with that index, which may be one from AddEvent.
func (d *Driver) GetEvent(index int) *scenario.Event { return d.timeline.events[index] }

func needsResolution(event *scenario.Event) bool {
	return slices.ContainsFunc(event.Replicas, func(r scenario.ReplicaSelector) bool { return r < 0 })
}

func (d *Driver) fireTriggers(move trace.Record) {
	trigger := scenario.Trigger{Switch: move.Switch, Position: string(move.Position)}
	for _, index := range d.timeline.triggers[trigger] {
		d.scheduleStart(index, move.T+scenario.Seconds(d.timeline.events[index].AtS))
	}
	delete(d.timeline.triggers, trigger)
}

func (d *Driver) observeResolution(start trace.Record) {
	if d.Passive && needsResolution(d.timeline.events[start.Event]) {
		d.timers.Push(start.T, func() { d.startEvent(start.Event, start.T, start.Replicas) })
	}
}

func (d *Driver) scheduleStart(index int, due time.Duration) {
	d.timers.Push(due, func() { d.startEvent(index, due, d.resolveReplicas(d.timeline.events[index].Replicas)) })
}

func (d *Driver) startEvent(index int, due time.Duration, replicas []int) {
	event := d.timeline.events[index]
	action := Action{Index: index, Event: event, Due: due, Replicas: replicas}
	if event.Type != scenario.Operator {
		action.Switches = event.ResolveSwitches(d.Model)
	}
	d.emitAction(action)
	if !d.Passive {
		d.startClientWork(index, event)
	}
	d.followFuseEvent(action)
	if event.ForS > 0 {
		action.End, action.Due = true, due+scenario.Seconds(event.ForS)
		d.timers.Push(action.Due, func() {
			d.emitAction(action)
			d.endTags(index)
			d.endOrder(index)
			d.followFuseEvent(action)
		})
	}
}

func (d *Driver) emitAction(action Action) {
	switch action.Event.Type {
	case scenario.Tag, scenario.Operator:
		return
	case scenario.Fault, scenario.Repair, scenario.ManualSwitch: // the plant records these
	default:
		record := trace.Record{Type: trace.TypeFailureStart, Event: action.Index, Replicas: action.Replicas}
		if action.End {
			record.Type = trace.TypeFailureEnd
		}
		d.writeRecord(record)
	}
	d.output.Actions = append(d.output.Actions, d.failures.applyAction(action))
}

// emitImpliedEvent starts or ends event now. The plant's records tell of it, so it has none of its own.
func (d *Driver) emitImpliedEvent(event *scenario.Event, end bool) {
	action := Action{Index: ImpliedIndex, Event: event, End: end, Due: d.now, Switches: event.ResolveSwitches(d.Model)}
	d.output.Actions = append(d.output.Actions, d.failures.applyAction(action))
}

func (d *Driver) startClientWork(index int, event *scenario.Event) {
	switch event.Type {
	case scenario.Fault:
		if event.ClearsAfter == 0 { // Only the plant knows whether a temporary fault arises.
			d.observeFault(d.Model.BusByID[event.Bus], true)
		}
	case scenario.Repair:
		request := &fenmarkv1.ReportRepairRequest{
			Options: d.makeOptions("repair"), Bus: event.Bus, ReturnToNormal: true,
			Finding: fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND,
		}
		if d.repairs.faulted[d.Model.BusByID[event.Bus]] {
			request.Finding = fenmarkv1.ReportRepairRequest_FINDING_FOUND
		}
		d.reportRepair(request)
		for _, segment := range d.listManualZone(d.Model.GetSegmentOfBus(event.Bus))[1:] {
			d.reportPatrol(segment)
		}
	case scenario.Tag:
		d.placeTag(index, &tag{bus: event.Bus, isLiveLine: event.Kind == scenario.TagLiveLine}, nil)
	case scenario.Operator:
		d.startOperation(index, event)
	}
}
