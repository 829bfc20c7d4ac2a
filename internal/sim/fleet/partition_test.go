package fleet

import (
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestPartitionIsBalancedAndCutsFewTies(t *testing.T) {
	model := generateModel(1500, 12000)
	var all []grid.SubstationIndex
	for index := range model.Substations {
		all = append(all, grid.SubstationIndex(index))
	}
	parts := PartitionSubstations(model, all, []int{0, 2000, 0, 9000, 0})
	if assigned := slices.Sorted(slices.Values(slices.Concat(parts...))); !slices.Equal(assigned, all) {
		t.Fatalf("the parts hold %v, expected each substation once", assigned)
	}
	neighbors, tieCount, cutCount := listNeighbors(model), 0, 0
	for part, expected := range []int{3500, 1500, 3500, 0, 3500} {
		if count := countSwitches(model, parts[part]); count < expected-200 || count > expected+200 {
			t.Errorf("part %d gains %d switches, expected about %d", part, count, expected)
		}
		for _, substation := range parts[part] {
			for _, neighbor := range neighbors[substation] {
				if tieCount++; !slices.Contains(parts[part], neighbor) {
					cutCount++
				}
			}
		}
	}
	if cutCount == 0 || cutCount > tieCount/4 {
		t.Errorf("%d of %d ties between substations join two parts, expected at most a quarter", cutCount/2, tieCount/2)
	}
}
