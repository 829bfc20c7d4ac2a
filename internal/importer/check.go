package importer

import (
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// maxVoltageErrorPU is the largest accepted difference between the file's solution and the network's.
const maxVoltageErrorPU = 0.001

// checkNetwork validates the result, and compares each bus voltage of its normal
// state with the file's own solution. It notes a voltage below the limit.
func (c *circuit) checkNetwork(network *grid.Network) *grid.Model {
	model, err := network.Build()
	if err != nil {
		c.problems.Addf("the converted network is invalid:\n%v", err)
		return nil
	}
	solver := powerflow.NewSolver(model)
	for index, source := range model.Sources {
		result, err := solver.Solve(grid.SourceIndex(index), powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{NetGeneration: true})
		if err != nil {
			c.problems.Addf("source %s of the converted network: %v", source.ID, err)
			continue
		}
		for _, node := range result.Nodes {
			id := model.Buses[node.Bus].ID
			if original, exists := c.busByID[id]; exists && math.Abs(node.VoltagePU-c.buses[original].voltagePU) > maxVoltageErrorPU {
				c.problems.Addf("bus %s: is at %.4f pu in the file, but at %.4f pu after conversion; the network format has no "+
					"shunt loss along a feeder, or circulating current between parallel transformers", id, c.buses[original].voltagePU, node.VoltagePU)
				break
			}
		}
		if !result.IsIdle() && result.MinVoltagePU < model.MinVoltagePU {
			c.addNote(fmt.Sprintf("warning: the normal state is below min_voltage_pu %g, which --min-voltage sets, at buses", model.MinVoltagePU),
				fmt.Sprintf("%s (%.4f pu)", model.Buses[result.MinVoltageBus].ID, result.MinVoltagePU))
		}
	}
	return model
}
