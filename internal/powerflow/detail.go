package powerflow

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/phase"
)

// ByPhase has a magnitude for each phase, or nil for an absent one.
type ByPhase [phase.Count]*float64

// Detail adds each element's voltages in pu or currents in A, by id, to a Summary.
type Detail struct {
	Summary
	SourceKW     float64            `json:"source_kw"`
	MaxVoltagePU float64            `json:"max_voltage_pu"`
	Buses        map[string]ByPhase `json:"buses"`
	Lines        map[string]ByPhase `json:"lines"`
	Switches     map[string]ByPhase `json:"switches"`
}

// DetailNormalState is SummarizeNormalState with the values of every element.
func DetailNormalState(model *grid.Model) (detail Detail, err error) {
	detail.Buses, detail.Lines, detail.Switches = map[string]ByPhase{}, map[string]ByPhase{}, map[string]ByPhase{}
	for index := range model.Switches { // An open switch is part of no island.
		detail.addBranch(model, grid.None, grid.SwitchIndex(index), [phase.Count]float64{})
	}
	detail.Summary, err = summarizeIslands(model, func(result *Result) {
		for index, node := range result.Nodes {
			values, phases := result.GetPhaseValues(index), phase.All
			if model.Phases != nil {
				phases = model.Phases.Buses[node.Bus].Phases
			}
			detail.Buses[model.Buses[node.Bus].ID] = selectPhases(values.VoltagesPU, phases)
			if detail.MaxVoltagePU = max(detail.MaxVoltagePU, node.MaxVoltagePU); index > 0 {
				detail.addBranch(model, node.Line, node.Switch, values.Amps)
			}
		}
	})
	detail.SourceKW = detail.LoadKW + detail.LossKW
	return detail, err
}

func selectPhases(values [phase.Count]float64, phases phase.Set) (selected ByPhase) {
	for _, p := range phases.ListIndexes() {
		selected[p] = &values[p]
	}
	return selected
}

// addBranch lists line, or sw if line is None. A branch with `phase_ids` is listed under those.
func (d *Detail) addBranch(model *grid.Model, line grid.LineIndex, sw grid.SwitchIndex, amps [phase.Count]float64) {
	var id string
	var conductors grid.Conductors
	byID, phases := d.Lines, phase.All
	if line != grid.None {
		if id = model.Lines[line].ID; model.Phases != nil {
			conductors = model.Phases.Lines[line].Fields.Conductors
		}
	} else if byID, id = d.Switches, model.Switches[sw].ID; model.Phases != nil {
		conductors = model.Phases.Switches[sw].Fields
	}
	if model.Phases != nil {
		phases = model.Phases.GetBranchPhases(line, sw)
	}
	byID[id] = selectPhases(amps, phases)
	phasesByID, order := map[string]phase.Set{}, append(phase.ParseIndexes(conductors.Phases), 0, 1, 2)
	for index, phaseID := range conductors.PhaseIDs {
		phasesByID[phaseID] |= phase.NewSet(order[index])
		byID[phaseID] = selectPhases(amps, phasesByID[phaseID])
	}
}
