package plan_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// sumKW returns the load that is connected to source or, with grid.None, to any.
func (v *testView) sumKW(source grid.SourceIndex) (kw float64) {
	walker := topology.NewWalker(v.model)
	for index := range grid.SourceIndex(len(v.model.Sources)) {
		for _, segment := range walker.ListSuppliedSegments(v.IsClosed, v.model.Sources[index].Segment) {
			if source == grid.None || source == index {
				kw += v.model.Segments[segment].KW * v.LoadScale(segment)
			}
		}
	}
	return kw
}

func TestPlanWithinAllowancesIsOptimal(t *testing.T) {
	reducedCount := 0
	for seed := range uint64(*caseCount) {
		random := rand.New(rand.NewPCG(*caseSeed, seed))
		model := generateNetwork(t, random, 3+random.IntN(3), 5)
		v, planner := generateOutage(random, model), plan.NewPlanner(model)
		unrestricted := planner.Plan(v, v.outage, plan.Options{PeakScale: 1})
		v.allowancesKW = map[grid.SourceIndex]float64{}
		for source := grid.SourceIndex(grid.None); int(source) < len(model.Sources); source++ {
			if random.IntN(2) == 0 {
				v.allowancesKW[source] = v.sumKW(source) + 1 + random.Float64()*unrestricted.RestoredKW
			}
		}
		allowances := &plan.Allowances{UtilityKW: v.sumKW(grid.None), GetKW: func(source grid.SourceIndex) float64 {
			if kw, exists := v.allowancesKW[source]; exists {
				return kw
			}
			return math.Inf(1)
		}}
		result := planner.Plan(v, v.outage, plan.Options{PeakScale: 1, Allowances: allowances})
		_, actual := executeSteps(t, v, result.Steps)
		if expected := findOptimum(v, false); actual != expected {
			t.Errorf("seed %d: plan %+v gives %+v, expected %+v", seed, result, actual, expected)
		}
		if result.RestoredWeight < unrestricted.RestoredWeight {
			reducedCount++
		}
	}
	if reducedCount < *caseCount/10 {
		t.Errorf("an allowance binds in %d of %d cases, expected at least a tenth", reducedCount, *caseCount)
	}
}
