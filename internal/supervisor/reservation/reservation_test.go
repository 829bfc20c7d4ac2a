package reservation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// drawModel returns three feeders on eight segments, with four ties. The breakers are the first switches.
func drawModel(t *testing.T, random *rand.Rand) *grid.Model {
	network := &grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "t", KV: 12.47}}, Buses: []grid.BusRecord{{ID: "t"}},
	}
	for index := range 8 {
		device := grid.SwitchRecord{ID: fmt.Sprint("s", index), To: fmt.Sprint(index)}
		if index < 3 {
			device.Kind, device.From = "breaker", "t"
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: device.ID, Breaker: device.ID})
		} else {
			device.From = fmt.Sprint(random.IntN(index))
		}
		network.Buses = append(network.Buses, grid.BusRecord{ID: device.To})
		network.Switches = append(network.Switches, device)
	}
	for index := range 4 {
		ends := random.Perm(8)
		network.Switches = append(network.Switches, grid.SwitchRecord{
			ID: fmt.Sprint("tie", index), From: fmt.Sprint(ends[0]), To: fmt.Sprint(ends[1]), NormallyOpen: true,
		})
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// findTree returns the closed switches of the feeder of breaker as a bit mask, and whether that feeder is radial.
func findTree(n Network, isClosed func(grid.SwitchIndex) bool, breaker grid.SwitchIndex) (tree uint, isRadial bool) {
	if !isClosed(breaker) {
		return 0, true
	}
	component := n.Walker.WalkClosed(isClosed, n.Model.Switches[breaker].Segments[grid.To])
	for _, sw := range append(component.Parents[1:], breaker) {
		tree |= 1 << sw
	}
	return tree, !component.HasLoop && len(component.Breakers) == 1
}

func TestEveryRadialStateIsASubtreeOfAYieldedOne(t *testing.T) {
	multipleCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		model := drawModel(t, random)
		ordered, opened := random.Uint()&random.Uint()&0xfff, random.Uint()&random.Uint()&random.Uint()
		n := Network{
			Model: model, Walker: topology.NewWalker(model),
			IsClosed:  func(sw grid.SwitchIndex) bool { return !model.Switches[sw].NormallyOpen && opened>>sw&1 == 0 },
			IsOrdered: func(sw grid.SwitchIndex) bool { return ordered>>sw&1 == 1 },
		}
		var trees []uint
		for positions := range n.IterateStates([]grid.SwitchIndex{0, 1, 2}) {
			isClosed := func(sw grid.SwitchIndex) bool {
				if isClosed, isMoved := positions[sw]; isMoved && n.IsOrdered(sw) {
					return isClosed
				}
				return n.IsClosed(sw)
			}
			for breaker := range grid.SwitchIndex(3) {
				tree, isRadial := findTree(n, isClosed, breaker)
				if !isRadial {
					t.Fatalf("seed %d: feeder %d is not radial in %v", seed, breaker, positions)
				} else if breaker == 0 {
					trees = append(trees, tree)
				}
			}
		}
		if len(trees) > 1 {
			multipleCount++
		}
		for closed, isDone := ordered, false; !isDone; closed, isDone = (closed-1)&ordered, closed == 0 {
			isClosed := func(sw grid.SwitchIndex) bool { return n.isFixedClosed(sw) || closed>>sw&1 == 1 }
			tree, isRadial := findTree(n, isClosed, 0)
			if isRadial && !slices.ContainsFunc(trees, func(yielded uint) bool { return tree&^yielded == 0 }) {
				t.Fatalf("seed %d: the tree %012b is part of none of %012b", seed, tree, trees)
			}
		}
	}
	if multipleCount < 50 {
		t.Errorf("%d seeds have several states, expected at least 50", multipleCount)
	}
}
