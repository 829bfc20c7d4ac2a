package limits_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// The reference solves every set of opens with no, half and all of each segment's cold load.
func TestRatingIsCheckedAtTheWorstExactCase(t *testing.T) {
	const segmentCount, coldFactor = 4, 1.5
	for seed := range uint64(200) {
		network := generateTree(rand.New(rand.NewPCG(seed, 4)), segmentCount, true)
		network.Buses[0].KW = 0 // The reference varies no load in the source's segment.
		model, highestKVA := buildModel(t, network), 0.0
		for mask := range 1 << (2 * segmentCount) {
			actual := forecastState{&testState{model, nil, 1, 1}, nil, make([]float64, len(model.Segments))}
			for index := range segmentCount {
				if digit := mask >> (2 * index) & 3; digit == 3 {
					actual.moved = append(actual.moved, fmt.Sprint("s", index))
				} else {
					actual.segmentScales[model.GetSegmentOfBus(fmt.Sprint("e", index))] = 1 + (coldFactor-1)*float64(digit)/2
				}
			}
			result, err := powerflow.NewSolver(model).Solve(0, actual, powerflow.Options{})
			if err != nil {
				t.Fatal(err)
			}
			for _, feeder := range result.Feeders {
				highestKVA = max(highestKVA, []float64{feeder.KVA, result.SourceKVA}[seed%2])
			}
		}
		// The check also rates the far side of the source's reactance, which has up to 0.3% more with a leading current.
		for _, factor := range []float64{1 - 1e-5, []float64{1.001, 1.004}[seed%2]} {
			*[]*float64{&network.Feeders[0].RatingKVA, &network.Sources[0].RatingKVA}[seed%2] = factor * highestKVA
			// The tree is a pickup, so that no bound of the normal state excuses it.
			model := buildModel(t, network)
			model.Switches[model.SwitchByID["s0"]].NormallyOpen = true
			state, checker := forecastState{&testState{model, []string{"s0"}, 1, coldFactor}, []float64{1}, nil}, limits.NewChecker(model)
			violation, coarse := checker.Check(state, 0, 1), checker.AssessIsland(state, 0, 1)
			if (violation != nil) != (factor < 1) || (coarse.Violation.Kind != 0) != (factor < 1) {
				t.Errorf("seed %d, rating at %g of the highest loading: Check gives %v and AssessIsland %+v", seed, factor, violation, coarse)
			}
		}
	}
}
