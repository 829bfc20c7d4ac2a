package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// fault is a drawn fault, around which failures are placed.
type fault struct {
	atS     float64
	segment grid.SegmentIndex
	event   int // index in the scenario
}

func (d *drawer) addFault(atS float64, segment grid.SegmentIndex) {
	d.addEvent(scenario.Event{AtS: atS, Type: scenario.Fault, Bus: d.drawBus(segment)})
}

// drawStorm adds faults that coincide with, overlap or follow earlier ones.
func (d *drawer) drawStorm() {
	for range d.drawCount(5) {
		earlier := seeded.DrawElement(d, d.faults...)
		segment := d.drawSegment()
		if d.DrawBool(0.5) {
			// Two ties away lies a feeder that shares a backup with the earlier fault's.
			segment = d.drawBackupSegment(d.drawBackupSegment(earlier.segment))
		}
		d.addFault(earlier.atS+d.drawUniform(0, seeded.DrawElement(d, 0, 0.3, 1.5, 10)), segment)
	}
}

// drawHiddenFaults adds masked faults, faults on dead sections, and faults on a backup just after a transfer.
func (d *drawer) drawHiddenFaults() {
	for range d.drawCount(2) {
		earlier := seeded.DrawElement(d, d.faults...)
		sibling := seeded.DrawElement(d, d.model.Feeders[d.model.Segments[earlier.segment].Feeder].Segments...)
		switch d.IntN(3) {
		case 0:
			d.addFault(earlier.atS+d.drawUniform(0, 0.07), sibling)
		case 1:
			d.addFault(earlier.atS+d.drawUniform(0.09, 0.9), sibling)
		default:
			d.addFault(earlier.atS+d.drawUniform(0.5, 1.3), d.drawBackupSegment(earlier.segment))
		}
	}
}

// drawSecondWave adds faults on the same feeders and their backups, after the log has dropped some events of the first ones.
func (d *drawer) drawSecondWave() {
	startS := d.faults[0].atS + d.drawUniform(20, 50)
	for range d.drawCount(4) {
		segment := seeded.DrawElement(d, d.faults...).segment
		if d.DrawBool(0.4) {
			segment = d.drawBackupSegment(segment)
		}
		d.addFault(startS+d.drawUniform(0, 1.5), seeded.DrawElement(d, d.model.Feeders[d.model.Segments[segment].Feeder].Segments...))
	}
}

func (d *drawer) makeFaultsTemporary() {
	for _, f := range d.faults {
		if d.DrawBool(0.6) {
			d.scenario.Events[f.event].ForS = d.drawUniform(0.02, seeded.DrawElement(d, 0.2, 1, 10))
		}
	}
}

func (d *drawer) drawRepairs() {
	for _, f := range d.faults {
		if d.DrawBool(0.7) {
			repairS := f.atS + d.DrawLogUniform(0.5, 15)
			d.addEvent(scenario.Event{AtS: repairS, Type: scenario.Repair, Bus: d.scenario.Events[f.event].Bus})
			// Failures are also placed around the return to normal.
			d.faults = append(d.faults, fault{repairS, f.segment, f.event})
		}
	}
}

// drawLongRepairs repairs each fault that has no repair, after ten minutes to three hours.
func (d *drawer) drawLongRepairs() {
	d.scenario.QueriesPerS = 1
	for _, e := range slices.Clone(d.scenario.Events) {
		isRepair := func(other scenario.Event) bool { return other.Type == scenario.Repair && other.Bus == e.Bus }
		if e.Type == scenario.Fault && e.ForS == 0 && e.ClearsAfter == 0 && !slices.ContainsFunc(d.scenario.Events, isRepair) {
			d.addEvent(scenario.Event{AtS: e.AtS + d.DrawLogUniform(600, 3*3600), Type: scenario.Repair, Bus: e.Bus})
		}
	}
}

func (d *drawer) drawTags() {
	for range d.drawCount(3) {
		e, near := d.placeEvent(scenario.Tag)
		e.Bus = d.drawBusOnFeederOf(near)
		d.addEvent(e)
	}
}

