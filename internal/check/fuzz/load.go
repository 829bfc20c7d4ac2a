package fuzz

import (
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/seeded"
)

func sumFeederKVA(model *grid.Model, feeder grid.FeederIndex) (kva float64) {
	for _, segment := range model.Feeders[feeder].Segments {
		kva += math.Hypot(model.Segments[segment].KW, model.Segments[segment].KVAR)
	}
	return kva
}

// tightenSources makes the feeders of a source compete for its rating, which the normal state may already exceed.
func (d *drawer) tightenSources(network *grid.Network) {
	model, err := network.Build()
	if err != nil {
		return // Draw reports it
	}
	for index, source := range model.Sources {
		loadKVA := 0.0
		for _, feeder := range source.Feeders {
			loadKVA += sumFeederKVA(model, feeder)
		}
		network.Sources[index].RatingKVA = math.Ceil(d.drawUniform(0.9, 1.5) * loadKVA)
	}
}

// addCapacitors adds fixed capacitors, each beside the reactive load that it offsets at about scale 1, so that light load draws the most current.
func (d *drawer) addCapacitors(network *grid.Network) {
	model, err := network.Build()
	if err != nil {
		return // Draw reports it
	}
	for number := range d.drawCount(4) {
		feeder := grid.FeederIndex(d.IntN(len(model.Feeders)))
		bus := seeded.DrawElement(d, model.Segments[seeded.DrawElement(d, model.Feeders[feeder].Segments...)].Buses...)
		id, kvar, kv := fmt.Sprint("capacitor", number), d.drawUniform(0.2, 1.5)*sumFeederKVA(model, feeder), model.Sources[model.Feeders[feeder].Source].KV
		network.Buses[bus].KVAR += math.Round(kvar * d.drawUniform(0.7, 1))
		network.Buses = append(network.Buses, grid.BusRecord{ID: id})
		network.Lines = append(network.Lines, grid.LineRecord{ID: id, From: model.Buses[bus].ID, To: id, BMicroS: math.Round(1000 * kvar / (kv * kv))})
	}
}

// addGeneration offsets the load of some buses, on which no close may rely.
func (d *drawer) addGeneration(network *grid.Network) {
	for index := range network.Buses {
		if bus := &network.Buses[index]; d.DrawBool(0.3) {
			bus.GenKW = math.Round(bus.KW * d.drawUniform(0.2, 1.5))
		}
	}
}

// drawLightLoad lowers one step of the profile, which it may first extend.
func (d *drawer) drawLightLoad() {
	load := &d.scenario.Load
	if len(load.Profile) == 1 {
		load.Profile = append(load.Profile, scenario.ProfilePoint{AtS: float64(1 + d.IntN(25)), Scale: 1})
	}
	load.Profile[d.IntN(len(load.Profile))].Scale = d.drawUniform(0.1, 0.6)
}

// drawExcessLoad raises load above the forecast, on a faulted feeder or its backup, before or after the restoration.
func (d *drawer) drawExcessLoad() {
	for range d.drawCount(2) {
		e, near := scenario.Event{Type: scenario.LoadChange, AtS: d.drawUniform(0, 20)}, seeded.DrawElement(d, d.faults...).segment
		if d.DrawBool(0.6) {
			near = d.drawBackupSegment(near)
		}
		e.Feeder, e.Factor = d.model.Feeders[d.model.Segments[near].Feeder].ID, d.drawUniform(1.05, 1.8)
		if d.DrawBool(0.3) {
			e.ForS = d.drawUniform(1, 20)
		}
		d.addEvent(e)
	}
}

// drawForecasts sends a forecast with no present step, or a mistyped one and then its correction.
func (d *drawer) drawForecasts() {
	e := scenario.Event{Type: scenario.Operator, Action: scenario.ActionSetForecast, AtS: d.drawUniform(0, 12)}
	if d.DrawBool(0.5) {
		e.Factor = seeded.DrawElement(d, 0.01, 0.1, 0.7, 1.4, 10, 100)
		d.addEvent(e)
		e.AtS, e.Factor = e.AtS+d.drawUniform(1, 10), 1
	}
	d.addEvent(e)
}
