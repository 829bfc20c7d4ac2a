package importer

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/importer/sparse"
)

const (
	// minImpedancePU stands for the impedance of a closed switch and of a slack.
	minImpedancePU    = 1e-9
	solverTolerancePU = 1e-10
	maxIterationCount = 2000
	// Reactive power is corrected once the voltages change by less than settledFraction of their deviation from the setpoints.
	settledFraction = 0.05
	// Voltages that have not settled maxSettlingCount iterations after a correction have collapsed.
	maxSettlingCount = 30
	// maxRegulatingBusCount bounds the dense matrix that couples the generators with voltage control.
	maxRegulatingBusCount = 300
)

// circuitFlow is the load flow of a circuit as its file describes it, with meshes,
// voltage-dependent load and voltage control. It iterates on current injections.
type circuitFlow struct {
	*circuit
	// nodes lists the energized buses in breadth-first order, and nodeOf is its inverse.
	nodes    []int
	nodeOf   map[int]int
	voltages []complex128
}

// solveCircuit solves the file's normal state, and replaces what a network file
// cannot express with the constant powers and sources that are equivalent in that state.
func (c *circuit) solveCircuit() {
	f := &circuitFlow{circuit: c, nodeOf: map[int]int{}}
	if f.orderNodes(); c.problems.Err() != nil || !f.iterateVoltages() {
		return
	}
	for node, index := range f.nodes {
		b := &c.buses[index]
		b.voltagePU = cmplx.Abs(f.voltages[node])
		load := b.computeLoad(b.voltagePU)
		b.load = 0
		c.addDemand(index, load)
	}
	c.lossKW = f.computeLossKW()
	f.reduceUpstream()
}

// computeLossKW returns the loss in the closed branches of the solved circuit.
func (f *circuitFlow) computeLossKW() (lossKW float64) {
	for _, b := range f.branches {
		if _, isEnergized := f.nodeOf[b.ends[0]]; !isEnergized || !b.isClosed() || b.ends[0] == b.ends[1] {
			continue
		}
		for _, member := range b.listMembers() {
			from, to := f.buses[member.ends[0]].voltagePU*member.ratio, f.buses[member.ends[1]].voltagePU
			lossKW += 1000*real(member.impedance)*math.Pow(cmplx.Abs(f.getSeriesCurrent(member, f.voltages)), 2) + member.noLoadKW*(from*from+to*to)/2
		}
	}
	return lossKW
}

// orderNodes sets nodes and their no-load voltages. A phase shift has no effect
// unless it differs between two paths to a bus, which is reported as a problem.
func (f *circuitFlow) orderNodes() {
	var angles []float64
	addNode := func(element string, index int, voltagePU, angleDegrees float64) {
		if node, exists := f.nodeOf[index]; !exists {
			f.nodeOf[index] = len(f.nodes)
			f.nodes, f.voltages, angles = append(f.nodes, index), append(f.voltages, complex(voltagePU, 0)), append(angles, angleDegrees)
		} else if difference := math.Abs(math.Remainder(angleDegrees-angles[node], 360)); difference > 0.01 {
			f.problems.Addf("%s: a phase shift of %.4g degrees around a loop or between slacks is not supported; open the loop at bus %s", element, difference, f.buses[index].id)
		}
	}
	for _, s := range f.slacks {
		addNode("slack", s.bus, s.voltagePU, s.angleDegrees)
	}
	isVisited := map[*branch]bool{}
	for node := 0; node < len(f.nodes); node++ {
		for _, b := range f.buses[f.nodes[node]].branches {
			if !b.isClosed() || isVisited[b] {
				continue
			}
			isVisited[b] = true
			for _, member := range b.listMembers() {
				other, shift := member.getOppositeBus(f.nodes[node]), member.shiftDegrees
				if other == member.ends[0] {
					shift = -shift
				}
				ratio, _ := member.referTo(other)
				addNode(member.id, other, real(f.voltages[node])*ratio, angles[node]-shift)
			}
		}
	}
}

// getAdmittances returns the diagonal entry of each end, and the entry that joins them.
func (b *branch) getAdmittances() (own [2]complex128, mutual complex128) {
	series, ratio := 1/complex(0, minImpedancePU), complex(b.ratio, 0)
	if cmplx.Abs(b.impedance) > minImpedancePU {
		series = 1 / b.impedance
	}
	halfShunt := complex(b.noLoadKW/1000, b.susceptance) / 2
	return [2]complex128{(series + halfShunt) * ratio * ratio, series + halfShunt}, -series * ratio
}

