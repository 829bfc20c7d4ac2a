// Package witnessset chooses the controllers that witness the replicated log.
package witnessset

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// MaxSize is the size of a set, unless the model has fewer controllers. With three substations, a third of it may be unreachable.
const MaxSize = 9

// nominee is a controller with the keys by which it is chosen. Lower ones come first.
type nominee struct {
	// tier is 0 for a working controller, and otherwise its cost.
	tier int
	// round is its rank within its substation.
	round int
	// cost is 0 for a working member, 1 for another working controller, and 2 or 3 for those that have failed.
	cost int
	// feederRank is its rank within its feeder.
	feederRank int
	address    uint32
}

func compareNominees(a, b nominee) int {
	return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.round, b.round), cmp.Compare(a.cost, b.cost), cmp.Compare(a.feederRank, b.feederRank), cmp.Compare(a.address, b.address))
}

// ChooseInitial returns the set of a log that begins with model.
func ChooseInitial(model *grid.Model) []uint32 {
	return ChooseNext(model, nil, func(grid.SwitchIndex) bool { return false })
}

// ChooseNext returns the ascending addresses of the set that follows members. Radios fail by substation or by feeder,
// so it spreads the working controllers evenly over the substations, and then over the feeders. Within that, it keeps members.
// A failed controller joins only a set that would otherwise have no other.
func ChooseNext(model *grid.Model, members []uint32, hasFailed func(grid.SwitchIndex) bool) (addresses []uint32) {
	var chosen, nominees []nominee
	feederCounts := map[grid.FeederIndex]int{}
	for _, substation := range model.Substations {
		nominees = nominees[:0]
		for _, sw := range substation.Switches {
			device := &model.Switches[sw]
			if !device.Remote {
				continue
			}
			next := nominee{feederRank: feederCounts[device.Feeder], address: uint32(model.GetAddress(sw))}
			if !slices.Contains(members, next.address) {
				next.cost++
			}
			if hasFailed(sw) {
				next.cost += 2
				next.tier = next.cost
			}
			feederCounts[device.Feeder]++
			nominees = append(nominees, next)
		}
		slices.SortFunc(nominees, compareNominees)
		for round, next := range nominees[:min(len(nominees), MaxSize)] {
			next.round = round
			chosen = append(chosen, next)
		}
	}
	slices.SortFunc(chosen, compareNominees)
	for _, next := range chosen[:min(len(chosen), MaxSize)] {
		if next.tier == chosen[0].tier || slices.Contains(members, next.address) {
			addresses = append(addresses, next.address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// CountPresent returns how many of members are controllers of model.
func CountPresent(model *grid.Model, members []uint32) (count int) {
	for _, address := range members {
		if sw := model.FindSwitchAt(int(address)); sw != grid.None && model.Switches[sw].Remote {
			count++
		}
	}
	return count
}
