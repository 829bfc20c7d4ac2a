package fuzz

import (
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
	"fenmark.example/fenmark/internal/sim/seeded"
)

// unbalancePhases divides each load unequally and couples the lines. It can add regulators, one-phase
// laterals and ties that lack a phase. No later feature may change the totals of its buses.
func (d *drawer) unbalancePhases(network *grid.Network) {
	spread, regulatorShare := d.drawUniform(0.1, 0.8), seeded.DrawElement(d, 0, 0, 0.05)
	for index := range network.Lines {
		line := &network.Lines[index]
		line.RMatrixOhm = buildCoupledMatrix(line.ROhm, d.drawUniform(0.2, 0.8))
		if line.XMatrixOhm = buildCoupledMatrix(line.XOhm, d.drawUniform(0.4, 1)); d.DrawBool(regulatorShare) {
			line.Regulators = d.drawRegulators()
		}
	}
	for index := range network.Switches {
		if s := &network.Switches[index]; s.NormallyOpen && d.DrawBool(0.1) {
			s.Phases = seeded.DrawElement(d, "a", "bc")
		}
	}
	for index := range len(network.Buses) {
		bus := &network.Buses[index]
		if bus.KW <= 0 {
			continue
		}
		bus.Loads = d.divideLoad(bus, spread)
		if lateral := bus.Loads[0]; len(lateral.Phases) == 1 && d.DrawBool(0.1) && !isSourceBus(network, bus.ID) {
			id := fmt.Sprint("phase-lateral", index)
			bus.KW, bus.KVAR, bus.GenKW, bus.GenKVAR, bus.Loads = 0, 0, 0, 0, bus.Loads[1:]
			line := grid.LineRecord{ID: id, From: bus.ID, To: id, ROhm: 0.8, XOhm: 0.5}
			line.Phases, network.Buses = lateral.Phases, append(network.Buses, grid.BusRecord{
				ID: id, BusPhaseFields: grid.BusPhaseFields{Phases: lateral.Phases, Loads: []grid.LoadRecord{lateral}},
			})
			network.Lines = append(network.Lines, line)
		}
	}
}

func isSourceBus(network *grid.Network, id string) bool {
	return slices.ContainsFunc(network.Sources, func(s grid.SourceRecord) bool { return s.Bus == id })
}

// buildCoupledMatrix returns a matrix whose positive sequence is ohm, with mutualRatio times ohm between phases.
func buildCoupledMatrix(ohm, mutualRatio float64) [][]float64 {
	mutual := math.Round(1e6*ohm*mutualRatio) / 1e6
	return [][]float64{{ohm + mutual, mutual, mutual}, {mutual, ohm + mutual, mutual}, {mutual, mutual, ohm + mutual}}
}

// divideLoad gives each phase, or each pair of phases, a share of the bus's power within spread of a third.
func (d *drawer) divideLoad(bus *grid.BusRecord, spread float64) (loads []grid.LoadRecord) {
	connections := seeded.DrawElement(d, []string{"a", "b", "c"}, []string{"c", "a", "b"}, []string{"ab", "bc", "ca"})
	var weights [phase.Count]float64
	for index := range weights {
		weights[index] = 1 + d.drawUniform(-spread, spread)
	}
	for index, phases := range connections {
		share := weights[index] / (weights[0] + weights[1] + weights[2])
		loads = append(loads, grid.LoadRecord{
			Phases:  phases,
			KW:      share * bus.KW,
			KVAR:    share * bus.KVAR,
			GenKW:   share * bus.GenKW,
			GenKVAR: share * bus.GenKVAR,
		})
	}
	return loads
}

func (d *drawer) drawRegulators() (regulators []grid.RegulatorRecord) {
	settings := grid.RegulatorSettings{VoltagePU: d.drawUniform(1, 1.04), BandPU: 0.016, XOhm: d.drawUniform(0, 0.5)}
	regulator := grid.RegulatorRecord{Forward: settings}
	if d.DrawBool(0.6) {
		regulator.Reverse = &settings
	}
	for _, regulator.Phases = range seeded.DrawElement(d, []string{"abc"}, []string{"a", "b", "c"}) {
		regulators = append(regulators, regulator)
	}
	return regulators
}
