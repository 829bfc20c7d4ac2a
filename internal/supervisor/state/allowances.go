package state

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// findAllowance returns the index in Policy.allowances for source, and its id there.
func (s *State) findAllowance(source grid.SourceIndex) (index int, id string, exists bool) {
	if source != grid.None {
		id = s.Model.Sources[source].ID
	}
	index, exists = slices.BinarySearchFunc(s.policy.Allowances, id, func(allowance *statepb.Allowance, id string) int {
		return cmp.Compare(allowance.Source, id)
	})
	return index, id, exists
}

// GetAllowanceKW returns the load allowance of source or, with grid.None, of the whole utility, or +Inf.
func (s *State) GetAllowanceKW(source grid.SourceIndex) float64 {
	if index, _, exists := s.findAllowance(source); exists {
		return s.policy.Allowances[index].Kw
	}
	return math.Inf(1)
}

// HasUtilityAllowance reports an allowance for the whole utility.
func (s *State) HasUtilityAllowance() bool { return !math.IsInf(s.GetAllowanceKW(grid.None), 1) }

// SetAllowanceKW sets the result of GetAllowanceKW.
func (d *Draft) SetAllowanceKW(source grid.SourceIndex, kw float64) {
	index, id, exists := d.findAllowance(source)
	d.UpdatePolicy(func(policy *statepb.Policy) {
		if exists {
			policy.Allowances = slices.Delete(policy.Allowances, index, index+1)
		}
		if !math.IsInf(kw, 1) {
			policy.Allowances = slices.Insert(policy.Allowances, index, &statepb.Allowance{Source: id, Kw: kw})
		}
	})
}
