package powerflow

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// computeAmps returns a branch's current at the end of its impedance where it is higher, given the charging at each.
func computeAmps(current, nearCharging, farCharging complex128) float64 {
	return math.Sqrt(selectHigher(squareMagnitude(current+nearCharging), squareMagnitude(current-farCharging)))
}

// selectHigher is max without the cost of its rules for NaN and negative zero. A converged solution has no NaN.
func selectHigher(a, b float64) float64 {
	if a > b {
		return a
	}
	return b
}

func computeLossKW(drop, current complex128) float64 {
	return real(drop)*real(current) + imag(drop)*imag(current)
}

// computeWorstKVA returns three times the highest apparent power of a phase.
func computeWorstKVA(voltage *phase.Vector, amps [phase.Count]float64) (kva float64) {
	for p := range voltage {
		kva = max(kva, phase.Count*cmplx.Abs(voltage[p])*amps[p])
	}
	return kva
}

// recordPhase sets phase p of the node at index, and widens the node's range to cover it.
func (r *Result) recordPhase(index, p int, voltagePU, amps float64) {
	node, values := &r.Nodes[index], &r.Phases[index]
	values.VoltagesPU[p], values.Amps[p] = voltagePU, amps
	if node.VoltagePU == 0 || voltagePU < node.VoltagePU {
		node.VoltagePU = voltagePU
		r.recordVoltage(node)
	}
	node.MaxVoltagePU, node.Amps = selectHigher(node.MaxVoltagePU, voltagePU), selectHigher(node.Amps, amps)
}

// recordSegment is fillPhaseResult for the nodes of one segment.
func (r *Result) recordSegment(segment *phaseSegment) {
	for offset := range segment.trunk {
		n := &segment.trunk[offset]
		var nearCharging, farCharging, drop phase.Vector
		if n.transformer != nil {
			near, far := n.transformer.getImpedanceVoltages(n, &n.parent.voltage)
			addCharging(&nearCharging, n.line, &near)
			addCharging(&farCharging, n.line, &far)
			drop = computeLineDrop(n.line, &n.current)
		}
		for _, p := range n.phases.ListIndexes() {
			if n.transformer == nil && n.line != nil {
				nearCharging[p] = n.halfCharging.computeCurrent(p, &n.parent.voltage)
				farCharging[p], drop[p] = n.halfCharging.computeCurrent(p, &n.voltage), n.computeDrop(p)
			}
			r.recordPhase(int(segment.firstNode)+offset, p, math.Sqrt(squareMagnitude(n.voltage[p]))/n.neutralKV,
				computeAmps(n.current[p], nearCharging[p], farCharging[p]))
			r.LossKW += computeLossKW(drop[p], n.current[p])
		}
	}
	firstLateral := int(segment.firstNode) + len(segment.trunk)
	for offset := range segment.laterals {
		n := &segment.laterals[offset]
		amps := computeAmps(n.current,
			computeShuntCurrent(n.halfCharging, *n.parentVoltage), computeShuntCurrent(n.halfCharging, n.voltage))
		r.recordPhase(firstLateral+offset, n.phaseIndex, math.Sqrt(squareMagnitude(n.voltage))/n.neutralKV, amps)
		r.LossKW += real(n.impedance) * squareMagnitude(n.current)
	}
}

// fillPhaseResult widens the result to cover the present solution. With isFirst, it replaces the result.
func (s *Solver) fillPhaseResult(sourceIndex grid.SourceIndex, isFirst bool) {
	r, source, root := &s.result, &s.model.Phases.Sources[sourceIndex], &s.island[0].trunk[0]
	if isFirst {
		r.Feeders, r.SourceKVA, r.MinVoltagePU = r.Feeders[:0], 0, math.Inf(1)
		r.Phases = slices.Grow(r.Phases[:0], len(r.Nodes))[:len(r.Nodes)]
		clear(r.Phases)
	}
	r.LossKW = s.model.Sources[sourceIndex].NoLoadKW
	feederCount := 0
	for _, segment := range s.island {
		r.recordSegment(segment)
		if head := &r.Nodes[segment.firstNode]; head.Parent == 0 {
			if isFirst {
				r.Feeders = append(r.Feeders, FeederLoad{Feeder: head.Feeder})
			}
			kva := computeWorstKVA(&segment.trunk[0].voltage, r.Phases[segment.firstNode].Amps)
			r.Feeders[feederCount].KVA = max(r.Feeders[feederCount].KVA, kva)
			feederCount++
		}
	}
	r.SourceKVA = max(r.SourceKVA, computeWorstKVA(&source.VoltagesPU, r.Phases[0].Amps)*root.neutralKV)
	for p, volts := range source.ImpedanceOhm.Multiply(&root.current) {
		r.LossKW += computeLossKW(scaleComplex(volts, 1e-3), root.current[p])
	}
}
