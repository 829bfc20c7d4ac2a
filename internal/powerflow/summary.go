package powerflow

import (
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
)

// Summary totals the normal state of a whole network, with generation netted off.
type Summary struct {
	// LoadKW is net of GenerationKW, so the sources supply LoadKW + LossKW.
	LoadKW        float64 `json:"load_kw"`
	GenerationKW  float64 `json:"generation_kw"`
	LossKW        float64 `json:"loss_kw"`
	MinVoltagePU  float64 `json:"min_voltage_pu"`
	MinVoltageBus string  `json:"min_voltage_bus"`
}

// SummarizeNormalState solves every source of model at load scale 1. The bus of an idle source has the lowest voltage only if all are idle.
func SummarizeNormalState(model *grid.Model) (Summary, error) {
	return summarizeIslands(model, func(*Result) {})
}

// summarizeIslands also calls visitIsland with the solution of each source.
func summarizeIslands(model *grid.Model, visitIsland func(*Result)) (Summary, error) {
	summary, options := Summary{MinVoltagePU: math.Inf(1)}, Options{NetGeneration: true, ExpectedTaps: true}
	for index := range model.Buses {
		summary.LoadKW += model.Buses[index].KW - model.Buses[index].GenKW
		summary.GenerationKW += model.Buses[index].GenKW
	}
	solver, isMinimumIdle := NewSolver(model), true
	for index := range model.Sources {
		result, err := solver.Solve(grid.SourceIndex(index), NormalState{Model: model, Scale: 1}, options)
		if err != nil {
			return Summary{}, fmt.Errorf("source %q: %w; check the units of its loads and impedances", model.Sources[index].ID, err)
		}
		visitIsland(result)
		summary.LossKW += result.LossKW
		if isIdle := result.IsIdle(); isMinimumIdle && !isIdle || isMinimumIdle == isIdle && result.MinVoltagePU < summary.MinVoltagePU {
			isMinimumIdle = isIdle
			summary.MinVoltagePU, summary.MinVoltageBus = result.MinVoltagePU, model.Buses[result.MinVoltageBus].ID
		}
	}
	return summary, nil
}