// buildAdmittanceMatrix covers the slacks and the closed branches that isSelected accepts.
func (f *circuitFlow) buildAdmittanceMatrix(isSelected func(*branch) bool) sparse.Matrix {
	matrix := make(sparse.Matrix, len(f.nodes))
	for _, s := range f.slacks {
		matrix.AddEntry(f.nodeOf[s.bus], f.nodeOf[s.bus], 1/complex(0, minImpedancePU))
	}
	for _, b := range f.branches {
		if _, isEnergized := f.nodeOf[b.ends[0]]; !isEnergized || !b.isClosed() || b.ends[0] == b.ends[1] || !isSelected(b) {
			continue
		}
		for _, member := range b.listMembers() {
			own, mutual := member.getAdmittances()
			from, to := f.nodeOf[member.ends[0]], f.nodeOf[member.ends[1]]
			matrix.AddEntry(from, from, own[0])
			matrix.AddEntry(to, to, own[1])
			matrix.AddEntry(from, to, mutual)
		}
	}
	return matrix
}

// factorWholeCircuit also covers the capacitors, and the charging of lines that are open at one end.
func (f *circuitFlow) factorWholeCircuit() sparse.Factorization {
	matrix := f.buildAdmittanceMatrix(func(*branch) bool { return true })
	for node, index := range f.nodes {
		susceptance := f.buses[index].capacitorKVAR / 1000
		for _, b := range f.buses[index].branches {
			if near := b.switches[slices.Index(b.ends[:], index)]; b.kind == lineBranch && b.inService && !b.isClosed() && (near == nil || near.isClosed) {
				susceptance += b.susceptance
			}
		}
		matrix.AddEntry(node, node, complex(0, susceptance))
	}
	return matrix.FactorMatrix()
}

// iterateVoltages solves for voltages and for the reactive power of generators with
// voltage control. It reports a problem and returns false if it finds no solution.
func (f *circuitFlow) iterateVoltages() bool {
	admittances := f.factorWholeCircuit()
	regulating := slices.DeleteFunc(slices.Clone(f.nodes), func(index int) bool {
		return f.buses[index].setpointPU == 0 || slices.ContainsFunc(f.slacks, func(s slack) bool { return s.bus == index })
	})
	if len(regulating) > maxRegulatingBusCount {
		f.problems.Addf("%d buses have a generator with voltage control, expected at most %d", len(regulating), maxRegulatingBusCount)
		return false
	}
	reactances := make(sparse.Matrix, len(regulating))
	for i, index := range regulating {
		column := admittances.GetInverseColumn(f.nodeOf[index])
		for j, other := range regulating[:i+1] {
			reactances.AddEntry(i, j, complex(imag(column[f.nodeOf[other]]), 0))
		}
	}
	next, deviations := make([]complex128, len(f.nodes)), make([]float64, len(regulating))
	control := voltageControl{circuitFlow: f, regulating: regulating, sensitivities: reactances.FactorMatrix(), gain: 1}
	for range maxIterationCount {
		for node, index := range f.nodes {
			b, voltage := &f.buses[index], f.voltages[node]
			next[node] = cmplx.Conj((b.generation - b.computeLoad(cmplx.Abs(voltage))) / 1000 / voltage)
		}
		for _, s := range f.slacks {
			next[f.nodeOf[s.bus]] += complex(s.voltagePU, 0) / complex(0, minImpedancePU)
		}
		admittances.SolveInPlace(next)
		change, maxDeviation := 0.0, 0.0
		for node, voltage := range next {
			change, f.voltages[node] = max(change, cmplx.Abs(voltage-f.voltages[node])), voltage
		}
		for i, index := range regulating {
			deviations[i] = f.buses[index].setpointPU - cmplx.Abs(next[f.nodeOf[index]])
			maxDeviation = max(maxDeviation, math.Abs(deviations[i]))
		}
		if max(change, maxDeviation) < solverTolerancePU {
			return true
		}
		if control.iterationCount++; change <= settledFraction*maxDeviation {
			control.correctReactivePower(deviations)
		} else if control.iterationCount > maxSettlingCount {
			control.halveStep()
		}
	}
	f.problems.Addf("the file's load flow did not converge in %d iterations; check the units of its loads and impedances", maxIterationCount)
	return false
}
