package limits

import (
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// Each segment's cold load ends at its own time, and through the coupling, load on one phase can raise the voltage of
// another. A phase's voltage is lowest when only the segments that lower it are cold, and highest when only the
// others are. Which phases a segment lowers is judged once, by the sum of the model's three-phase impedances.

// listLoweredPhases returns, by segment, the phases whose voltage its load lowers.
func listLoweredPhases(model *grid.Model) []phase.Set {
	var impedance phase.Matrix
	for index := range model.Phases.Sources {
		impedance.AddScaled(&model.Phases.Sources[index].ImpedanceOhm, 1)
	}
	for index := range model.Phases.Lines {
		if line := &model.Phases.Lines[index]; line.Phases == phase.All {
			impedance.AddScaled(&line.ImpedanceOhm, 1)
		}
	}
	var voltages phase.Vector
	for p := range voltages {
		voltages[p] = phase.NewPhasor(1, phase.GetNominalDegrees(p))
	}
	lowered := make([]phase.Set, len(model.Segments))
	for index := range model.Segments {
		var currents phase.Vector
		for _, bus := range model.Segments[index].Buses {
			for _, load := range model.Phases.Buses[bus].Loads {
				if load.To == grid.None {
					currents[load.From] += cmplx.Conj(load.Power / voltages[load.From])
					continue
				}
				current := cmplx.Conj(load.Power / (voltages[load.From] - voltages[load.To]))
				currents[load.From], currents[load.To] = currents[load.From]+current, currents[load.To]-current
			}
		}
		for p, drop := range impedance.Multiply(&currents) {
			if real(drop/voltages[p]) >= 0 {
				lowered[index] |= phase.NewSet(p)
			}
		}
	}
	return lowered
}

// coldSubset has a bit for each value of listLoweredPhases. The segments with those values are cold.
type coldSubset uint8

func (p *phaseFlow) getColdBit(segment grid.SegmentIndex) coldSubset {
	return 1 << p.loweredPhases[segment]
}

// listAdverseSubsets returns the proper subsets of cold that take the voltage of some phase to an extreme.
func listAdverseSubsets(cold coldSubset) (subsets []coldSubset) {
	for p := range phase.Count {
		var lowering coldSubset
		for set := range phase.All + 1 {
			if set.Has(p) {
				lowering |= 1 << set
			}
		}
		for _, subset := range [...]coldSubset{cold & lowering, cold &^ lowering} {
			if subset != 0 && subset != cold && !slices.Contains(subsets, subset) {
				subsets = append(subsets, subset)
			}
		}
	}
	return subsets
}
