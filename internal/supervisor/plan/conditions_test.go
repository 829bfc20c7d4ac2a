package plan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

func newConditions() *plan.Conditions {
	return &plan.Conditions{OpenTime: 100 * time.Millisecond, CloseTime: 400 * time.Millisecond, RoundTrip: 140 * time.Millisecond, SupplyDelay: 20 * time.Millisecond}
}

func TestConditionsSelectCloses(t *testing.T) {
	for _, test := range []struct {
		name, ties, open, untested, slow, failed, needsTest, deadClosed, lastSupply string
		prior                                                                       float64
		closesDead, eliminates                                                      bool
		expected                                                                    string
	}{
		{name: "a low risk gets no cut", ties: "a6-b1", prior: 0.005, expected: "close a1"},
		{name: "a failed set is tested from both ends", ties: "a6-b1", failed: "a5 a6", open: "a5", expected: "open a6, close a1, close a5, close a6-b1"},
		{name: "a failed pair is cut and closed in series", failed: "a1 a2", open: "a3", expected: "open a2, close a1, close a2, close a3"},
		{name: "a chain of open switches is closed dead", open: "a2 a3 a4 a5 a6", closesDead: true, expected: "dead a3, dead a4, dead a5, dead a6, close a1, close a2"},
		{name: "a slow switch is avoided", ties: "a6-b1", slow: "a1", expected: "close a6-b1"},
		{name: "a switch that can test is preferred", ties: "a6-b1", untested: "a1", prior: 0.005, expected: "close a6-b1"},
		{name: "a required test is made by a cut", untested: "a1 a2 a4 a5 a6", needsTest: "a5", expected: "open a3, close a1, close a3"},
		{name: "a segment with no possible test stays dead", untested: "a1 a2 a3", needsTest: "a3", expected: "open a3, close a1"},
		{name: "a last supply is not shared", untested: "a1 a2 a3 a4 a5 a6", lastSupply: "a3", expected: "open a3, open a4, close a1, close a3, close a4"},
		{name: "a tested last supply is shared", lastSupply: "a3", expected: "close a1"},
		{name: "a bypassed test is made up for", untested: "a1 a2", deadClosed: "a3", expected: "open a3, close a1, close a3"},
		{name: "a dead close extends a test", open: "a6", untested: "a2 a3 a4 a5 a6", prior: 0.03, closesDead: true, eliminates: true, expected: "dead a6, close a1"},
		{name: "the last suspect is not energized untested", untested: "a2 a3 a4 a5 a6", failed: "a5 a6", eliminates: true, expected: "open a6, close a1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := buildChains([]feederSpec{{"a", 0, slices.Repeat([]float64{100}, 6)}, {"b", 0, []float64{100}}}, strings.Fields(test.ties)...)
			isListed := func(list, id string) bool { return slices.Contains(strings.Fields(list), id) }
			for i, sw := range network.Switches {
				if network.Switches[i].LineTest = new(!isListed(test.untested, sw.ID)); isListed(test.slow, sw.ID) {
					network.Switches[i].CloseMS = new(4000.0)
				}
			}
			model := buildModel(t, network)
			v, c := newTestView(model), newConditions()
			for id := range strings.FieldsSeq("a1 " + test.open) {
				v.closed[model.SwitchByID[id]] = false
			}
			v.collectOutage()
			c.FailedTests, c.EliminatesSuspects = make([]plan.FailedTest, 1), test.eliminates
			for id := range strings.FieldsSeq(test.failed) {
				c.FailedTests[0].Certain = append(c.FailedTests[0].Certain, model.GetSegmentOfBus(id))
			}
			c.FailedTests[0].Possible = c.FailedTests[0].Certain
			c.GetFaultProbability = func(grid.SegmentIndex) float64 { return test.prior }
			c.NeedsLineTest = func(segment grid.SegmentIndex) bool { return isListed(test.needsTest, model.SegmentID(segment)) }
			c.HasOneSupplyLeft = func(segment grid.SegmentIndex) bool { return isListed(test.lastSupply, model.SegmentID(segment)) }
			c.CanCloseDead = func(grid.SwitchIndex) bool { return test.closesDead }
			c.IsDeadClosed = func(index grid.SwitchIndex) bool { return isListed(test.deadClosed, model.Switches[index].ID) }
			result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, Conditions: c})
			if actual := formatSteps(model, result.Steps); actual != test.expected {
				t.Errorf("steps are %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestIndependentTransfersAreParallel(t *testing.T) {
	const outageCount = 7
	var feeders []feederSpec
	var ties []string
	for i := range outageCount {
		name := string(rune('a' + i))
		feeders = append(feeders, feederSpec{name + "x", 0, []float64{100, 900}}, feederSpec{name + "y", 2000, []float64{500, 500, 400}}, feederSpec{name + "z", 2000, []float64{100}})
		ties = append(ties, name+"x2-"+name+"y1", name+"y3-"+name+"z1")
	}
	network := buildChains(feeders, ties...)
	network.Sources[0].RatingKVA = 30000
	model := buildModel(t, network)
	v := newTestView(model)
	for i := range outageCount {
		v.closed[model.Feeders[3*i].Breaker], v.excluded[model.Feeders[3*i].Segments[0]] = false, true
	}
	v.collectOutage()
	result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, MoveLiveLoad: true, WorkLimit: 20_000})
	// The longest chain is an open under load, its close, and the pickup.
	depths := make([]int, len(result.Steps))
	for i, prerequisites := range result.Prerequisites {
		for _, earlier := range prerequisites {
			depths[i] = max(depths[i], depths[earlier]+1)
		}
	}
	if result.RestoredKW != 900*outageCount || slices.Max(depths) != 2 {
		t.Errorf("restored %g kW with step depths %v, expected %d kW and a depth of 2", result.RestoredKW, depths, 900*outageCount)
	}
}

