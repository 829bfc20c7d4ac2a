package importer

import (
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

// maxVoltageErrorPU is the largest accepted difference between the file's solution and the network's.
const maxVoltageErrorPU = 0.001

// A loss that differs from the file's by more than this share, plus minNotedLossErrorKW, gets a note.
const (
	maxLossError        = 0.01
	minNotedLossErrorKW = 0.1
)

// checkNetwork validates the result, and compares each bus voltage of its normal
// state with the file's own solution. It notes a different loss.
func (c *circuit) checkNetwork(network *grid.Network) {
	model := c.buildModel(network)
	if model == nil {
		return
	}
	solver, lossKW := powerflow.NewSolver(model), 0.0
	for index, source := range model.Sources {
		result, err := solver.Solve(
			grid.SourceIndex(index),
			powerflow.NormalState{Model: model, Scale: 1},
			powerflow.Options{NetGeneration: true},
		)
		if err != nil {
			c.problems.Addf("source %s of the converted network: %v", source.ID, err)
			continue
		}
		lossKW += result.LossKW
		for _, node := range result.Nodes {
			id := model.Buses[node.Bus].ID
			if original, exists := c.busByID[id]; exists &&
				math.Abs(node.VoltagePU-c.buses[original].voltagePU) > maxVoltageErrorPU {
				c.problems.Addf(
					"bus %s: is at %.4f pu in the file, but at %.4f pu after conversion; the network format has no "+
						"shunt loss along a feeder, or circulating current between parallel transformers",
					id,
					c.buses[original].voltagePU,
					node.VoltagePU,
				)
				break
			}
		}
	}
	if math.Abs(lossKW-c.lossKW) > maxLossError*c.lossKW+minNotedLossErrorKW {
		c.addNote(
			fmt.Sprintf(
				"warning: the loss is %.1f kW in the file and %.1f kW after conversion, since each source stands only for its own current in the branches above it",
				c.lossKW,
				lossKW,
			),
		)
	}
}

// buildModel returns nil after a problem.
func (c *circuit) buildModel(network *grid.Network) *grid.Model {
	model, err := network.Build()
	if err != nil {
		c.problems.Addf("the converted network is invalid:\n%v", err)
	}
	return model
}

// noteNormalExcesses warns of a normal state that is below the voltage limit, or above a line's rating on a phase.
func (c *circuit) noteNormalExcesses(model *grid.Model) {
	solver, options := powerflow.NewSolver(model), powerflow.Options{NetGeneration: true, ExpectedTaps: true}
	for index, source := range model.Sources {
		result, err := solver.Solve(grid.SourceIndex(index), powerflow.NormalState{Model: model, Scale: 1}, options)
		if err != nil {
			c.addNote("warning: the normal state has no solution by phase, at sources", source.ID)
			continue
		}
		for _, node := range result.Nodes {
			if model.Phases != nil && node.Line != grid.None && node.Amps > model.Lines[node.Line].RatingA {
				c.addNote(
					"warning: the normal state is above the rating of these lines, so no close may add to their current",
					model.Lines[node.Line].ID,
				)
			}
		}
		if !result.IsIdle() && result.MinVoltagePU < model.MinVoltagePU {
			c.addNote(
				fmt.Sprintf(
					"warning: the normal state is below min_voltage_pu %g, which --min-voltage sets, at buses",
					model.MinVoltagePU,
				),
				fmt.Sprintf("%s (%.4f pu)", model.Buses[result.MinVoltageBus].ID, result.MinVoltagePU),
			)
		}
	}
}
