package limits_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"fenmark.example/fenmark/internal/supervisor/limits"
)

func TestLoadingBoundIsCloseAboveTheWorstExactCase(t *testing.T) {
	const segmentCount, coldFactor, maxMeanExcess = 4, 1.5, 0.01
	excessSum, elementCount := 0.0, 0
	for seed := range uint64(300) {
		model := buildModel(t, generateTree(rand.New(rand.NewPCG(seed, 5)), segmentCount, true))
		checker, highest := limits.NewChecker(model), map[[2]int32]float64{}
		for mask := range 1 << (2*segmentCount + 1) {
			actual := forecastState{&testState{model, nil, 1, 1}, nil, make([]float64, len(model.Segments))}
			actual.segmentScales[model.Sources[0].Segment] = 1 + (coldFactor-1)*float64(mask>>(2*segmentCount))
			for index := range segmentCount {
				if digit := mask >> (2 * index) & 3; digit == 3 {
					actual.moved = append(actual.moved, fmt.Sprint("s", index))
				} else {
					actual.segmentScales[model.GetSegmentOfBus(fmt.Sprint("e", index))] = 1 + (coldFactor-1)*float64(digit)/2
				}
			}
			for element, loading := range checker.ListLoadings(actual, false) {
				highest[element] = max(highest[element], loading)
			}
		}
		for element, bound := range checker.ListLoadings(&testState{model, nil, 1, coldFactor}, true) {
			if bound < highest[element]*(1-1e-9) {
				t.Errorf("seed %d: the bound of element %v is %g, expected at least %g", seed, element, bound, highest[element])
			}
			if highest[element] > 0 {
				excessSum, elementCount = excessSum+bound/highest[element]-1, elementCount+1
			}
		}
	}
	if meanExcess := excessSum / float64(elementCount); !(meanExcess < maxMeanExcess) {
		t.Errorf("the bounds exceed the worst cases by %g on average, expected less than %g", meanExcess, maxMeanExcess)
	}
}
