package powerflow

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// The per-phase load flow works in kV to neutral, amperes and kVA. Impedances are therefore in ohms times 1e-3.

// phaseTolerancePU is tolerancePU for the per-phase load flow.
const phaseTolerancePU = 1e-8

// PhaseValues are the magnitudes at one node. An absent phase has 0.
type PhaseValues struct {
	VoltagesPU, Amps [phase.Count]float64
}

// phaseNode is one bus and the branch that supplies it.
type phaseNode struct {
	voltage phase.Vector
	// current is what the bus draws from the branch. After sumCurrents, a line that is supplied
	// at To has it referred to that side, where its impedance is.
	current phase.Vector
	bus     *grid.PhaseBus
	// line is nil for a switch and for the source.
	line   *grid.PhaseLine
	parent int32
	// suppliedSide is the end of line toward the source.
	suppliedSide grid.Side
	// transformer indexes Solver.transformers, or is None.
	transformer int32
	scale       float64
	neutralKV   float64
}

// solvePhases solves the island that traceIsland has listed.
func (s *Solver) solvePhases(source grid.SourceIndex, options Options) error {
	if err := s.buildPhaseNodes(); err != nil {
		return err
	}
	s.result.SweepCount = 0
	settings := []tapSetting{expectedTaps}
	if !options.ExpectedTaps && slices.ContainsFunc(s.transformers, transformer.hasRegulator) {
		settings = []tapSetting{highestTaps, lowestTaps}
	}
	for index, setting := range settings {
		if err := s.iteratePhaseSweeps(source, setting, options.NetGeneration); err != nil {
			return err
		}
		s.fillPhaseResult(source, index == 0)
	}
	return nil
}

func (s *Solver) buildPhaseNodes() error {
	m, nodes := s.model, s.result.Nodes
	s.phaseNodes, s.transformers = slices.Grow(s.phaseNodes[:0], len(nodes))[:len(nodes)], s.transformers[:0]
	for index := range nodes {
		node, n := &nodes[index], &s.phaseNodes[index]
		*n = phaseNode{bus: &m.Phases.Buses[node.Bus], parent: node.Parent, transformer: grid.None}
		n.scale, n.neutralKV = s.phasors[index].scale, n.bus.KV/math.Sqrt(3)
		if index == 0 {
			continue
		}
		supplied := m.Phases.GetBranchPhases(node.Line, node.Switch) & s.phaseNodes[node.Parent].bus.Phases
		if node.Line != grid.None {
			if n.line = &m.Phases.Lines[node.Line]; m.Lines[node.Line].Buses[grid.From] == node.Bus {
				n.suppliedSide = grid.To
			}
			if n.suppliedSide == grid.To && !n.line.IsReversible() {
				supplied = 0
			}
			if n.line.Turns != nil || len(n.line.Regulators) > 0 {
				n.transformer, s.transformers = int32(
					len(s.transformers),
				), append(
					s.transformers,
					transformer{line: n.line},
				)
			}
		}
		if !supplied.Contains(n.bus.Phases) {
			return &MissingPhaseError{Bus: node.Bus, Feeder: node.Feeder, busID: m.Buses[node.Bus].ID}
		}
	}
	return nil
}

// iteratePhaseSweeps starts from no load and the listed taps, so that a result depends on its inputs alone.
func (s *Solver) iteratePhaseSweeps(source grid.SourceIndex, setting tapSetting, netsGeneration bool) error {
	for index := range s.phaseNodes {
		s.phaseNodes[index].current = phase.Vector{}
	}
	for index := range s.transformers {
		s.transformers[index].resetTaps()
	}
	for sweepCount := range maxSweepCount {
		change2, isCollapsed := s.dropVoltages(source, setting)
		if isCollapsed {
			break
		}
		s.sumCurrents(source, netsGeneration)
		s.result.SweepCount++
		if sweepCount > 0 && change2 < phaseTolerancePU*phaseTolerancePU {
			return nil
		}
	}
	return ErrDiverged
}

