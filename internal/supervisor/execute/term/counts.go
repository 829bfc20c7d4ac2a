package term

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// usesCounts reports whether restrictions decide for model, in place of the verdicts of package estimate. Those misread
// reclosing and every indicator but a directional one. The build tag `counts` selects restrictions for every model.
func usesCounts(model *grid.Model) bool {
	return forcesCounts || slices.ContainsFunc(model.Switches, func(device grid.Switch) bool {
		return device.Indicator != grid.IndicatorDirectional || device.HasReclosing() || device.BatteryS != 0
	})
}
