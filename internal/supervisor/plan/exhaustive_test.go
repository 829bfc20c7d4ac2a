package plan_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

var (
	caseCount = flag.Int("cases", 1000, "number of random cases with binding limits")
	caseSeed  = flag.Uint64("seed", 1, "seed of the random cases")
)

// enumerator visits every radial final state. It uses no bound and no property
// of the limits, and it does not ask whether a safe order of steps exists.
type enumerator struct {
	view, state  *testView
	moveLiveLoad bool
	solver       *powerflow.Solver
	wasSupplied  []bool
	supplied     []bool
	inTree       []bool
	best         outcome
}

func findOptimum(v *testView, moveLiveLoad bool) outcome {
	e := enumerator{
		view: v, state: v.clone(), moveLiveLoad: moveLiveLoad, solver: powerflow.NewSolver(v.model), wasSupplied: v.findSupplied(),
		supplied: make([]bool, len(v.model.Segments)), inTree: make([]bool, len(v.model.Switches)), best: outcome{weight: -1},
	}
	var frontier []grid.SwitchIndex
	for _, source := range v.model.Sources {
		e.supplied[source.Segment] = true
		frontier = append(frontier, v.model.Segments[source.Segment].Switches...)
	}
	e.enumerateForests(frontier)
	return e.best
}

func (e *enumerator) enumerateForests(frontier []grid.SwitchIndex) {
	if len(frontier) == 0 {
		e.scoreForest()
		return
	}
	v, index, rest := e.view, frontier[0], frontier[1:]
	sides := v.model.Switches[index].Segments
	isLive := v.closed[index] && e.wasSupplied[sides[0]]
	isMovable := !v.inoperable[index] && (e.moveLiveLoad || !isLive)
	for _, segment := range sides {
		if !e.supplied[segment] && (e.wasSupplied[segment] || !v.excluded[segment]) && (v.closed[index] || isMovable) {
			next := slices.Clone(rest)
			for _, other := range v.model.Segments[segment].Switches {
				if !e.supplied[v.model.Switches[other].Across(segment)] {
					next = append(next, other)
				}
			}
			e.supplied[segment], e.inTree[index] = true, true
			e.enumerateForests(next)
			e.supplied[segment], e.inTree[index] = false, false
		}
	}
	if !v.closed[index] || isMovable {
		e.enumerateForests(rest)
	}
}

func (e *enumerator) scoreForest() {
	v := e.view
	var o outcome
	for i, segment := range v.model.Segments {
		if e.wasSupplied[i] && !e.supplied[i] {
			return
		}
		if e.supplied[i] && !e.wasSupplied[i] {
			o.weight += segment.Weight
		}
	}
	if o.weight < e.best.weight {
		return
	}
	unchanged := v.clone()
	for i, sw := range v.model.Switches {
		e.state.closed[i] = e.inTree[i] || (v.closed[i] && !e.supplied[sw.Segments[0]] && !e.supplied[sw.Segments[1]])
		unchanged.closed[i] = v.closed[i] && e.state.closed[i]
		if e.state.closed[i] != v.closed[i] {
			o.operationCount++
			if v.inoperable[i] {
				return
			}
		}
	}
	for i, staysSupplied := range unchanged.findSupplied() {
		e.state.wasInterrupted[i] = e.wasSupplied[i] && !staysSupplied
		if e.state.wasInterrupted[i] {
			o.customers += v.model.Segments[i].Customers
			if v.excluded[i] {
				return
			}
		}
	}
	isBetter := o.weight > e.best.weight || o.customers < e.best.customers ||
		(o.customers == e.best.customers && o.operationCount < e.best.operationCount)
	if isBetter && e.state.checkLimits(e.solver) == nil {
		e.best = o
	}
}

// forEachLimitedCase visits random cases in which a limit keeps load dead unless live load moves.
func forEachLimitedCase(t *testing.T, count int, perturb bool, visit func(*testView, *plan.Planner)) {
	for i := uint64(0); count > 0; i++ {
		random := rand.New(rand.NewPCG(*caseSeed, i))
		model := generateNetwork(t, random, 3+random.IntN(3), 5)
		v, planner := generateOutage(random, model), plan.NewPlanner(model)
		if perturb {
			perturbOutage(random, v)
		}
		if planner.Plan(v, v.outage, plan.Options{PeakScale: 1}).Limited {
			count--
			visit(v, planner)
		}
	}
}

func TestPlanWithoutTransfersIsOptimal(t *testing.T) {
	for _, perturb := range []bool{false, true} {
		forEachLimitedCase(t, *caseCount, perturb, func(v *testView, planner *plan.Planner) {
			result := planner.Plan(v, v.outage, plan.Options{PeakScale: 1})
			_, actual := executeSteps(t, v, result.Steps)
			expected := findOptimum(v, false)
			if perturb { // The choice of where to break a dead loop is not optimized.
				actual.operationCount = expected.operationCount
			}
			if actual != expected || math.Abs(result.RestoredWeight-actual.weight) > 1e-6 {
				t.Errorf("plan %+v gives %+v, expected %+v", result, actual, expected)
			}
		})
	}
}

func TestPlanWithTransfersIsNearlyAlwaysOptimal(t *testing.T) {
	for _, perturb := range []bool{false, true} {
		var exactCount, fullyExactCount, truncatedCount int
		var restored, optimum, withoutTransfers float64
		forEachLimitedCase(t, *caseCount, perturb, func(v *testView, planner *plan.Planner) {
			result := planner.Plan(v, v.outage, plan.Options{PeakScale: 1, MoveLiveLoad: true})
			_, actual := executeSteps(t, v, result.Steps)
			expected := findOptimum(v, true)
			if actual.weight > expected.weight {
				t.Fatalf("plan gives %+v, above the optimum %+v", actual, expected)
			}
			restored, optimum = restored+actual.weight, optimum+expected.weight
			withoutTransfers += planner.Plan(v, v.outage, plan.Options{PeakScale: 1}).RestoredWeight
			if actual.weight == expected.weight {
				exactCount++
			}
			if actual == expected {
				fullyExactCount++
			}
			if result.Truncated {
				truncatedCount++
			}
		})
		t.Logf("perturbed %t: %d cases, optimal weight in %d, all three objectives in %d, truncated %d; %.3f%% of the optimal weight, %.3f%% without transfers",
			perturb, *caseCount, exactCount, fullyExactCount, truncatedCount, 100*restored/optimum, 100*withoutTransfers/optimum)
		if 100*exactCount < 98**caseCount || 100*fullyExactCount < 97**caseCount || restored < 0.995*optimum {
			t.Error("expected the optimal weight in 98% of the cases, all objectives in 97%, and 99.5% of the total weight")
		}
	}
}
