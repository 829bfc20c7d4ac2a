package limits

import (
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// Each segment's cold load ends at its own time, and through the coupling, load on one phase can raise the voltage of
// another. A phase's voltage is lowest when only the segments that lower it are cold, and highest when only the
// others are. The same holds for closes in progress.
// Which phases a segment lowers is judged once, by the sum of the model's three-phase impedances.

// listPhaseDrops returns, by segment, how much its load lowers the voltage of each phase, in an arbitrary unit.
func listPhaseDrops(model *grid.Model) [][phase.Count]float64 {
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
	drops := make([][phase.Count]float64, len(model.Segments))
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
			drops[index][p] = real(drop / voltages[p])
		}
	}
	return drops
}

// coldSubset has a bit for each phase.Set. The segments that lower exactly those phases are cold.
type coldSubset uint8

func (p *phaseFlow) getColdBit(segment grid.SegmentIndex) coldSubset {
	var lowered phase.Set
	for index, drop := range p.drops[segment] {
		if drop >= 0 {
			lowered |= phase.NewSet(index)
		}
	}
	return 1 << lowered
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

// listPhaseOutcomes is listOutcomes if solving them all is cheap. Otherwise it returns the one with no switch closed,
// those that take the voltage of some phase to an extreme, and the one with every switch closed.
func (c *Checker) listPhaseOutcomes(s State) [][]grid.SwitchIndex {
	const maxAdverseCount = 2*phase.Count + 2
	f := &c.flow
	outcomes := f.listOutcomes(s)
	if len(outcomes) <= min(max(maxEnumeratedNodeCount/len(f.nodes), maxAdverseCount), maxOutcomeCount) {
		return outcomes
	}
	all := f.selectCloses(s, func(grid.SegmentIndex) float64 { return 1 })
	outcomes = outcomes[:1]
	for p := range phase.Count {
		for _, sign := range [...]float64{1, -1} {
			closed := f.selectCloses(
				s,
				func(segment grid.SegmentIndex) float64 { return sign * c.phases.drops[segment][p] },
			)
			isListed := slices.ContainsFunc(
				outcomes,
				func(other []grid.SwitchIndex) bool { return slices.Equal(other, closed) },
			)
			if !isListed && len(closed) < len(all) {
				outcomes = append(outcomes, closed)
			}
		}
	}
	return append(outcomes, all)
}

// selectCloses returns the switches of s.MayBeOpen that, when closed, supply the highest sum of getWeight.
func (f *flow) selectCloses(s State, getWeight func(grid.SegmentIndex) float64) (closed []grid.SwitchIndex) {
	weights, isCut := make([]float64, len(f.nodes)), make([]bool, len(f.nodes))
	mayBeOpen := func(n *node) bool {
		return n.branch.kind == SwitchRating && s.MayBeOpen(grid.SwitchIndex(n.branch.index))
	}
	for i := len(f.nodes) - 1; i > 0; i-- {
		n := &f.nodes[i]
		if n.branch.kind == SwitchRating {
			weights[i] += getWeight(n.segment)
		}
		if isCut[i] = weights[i] <= 0 && mayBeOpen(n); !isCut[i] {
			weights[n.parent] += weights[i]
		}
	}
	for i := 1; i < len(f.nodes); i++ {
		n := &f.nodes[i]
		if isCut[i] = isCut[i] || isCut[n.parent]; !isCut[i] && mayBeOpen(n) {
			closed = append(closed, grid.SwitchIndex(n.branch.index))
		}
	}
	return closed
}