// generateConditions returns a random outage on a network with mixed switchgear, and conditions that forbid no close.
func generateConditions(t *testing.T, random *rand.Rand) (*testView, *plan.Conditions) {
	network := generateNetwork(t, random, 3+random.IntN(8), 9).Network()
	for i := range network.Switches {
		if network.Switches[i].LineTest = new(random.IntN(3) > 0); random.IntN(4) == 0 {
			network.Switches[i].OpenMS, network.Switches[i].CloseMS = new(3000*random.Float64()), new(3000*random.Float64())
		}
	}
	v, c := generateOutage(random, buildModel(t, network)), newConditions()
	if random.IntN(2) == 0 {
		perturbOutage(random, v)
	}
	prior := math.Pow(10, -0.5-3*random.Float64())
	c.GetFaultProbability = func(grid.SegmentIndex) float64 { return prior }
	c.CanCloseDead = func(index grid.SwitchIndex) bool { return index%5 > 0 }
	return v, c
}

func restrictConditions(random *rand.Rand, v *testView, c *plan.Conditions) {
	for range random.IntN(3) {
		first := random.IntN(len(v.outage))
		reached := v.outage[first:min(len(v.outage), first+1+random.IntN(4))]
		c.FailedTests = append(c.FailedTests, plan.FailedTest{Certain: reached, Possible: reached[random.IntN(2):]})
	}
	c.EliminatesSuspects = random.IntN(2) == 0
	c.NeedsLineTest = func(segment grid.SegmentIndex) bool { return segment%7 == 0 }
	c.IsDeadClosed = func(index grid.SwitchIndex) bool {
		return index%11 == 0 && v.closed[index] && slices.Contains(v.outage, v.model.Switches[index].Segments[grid.From])
	}
}

