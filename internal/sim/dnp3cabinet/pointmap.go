package dnp3cabinet

import (
	"encoding/json"
	"fmt"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/plant"
)

// clearingMarginMS allows for a trip that a busy host delays.
const clearingMarginMS = 500

type record = map[string]any

// FormatPointMap returns the point map file of the simulated device of a switch with a controller.
func FormatPointMap(device *grid.Switch, switching *scenario.Switching) []byte {
	signals := []pointmap.SignalName{
		pointmap.Closed, pointmap.Open, pointmap.FromVoltage, pointmap.ToVoltage, pointmap.Local, pointmap.OnBattery,
	}
	controls := map[pointmap.ControlName]record{
		pointmap.OpenControl: {"index": 0, "code": "trip"}, pointmap.CloseControl: {"index": 0, "code": "close"},
		pointmap.ResetFault: {"index": 1, "code": "pulse"},
	}
	switch device.Indicator {
	case grid.IndicatorDirectional:
		signals = append(signals, pointmap.FaultForward, pointmap.FaultReverse)
	case grid.IndicatorUndirected:
		signals = append(signals, pointmap.Fault)
	case grid.IndicatorNone:
	}
	if device.IsProtective() {
		signals = append(signals, pointmap.Tripped)
	}
	if device.HasReclosing() {
		signals = append(signals, pointmap.InSequence, pointmap.Lockout, pointmap.ReclosingBlocked)
		controls[pointmap.BlockReclosing] = record{"index": 2, "code": "latch_on"}
		controls[pointmap.UnblockReclosing] = record{"index": 2, "code": "latch_off"}
	}
	inputs := map[pointmap.SignalName]record{
		pointmap.Current: {"type": "analog", "indexes": []int{0}, "scale": 0.1, "on_above": plant.FaultCurrentA},
	}
	for index, name := range signals {
		inputs[name] = record{"type": "binary", "indexes": []int{index}}
	}
	travelTime := max(device.GetOpenTime(scenario.Milliseconds(switching.OpenMS)),
		device.GetCloseTime(scenario.Milliseconds(switching.CloseMS)))
	content, err := json.MarshalIndent(record{
		"format": pointmap.Format, "switch": device.ID, "master_address": 1, "outstation_address": 10,
		"report_ms": switching.DNP3.GetReportTime().Seconds() * 1000, "select_timeout_ms": 1000,
		"travel_ms": travelTime.Milliseconds() + 1, "unsolicited": !switching.DNP3.PolledOnly,
		"clearing_ms": switching.TripMS + clearingMarginMS, "inputs": inputs, "controls": controls,
	}, "", " ")
	if err != nil {
		panic(fmt.Sprintf("encode the point map of switch %q: %v", device.ID, err)) // Only an unsupported type fails.
	}
	return content
}

// ListPointMaps returns the point map of each switch that has a controller, or nil unless played has DNP3 devices.
func ListPointMaps(model *grid.Model, played *scenario.Scenario) (pointMaps map[grid.SwitchIndex][]byte) {
	if played.Switching.Devices != scenario.DevicesDNP3 {
		return nil
	}
	pointMaps = map[grid.SwitchIndex][]byte{}
	for index := range model.Switches {
		if device := &model.Switches[index]; device.Remote {
			pointMaps[grid.SwitchIndex(index)] = FormatPointMap(device, &played.Switching)
		}
	}
	return pointMaps
}
