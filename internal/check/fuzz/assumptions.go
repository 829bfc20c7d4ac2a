package fuzz

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// enforceAssumptions removes the two combinations under which no supervisor of
// this design can keep every promise. docs/simulation.md gives the reasons.
func (d *drawer) enforceAssumptions() {
	isSilenced := make([]bool, len(d.model.Switches))
	lacksLineTest := false
	for index, s := range d.model.Switches {
		isSilenced[index], lacksLineTest = !s.Remote, lacksLineTest || !s.LineTest
	}
	hasRestart := false
	for _, e := range d.scenario.Events {
		hasRestart = hasRestart || e.Type == scenario.ReplicaKill
		if silencesControllers(&e) {
			for _, index := range e.ResolveSwitches(d.model) {
				isSilenced[index] = true
			}
		}
	}
	if lacksLineTest && slices.Contains(isSilenced, true) {
		d.scenario.Events = slices.DeleteFunc(d.scenario.Events, func(e scenario.Event) bool { return e.Type == scenario.IndicatorFail })
	}
	if hasRestart && !slices.Contains(isSilenced, false) {
		d.exemptController(seeded.DrawElement(d, d.model.Feeders...).Breaker)
	}
}

func silencesControllers(e *scenario.Event) bool {
	return slices.Contains([]string{
		scenario.RadioDown, scenario.UplinkDown, scenario.RadioDelay, scenario.ControllerKill, scenario.ControllerPause,
	}, e.Type)
}

// exemptController keeps one controller in contact throughout, as a witness.
func (d *drawer) exemptController(witness grid.SwitchIndex) {
	var events []scenario.Event
	for _, e := range d.scenario.Events {
		if silencesControllers(&e) {
			targets := e.ResolveSwitches(d.model)
			e.Substation, e.Switches = "", nil
			for _, index := range targets {
				if index != witness {
					e.Switches = append(e.Switches, d.model.Switches[index].ID)
				}
			}
			if e.Switches == nil {
				continue
			}
		}
		events = append(events, e)
	}
	d.scenario.Events = events
}

// holdsSegments reports whether a person's action in the event can leave
// segments dead until an operator releases them.
func holdsSegments(e scenario.Event) bool {
	return e.Type == scenario.ManualSwitch || e.Action == scenario.ActionRejectPlan || e.Action == scenario.ActionAbortPlan ||
		e.Action == scenario.ActionOperateSwitch && e.Position == scenario.PositionOpen
}