// executeInRandomOrder applies the steps in an order that respects only their prerequisites, and returns the first unsafe event.
func executeInRandomOrder(random *rand.Rand, v *testView, c *plan.Conditions, result plan.Result) error {
	state, solver, initial := v.clone(), powerflow.NewSolver(v.model), v.findSupplied()
	isDone, isDeadClosed := make([]bool, len(result.Steps)), map[grid.SwitchIndex]bool{}
	for index := range grid.SwitchIndex(len(v.model.Switches)) {
		isDeadClosed[index] = c.IsDeadClosed != nil && c.IsDeadClosed(index)
	}
	wasEnergized := slices.Clone(initial)
	for pending := random.Perm(len(result.Steps)); len(pending) > 0; {
		next := slices.IndexFunc(pending, func(i int) bool {
			return !slices.ContainsFunc(result.Prerequisites[i], func(earlier int) bool { return !isDone[earlier] })
		})
		step, before := result.Steps[pending[next]], state.findSupplied()
		isDone[pending[next]] = true
		pending = slices.Delete(pending, next, next+1)
		if err := checkStart(state, before, step); err != nil {
			return err
		}
		state.closed[step.Switch], isDeadClosed[step.Switch] = step.Close, step.Dead
		var energized []grid.SegmentIndex
		for segment, isSupplied := range state.findSupplied() {
			state.wasInterrupted[segment] = state.wasInterrupted[segment] || initial[segment] && !isSupplied
			if isSupplied && !wasEnergized[segment] {
				wasEnergized[segment], energized = true, append(energized, grid.SegmentIndex(segment))
			}
		}
		if err := checkEnergized(state, c, isDeadClosed, step.Switch, energized); err != nil {
			return err
		}
		if err := state.checkLimits(solver); err != nil {
			return fmt.Errorf("after %+v: %w", step, err)
		}
	}
	return nil
}

// checkStart checks the interlocks of a step, and that a dead close joins no excluded segment and makes no loop.
func checkStart(state *testView, supplied []bool, step plan.Step) error {
	sides := state.model.Switches[step.Switch].Segments
	from, to := supplied[sides[grid.From]], supplied[sides[grid.To]]
	if state.closed[step.Switch] == step.Close || state.inoperable[step.Switch] || (from != to) != (step.Close && !step.Dead) || (from && to) != step.UnderLoad {
		return fmt.Errorf("%+v cannot start; its sides have supply %t and %t", step, from, to)
	}
	for side := 0; side < 2 && step.Dead; side++ {
		joined := []grid.SegmentIndex{sides[side]}
		for i := 0; i < len(joined); i++ {
			if state.excluded[joined[i]] || joined[i] == sides[1-side] {
				return fmt.Errorf("%+v joins segment %d", step, joined[i])
			}
			for _, index := range state.model.Segments[joined[i]].Switches {
				if across := state.model.Switches[index].Across(joined[i]); state.closed[index] && !slices.Contains(joined, across) {
					joined = append(joined, across)
				}
			}
		}
	}
	return nil
}

func checkEnergized(state *testView, c *plan.Conditions, isDeadClosed map[grid.SwitchIndex]bool, entry grid.SwitchIndex, energized []grid.SegmentIndex) error {
	isEnergized := func(set []grid.SegmentIndex) bool {
		return len(set) > 0 && !slices.ContainsFunc(set, func(segment grid.SegmentIndex) bool { return !slices.Contains(energized, segment) })
	}
	for _, test := range c.FailedTests {
		if isEnergized(test.Certain) || isEnergized(test.Possible) && !state.model.Switches[entry].LineTest {
			return fmt.Errorf("switch %d repeats the test of %v", entry, test.Certain)
		}
	}
	for _, segment := range energized {
		needsTest := c.NeedsLineTest != nil && c.NeedsLineTest(segment) || slices.ContainsFunc(state.model.Segments[segment].Switches, func(index grid.SwitchIndex) bool {
			return isDeadClosed[index] && state.model.Switches[index].LineTest
		})
		if state.excluded[segment] || needsTest && !state.model.Switches[entry].LineTest {
			return fmt.Errorf("switch %d may not energize segment %d", entry, segment)
		}
	}
	return nil
}

