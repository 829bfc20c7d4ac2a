package powerflow

import (
	"math"
	"math/bits"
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
	// current is that of the branch's series impedance, from the parent. It is referred to the line's To side.
	current phase.Vector
	bus     *grid.PhaseBus
	// line is nil for a switch and for the source.
	line      *grid.PhaseLine
	neutralKV float64
	parent    int32
	// transformer indexes Solver.transformers, or is None.
	transformer int32
	// firstTerm indexes Solver.terms, which has a row and a column for each of phases.
	firstTerm int32
	phases    phase.Set
	// suppliedSide is the end of line toward the source.
	suppliedSide grid.Side
	hasDeltaLoad bool
}

// term couples two phases of a node. The sweeps read the terms in order, and so avoid cache misses in the model.
type term struct {
	// impedance is that of the node's line, and susceptance that of all the charging and the wye capacitors at its bus.
	impedance   complex128
	susceptance float64
	// power is the wye load, in the first term of each row.
	power complex128
}

// solvePhases solves the island that traceIsland has listed.
func (s *Solver) solvePhases(source grid.SourceIndex, options Options) error {
	if err := s.buildPhaseNodes(options); err != nil {
		return err
	}
	s.result.SweepCount = 0
	settings := []tapSetting{expectedTaps}
	if !options.ExpectedTaps && slices.ContainsFunc(s.transformers, transformer.hasRegulator) {
		settings = []tapSetting{highestTaps, lowestTaps}
	}
	for index, setting := range settings {
		if err := s.iteratePhaseSweeps(source, setting, options); err != nil {
			return err
		}
		s.fillPhaseResult(source, index == 0)
	}
	return nil
}

// buildPhaseNodes starts from no current and the listed taps, so that a result depends on its inputs alone.
func (s *Solver) buildPhaseNodes(options Options) error {
	m, nodes := s.model, s.result.Nodes
	s.phaseNodes = slices.Grow(s.phaseNodes[:0], len(nodes))[:len(nodes)]
	s.terms, s.transformers = s.terms[:0], s.transformers[:0]
	for index := range nodes {
		node, n := &nodes[index], &s.phaseNodes[index]
		*n = phaseNode{bus: &m.Phases.Buses[node.Bus], parent: node.Parent, transformer: grid.None}
		n.phases, n.neutralKV, n.firstTerm = n.bus.Phases, n.bus.KV/math.Sqrt(3), int32(len(s.terms))
		s.addLoadTerms(index, options)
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
		}
		if !supplied.Contains(n.phases) {
			return &MissingPhaseError{Bus: node.Bus, Feeder: node.Feeder, busID: m.Buses[node.Bus].ID}
		}
		if n.line != nil && (n.line.Turns != nil || len(n.line.Regulators) > 0) {
			n.transformer, s.transformers = int32(len(s.transformers)), append(s.transformers, newTransformer(n.line))
		} else if n.line != nil {
			s.addLineTerms(n)
		}
	}
	return nil
}

func (s *Solver) getTerm(n *phaseNode, p, q int) *term {
	getRank := func(index int) int { return bits.OnesCount8(uint8(n.phases) & (1<<index - 1)) }
	return &s.terms[int(n.firstTerm)+getRank(p)*getRank(phase.Count)+getRank(q)]
}

// getPower returns the power of a load of the node at index.
func (s *Solver) getPower(index int, load *grid.PhaseLoad, options Options) complex128 {
	if options.NetGeneration {
		return scaleComplex(load.Power, s.phasors[index].scale) - load.Generation
	}
	return scaleComplex(load.Power, s.phasors[index].scale)
}

// addLoadTerms appends the terms of the node at index.
func (s *Solver) addLoadTerms(index int, options Options) {
	n := &s.phaseNodes[index]
	indexes := n.phases.ListIndexes()
	s.terms = append(s.terms, make([]term, len(indexes)*len(indexes))...)
	for i := range n.bus.Loads {
		if load := &n.bus.Loads[i]; load.To == grid.None {
			s.getTerm(n, load.From, indexes[0]).power += s.getPower(index, load, options)
			s.getTerm(n, load.From, load.From).susceptance += load.CapacitorKVAR / (n.neutralKV * n.neutralKV)
		} else {
			n.hasDeltaLoad = true
		}
	}
}