// dropVoltages is the forward sweep. It returns the square of the largest change, in pu.
func (s *Solver) dropVoltages(sourceIndex grid.SourceIndex, setting tapSetting) (change2 float64, isCollapsed bool) {
	for index := range s.phaseNodes {
		n := &s.phaseNodes[index]
		var voltage phase.Vector
		if index == 0 {
			source := &s.model.Phases.Sources[sourceIndex]
			for p, drop := range source.ImpedanceOhm.Multiply(&n.current) {
				voltage[p] = scaleComplex(source.VoltagesPU[p], n.neutralKV) - scaleComplex(drop, 1e-3)
			}
		} else if upstream := &s.phaseNodes[n.parent]; n.transformer != grid.None {
			voltage = s.transformers[n.transformer].regulateVoltage(n, &upstream.voltage, setting)
		} else if voltage = upstream.voltage; n.line != nil {
			subtractDrop(&voltage, n.line, &n.current)
		}
		inverseBase2 := 1 / (n.neutralKV * n.neutralKV)
		for _, p := range n.bus.Phases.ListIndexes() {
			if !(squareMagnitude(voltage[p])*inverseBase2 > collapsePU*collapsePU) {
				return 0, true
			}
			if own := squareMagnitude(voltage[p]-n.voltage[p]) * inverseBase2; own > change2 {
				change2 = own
			}
			n.voltage[p] = voltage[p]
		}
	}
	return change2, false
}

func scaleComplex(value complex128, factor float64) complex128 {
	return complex(real(value)*factor, imag(value)*factor)
}

// subtractDrop subtracts the drop of current in the impedance of line.
func subtractDrop(voltage *phase.Vector, line *grid.PhaseLine, current *phase.Vector) {
	indexes := line.Phases.ListIndexes()
	for _, p := range indexes {
		var drop complex128
		for _, q := range indexes {
			drop += line.ImpedanceOhm[p][q] * current[q]
		}
		voltage[p] -= scaleComplex(drop, 1e-3)
	}
}

// addCharging adds factor times the current of half the line's charging at voltage.
func addCharging(current *phase.Vector, line *grid.PhaseLine, voltage *phase.Vector, factor float64) {
	if line.HalfChargingS == nil {
		return
	}
	indexes := line.Phases.ListIndexes()
	for _, p := range indexes {
		for _, q := range indexes {
			susceptance := imag(line.HalfChargingS[p][q]) * factor * 1e3
			current[p] += complex(-imag(voltage[q])*susceptance, real(voltage[q])*susceptance)
		}
	}
}

// sumCurrents is the backward sweep. It leaves each node's current as that of its series impedance.
func (s *Solver) sumCurrents(source grid.SourceIndex, netsGeneration bool) {
	for index := range s.phaseNodes {
		s.phaseNodes[index].setLoadCurrent(netsGeneration)
	}
	root, noLoadKW := &s.phaseNodes[0], s.model.Sources[source].NoLoadKW/phase.Count
	for p, voltage := range root.voltage {
		root.current[p] += scaleComplex(voltage, noLoadKW/squareMagnitude(voltage))
	}
	for index := len(s.phaseNodes) - 1; index > 0; index-- {
		n := &s.phaseNodes[index]
		parent := &s.phaseNodes[n.parent]
		if n.transformer != grid.None {
			s.transformers[n.transformer].referCurrent(n, parent)
			continue
		}
		if n.line != nil {
			addCharging(&n.current, n.line, &n.voltage, 1)
			addCharging(&parent.current, n.line, &parent.voltage, 1)
		}
		addVector(&parent.current, &n.current)
	}
}

func addVector(sum, other *phase.Vector) {
	sum[0], sum[1], sum[2] = sum[0]+other[0], sum[1]+other[1], sum[2]+other[2]
}

// setLoadCurrent sets current to what the bus itself draws at its voltage.
func (n *phaseNode) setLoadCurrent(netsGeneration bool) {
	n.current = phase.Vector{}
	for index := range n.bus.Loads {
		load := &n.bus.Loads[index]
		power := scaleComplex(load.Power, n.scale)
		if netsGeneration {
			power -= load.Generation
		}
		voltage, nominalKV := n.voltage[load.From], n.neutralKV
		if load.To != grid.None {
			voltage, nominalKV = voltage-n.voltage[load.To], n.bus.KV
		}
		admittance := scaleComplex(cmplx.Conj(power), 1/squareMagnitude(voltage))
		if load.CapacitorKVAR != 0 {
			admittance += complex(0, load.CapacitorKVAR/(nominalKV*nominalKV))
		}
		n.current[load.From] += voltage * admittance
		if load.To != grid.None {
			n.current[load.To] -= voltage * admittance
		}
	}
}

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
