package limits_test

import (
	"math/rand/v2"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// normalPositions is the normal state at the nominal load.
type normalPositions struct {
	limits.ExactForecast
	isOpen []bool
}

func (s *normalPositions) IsClosed(sw grid.SwitchIndex) bool { return !s.isOpen[sw] }
func (*normalPositions) LoadScale(grid.SegmentIndex) float64 { return 1 }
func (*normalPositions) WarmScale(grid.SegmentIndex) float64 { return 1 }
func (*normalPositions) ForecastScales() []float64           { return nil }

// A storm's checks are scattered over a fleet that exceeds the processor's caches.
func BenchmarkCheckOfALargeFleet(b *testing.B) {
	options := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: 10_000, Seed: 1}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		b.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		b.Fatal(err)
	}
	state, checker := new(normalPositions), limits.NewChecker(model)
	for index := range model.Switches {
		state.isOpen = append(state.isOpen, model.Switches[index].NormallyOpen)
	}
	for name, feederCount := range map[string]int{"one feeder": 1, "every feeder": len(model.Feeders)} {
		b.Run(name, func(b *testing.B) {
			for random := rand.New(rand.NewPCG(1, 1)); b.Loop(); {
				checker.Check(state, grid.FeederIndex(random.IntN(feederCount)), 1)
			}
		})
	}
}
