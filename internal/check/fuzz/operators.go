package fuzz

import (
	"fenmark.example/fenmark/internal/check/procedure"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

func (d *drawer) drawOperatorActions() {
	for range d.drawCount(5) {
		d.drawOperatorAction()
	}
}

func (d *drawer) drawOperatorAction() {
	e, near := d.placeEvent(scenario.Operator)
	holdS := e.ForS
	e.ForS = 0
	feeder := d.model.Feeders[d.model.Segments[near].Feeder]
	switches := []string{d.model.Switches[d.drawSwitchNear(near)].ID}
	addLater := func(delayS float64, action, mode string) {
		later := e
		later.AtS, later.Action, later.Mode = e.AtS+delayS, action, mode
		d.addEvent(later)
	}
	switch e.Action = seeded.DrawElement(d,
		scenario.ActionSetMode, scenario.ActionSetMode, scenario.ActionStopClosing, scenario.ActionOperateSwitch,
		scenario.ActionOperateSwitch, scenario.ActionTagSwitch, scenario.ActionAbortPlan, scenario.ActionProbeSegment,
		scenario.ActionReleaseHold, scenario.ActionReturnToNormal, scenario.ActionMarkSwitch); e.Action {
	case scenario.ActionSetMode:
		e.Mode = seeded.DrawElement(d, "advisory", "advisory", "supply_only", "disabled")
		if d.DrawBool(0.7) {
			e.Feeder = feeder.ID
		}
		if e.Mode == "advisory" {
			addLater(holdS*d.Float64(), seeded.DrawElement(d, scenario.ActionApprovePlan, scenario.ActionApprovePlan, scenario.ActionRejectPlan), "")
		}
		addLater(holdS, scenario.ActionSetMode, "automatic")
	case scenario.ActionStopClosing:
		addLater(holdS, scenario.ActionResumeClosing, "")
	case scenario.ActionOperateSwitch:
		e.Switches, e.Position = switches, seeded.DrawElement(d, scenario.PositionOpen, scenario.PositionClosed, scenario.PositionClosed)
	case scenario.ActionTagSwitch:
		e.Switches, e.ForS = switches, holdS
	case scenario.ActionProbeSegment:
		e.Bus = d.drawBus(near)
	case scenario.ActionReleaseHold:
		e.Bus = d.drawBus(seeded.DrawElement(d, feeder.Segments...))
	case scenario.ActionMarkSwitch:
		e.Switches, e.Mode = switches, seeded.DrawElement(d, "indicator_good", "fixed")
	default:
		e.Feeder = feeder.ID
	}
	d.addEvent(e)
}

// drawApprovals puts a faulted feeder, its backup or the system in advisory mode, and approves whatever is proposed, at first and after later events.
func (d *drawer) drawApprovals() {
	f := seeded.DrawElement(d, d.faults...)
	mode := scenario.Event{AtS: f.atS + d.drawUniform(-3, 1), Type: scenario.Operator, Action: scenario.ActionSetMode, Mode: "advisory"}
	if d.DrawBool(0.7) {
		mode.Feeder = d.model.Feeders[d.model.Segments[seeded.DrawElement(d, f.segment, d.drawBackupSegment(f.segment))].Feeder].ID
	}
	d.addEvent(mode)
	atS := f.atS + 1
	for range 1 + d.IntN(6) {
		atS += d.DrawLogUniform(0.1, 8)
		d.addEvent(scenario.Event{AtS: atS, Type: scenario.Operator, Action: scenario.ActionApprovePlan})
	}
	mode.AtS, mode.Mode = atS+d.drawUniform(1, 10), "automatic"
	d.addEvent(mode)
}

// drawReturnsUnderModes faults a backup after its pickup, so that a closed tie may be dead. It then sets the modes of
// a feeder and its substation, before or after the faults, and repairs them in either order, each with a return to normal.
func (d *drawer) drawReturnsUnderModes() {
	first := d.faults[0]
	backup := d.model.Segments[d.drawBackupSegment(first.segment)].Feeder
	d.addFault(first.atS+d.drawUniform(2, 6), seeded.DrawElement(d, d.model.Feeders[backup].Segments...))
	second := d.faults[len(d.faults)-1]
	for _, f := range []fault{first, second} {
		if d.DrawBool(0.8) {
			d.addEvent(scenario.Event{AtS: second.atS + d.drawUniform(4, 12), Type: scenario.Repair, Bus: d.scenario.Events[f.event].Bus})
		}
	}
	feeder := &d.model.Feeders[seeded.DrawElement(d, backup, d.model.Segments[first.segment].Feeder)]
	for _, e := range []scenario.Event{{Feeder: feeder.ID}, {Substation: d.model.Substations[d.model.Sources[feeder.Source].Substation].ID}} {
		e.Type, e.Action = scenario.Operator, scenario.ActionSetMode
		e.AtS, e.Mode = seeded.DrawElement(d, first.atS-1, second.atS-1, second.atS+3), seeded.DrawElement(d, "advisory", "advisory", "supply_only", "automatic")
		d.addEvent(e)
		e.AtS, e.Mode = second.atS+d.drawUniform(14, 20), "automatic"
		d.addEvent(e)
	}
}

func (d *drawer) drawProcedure() {
	startS := d.drawUniform(0.5, 8)
	for _, e := range procedure.Draw(d.Random, d.model, startS, d.model.Segments[d.drawSegment()].Feeder) {
		d.addEvent(e)
	}
}
