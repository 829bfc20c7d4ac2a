package opendss

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/importer/sparse"
)

const (
	solverTolerancePU = 1e-8
	maxIterationCount = 500
	// ground is the index of node 0, and of a node that is not energized.
	ground = -1
)

func (b *bus) getIndex(node int) int {
	if position := slices.Index(b.nodes, node); position >= 0 {
		return b.offset + position
	}
	return ground
}

// getVolts returns the voltage between two nodes of a bus.
func (c *circuit) getVolts(b *bus, nodes [2]int) (volts complex128) {
	for end, sign := range [2]complex128{1, -1} {
		if index := b.getIndex(nodes[end]); index != ground {
			volts += sign * c.voltages[index]
		}
	}
	return volts
}

// listIndexes returns the index in circuit.voltages of each conductor, in the order of the admittance matrix.
func (b *branch) listIndexes() (indexes []int) {
	for _, t := range b.terminals {
		for _, node := range t.nodes {
			indexes = append(indexes, t.bus.getIndex(node))
		}
	}
	return indexes
}

// computeCurrents returns the current into each conductor of one terminal.
func (c *circuit) computeCurrents(b *branch, terminalIndex int) []complex128 {
	currents, indexes := make([]complex128, len(b.terminals[terminalIndex].nodes)), b.listIndexes()
	for conductor := range currents {
		if !b.isEnergized() {
			break
		}
		for column, entry := range b.admittance[terminalIndex*len(currents)+conductor] {
			if indexes[column] != ground {
				currents[conductor] += entry * c.voltages[indexes[column]]
			}
		}
		if b.injected != nil {
			currents[conductor] -= b.injected[conductor]
		}
	}
	return currents
}

// computePower returns the power into one terminal.
func (c *circuit) computePower(b *branch, terminalIndex int) (power complex128) {
	t := b.terminals[terminalIndex]
	for conductor, current := range c.computeCurrents(b, terminalIndex) {
		power += c.getVolts(t.bus, [2]int{t.nodes[conductor]}) * cmplx.Conj(current) / 1000
	}
	return power
}

func addAdmittance(matrix sparse.Matrix, indexes []int, admittance dense) {
	for i, row := range indexes {
		for j, column := range indexes {
			if column != ground && row >= column && admittance[i][j] != 0 {
				matrix.AddEntry(row, column, admittance[i][j])
			}
		}
	}
}

// buildMatrix returns the admittances of the energized branches that isSelected accepts.
func (c *circuit) buildMatrix(isSelected func(*branch) bool) sparse.Matrix {
	matrix := make(sparse.Matrix, len(c.voltages))
	for _, b := range c.branches {
		if b.isEnergized() && isSelected(b) {
			addAdmittance(matrix, b.listIndexes(), b.admittance)
		}
	}
	return matrix
}

// buildCircuitMatrix returns the admittances of all branches, capacitors and reactors.
func (c *circuit) buildCircuitMatrix() sparse.Matrix {
	matrix := c.buildMatrix(func(*branch) bool { return true })
	for _, s := range c.shunts {
		s.addToMatrix(matrix)
	}
	return matrix
}

func (s *shunt) addToMatrix(matrix sparse.Matrix) {
	for _, pair := range s.pairs {
		if y := s.admittance; y != 0 {
			addAdmittance(matrix, []int{s.bus.getIndex(pair[0]), s.bus.getIndex(pair[1])}, dense{{y, -y}, {-y, y}})
		}
	}
}

// drawCurrent adds to injections the current of a shunt that draws power.
func (c *circuit) drawCurrent(injections []complex128, s *shunt, power complex128) {
	for _, pair := range s.pairs {
		volts := c.getVolts(s.bus, pair)
		if volts == 0 {
			continue
		}
		current := cmplx.Conj(power * complex(1000/float64(len(s.pairs)), 0) / volts)
		for end, sign := range [2]complex128{-1, 1} {
			if index := s.bus.getIndex(pair[end]); index != ground {
				injections[index] += sign * current
			}
		}
	}
}

