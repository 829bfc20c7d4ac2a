package main

import (
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/study"
)

// finalState is the load flow, on gross load, of the sources that a plan's switches normally belong to.
type finalState struct {
	Sources      []string `json:"sources"`
	LossKW       float64  `json:"loss_kw"`
	MinVoltagePU float64  `json:"min_voltage_pu"`
}

// movedState is the normal state with some switches moved.
type movedState struct {
	powerflow.NormalState
	moved map[grid.SwitchIndex]bool
}

func (s movedState) IsClosed(index grid.SwitchIndex) bool {
	return s.NormalState.IsClosed(index) != s.moved[index]
}

func solveFinalState(model *grid.Model, solver *powerflow.Solver, report *study.Report) (finalState, error) {
	state := movedState{powerflow.NormalState{Model: model, Scale: 1}, map[grid.SwitchIndex]bool{}}
	isInvolved := make([]bool, len(model.Sources))
	moveSwitch := func(id string) {
		index := model.SwitchByID[id]
		state.moved[index] = !state.moved[index]
		for _, segment := range model.Switches[index].Segments {
			if feeder := model.Segments[segment].Feeder; feeder != grid.None {
				isInvolved[model.Feeders[feeder].Source] = true
			}
		}
	}
	for _, id := range report.Tripped {
		moveSwitch(id)
	}
	for _, step := range report.Steps {
		moveSwitch(step.Switch)
	}
	final := finalState{MinVoltagePU: math.Inf(1)}
	for i, source := range model.Sources {
		if !isInvolved[i] {
			continue
		}
		result, err := solver.Solve(grid.SourceIndex(i), state, powerflow.Options{})
		if err != nil {
			return final, err
		}
		final = finalState{append(final.Sources, source.ID), final.LossKW + result.LossKW, min(final.MinVoltagePU, result.MinVoltagePU)}
	}
	return final, nil
}
