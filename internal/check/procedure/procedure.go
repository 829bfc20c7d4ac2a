// Package procedure draws switching procedures for the fuzzer and the soak test.
package procedure

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const minStepCount, maxStepCount = 3, 12

// procedure is a sequence of related actions of operators and crews on one feeder and its neighbours.
type procedure struct {
	seeded.Random
	model  *grid.Model
	events []scenario.Event
	atS    float64
	// segments and switches are those of the feeder, and the far sides of its ties.
	segments []grid.SegmentIndex
	switches []grid.SwitchIndex
	// opened lists the switches that are open, if every step so far has succeeded and nothing else has moved.
	opened []grid.SwitchIndex
}

// Draw returns 3 to 12 opens, closes, releases, mode changes and returns around feeder from startS on, with their marks and with faults between them.
func Draw(random seeded.Random, model *grid.Model, startS float64, feeder grid.FeederIndex) []scenario.Event {
	p := &procedure{Random: random, model: model, atS: startS}
	for _, segment := range model.Feeders[feeder].Segments {
		p.addSegment(segment)
		for _, sw := range model.Segments[segment].Switches {
			p.addSegment(model.Switches[sw].Across(segment))
		}
	}
	for range minStepCount + p.IntN(maxStepCount-minStepCount+1) {
		seeded.DrawElement(p, p.drawOpen, p.drawOpen, p.drawOpen, p.drawOpen, p.drawClose, p.drawClose, p.drawClose, p.drawRelease, p.drawRelease, p.drawMode, p.drawReturn)()
		pauseS := p.DrawLogUniform(0.3, 10)
		if p.DrawBool(0.15) { // Its trip races the step, or lies between two.
			faultS := p.atS + seeded.DrawElement(p, math.Round(p.DrawUniform(-0.2, 0.2)*1000)/1000, pauseS/2)
			p.addEvent(scenario.Event{AtS: faultS, Type: scenario.Fault, Bus: p.drawBus(seeded.DrawElement(p, p.segments...))})
		}
		p.atS += pauseS
	}
	return p.events
}

// ListMoveByHandEvents returns a manual_switch event and, if its switch has no controller, the mark that follows after markDelayS.
func ListMoveByHandEvents(model *grid.Model, move scenario.Event, markDelayS float64) []scenario.Event {
	if model.Switches[model.SwitchByID[move.Switches[0]]].Remote {
		return []scenario.Event{move}
	}
	return []scenario.Event{move, {
		Type: scenario.Operator, Action: scenario.ActionMarkSwitch, Switches: move.Switches, Mode: move.Position, AtS: move.AtS + markDelayS, After: move.After,
	}}
}

func (p *procedure) addEvent(e scenario.Event) { p.events = append(p.events, e) }

func (p *procedure) drawBus(segment grid.SegmentIndex) string {
	return p.model.Buses[seeded.DrawElement(p, p.model.Segments[segment].Buses...)].ID
}

func (p *procedure) addSegment(segment grid.SegmentIndex) {
	if p.model.Segments[segment].Source != grid.None || slices.Contains(p.segments, segment) {
		return
	}
	p.segments = append(p.segments, segment)
	for _, sw := range p.model.Segments[segment].Switches {
		if slices.Contains(p.switches, sw) {
			continue
		}
		if p.switches = append(p.switches, sw); p.model.Switches[sw].NormallyOpen {
			p.opened = append(p.opened, sw)
		}
	}
}

func (p *procedure) drawOpen() {
	sw := seeded.DrawElement(p, p.switches...)
	p.opened = append(p.opened, sw)
	p.drawMove(sw, scenario.PositionOpen, 0.35)
}

// drawClose closes no tie by hand, since only a command is checked for a loop.
func (p *procedure) drawClose() {
	if len(p.opened) == 0 {
		p.drawOpen()
		return
	}
	index := p.IntN(len(p.opened))
	sw := p.opened[index]
	if p.opened = slices.Delete(p.opened, index, index+1); p.model.Switches[sw].NormallyOpen {
		p.drawMove(sw, scenario.PositionClosed, 0)
	} else {
		p.drawMove(sw, scenario.PositionClosed, 0.2)
	}
}

// drawMove moves sw by command or, with handProbability, by hand. Unless that is 0, a switch with no controller is always moved by hand.
func (p *procedure) drawMove(sw grid.SwitchIndex, position string, handProbability float64) {
	e := scenario.Event{AtS: p.atS, Type: scenario.ManualSwitch, Switches: []string{p.model.Switches[sw].ID}, Position: position}
	if p.DrawBool(handProbability) || handProbability > 0 && !p.model.Switches[sw].Remote {
		markDelayS := p.DrawLogUniform(0.1, 8)
		p.events = append(p.events, ListMoveByHandEvents(p.model, e, markDelayS)...)
		p.atS += markDelayS
		return
	}
	e.Type, e.Action = scenario.Operator, scenario.ActionOperateSwitch
	p.addEvent(e)
}

func (p *procedure) drawRelease() {
	segment := seeded.DrawElement(p, p.segments...)
	if len(p.opened) > 0 && p.DrawBool(0.6) {
		if side := p.model.Switches[p.opened[len(p.opened)-1]].Segments[p.IntN(2)]; p.model.Segments[side].Source == grid.None {
			segment = side
		}
	}
	p.addEvent(scenario.Event{AtS: p.atS, Type: scenario.Operator, Action: scenario.ActionReleaseHold, Bus: p.drawBus(segment)})
}

func (p *procedure) drawMode() {
	e := scenario.Event{AtS: p.atS, Type: scenario.Operator, Action: scenario.ActionSetMode, Feeder: p.drawFeederID()}
	e.Mode = seeded.DrawElement(p, "advisory", "supply_only", "disabled")
	p.addEvent(e)
	e.AtS, e.Mode = e.AtS+p.DrawLogUniform(1, 30), "automatic"
	p.addEvent(e)
}

func (p *procedure) drawReturn() {
	p.addEvent(scenario.Event{AtS: p.atS, Type: scenario.Operator, Action: scenario.ActionReturnToNormal, Feeder: p.drawFeederID()})
}

func (p *procedure) drawFeederID() string {
	return p.model.Feeders[p.model.Segments[seeded.DrawElement(p, p.segments...)].Feeder].ID
}
