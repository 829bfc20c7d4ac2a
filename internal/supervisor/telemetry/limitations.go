package telemetry

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// GetUndeclaredLimitations returns what the device of sw last reported and the model does not declare.
func (t *Table) GetUndeclaredLimitations(sw grid.SwitchIndex) switchio.Limitations {
	return SelectUndeclared(t.Link(sw).Status.Equipment.Limitations, &t.model.Switches[sw])
}

// SelectUndeclared returns those of reported that the model does not declare for device.
func SelectUndeclared(reported switchio.Limitations, device *grid.Switch) switchio.Limitations {
	if reported == 0 || !device.Remote {
		return 0
	}
	isHidden := device.HasReclosing() && reported&switchio.Recloses == 0
	return switchio.HidesReclosing.If(isHidden) | reported&^(switchio.LacksDirection.If(device.Indicator != grid.IndicatorDirectional)|
		switchio.LacksIndicator.If(device.Indicator == grid.IndicatorNone)|
		switchio.LatchesFlags.If(device.LatchedFlags || device.Indicator == grid.IndicatorNone)|
		switchio.CompletesMoves.If(device.Interlock == grid.InterlockStart)|
		switchio.Trips.If(device.IsProtective())|switchio.Recloses.If(device.HasReclosing()))
}
