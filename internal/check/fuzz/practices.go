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
		changeNetwork: (*drawer).removeControllers, changeScenario: (*drawer).drawOrders,
	},
	{
		name: "undeclared-work", probability: 0.35,
		changeNetwork: (*drawer).removeControllers, changeScenario: (*drawer).drawUndeclaredWork,
	},
	{name: "allowances", probability: 0.15, changeScenario: (*drawer).drawAllowances},
}

// IsPracticeFeature reports whether the feature with that name needs Search.HasPractices.
func IsPracticeFeature(name string) bool {
	return slices.ContainsFunc(practiceFeatures, func(f feature) bool { return f.name == name })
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
