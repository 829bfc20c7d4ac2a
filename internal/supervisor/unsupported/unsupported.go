// Package unsupported lists the equipment that the file formats can describe, and that the
// supervisor cannot operate safely. A deployment refuses it. The simulator accepts the network fields.
package unsupported

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
)

// switchFields holds each unsupported setting of a switch.
var switchFields = []struct {
	name, hazard string
	isSet        func(*grid.Switch) bool
}{
	{
		"reclose_s", "it could close with no line test onto a hidden fault that the test of a reclose has met",
		func(s *grid.Switch) bool { return s.HasReclosing() },
	},
	{
		`interlock "start"`, "in a loop that a person has closed, a reclose could energize it while its grant opens it",
		func(s *grid.Switch) bool { return s.Remote && s.Interlock == grid.InterlockStart },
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