// listSourceCurrents returns the Norton current of the voltage sources into each node.
func (c *circuit) listSourceCurrents() []complex128 {
	sources := make([]complex128, len(c.voltages))
	for _, b := range c.branches {
		for conductor, current := range b.injected {
			if index := b.listIndexes()[conductor]; index != ground && !b.isOpen {
				sources[index] += current
			}
		}
	}
	return sources
}

// iterateVoltages iterates on current injections from the present voltages, and reports whether they converge.
func (c *circuit) iterateVoltages(admittances sparse.Factorization) bool {
	return c.iterateFromSources(admittances, c.listSourceCurrents())
}

func (c *circuit) iterateFromSources(admittances sparse.Factorization, sources []complex128) bool {
	next := make([]complex128, len(c.voltages))
	for range maxIterationCount {
		copy(next, sources)
		for _, s := range c.shunts {
			c.drawCurrent(next, s, s.power)
		}
		admittances.SolveInPlace(next)
		changePU := 0.0
		for _, b := range c.supplied {
			// Only differences count: an ungrounded winding's voltage to ground is at the limit of the precision.
			reference := next[b.offset] - c.voltages[b.offset]
			for index := b.offset; index < b.offset+len(b.nodes); index++ {
				change := next[index] - c.voltages[index]
				if len(b.nodes) > 1 {
					change -= reference
				}
				changePU = max(changePU, (math.Abs(real(change))+math.Abs(imag(change)))/(1000*b.kv))
			}
		}
		if copy(c.voltages, next); changePU < solverTolerancePU {
			return true
		} else if math.IsNaN(changePU) {
			break
		}
	}
	return false
}

// holdSetpoints solves the circuit, and moves each generator's reactive power until it holds its voltage or its limit.
func (c *circuit) holdSetpoints(admittances sparse.Factorization) bool {
	const maxRoundCount, tolerance = 100, 1e-5
	measureVolts := func(s *shunt) (volts float64) {
		for _, pair := range s.pairs {
			volts += cmplx.Abs(c.getVolts(s.bus, pair)) / float64(len(s.pairs))
		}
		return volts
	}
	isSolved, isSettled := c.iterateVoltages(admittances), false
	for round := 0; round < maxRoundCount && isSolved && !isSettled; round++ {
		isSettled = true
		for _, s := range c.shunts {
			if s.setpointVolts == 0 || len(s.pairs) == 0 {
				continue
			}
			volts, before, response := measureVolts(s), c.voltages, make([]complex128, len(c.voltages))
			c.drawCurrent(response, s, -1i)
			admittances.SolveInPlace(response)
			for index := range response {
				response[index] += before[index]
			}
			c.voltages = response
			voltsPerKVAR := measureVolts(s) - volts
			kvar := min(max(-imag(s.power)+(s.setpointVolts-volts)/voltsPerKVAR, s.minKVAR), s.maxKVAR)
			if c.voltages = before; math.Abs((kvar+imag(s.power))*voltsPerKVAR) > tolerance*volts {
				s.power, isSettled = complex(real(s.power), -kvar), false
				isSolved = isSolved && c.iterateVoltages(admittances)
			}
		}
	}
	return isSolved
}

// solveControls solves the circuit until no control acts. Of the controls that want to, those with the least delay do.
// A replay ends with the round in which a switch of stopTime.delayS would move.
func (c *circuit) solveControls() {
	const maxRoundCount = 100
	for round := 0; ; round++ {
		if !c.holdSetpoints(c.buildCircuitMatrix().FactorMatrix()) {
			c.problems.Addf("the circuit's load flow has no solution at constant power; " +
				"check the units of its loads and impedances")
			return
		}
		var actions []action
		for _, control := range c.regulators {
			actions = append(actions, c.sampleRegulator(control)...)
		}
		for _, control := range c.capacitors {
			actions = append(actions, c.sampleCapacitor(control)...)
		}
		if len(actions) == 0 {
			return
		}
		if round == maxRoundCount {
			c.addNote("warning: controls that never settle keep their last state", actions[0].control.String())
			return
		}
		first := slices.MinFunc(actions, func(a, b action) int { return cmp.Compare(a.delayS, b.delayS) })
		for _, a := range actions {
			if a.delayS == first.delayS && a.delayS <= c.stopTime.delayS {
				a.apply()
			}
		}
		if first.delayS >= c.stopTime.delayS {
			return
		}
	}
}
