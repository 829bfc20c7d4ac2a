package fuzz

import (
	"math"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/seeded"
)

const (
	maxSenseMS  = 60
	slowSenseMS = 200
	// slowTripMS is the longest trip time that the supervisor allows for under any setting.
	slowTripMS = 500
	// slowTravelMS is the travel time of the slowest motor-driven switch.
	slowTravelMS = 4000
	// slowTravelCount is the number of slow travels in series that a case allows before its quiet end.
	slowTravelCount = 8
)

// drawSenseTime favors both ends of the range, and 1 ms, which separates the readings but hardly delays them.
func (d *drawer) drawSenseTime() {
	d.scenario.Switching.SenseMS = float64(d.DrawInteger(0, maxSenseMS))
	if d.DrawBool(0.3) {
		d.scenario.Switching.SenseMS = seeded.DrawElement(d, 0.0, 1, maxSenseMS)
	}
}

func (d *drawer) drawSlowSensors() {
	d.scenario.Switching.SenseMS = float64(d.DrawInteger(maxSenseMS+1, slowSenseMS))
}

// drawSlowProtection makes protection slower than the replicas' setting. It favors the default setting of a deployment.
func (d *drawer) drawSlowProtection() {
	times := &d.scenario.Switching
	times.MinTripMS = seeded.DrawElement(d, 20, 20, float64(d.DrawInteger(1, 100)))
	times.TripMS = math.Round(d.DrawLogUniform(times.MinTripMS, slowTripMS))
}

// shortenTravels makes each travel take 70 to 100% of its nominal time.
func (d *drawer) shortenTravels() { d.scenario.Switching.TravelSpread = 0.3 }

func (d *drawer) drawCoherence() {
	d.scenario.Radio.CoherenceMS = seeded.DrawElement(d, 0, math.Round(d.DrawLogUniform(10, 500)))
}

// drawSwitchTimes gives some or all switches their own travel times. In half of the cases, the sectionalizers among them are slow.
func (d *drawer) drawSwitchTimes(network *grid.Network) {
	share, hasSlowSwitches := seeded.DrawElement(d, 0.2, 0.5, 1), d.DrawBool(0.5)
	drawTime := func(lowMS, highMS int) *float64 { return new(float64(d.DrawInteger(lowMS, highMS))) }
	for index := range network.Switches {
		switch record := &network.Switches[index]; {
		case !d.DrawBool(share):
		case hasSlowSwitches && record.Kind != grid.Breaker.String() && record.Kind != grid.Recloser.String():
			record.OpenMS, record.CloseMS = drawTime(1000, slowTravelMS), drawTime(1000, slowTravelMS)
		default:
			record.OpenMS, record.CloseMS = drawTime(20, 320), drawTime(50, 1000)
		}
	}
}

// getSlowTravelAllowance returns the seconds that the switches with their own travel times add to a case.
func (d *drawer) getSlowTravelAllowance() float64 {
	var longest time.Duration
	for index := range d.model.Switches {
		longest = max(longest, d.model.Switches[index].GetOpenTime(0), d.model.Switches[index].GetCloseTime(0))
	}
	return math.Ceil(slowTravelCount * longest.Seconds())
}

// drawLineTestMismatch makes the network file wrong about the line tests of switches near the faults.
func (d *drawer) drawLineTestMismatch() {
	for range d.drawCount(6) {
		id := d.model.Switches[d.drawSwitchNear(seeded.DrawElement(d, d.faults...).segment)].ID
		if !slices.Contains(d.scenario.LineTestMismatch, id) {
			d.scenario.LineTestMismatch = append(d.scenario.LineTestMismatch, id)
		}
	}
}
