package opendss

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// checkNetwork validates the result, and compares its voltages at the solved taps with the circuit's.
func (c *circuit) checkNetwork(network *grid.Network) {
	const widestBandPU = 0.5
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
	if b, text := c.findVoltageError(&fixed); b != nil {
		c.reportObject(b.parent.Object, "%s; a connection on this feeder is not supported", text)
	} else if len(c.regulators) > 0 && c.problems.Err() == nil {
		if b, text := c.findVoltageError(network); b != nil {
			c.addNote("warning: the network's regulators settle at other taps than the script's", text)
		}
	}
}

// findVoltageError describes the first bus whose voltage in the network differs from the circuit's, if there is one.
func (c *circuit) findVoltageError(network *grid.Network) (*bus, string) {
	const maxVoltageErrorPU = 0.001
	var detail powerflow.Detail
	model, err := network.Build()
	if err == nil {
		detail, err = powerflow.DetailNormalState(model)
	}
	if err != nil {
		c.problems.Addf("the converted network is invalid:\n%v", err)
		return nil, ""
	}
	displacements := c.listDisplacements()
	for _, b := range c.supplied {
		for p, voltagePU := range detail.Buses[b.name] {
			solvedPU := cmplx.Abs(c.getVolts(b, [2]int{p + 1})-displacements[b]) / convertToNeutralVolts(b.kv)
			if b.isKept() && voltagePU != nil && math.Abs(*voltagePU-solvedPU) > maxVoltageErrorPU {
				return b, fmt.Sprintf("node %d of bus %s is at %.4f pu in the circuit, but at %.4f pu after conversion",
					p+1, b.name, solvedPU, *voltagePU)
			}
		}
	}
	return nil, ""
}
