package opendss

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// checkNetwork validates the result, and compares its voltages at the solved taps with the circuit's.
func (c *circuit) checkNetwork(network *grid.Network) {
	const maxVoltageErrorPU, widestBandPU = 0.001, 0.5
	fixed := *network
	fixed.Lines = slices.Clone(network.Lines)
	for index := range fixed.Lines {
		line := &fixed.Lines[index]
		line.Regulators = slices.Clone(line.Regulators)
		for number := range line.Regulators {
			line.Regulators[number].Forward = grid.RegulatorSettings{VoltagePU: 1, BandPU: widestBandPU}
			line.Regulators[number].Reverse = nil
		}
	}
	var detail powerflow.Detail
	model, err := fixed.Build()
	if err == nil {
		detail, err = powerflow.DetailNormalState(model)
	}
	if err != nil {
		c.problems.Addf("the converted network is invalid:\n%v", err)
		return
	}
	for _, b := range c.supplied {
		for p, voltagePU := range detail.Buses[b.name] {
			solvedPU := cmplx.Abs(c.getVolts(b, [2]int{p + 1})) / convertToNeutralVolts(b.kv)
			if b.isKept() && voltagePU != nil && math.Abs(*voltagePU-solvedPU) > maxVoltageErrorPU {
				c.reportObject(b.parent.Object, "node %d of bus %s is at %.4f pu in the circuit, but at %.4f pu after "+
					"conversion; a connection on this feeder is not supported", p+1, b.name, solvedPU, *voltagePU)
				return
			}
		}
	}
}
