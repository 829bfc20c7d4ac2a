package soak

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/check/procedure"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// The scenario holds the faults of a switching procedure and its moves by hand. An operator makes its writes, so that the history has them.

const (
	proceduresPerFeederWave = 0.1
	// manualSwitchShare is the share of the closed sectionalizers that lose their controllers, and so need marks.
	manualSwitchShare = 0.04
	// cleanUpDelayS is the time from the last step of a procedure to its repairs, releases and return to normal.
	cleanUpDelayS = 20
)

// These random streams follow those of the scenario and of the operators, which count from 0.
const (
	witnessStream = math.MaxUint64 - iota
	procedureStream
	manualSwitchStream
	batteryStream
	ordinaryEventStream
)

func removeControllers(network *grid.Network, seed uint64) {
	random := seeded.NewRandom(seed, manualSwitchStream)
	for index := range network.Switches {
		record := &network.Switches[index]
		if !record.NormallyOpen && record.Kind != grid.Breaker.String() && record.Kind != grid.Recloser.String() && random.DrawBool(manualSwitchShare) {
			record.Remote = new(false)
		}
	}
}

// drawProcedures returns the events of each procedure. It gives equal results for equal arguments, on every host.
func drawProcedures(model *grid.Model, seed uint64, stormEnd time.Duration) (procedures [][]scenario.Event) {
	if !isLongRun(stormEnd) {
		return nil
	}
	random := seeded.NewRandom(seed, procedureStream)
	manual := slices.DeleteFunc(slices.Clone(model.Switches), func(device grid.Switch) bool { return device.Remote })
	for range int(math.Ceil(proceduresPerFeederWave * float64(len(model.Feeders)) * stormEnd.Seconds() / waveDuration.Seconds())) {
		feeder := grid.FeederIndex(random.IntN(len(model.Feeders)))
		if len(manual) > 0 && random.DrawBool(0.7) {
			feeder = seeded.DrawElement(random, manual...).Feeder
		}
		procedures = append(procedures, appendCleanUp(model, feeder, procedure.Draw(random, model, random.DrawUniform(startDelayS, stormEnd.Seconds()), feeder)))
	}
	return procedures
}

// appendCleanUp repairs a procedure's faults, releases its holds and requests the return to normal, so that the storm can last.
func appendCleanUp(model *grid.Model, feeder grid.FeederIndex, events []scenario.Event) []scenario.Event {
	var atS float64
	for _, event := range events {
		atS = max(atS, event.AtS+cleanUpDelayS)
	}
	for _, event := range events {
		if event.Type == scenario.Fault {
			events = append(events, scenario.Event{AtS: atS, Type: scenario.Repair, Bus: event.Bus})
		} else if event.Position == scenario.PositionOpen {
			segment := model.Switches[model.SwitchByID[event.Switches[0]]].Segments[grid.To]
			events = append(events, scenario.Event{AtS: atS, Type: scenario.Operator, Action: scenario.ActionReleaseHold, Bus: model.SegmentID(segment)})
		}
	}
	return append(events, scenario.Event{AtS: atS, Type: scenario.Operator, Action: scenario.ActionReturnToNormal, Feeder: model.Feeders[feeder].ID})
}

// addProcedure adds the events that the plant plays.
func (b *scenarioBuilder) addProcedure(events []scenario.Event) {
	for _, event := range events {
		if event.Type != scenario.Operator && event.AtS < b.endS {
			b.addEvent(event)
		}
	}
}

// scheduleProcedure adds the writes that are due within the storm. A move by hand within it always gets its mark.
func (o *operator) scheduleProcedure(events []scenario.Event) {
	for index, event := range events {
		at := scenario.Seconds(event.AtS)
		if event.Action == scenario.ActionMarkSwitch && events[index-1].AtS < o.stormEnd.Seconds() || event.Mode == valueAutomatic {
			at = min(at, o.stormEnd)
		}
		if event.Type == scenario.Operator && at <= o.stormEnd {
			o.changes = append(o.changes, scheduledWrite{at, buildProcedureRequest(&event)})
		}
	}
}

// buildProcedureRequest is the inverse of describeWrite.
func buildProcedureRequest(event *scenario.Event) Request {
	switch event.Action {
	case scenario.ActionOperateSwitch:
		return Request{Method: OperateSwitch, Switch: event.Switches[0], IsOpen: event.Position == scenario.PositionOpen}
	case scenario.ActionMarkSwitch:
		return Request{Method: MarkSwitch, Switch: event.Switches[0], IsOpen: event.Mode == scenario.PositionOpen}
	case scenario.ActionReleaseHold:
		return Request{Method: ReleaseHold, Bus: event.Bus}
	case scenario.ActionReturnToNormal:
		return Request{Method: ReturnToNormal, Feeder: event.Feeder}
	case scenario.ActionSetMode:
		return Setting{Scope{Feeder: event.Feeder}, event.Mode}.buildRequest()
	}
	panic("procedure action " + event.Action + " has no request")
}
