package topology

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
)

func TestNestedAndBoundedWalks(t *testing.T) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 10, SwitchCount: 80, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	walker, start := NewWalker(model), model.Feeders[0].Segments[0]
	conducts := func(grid.SwitchIndex, grid.SegmentIndex) bool { return true }
	expectedCount := len(walker.Walk(conducts, start).Segments)
	nested := walker.Walk(func(grid.SwitchIndex, grid.SegmentIndex) bool {
		return len(walker.Walk(conducts, start).Segments) == expectedCount
	}, start)
	if len(nested.Segments) != expectedCount {
		t.Errorf("a walk that calls Walk found %d segments, expected %d", len(nested.Segments), expectedCount)
	}
	for _, maxCount := range []int{1, expectedCount - 1, expectedCount} {
		component, isWhole := walker.WalkAtMost(maxCount, conducts, start)
		if isWhole != (maxCount == expectedCount) || maxCount == 1 && len(component.Segments) == expectedCount {
			t.Errorf("with maxCount %d, the walk found %d of %d segments, and isWhole is %t", maxCount, len(component.Segments), expectedCount, isWhole)
		}
	}
}
