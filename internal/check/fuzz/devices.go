package fuzz

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// deviceFeatures are drawn only with DNP3 devices.
var deviceFeatures = []feature{
	{name: "early-flags", probability: 0.4, singleFaultProbability: 0.5, changeScenario: (*drawer).drawEarlyFlags},
	{name: "voltage-collapse", probability: 0.2, singleFaultProbability: 0.3, changeScenario: (*drawer).drawCollapse},
	{name: "late-points", probability: 0.2, singleFaultProbability: 0.3, changeScenario: (*drawer).drawLatePoints},
	{name: "slow-links", probability: 0.15, singleFaultProbability: 0.2, changeScenario: (*drawer).drawSlowLinks},
	{name: "polled-devices", probability: 0.4, singleFaultProbability: 0.5, changeScenario: func(d *drawer) {
		d.scenario.Switching.DNP3.PolledOnly = true
	}},
	{name: "visible-travel", probability: 0.3, singleFaultProbability: 0.3, changeScenario: (*drawer).drawVisibleTravel},
}

func isDeviceFeature(name string) bool {
	return slices.ContainsFunc(deviceFeatures, func(f feature) bool { return f.name == name })
}

func (d *drawer) drawEarlyFlags() {
	behavior := &d.scenario.Switching.DNP3
	behavior.EarlyFlags, behavior.Relatches = true, d.DrawBool(0.7)
}

func (d *drawer) drawCollapse() {
	d.drawEarlyFlags()
	d.scenario.Switching.DNP3.VoltageCollapse = true
}

func (d *drawer) drawLatePoints() {
	d.scenario.Switching.DNP3.ReportMS = math.Round(d.DrawLogUniform(20, 200))
	d.raiseSenseTime()
}

func (d *drawer) drawSlowLinks() {
	d.scenario.Switching.DNP3.RoundTripMS = math.Round(d.DrawLogUniform(2, 100))
	d.raiseSenseTime()
}

func (d *drawer) drawVisibleTravel() {
	behavior := &d.scenario.Switching.DNP3
	behavior.ShowsTravel, behavior.HandTravelMS = true, math.Round(d.DrawLogUniform(20, 2000))
}

// raiseSenseTime sets at least the sense_ms that `fenmark-adapter check` would print.
func (d *drawer) raiseSenseTime() {
	switching := &d.scenario.Switching
	points := &pointmap.Map{ReportTime: switching.DNP3.GetReportTime()}
	least := adapter.GetMinSenseTime(points, scenario.Milliseconds(switching.DNP3.RoundTripMS))
	switching.SenseMS = max(switching.SenseMS, float64(least.Milliseconds()))
}
