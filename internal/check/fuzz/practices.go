package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/check/procedure"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// practiceFeatures are drawn only on request, so that the cases of the other features keep their seeds.
var practiceFeatures = []feature{
	{
		name: "orders", probability: 0.5,
		changeNetwork: (*drawer).addManualSwitches, changeScenario: (*drawer).drawOrders,
	},
	{
		name: "undeclared-work", probability: 0.35,
		changeNetwork: (*drawer).addManualSwitches, changeScenario: (*drawer).drawUndeclaredWork,
	},
	{name: "allowances", probability: 0.15, changeScenario: (*drawer).drawAllowances},
	{name: "automatic-probes", probability: 0.2, changeScenario: (*drawer).drawAutomaticProbes},
}

// IsPracticeFeature reports whether the feature with that name needs Search.HasPractices.
func IsPracticeFeature(name string) bool {
	return slices.ContainsFunc(practiceFeatures, func(f feature) bool { return f.name == name })
}

// addManualSwitches removes controllers, and with each the equipment that needs it.
func (d *drawer) addManualSwitches(network *grid.Network) {
	d.removeControllers(network)
	for index := range network.Switches {
		if s := &network.Switches[index]; s.Remote != nil && !*s.Remote {
			s.RecloseS, s.ResetS, s.FuseSaving, s.Indicator, s.Interlock, s.BatteryS = nil, 0, false, "", "", 0
		}
	}
}

// drawWorkSite returns a time before, during or after the response to a fault, and a switch on its feeder or a backup.
// Most have no controller.
func (d *drawer) drawWorkSite() (atS float64, sw grid.SwitchIndex) {
	f := seeded.DrawElement(d, d.faults...)
	switches, _ := d.listFeederSwitches(seeded.DrawElement(d, f.segment, f.segment, d.drawBackupSegment(f.segment)))
	manual := slices.DeleteFunc(
		slices.Clone(switches),
		func(sw grid.SwitchIndex) bool { return d.model.Switches[sw].Remote },
	)
	if len(manual) > 0 && d.DrawBool(0.8) {
		switches = manual
	}
	return max(f.atS+d.drawUniform(-8, 8), 0), seeded.DrawElement(d, switches...)
}

func (d *drawer) drawOrders() {
	for range d.drawCount(3) {
		atS, sw := d.drawWorkSite()
		for _, e := range procedure.DrawOrder(d.Random, d.model, atS, sw) {
			d.addEvent(e)
		}
	}
}

func (d *drawer) drawUndeclaredWork() {
	for range d.drawCount(2) {
		atS, sw := d.drawWorkSite()
		for _, e := range procedure.DrawUndeclaredWork(d.Random, d.model, atS, sw) {
			d.addEvent(e)
		}
	}
}

// drawAllowances limits a backup's source or the utility to about its normal load, and usually clears that later.
func (d *drawer) drawAllowances() {
	for range d.drawCount(2) {
		e, near := d.placeEvent(scenario.Operator)
		source := d.model.Feeders[d.model.Segments[d.drawBackupSegment(near)].Feeder].Source
		if d.DrawBool(0.6) {
			e.Sources = []string{d.model.Sources[source].ID}
		}
		normalKW, holdS := 0.0, e.ForS
		for _, segment := range d.model.Segments {
			if segment.Feeder != grid.None && (e.Sources == nil || d.model.Feeders[segment.Feeder].Source == source) {
				normalKW += segment.KW
			}
		}
		e.Action, e.ForS, e.KW = scenario.ActionSetAllowance, 0, new(d.drawUniform(0.6*normalKW, 1.4*normalKW))
		if d.addEvent(e); d.DrawBool(0.7) {
			e.AtS, e.KW = e.AtS+holdS, nil
			d.addEvent(e)
		}
	}
}

// drawAutomaticProbes turns probing on for a faulted feeder or for all, lets some faults vanish, and turns it off
// before or after their probes.
func (d *drawer) drawAutomaticProbes() {
	f := seeded.DrawElement(d, d.faults...)
	e := scenario.Event{Type: scenario.Operator, Action: scenario.ActionSetProbing, Mode: scenario.ModeOn}
	if e.AtS = f.atS + d.drawUniform(-10, 10); d.DrawBool(0.5) {
		e.Feeder = d.model.Feeders[d.model.Segments[f.segment].Feeder].ID
	}
	d.addEvent(e)
	e.AtS, e.Mode = f.atS+d.drawUniform(12, 50), scenario.ModeOff
	d.addEvent(e)
	if fault := &d.scenario.Events[f.event]; fault.ForS == 0 && d.DrawBool(0.5) {
		fault.ForS = d.drawUniform(0.2, 20)
	}
}