// drawLoad varies the forecast and the cold load. drawExcessLoad draws load above the forecast.
func (d *drawer) drawLoad() {
	load := &d.scenario.Load
	load.ColdLoad = scenario.ColdLoad{Factor: d.drawUniform(1, 2.5), RampS: seeded.DrawElement(d, 0.0, 2, 20), HoldS: seeded.DrawElement(d, 5.0, 20, 900)}
	load.Profile = []scenario.ProfilePoint{{Scale: d.drawUniform(0.6, 1.05)}}
	for range d.IntN(3) {
		atS := load.Profile[len(load.Profile)-1].AtS + float64(1+d.IntN(15))
		load.Profile = append(load.Profile, scenario.ProfilePoint{AtS: atS, Scale: d.drawUniform(0.6, 1.05)})
	}
	if d.DrawBool(0.3) {
		e, _ := d.placeEvent(scenario.LoadChange)
		e.Feeder, e.Factor = seeded.DrawElement(d, d.model.Feeders...).ID, d.drawUniform(0.3, 1)
		d.addEvent(e)
	}
}

// drawTiming departs from the reference radio and mechanisms.
func (d *drawer) drawTiming() {
	radio := &d.scenario.Radio
	switch d.IntN(4) {
	case 0:
		radio.UplinkMS, radio.Loss = scenario.Delay{Median: 400, P99: 2000}, 0.1
	case 1:
		radio.Loss, radio.Duplicate = d.drawUniform(0.1, 0.3), d.drawUniform(0, 0.3)
	case 2:
		radio.UplinkMS, radio.PeerMS, radio.Loss = scenario.Delay{Median: 2, P99: 5}, scenario.Delay{Median: 1, P99: 3}, 0
	default:
		times := &d.scenario.Switching
		times.TripMS, times.OpenMS, times.CloseMS = float64(20+d.IntN(200)), float64(20+d.IntN(300)), float64(50+d.IntN(1500))
	}
}

// placeEvent returns an event timed to disturb the response to one of the
// faults, and that fault's segment.
func (d *drawer) placeEvent(eventType string) (scenario.Event, grid.SegmentIndex) {
	f := seeded.DrawElement(d, d.faults...)
	e := scenario.Event{Type: eventType, ForS: d.DrawLogUniform(0.1, 20)}
	switch choice := d.IntN(10); {
	case choice < 2:
		e.AtS = f.atS - d.drawUniform(0, 6)
		e.ForS += d.drawUniform(0, 6)
	case choice < 6:
		e.AtS = f.atS + d.drawUniform(0, 0.9)
	case choice < 8:
		trigger := &d.model.Switches[d.drawSwitchNear(f.segment)]
		e.After, e.AtS = &scenario.Trigger{Switch: trigger.ID, Position: scenario.PositionOpen}, d.drawUniform(0, 0.2)
		if trigger.NormallyOpen {
			e.After.Position = scenario.PositionClosed
		}
	default:
		e.AtS = f.atS + d.drawUniform(0.9, 8)
	}
	return e, f.segment
}

// placeSwitchEvent is placeEvent for up to limit switches near the fault.
func (d *drawer) placeSwitchEvent(eventType string, limit int) scenario.Event {
	e, near := d.placeEvent(eventType)
	for range d.drawCount(limit) {
		if id := d.model.Switches[d.drawSwitchNear(near)].ID; !slices.Contains(e.Switches, id) {
			e.Switches = append(e.Switches, id)
		}
	}
	return e
}

// placeControllerEvent is placeSwitchEvent, or the same for a whole substation.
func (d *drawer) placeControllerEvent(eventType string) scenario.Event {
	e := d.placeSwitchEvent(eventType, 5)
	if d.DrawBool(0.15) {
		e.Substation = d.model.Substations[d.model.Switches[d.model.SwitchByID[e.Switches[0]]].Substation].ID
		e.Switches = nil
	}
	return e
}