func TestEveryOrderOfPrerequisitesIsSafe(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(*caseCount) {
		random := rand.New(rand.NewPCG(*caseSeed, seed))
		v, c := generateConditions(t, random)
		planner, options := plan.NewPlanner(v.model), plan.Options{PeakScale: 1, MoveLiveLoad: true, WorkLimit: 40_000, Explain: true}
		plain := planner.Plan(v, v.outage, options)
		isRestricted := seed%2 == 0
		if options.Conditions = c; isRestricted {
			restrictConditions(random, v, c)
		}
		result := planner.Plan(v, v.outage, options)
		if !isRestricted && result.RestoredWeight != plain.RestoredWeight {
			t.Errorf("seed %d: weight is %g, expected %g as without conditions", seed, result.RestoredWeight, plain.RestoredWeight)
		}
		for range 4 {
			if err := executeInRandomOrder(random, v, c, result); err != nil {
				t.Fatalf("seed %d: %v, in %+v", seed, err, result)
			}
		}
		for _, word := range strings.Fields(formatSteps(v.model, result.Steps)) {
			counts[word]++
		}
		counts["added"] += max(0, len(result.Steps)-len(plain.Steps))
	}
	if minCount := *caseCount / 100; min(counts["dead"], counts["drop"], counts["added"]) < minCount {
		t.Errorf("%d dead closes, %d transfers and %d added steps, expected at least %d of each", counts["dead"], counts["drop"], counts["added"], minCount)
	}
}

func TestPlannersOfOneModelRunConcurrently(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	v, c := generateConditions(t, random)
	restrictConditions(random, v, c)
	options := plan.Options{PeakScale: 1, MoveLiveLoad: true, Conditions: c}
	expected := plan.NewPlanner(v.model).Plan(v, v.outage, options)
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			planner := plan.NewPlanner(v.model)
			for range 5 {
				if actual := planner.Plan(v, v.outage, options); !reflect.DeepEqual(actual, expected) {
					t.Errorf("plan is %+v, expected %+v", actual, expected)
				}
			}
		})
	}
	workers.Wait()
}

func TestSmallerBackupWithLineTestIsUsed(t *testing.T) {
	network := buildChains([]feederSpec{{"a", 0, []float64{100, 100}}, {"b", 250, []float64{100}}}, "a1-b1")
	network.Switches[0].LineTest = new(false)
	model := buildModel(t, network)
	v, c := newTestView(model), newConditions()
	v.closed[0], c.NeedsLineTest = false, func(grid.SegmentIndex) bool { return true }
	v.collectOutage()
	result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, Conditions: c})
	if actual := formatSteps(model, result.Steps); actual != "open a2, close a1-b1" {
		t.Errorf("steps are %q, expected a pickup of a1 alone through the tie", actual)
	}
}

func TestTransferUsesOnlyPermittedClose(t *testing.T) {
	feeders := []feederSpec{{"a", 0, []float64{100, 900}}, {"b", 2000, []float64{500, 500, 400}}, {"c", 2000, []float64{100}}}
	model := buildModel(t, buildChains(feeders, "a2-b1", "b3-c1", "b2-c1"))
	v := newTestView(model)
	v.closed[0], v.excluded[model.GetSegmentOfBus("a1")] = false, true
	v.collectOutage()
	canResupply := func(index grid.SwitchIndex, _ grid.SegmentIndex) bool { return index != model.SwitchByID["b3-c1"] }
	result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, MoveLiveLoad: true, CanResupply: canResupply})
	if actual := formatSteps(model, result.Steps); actual != "open a2, drop b2, close b2-c1, close a2-b1" {
		t.Errorf("steps are %q, expected a transfer through b2-c1", actual)
	}
}
