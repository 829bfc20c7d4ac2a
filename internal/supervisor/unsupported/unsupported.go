// Package unsupported lists the equipment that the file formats can describe, and that the
// supervisor cannot operate safely. A deployment refuses it. The simulator accepts the network fields.
package unsupported

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/input"
)

// switchFields holds each unsupported setting of a switch.
var switchFields = []struct {
	name, hazard string
	isSet        func(*grid.Switch) bool
}{
	{
		"reclose_s", "it could misjudge where the fault of a sequence lies, and close onto it",
		func(s *grid.Switch) bool { return s.HasReclosing() },
	},
	{
		`indicator "undirected"`, "it would take the flag as directed, and could close onto a fault",
		func(s *grid.Switch) bool { return s.Remote && s.Indicator == grid.IndicatorUndirected },
	},
	{
		`indicator "none"`, "it would take the lack of a flag as proof that no fault current passed",
		func(s *grid.Switch) bool { return s.Remote && s.Indicator == grid.IndicatorNone },
	},
	{
		`interlock "start"`, "it would rely on a move to abort when a voltage changes",
		func(s *grid.Switch) bool { return s.Remote && s.Interlock == grid.InterlockStart },
	},
	{
		"battery_s", "it does not allow for the events that an empty battery loses",
		func(s *grid.Switch) bool { return s.Remote && s.BatteryS != 0 },
	},
}

// CheckNetwork returns an *input.Error with each unsupported field of model, which is in the file of that name.
// inForce is the model that it would replace, or nil. A field that inForce uses passes, since only a simulated
// utility can have one.
func CheckNetwork(name string, model, inForce *grid.Model) error {
	problems := &input.Error{File: name}
	for _, field := range switchFields {
		isSet := func(s grid.Switch) bool { return field.isSet(&s) }
		index := slices.IndexFunc(model.Switches, isSet)
		if index < 0 || inForce != nil && slices.ContainsFunc(inForce.Switches, isSet) {
			continue
		}
		count := len(slices.DeleteFunc(slices.Clone(model.Switches), func(s grid.Switch) bool { return !isSet(s) }))
		problems.Addf("switch %.80q (%d in all): the supervisor does not support %s outside the simulator: %s",
			model.Switches[index].ID, count, field.name, field.hazard)
	}
	return problems.Err()
}
