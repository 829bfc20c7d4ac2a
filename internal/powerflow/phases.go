package powerflow

import (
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

// solvePhases is Solve for a model with phases.
func (s *Solver) solvePhases(source grid.SourceIndex, state State, options Options) error {
	if err := s.tracePhaseIsland(source, state, options); err != nil {
		return err
	}
	s.result.SweepCount = 0
	settings := []tapSetting{expectedTaps}
	if !options.ExpectedTaps && slices.ContainsFunc(s.island, func(s *phaseSegment) bool { return s.hasRegulator }) {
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

func (o Options) computePower(power, generation complex128, scale float64) complex128 {
	if o.NetGeneration {
		return scaleComplex(power, scale) - generation
	}
	return scaleComplex(power, scale)
}

func (s *Solver) iteratePhaseSweeps(source grid.SourceIndex, setting tapSetting, options Options) error {
	for sweepCount := range maxSweepCount {
		var progress sweepProgress
		for _, segment := range s.island {
			segment.dropVoltages(&s.model.Phases.Sources[source], setting, &progress)
		}
		if progress.isCollapsed {
			break
		}
		for _, segment := range slices.Backward(s.island) {
			segment.sumCurrents(options)
		}
		root, noLoadKW := &s.island[0].trunk[0], s.model.Sources[source].NoLoadKW
		for p, voltage := range root.voltage {
			root.current[p] += scaleComplex(voltage, noLoadKW/phase.Count/squareMagnitude(voltage))
		}
		s.result.SweepCount++
		if sweepCount > 0 && !progress.hasChanged {
			return nil
		}
	}
	return ErrDiverged
}

// sweepProgress sums up the voltages of one forward sweep.
type sweepProgress struct {
	// hasChanged reports a change of at least phaseTolerancePU.
	hasChanged, isCollapsed bool
}

func (p *sweepProgress) setVoltage(stored *complex128, voltage complex128, neutralKV float64) {
	base2 := neutralKV * neutralKV
	if !(squareMagnitude(voltage) > collapsePU*collapsePU*base2) {
		p.isCollapsed = true
	}
	if !p.hasChanged && squareMagnitude(voltage-*stored) >= phaseTolerancePU*phaseTolerancePU*base2 {
		p.hasChanged = true
	}
	*stored = voltage
}

// dropVoltages is the forward sweep. It clears the currents.
func (s *phaseSegment) dropVoltages(source *grid.PhaseSource, setting tapSetting, progress *sweepProgress) {
	var transformed phase.Vector
	for index := range s.trunk {
		n, upstream := &s.trunk[index], &transformed
		if n.parent == nil {
			for p, drop := range source.ImpedanceOhm.Multiply(&n.current) {
				transformed[p] = scaleComplex(source.VoltagesPU[p], n.neutralKV) - scaleComplex(drop, 1e-3)
			}
		} else if n.transformer != nil {
			transformed = n.transformer.regulateVoltage(n, &n.parent.voltage, setting)
		} else {
			upstream = &n.parent.voltage
		}
		for p := range phase.Count {
			if n.phases.Has(p) {
				progress.setVoltage(&n.voltage[p], upstream[p]-n.computeDrop(p), n.neutralKV)
			}
		}
		n.current = phase.Vector{}
	}
	for index := range s.laterals {
		n := &s.laterals[index]
		progress.setVoltage(&n.voltage, *n.parentVoltage-n.impedance*n.current, n.neutralKV)
		n.current = 0
	}
}

// computeDrop returns the voltage across phase p of the impedance of n.
func (n *phaseNode) computeDrop(p int) complex128 {
	row := &n.impedance[p]
	return row[0]*n.current[0] + row[1]*n.current[1] + row[2]*n.current[2]
}

// computeCurrent returns the current that voltage drives into phase p of m.
func (m *susceptanceMatrix) computeCurrent(p int, voltage *phase.Vector) complex128 {
	row := &m[p]
	return complex(
		-(row[0]*imag(voltage[0]) + row[1]*imag(voltage[1]) + row[2]*imag(voltage[2])),
		row[0]*real(voltage[0])+row[1]*real(voltage[1])+row[2]*real(voltage[2]),
	)
}

func computeShuntCurrent(susceptance float64, voltage complex128) complex128 {
	return complex(-susceptance*imag(voltage), susceptance*real(voltage))
}

func computeLoadCurrent(power, voltage complex128) complex128 {
	return voltage * scaleComplex(cmplx.Conj(power), 1/squareMagnitude(voltage))
}

func scaleComplex(value complex128, factor float64) complex128 {
	return complex(real(value)*factor, imag(value)*factor)
}

// sumCurrents is the backward sweep.
func (s *phaseSegment) sumCurrents(options Options) {
	for index := len(s.laterals) - 1; index >= 0; index-- {
		n := &s.laterals[index]
		n.current += computeLoadCurrent(n.power, n.voltage) + computeShuntCurrent(n.susceptance, n.voltage)
		*n.parentCurrent += n.current
	}
	for index := len(s.trunk) - 1; index >= 0; index-- {
		n := &s.trunk[index]
		for p := range phase.Count {
			if n.current[p] += n.susceptance.computeCurrent(p, &n.voltage); n.power[p] != 0 {
				n.current[p] += computeLoadCurrent(n.power[p], n.voltage[p])
			}
		}
		if n.hasDeltaLoad {
			n.addDeltaCurrents(s.scale, options)
		}
		if n.transformer != nil {
			n.transformer.referCurrent(n, n.parent)
		} else if n.parent != nil {
			addVector(&n.parent.current, &n.current)
		}
	}
}

func addVector(sum, other *phase.Vector) {
	sum[0], sum[1], sum[2] = sum[0]+other[0], sum[1]+other[1], sum[2]+other[2]
}

func (n *phaseNode) addDeltaCurrents(scale float64, options Options) {
	for i := range n.bus.Loads {
		if load := &n.bus.Loads[i]; load.To != grid.None {
			voltage := n.voltage[load.From] - n.voltage[load.To]
			current := computeLoadCurrent(options.computePower(load.Power, load.Generation, scale), voltage) +
				computeShuntCurrent(load.CapacitorKVAR/(n.bus.KV*n.bus.KV), voltage)
			n.current[load.From] += current
			n.current[load.To] -= current
		}
	}
}
