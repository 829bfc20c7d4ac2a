package topology_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

func TestSupplyQueriesAgreeWithTheWholeComponent(t *testing.T) {
	options := generate.NetworkOptions{FeederCount: 6, Seed: 1, Family: generate.FamilyOrdinary}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	walker, random := topology.NewWalker(model), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		positions := make([]bool, len(model.Switches))
		for sw := range positions {
			positions[sw] = model.Switches[sw].NormallyOpen == (random.IntN(8) == 0)
		}
		isClosed := func(sw grid.SwitchIndex) bool { return positions[sw] }
		finder := walker.NewBreakerFinder(isClosed)
		for _, index := range random.Perm(len(model.Segments)) {
			segment := grid.SegmentIndex(index)
			expected := walker.WalkClosed(isClosed, segment).Breakers
			breaker, path := finder.FindBreaker(segment), walker.FindSupplyPath(isClosed, segment)
			if len(expected) == 0 && (breaker != grid.None || path != nil) ||
				len(expected) > 0 && (!slices.Contains(expected, breaker) || path[len(path)-1] != expected[0]) {
				t.Fatalf("segment %d has the breaker %d and the path %v, expected one of %v", segment, breaker, path, expected)
			}
		}
	}
}