func (s *Solver) addLineTerms(n *phaseNode) {
	for _, p := range n.phases.ListIndexes() {
		for _, q := range n.phases.ListIndexes() {
			own := s.getTerm(n, p, q)
			if own.impedance = scaleComplex(n.line.ImpedanceOhm[p][q], 1e-3); n.line.HalfChargingS != nil {
				susceptance := 1e3 * imag(n.line.HalfChargingS[p][q])
				own.susceptance += susceptance
				s.getTerm(&s.phaseNodes[n.parent], p, q).susceptance += susceptance
			}
		}
	}
}

func (s *Solver) iteratePhaseSweeps(source grid.SourceIndex, setting tapSetting, options Options) error {
	for sweepCount := range maxSweepCount {
		change2, isCollapsed := s.dropVoltages(source, setting)
		if isCollapsed {
			break
		}
		s.sumCurrents(source, options)
		s.result.SweepCount++
		if sweepCount > 0 && change2 < phaseTolerancePU*phaseTolerancePU {
			return nil
		}
	}
	return ErrDiverged
}

// dropVoltages is the forward sweep. It clears the currents, and returns the square of the largest change in pu.
func (s *Solver) dropVoltages(sourceIndex grid.SourceIndex, setting tapSetting) (change2 float64, isCollapsed bool) {
	nodes, terms := s.phaseNodes, s.terms
	var transformed phase.Vector
	for index := range nodes {
		n, upstream := &nodes[index], &transformed
		if index == 0 {
			source := &s.model.Phases.Sources[sourceIndex]
			for p, drop := range source.ImpedanceOhm.Multiply(&n.current) {
				transformed[p] = scaleComplex(source.VoltagesPU[p], n.neutralKV) - scaleComplex(drop, 1e-3)
			}
		} else if n.transformer != grid.None {
			transformed = s.transformers[n.transformer].regulateVoltage(n, &nodes[n.parent].voltage, setting)
		} else {
			upstream = &nodes[n.parent].voltage
		}
		indexes, next, base2 := n.phases.ListIndexes(), n.firstTerm, n.neutralKV*n.neutralKV
		for _, p := range indexes {
			voltage := upstream[p]
			for _, q := range indexes {
				voltage -= terms[next].impedance * n.current[q]
				next++
			}
			if !(squareMagnitude(voltage) > collapsePU*collapsePU*base2) {
				return 0, true
			}
			if own := squareMagnitude(voltage - n.voltage[p]); own > change2*base2 {
				change2 = own / base2
			}
			n.voltage[p] = voltage
		}
		n.current = phase.Vector{}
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

// sumCurrents is the backward sweep.
func (s *Solver) sumCurrents(source grid.SourceIndex, options Options) {
	nodes, terms := s.phaseNodes, s.terms
	for index := len(nodes) - 1; index >= 0; index-- {
		n := &nodes[index]
		indexes, next := n.phases.ListIndexes(), n.firstTerm
		for _, p := range indexes {
			current := n.current[p]
			if power := terms[next].power; power != 0 {
				current += n.voltage[p] * scaleComplex(cmplx.Conj(power), 1/squareMagnitude(n.voltage[p]))
			}
			for _, q := range indexes {
				current += scaleComplex(complex(-imag(n.voltage[q]), real(n.voltage[q])), terms[next].susceptance)
				next++
			}
			n.current[p] = current
		}
		if n.hasDeltaLoad {
			s.addDeltaCurrents(index, options)
		}
		if n.transformer != grid.None {
			s.transformers[n.transformer].referCurrent(n, &nodes[n.parent])
		} else if index > 0 {
			addVector(&nodes[n.parent].current, &n.current)
		}
	}
	for p, voltage := range nodes[0].voltage {
		nodes[0].current[p] += scaleComplex(
			voltage,
			s.model.Sources[source].NoLoadKW/phase.Count/squareMagnitude(voltage),
		)
	}
}

func addVector(sum, other *phase.Vector) {
	sum[0], sum[1], sum[2] = sum[0]+other[0], sum[1]+other[1], sum[2]+other[2]
}

func (s *Solver) addDeltaCurrents(index int, options Options) {
	n := &s.phaseNodes[index]
	for i := range n.bus.Loads {
		if load := &n.bus.Loads[i]; load.To != grid.None {
			voltage := n.voltage[load.From] - n.voltage[load.To]
			admittance := scaleComplex(cmplx.Conj(s.getPower(index, load, options)), 1/squareMagnitude(voltage)) +
				complex(0, load.CapacitorKVAR/(n.bus.KV*n.bus.KV))
			n.current[load.From] += voltage * admittance
			n.current[load.To] -= voltage * admittance
		}
	}
}
