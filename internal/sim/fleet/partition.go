package fleet

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// PartitionSubstations divides substations among parts that already hold
// switchCounts switches, so that all hold about as many. Each part grows along
// ties, because a tie between two parts makes transactions cross processes.
func PartitionSubstations(model *grid.Model, substations []grid.SubstationIndex, switchCounts []int) [][]grid.SubstationIndex {
	isFree := make([]bool, len(model.Substations))
	for _, substation := range substations {
		isFree[substation] = true
	}
	remainingCount, fullestFirst := countSwitches(model, substations), make([]int, len(switchCounts))
	for part, count := range switchCounts {
		remainingCount, fullestFirst[part] = remainingCount+count, part
	}
	slices.SortStableFunc(fullestFirst, func(a, b int) int { return cmp.Compare(switchCounts[b], switchCounts[a]) })

	neighbors, parts := listNeighbors(model), make([][]grid.SubstationIndex, len(switchCounts))
	for rank, part := range fullestFirst {
		count, shareCount := switchCounts[part], remainingCount/(len(parts)-rank)
		var queue []grid.SubstationIndex
		for (count < shareCount || rank == len(parts)-1) && len(substations) > 0 {
			next := substations[0]
			if len(queue) > 0 {
				next, queue = queue[0], queue[1:]
			} else {
				substations = substations[1:]
			}
			if isFree[next] {
				isFree[next], parts[part], queue = false, append(parts[part], next), append(queue, neighbors[next]...)
				count += len(model.Substations[next].Switches)
			}
		}
		remainingCount -= count
	}
	return parts
}

func countSwitches(model *grid.Model, substations []grid.SubstationIndex) (count int) {
	for _, substation := range substations {
		count += len(model.Substations[substation].Switches)
	}
	return count
}

// listNeighbors returns, for each substation, the far end of each tie to another substation.
func listNeighbors(model *grid.Model) [][]grid.SubstationIndex {
	neighbors := make([][]grid.SubstationIndex, len(model.Substations))
	for index := range model.Switches {
		s := &model.Switches[index]
		if feeder := model.Segments[s.Segments[grid.To]].Feeder; s.NormallyOpen && feeder != grid.None {
			if far := model.Sources[model.Feeders[feeder].Source].Substation; far != s.Substation {
				neighbors[s.Substation], neighbors[far] = append(neighbors[s.Substation], far), append(neighbors[far], s.Substation)
			}
		}
	}
	return neighbors
}
