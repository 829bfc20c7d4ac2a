package fuzz

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

// plantReplay repeats a trace's faults, moves and indicator failures on the plant
// alone, with instant mechanisms and sensors. Trips, recloses, test results and batteries are the plant's own.
type plantReplay struct {
	model *grid.Model
	plant *plant.Plant
	now   time.Duration
	// scenario and records describe the replay to the auditor.
	scenario scenario.Scenario
	records  []trace.Record
	actions  []replayAction

	// conditions holds each bus's fault, and each switch's two indicator failures.
	conditions map[conditionKey]*condition
	// sourceLosses holds the event of each lost source, by its id.
	sourceLosses map[string]*scenario.Event
	// isBatteryEmpty marks, by id, the switches that sense nothing.
	isBatteryEmpty map[string]bool
	*sensingLog
}

type replayAction struct {
	t   time.Duration
	run func()
}

// conditionKey has a bus, or a switch and an indicator mode.
type conditionKey struct{ bus, switchID, mode string }

type condition struct {
	// realCount is how many of the trace's events hold the condition. override, if not nil, replaces that.
	realCount int
	override  *bool
	// event is nil while the condition is not in force. eventIndex is its index in the scenario.
	event      *scenario.Event
	eventIndex int
}

// consequenceDelay keeps the effect of a trip or a shot behind the plant's own repetition of it, whose time is rounded.
const consequenceDelay = stepInterval / 2

const failedTestDescription = "failed line test"

type sensedChange struct {
	index       grid.SwitchIndex
	description string
}

// newPlantReplay schedules records, which must come from a run of the case.
func (c *Case) newPlantReplay(records []trace.Record) (*plantReplay, error) {
	network := c.Model.Network()
	for i := range network.Switches {
		s := &network.Switches[i]
		closeTime := c.Model.Switches[c.Model.SwitchByID[s.ID]].GetCloseTime(
			scenario.Milliseconds(c.Scenario.Switching.CloseMS))
		s.OpenMS, s.CloseMS, s.RecloseS = nil, nil, slices.Clone(s.RecloseS)
		for shot := range s.RecloseS { // An instant shot then ends when the real one did.
			s.RecloseS[shot] += closeTime.Seconds()
		}
	}
	model, err := network.Build()
	if err != nil {
		return nil, err
	}
	p := &plantReplay{
		model: model, scenario: *c.Scenario, conditions: map[conditionKey]*condition{},
		sourceLosses: map[string]*scenario.Event{}, isBatteryEmpty: map[string]bool{}, sensingLog: newSensingLog(),
	}
	p.scenario.Switching, p.scenario.Events = scenario.Switching{TripMS: c.Scenario.Switching.TripMS}, slices.Clone(c.Scenario.Events)
	p.plant = plant.New(model, &p.scenario, c.Options.Seed)
	for index := range grid.SwitchIndex(len(model.Switches)) {
		p.plant.Attach(0, index)
	}
	p.flushPlant()
	p.plant.SetTimeZero(0)
	var sequenceStepAt time.Duration
	for _, record := range records {
		t := record.T
		if record.Cause == trace.CauseProtection || record.Reclose {
			sequenceStepAt = t
		}
		if t == sequenceStepAt && (record.Type == trace.TypeLockout || record.Type == trace.TypeFaultCleared) {
			t += consequenceDelay
		}
		p.scheduleAction(t, func() { p.repeatRecord(record) })
	}
	return p, nil
}

func (p *plantReplay) scheduleAction(t time.Duration, run func()) {
	p.actions = append(p.actions, replayAction{t, run})
}

// playUntil runs the scheduled actions and the plant's own timers up to time end.
func (p *plantReplay) playUntil(end time.Duration) {
	p.scheduleAction(end, func() {})
	slices.SortStableFunc(p.actions, func(a, b replayAction) int { return cmp.Compare(a.t, b.t) })
	for ; len(p.actions) > 0 && p.actions[0].t <= end; p.actions = p.actions[1:] {
		for p.plant.NextDeadline() <= p.actions[0].t {
			p.now = max(p.now, p.plant.NextDeadline())
			p.flushPlant()
		}
		p.now = max(p.now, p.actions[0].t)
		p.actions[0].run()
		p.flushPlant()
	}
}

func (p *plantReplay) flushPlant() {
	output := p.plant.Flush(p.now)
	p.records = append(p.records, output.Records...)
	for _, record := range output.Records {
		if record.Type == trace.TypeBattery {
			p.isBatteryEmpty[record.Switch] = record.Empty
		}
	}
	for _, next := range output.Readings {
		next.Reading.Cabinet = 0 // All cabinets of the replay share one clock.
		if p.isBatteryEmpty[p.model.Switches[next.Switch].ID] {
			p.readings[next.Switch] = next.Reading
		}
		p.ObserveReading(p.now, next.Switch, next.Reading)
	}
}

func describeChanges(before, after switchio.Reading) (descriptions []string) {
	addChange := func(isChanged bool, format string, arguments ...any) {
		if isChanged {
			descriptions = append(descriptions, fmt.Sprintf(format, arguments...))
		}
	}
	previous, event := &before.Event, &after.Event
	addChange(previous.Closed != event.Closed, "contacts %s", trace.PositionOf(event.Closed))
	for side, isLive := range event.Live {
		addChange(previous.Live[side] != isLive, "side %d live %t", side, isLive)
	}
	addChange(previous.Sequence != event.Sequence && event.Passage != switchio.NoPassage, "passage in direction %d", event.Passage)
	addChange(before.SagCount != after.SagCount, "sag")
	addChange(previous.Sequence != event.Sequence && event.TestFailed, failedTestDescription)
	return descriptions
}

