package importer

import (
	"math"
	"math/cmplx"
	"slices"
)

// reduceUpstream gives each source below a transformer the Thevenin impedance of the
// network above it, and the voltage behind that impedance which reproduces the solution.
func (f *circuitFlow) reduceUpstream() {
	matrix := f.buildAdmittanceMatrix(f.isUpstreamBranch)
	for node := range matrix {
		if matrix[node] == nil {
			matrix.addEntry(node, node, 1)
		}
	}
	admittances, upstream := matrix.factorMatrix(), f.selectUpstream(f.branches)
	for _, s := range f.sources {
		transformers := f.selectUpstream(f.buses[s.bus].branches)
		if len(transformers) == 0 {
			continue
		}
		node := f.nodeOf[s.bus]
		voltage := f.voltages[node]
		var current complex128
		for _, b := range transformers {
			own, mutual := b.getAdmittances()
			current -= own[slices.Index(b.ends[:], s.bus)]*voltage + mutual*f.voltages[f.nodeOf[b.getOppositeBus(s.bus)]]
			// Core loss is rated at nominal voltage, and grows with its square.
			noLoadKW := b.noLoadKW * math.Pow(cmplx.Abs(voltage), 2)
			current += cmplx.Conj(complex(noLoadKW/1000, 0) / voltage)
			s.noLoadKW += noLoadKW
		}
		impedances := admittances.getInverseColumn(node)
		s.impedance = complex(max(real(impedances[node]), 0), imag(impedances[node]))
		// Resistance that would overstate the loss becomes the reactance that gives the same voltage drop.
		if power := voltage * cmplx.Conj(current); real(power) > 0 && imag(power) > 0 {
			excess := f.computeExcessResistance(upstream, impedances, cmplx.Abs(current), real(power)/cmplx.Abs(voltage))
			s.impedance = complex(max(real(s.impedance)-excess, 0), imag(s.impedance)+excess*real(power)/imag(power))
		}
		s.voltagePU = cmplx.Abs(voltage + s.impedance*current)
	}
}

// selectUpstream returns the closed branches above the sources.
func (f *circuitFlow) selectUpstream(branches []*branch) []*branch {
	return slices.DeleteFunc(slices.Clone(branches), func(b *branch) bool { return !b.isClosed() || !f.isUpstreamBranch(b) })
}

// computeExcessResistance returns the part of a source's Thevenin resistance whose loss does not occur, because
// upstream charging supplies reactive current. impedances is the source's column of the upstream impedance matrix.
func (f *circuitFlow) computeExcessResistance(upstream []*branch, impedances []complex128, current, activeCurrent float64) (excess float64) {
	for _, b := range upstream {
		getSeriesCurrent := func(voltages []complex128) float64 {
			drop := voltages[f.nodeOf[b.ends[0]]]*complex(b.ratio, 0) - voltages[f.nodeOf[b.ends[1]]]
			return cmplx.Abs(drop) / max(cmplx.Abs(b.impedance), minImpedancePU)
		}
		share := getSeriesCurrent(impedances)
		actualShare := max(getSeriesCurrent(f.voltages), share*activeCurrent) / current
		if b.kind == lineBranch && actualShare < share {
			excess += real(b.impedance) * (share*share - actualShare*actualShare)
		}
	}
	return excess
}
