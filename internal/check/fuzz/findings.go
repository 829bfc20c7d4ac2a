package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
	"fenmark.example/fenmark/internal/switchio"
)

// These features threaten what the supervisor knows about a fault, both before and after it has compacted the events.

const maxFindingDelayS = 70

// drawLaterTime returns a time after one of the faults, and that fault's segment.
func (d *drawer) drawLaterTime() (float64, grid.SegmentIndex) {
	f := seeded.DrawElement(d, d.faults...)
	return f.atS + d.drawUniform(0, seeded.DrawElement(d, 1.0, 10, 10, maxFindingDelayS)), f.segment
}

// drawAdjacentSegment returns segment or, more often, one of its neighbours other than a source's.
func (d *drawer) drawAdjacentSegment(segment grid.SegmentIndex) grid.SegmentIndex {
	far := d.model.Switches[seeded.DrawElement(d, d.model.Segments[segment].Switches...)].Across(segment)
	if d.DrawBool(0.3) || d.model.Segments[far].Source != grid.None {
		return segment
	}
	return far
}

func (d *drawer) drawIndicatorMarks() {
	for range d.drawCount(3) {
		atS, near := d.drawLaterTime()
		e := scenario.Event{AtS: atS, Type: scenario.Operator, Action: scenario.ActionMarkSwitch, Switches: []string{d.model.Switches[d.drawSwitchNear(near)].ID}, Mode: "indicator_bad"}
		if d.DrawBool(0.2) {
			e.AtS = 0
		}
		if d.addEvent(e); d.DrawBool(0.4) {
			e.AtS, e.Mode = atS+d.DrawLogUniform(0.5, 30), "indicator_good"
			d.addEvent(e)
		}
	}
}

// drawZoneReports reports single segments beside a fault as free of faults. The crew withholds a report that would be false.
func (d *drawer) drawZoneReports() {
	for range d.drawCount(3) {
		atS, near := d.drawLaterTime()
		d.addEvent(scenario.Event{AtS: atS, Type: scenario.Operator, Action: scenario.ActionReportRepair, Bus: d.drawBus(d.drawAdjacentSegment(near))})
	}
}

func (d *drawer) drawNewCabinets() {
	for range d.drawCount(3) {
		e := d.placeControllerEvent(scenario.CabinetReplace)
		atS, _ := d.drawLaterTime()
		e.AtS, e.After, e.ForS = atS+seeded.DrawElement(d, -2.0, 4, 4), nil, 0
		d.addEvent(e)
	}
}

// drawEventOverflow has an operator open and close a fault's breaker until the switches behind it have had more events than they retain.
func (d *drawer) drawEventOverflow() {
	const cycleS = 2.5
	f := seeded.DrawElement(d, d.faults...)
	breaker := d.model.Feeders[d.model.Segments[f.segment].Feeder].Breaker
	startS, cycleCount := f.atS+d.drawUniform(3, 10), switchio.RetainedEventCount/2+d.IntN(switchio.RetainedEventCount/2)
	if silent := seeded.DrawElement(d, d.model.Segments[f.segment].Switches...); silent != breaker && d.DrawBool(0.7) {
		downS := seeded.DrawElement(d, f.atS-0.5, startS)
		d.addEvent(scenario.Event{AtS: downS, ForS: startS + cycleS*float64(cycleCount) - downS, Type: scenario.UplinkDown, Direction: scenario.DirectionBoth, Switches: []string{d.model.Switches[silent].ID}})
	}
	for index, position := range slices.Repeat([]string{scenario.PositionOpen, scenario.PositionClosed}, cycleCount) {
		d.addEvent(scenario.Event{
			AtS: startS + cycleS*float64(index)/2, Type: scenario.Operator, Action: scenario.ActionOperateSwitch, Switches: []string{d.model.Switches[breaker].ID}, Position: position,
		})
	}
}

func (d *drawer) drawModelEdits() {
	for range d.drawCount(4) {
		atS, near := d.drawLaterTime()
		e := scenario.Event{AtS: atS + seeded.DrawElement(d, -2.0, 0, 3), Type: scenario.ModelEdit}
		if tie := &d.model.Switches[d.drawSwitchNear(near)]; tie.NormallyOpen && tie.Remote {
			// The auditor does not read the supervisor's model, so the tie is made inoperable too.
			e.Mode, e.Switches = scenario.ModeRemoveTie, []string{tie.ID}
			d.addEvent(scenario.Event{AtS: e.AtS, Type: scenario.RadioDown, Switches: e.Switches})
		} else if slices.ContainsFunc(d.scenario.Events, func(other scenario.Event) bool { return other.Type == scenario.Tag }) {
			continue // The crew would not release the copy of its tag.
		} else {
			e.Mode, e.Bus = seeded.DrawElement(d, scenario.ModeLateral, scenario.ModeSplit), d.drawBus(d.drawAdjacentSegment(near))
			e.ForS = seeded.DrawElement(d, 0, d.DrawLogUniform(1, 30))
		}
		d.addEvent(e)
	}
}
