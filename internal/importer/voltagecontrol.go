package importer

import (
	"slices"

	"fenmark.example/fenmark/internal/importer/sparse"
)

// voltageControl searches for the reactive power with which generators hold their setpoints. The reactances give the direction of
// each step. On a resistive feeder they misjudge its length, since the loss of the reactive current moves the voltage too.
type voltageControl struct {
	*circuitFlow
	// regulating lists the generators' buses, and sensitivities holds the reactances between them.
	regulating    []int
	sensitivities sparse.Factorization
	// gain scales the step that the reactances predict.
	gain float64
	// step is the last change of each generator's power. It began at startVoltages, iterationCount iterations ago.
	step, startVoltages []complex128
	iterationCount      int
	// startDeviation is the result of projectDeviations before step.
	startDeviation float64
}

// correctReactivePower takes each setpoint less its settled voltage.
func (c *voltageControl) correctReactivePower(deviations []float64) {
	if c.step != nil {
		remainingShare := c.projectDeviations(deviations) / c.startDeviation
		if remainingShare < -1 {
			c.halveStep()
			return
		}
		c.gain /= max(1-remainingShare, 0.5) // The secant method, which may at most double the gain.
	}
	c.step, c.startVoltages, c.iterationCount = c.step[:0], slices.Clone(c.voltages), 0
	for _, deviation := range deviations {
		c.step = append(c.step, complex(0, 1000*c.gain*deviation))
	}
	c.sensitivities.SolveInPlace(c.step)
	c.startDeviation = c.projectDeviations(deviations)
	for i, index := range c.regulating {
		c.buses[index].generation += c.step[i]
	}
}

// projectDeviations returns the inner product of deviations and the last step.
func (c *voltageControl) projectDeviations(deviations []float64) (product float64) {
	for i, power := range c.step {
		product += imag(power) * deviations[i]
	}
	return product
}

// halveStep repeats the last step, if there is one, at half its length.
func (c *voltageControl) halveStep() {
	if c.step == nil {
		return
	}
	for i, index := range c.regulating {
		c.step[i] /= 2
		c.buses[index].generation -= c.step[i]
	}
	copy(c.voltages, c.startVoltages)
	c.gain, c.startDeviation, c.iterationCount = c.gain/2, c.startDeviation/2, 0
}
