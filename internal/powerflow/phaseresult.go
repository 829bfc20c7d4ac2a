package powerflow

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// computeAmps returns the current on each phase of the node's branch, at the end of its impedance where it is higher.
func (s *Solver) computeAmps(n *phaseNode) (amps [phase.Count]float64) {
	received, sent := n.current, n.current
	if n.line != nil && n.line.HalfChargingS != nil {
		near, far := s.phaseNodes[n.parent].voltage, n.voltage
		if n.transformer != grid.None {
			near, far = s.transformers[n.transformer].getImpedanceVoltages(n, &near)
		}
		addCharging(&received, n.line, &far, -1)
		addCharging(&sent, n.line, &near, 1)
	}
	for _, p := range n.bus.Phases.ListIndexes() {
		amps[p] = math.Sqrt(max(squareMagnitude(received[p]), squareMagnitude(sent[p])))
	}
	return amps
}

// computeWorstKVA returns three times the highest apparent power of a phase.
func computeWorstKVA(voltage *phase.Vector, amps [phase.Count]float64) (kva float64) {
	for p := range voltage {
		kva = max(kva, phase.Count*cmplx.Abs(voltage[p])*amps[p])
	}
	return kva
}

// fillPhaseResult widens the result to cover the present solution. With isFirst, it replaces the result.
func (s *Solver) fillPhaseResult(sourceIndex grid.SourceIndex, isFirst bool) {
	r, source := &s.result, &s.model.Phases.Sources[sourceIndex]
	if isFirst {
		r.Feeders, r.SourceKVA = r.Feeders[:0], 0
	}
	r.Phases = slices.Grow(r.Phases[:0], len(r.Nodes))[:len(r.Nodes)]
	r.LossKW, r.MinVoltagePU = s.model.Sources[sourceIndex].NoLoadKW, math.Inf(1)
	feederCount := 0
	for index := range r.Nodes {
		node, n, values := &r.Nodes[index], &s.phaseNodes[index], &r.Phases[index]
		if *values = (PhaseValues{Amps: s.computeAmps(n)}); isFirst {
			node.VoltagePU = math.Inf(1)
		}
		for _, p := range n.bus.Phases.ListIndexes() {
			values.VoltagesPU[p] = math.Sqrt(squareMagnitude(n.voltage[p])) / n.neutralKV
			node.VoltagePU, node.MaxVoltagePU = min(
				node.VoltagePU,
				values.VoltagesPU[p],
			), max(
				node.MaxVoltagePU,
				values.VoltagesPU[p],
			)
			node.Amps = max(node.Amps, values.Amps[p])
		}
		r.recordVoltage(node)
		var drop phase.Vector
		switch {
		case index == 0:
			r.SourceKVA = max(r.SourceKVA, computeWorstKVA(&source.VoltagesPU, values.Amps)*n.neutralKV)
			for p, volts := range source.ImpedanceOhm.Multiply(&n.current) {
				drop[p] = scaleComplex(volts, -1e-3)
			}
		case n.line != nil:
			subtractDrop(&drop, n.line, &n.current)
		case node.Parent == 0:
			if isFirst {
				r.Feeders = append(r.Feeders, FeederLoad{Feeder: node.Feeder})
			}
			r.Feeders[feederCount].KVA = max(r.Feeders[feederCount].KVA, computeWorstKVA(&n.voltage, values.Amps))
			feederCount++
		}
		for p := range drop {
			r.LossKW -= real(drop[p] * cmplx.Conj(n.current[p]))
		}
	}
}