func (p *plantReplay) repeatRecord(record trace.Record) {
	switch record.Type {
	case trace.TypeFault:
		p.countCondition(conditionKey{bus: record.Bus}, +1)
	case trace.TypeFaultCleared:
		p.countCondition(conditionKey{bus: record.Bus}, -1)
	case trace.TypeSwitch, trace.TypeLineTestFailed:
		p.repeatMove(record)
	case trace.TypeLockout: // An instant shot has no travel for the voltages to end, and an open may have moved nothing.
		if !p.readings[p.model.SwitchByID[record.Switch]].Event.Closed {
			p.repeatMove(trace.Record{Switch: record.Switch, Position: trace.Open, Cause: trace.CauseManual})
		}
	case trace.TypeRecloseBlock:
		p.plant.Request(p.now, p.model.SwitchByID[record.Switch], switchio.Request{
			ID: uint64(len(p.records)) + 1, WritesBlock: true, RecloseBlocked: record.Blocked, Deadline: p.now,
		})
	case trace.TypeSource:
		p.repeatSourceChange(record)
	case trace.TypeBattery:
	case trace.TypeFailureStart:
		p.repeatFailure(record, +1)
	case trace.TypeFailureEnd:
		p.repeatFailure(record, -1)
	default:
		p.records = append(p.records, record)
	}
}

func (p *plantReplay) repeatSourceChange(record trace.Record) {
	if record.Live {
		p.plant.EndEvent(p.now, p.sourceLosses[record.Source])
		return
	}
	p.sourceLosses[record.Source] = &scenario.Event{Type: scenario.SourceLoss, Sources: []string{record.Source}}
	p.plant.BeginEvent(p.now, p.sourceLosses[record.Source])
}

func (p *plantReplay) repeatMove(record trace.Record) {
	switch {
	case record.Cause == trace.CauseProtection, record.Cause == trace.CauseReclose, record.Reclose:
	case record.Cause == trace.CauseManual:
		p.plant.BeginEvent(p.now, &scenario.Event{Type: scenario.ManualSwitch, Switches: []string{record.Switch}, Position: string(record.Position)})
	default:
		plan, _ := strconv.ParseUint(record.Plan, 10, 64) // 0 for a move with no plan
		request := switchio.Request{
			ID: uint64(len(p.records)) + 1, Close: record.Position != trace.Open, DeadClose: record.Dead, Deadline: p.now,
			Cause: switchio.CauseCommand, Epoch: record.Epoch, Plan: plan, Probe: record.Probe,
		}
		if record.Cause == trace.CauseGrant {
			request.Cause = switchio.CauseGrant
		}
		index := p.model.SwitchByID[record.Switch]
		if p.readings[index].Event.Live[grid.To] {
			request.SupplySide = uint8(grid.To)
		}
		// With a start interlock, the real close has completed although it lost its supply on the way.
		if record.Type == trace.TypeSwitch && p.model.Switches[index].Interlock == grid.InterlockStart &&
			p.readings[index].Event.Live == [2]bool{} {
			request.DeadClose = true
		}
		p.plant.Request(p.now, index, request)
	}
}

// repeatFailure gives the plant only failures of indicators and of protection. The trace has the effect of every other.
func (p *plantReplay) repeatFailure(record trace.Record, change int) {
	event := p.scenario.Events[record.Event]
	if event.Type == scenario.ProtectionFail && change > 0 {
		p.plant.BeginEvent(p.now, &event)
	} else if event.Type == scenario.ProtectionFail {
		p.plant.EndEvent(p.now, &event)
	}
	if event.Type != scenario.IndicatorFail {
		p.records = append(p.records, record)
		return
	}
	for _, id := range event.Switches {
		p.countCondition(conditionKey{switchID: id, mode: event.Mode}, change)
	}
}

func (p *plantReplay) countCondition(key conditionKey, change int) {
	p.updateCondition(key, func(c *condition) { c.realCount += change })
}

// scheduleOverride forces a condition on or off within audit.TripWindow of time t.
func (p *plantReplay) scheduleOverride(key conditionKey, t time.Duration, isInForce bool) {
	p.scheduleAction(t-audit.TripWindow, func() { p.updateCondition(key, func(c *condition) { c.override = &isInForce }) })
	p.scheduleAction(t+audit.TripWindow, func() { p.updateCondition(key, func(c *condition) { c.override = nil }) })
}

// updateCondition applies change, and then begins or ends the condition in the plant if necessary.
func (p *plantReplay) updateCondition(key conditionKey, change func(*condition)) {
	c := cmp.Or(p.conditions[key], &condition{})
	p.conditions[key] = c
	change(c)
	switch isInForce := *cmp.Or(c.override, new(c.realCount > 0)); {
	case isInForce && c.event == nil:
		c.event, c.eventIndex = &scenario.Event{Type: scenario.Fault, Bus: key.bus}, len(p.scenario.Events)
		if key.bus == "" {
			c.event = &scenario.Event{Type: scenario.IndicatorFail, Switches: []string{key.switchID}, Mode: key.mode}
		}
		p.scenario.Events = append(p.scenario.Events, *c.event)
		p.records = append(p.records, trace.Record{T: p.now, Type: trace.TypeFailureStart, Event: c.eventIndex})
		p.plant.BeginEvent(p.now, c.event)
	case !isInForce && c.event != nil:
		p.records = append(p.records, trace.Record{T: p.now, Type: trace.TypeFailureEnd, Event: c.eventIndex})
		p.plant.EndEvent(p.now, c.event)
		c.event = nil
	}
}
