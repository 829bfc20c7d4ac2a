package plan_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

// feederSpec describes a chain of one-bus segments named name1, name2 and so on.
// The switch that supplies a segment has the segment's name.
type feederSpec struct {
	name      string
	ratingKVA float64
	loadsKW   []float64
}

// buildChains returns a network of lossless feeders. A tie "a1-b2" joins those two segments.
func buildChains(feeders []feederSpec, ties ...string) *grid.Network {
	n := &grid.Network{Sources: []grid.SourceRecord{{ID: "t", Bus: "sub", KV: 12.47}}, Buses: []grid.BusRecord{{ID: "sub"}}}
	for _, feeder := range feeders {
		n.Feeders = append(n.Feeders, grid.FeederRecord{ID: feeder.name, Breaker: feeder.name + "1", RatingKVA: feeder.ratingKVA})
		from, kind := "sub", "breaker"
		for i, kw := range feeder.loadsKW {
			id := fmt.Sprint(feeder.name, i+1)
			n.Buses = append(n.Buses, grid.BusRecord{ID: id, KW: kw, Customers: int(kw)})
			n.Switches = append(n.Switches, grid.SwitchRecord{ID: id, Kind: kind, From: from, To: id})
			from, kind = id, "sectionalizer"
		}
	}
	for _, tie := range ties {
		from, to, _ := strings.Cut(tie, "-")
		n.Switches = append(n.Switches, grid.SwitchRecord{ID: tie, From: from, To: to, NormallyOpen: true})
	}
	return n
}

func formatSteps(model *grid.Model, steps []plan.Step) string {
	var words []string
	for _, step := range steps {
		verb := "open"
		switch {
		case step.Dead:
			verb = "dead"
		case step.Close:
			verb = "close"
		case step.UnderLoad:
			verb = "drop"
		}
		words = append(words, verb+" "+model.Switches[step.Switch].ID)
	}
	return strings.Join(words, ", ")
}

func TestPlanScenarios(t *testing.T) {
	tightBackup := []feederSpec{{"a", 0, []float64{100, 900}}, {"b", 2000, []float64{500, 500, 400}}, {"c", 2000, []float64{100}}}
	for _, test := range []struct {
		name                         string
		feeders                      []feederSpec
		ties, faults, inoperable     []string
		highPriority, protected      string
		expectedSteps, expectedCause string
	}{
		{
			name: "recloses upstream in preference to a tie", feeders: []feederSpec{{"a", 0, []float64{100, 100}}, {"b", 0, []float64{10}}},
			ties: []string{"a1-b1"}, faults: []string{"a2"}, expectedSteps: "open a2, close a1",
		},
		{
			name: "restores a segment with no load", feeders: []feederSpec{{"a", 0, []float64{100, 0}}, {"b", 0, []float64{10}}},
			ties: []string{"a2-b1"}, faults: []string{"a1"}, expectedSteps: "open a2, close a2-b1",
		},
		{
			name:    "selects the backup with the most margin",
			feeders: []feederSpec{{"a", 0, []float64{100, 100}}, {"b", 9000, []float64{8000}}, {"c", 1000, []float64{100}}},
			ties:    []string{"a2-b1", "a2-c1"}, faults: []string{"a1"}, expectedSteps: "open a2, close a2-c1",
		},
		{
			name:    "splits over two ties",
			feeders: []feederSpec{{"a", 0, []float64{100, 600, 600}}, {"b", 1000, []float64{100}}, {"c", 1000, []float64{100}}},
			ties:    []string{"a2-b1", "a3-c1"}, faults: []string{"a1"}, expectedSteps: "open a2, open a3, close a2-b1, close a3-c1",
		},
		{
			name:    "gives shared headroom to the higher priority",
			feeders: []feederSpec{{"a", 0, []float64{1, 4000}}, {"b", 6000, []float64{1000}}, {"c", 0, []float64{1, 4000}}},
			ties:    []string{"a2-b1", "c2-b1"}, faults: []string{"a1", "c1"}, highPriority: "c2",
			expectedSteps: "open c2, close c2-b1", expectedCause: "limit [a2-b1: feeder b would carry 9000 kVA, above its limit of 6000 kVA]",
		},
		{
			name: "moves the fewest live customers", feeders: tightBackup, ties: []string{"a2-b1", "b3-c1"}, faults: []string{"a1"},
			expectedSteps: "open a2, drop b3, close b3-c1, close a2-b1",
		},
		{
			name: "never interrupts a protected segment", feeders: tightBackup, ties: []string{"a2-b1", "b3-c1"}, faults: []string{"a1"},
			protected: "b3", expectedCause: "limit [a2-b1: feeder b would carry 2300 kVA, above its limit of 2000 kVA]",
		},
		{
			name: "isolates further out past an inoperable switch", feeders: []feederSpec{{"a", 0, []float64{1, 1, 1}}, {"b", 0, []float64{1}}},
			ties: []string{"a3-b1"}, faults: []string{"a1"}, inoperable: []string{"a2"},
			expectedSteps: "open a3, close a3-b1", expectedCause: "inseparable []",
		},
		{
			name: "names an inoperable tie", feeders: []feederSpec{{"a", 0, []float64{1, 1}}, {"b", 0, []float64{1}}},
			ties: []string{"a2-b1"}, faults: []string{"a1"}, inoperable: []string{"a2-b1"}, expectedCause: "no_path [a2-b1: it cannot be closed]",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := buildChains(test.feeders, test.ties...)
			if i := slices.IndexFunc(network.Buses, func(b grid.BusRecord) bool { return b.ID == test.highPriority }); i >= 0 {
				network.Buses[i].Priority = new(2.0)
			}
			model := buildModel(t, network)
			v := newTestView(model)
			for _, id := range test.faults {
				v.excluded[model.GetSegmentOfBus(id)], v.closed[model.SwitchByID[id[:1]+"1"]] = true, false
			}
			for _, id := range test.inoperable {
				v.inoperable[model.SwitchByID[id]] = true
			}
			if bus, exists := model.BusByID[test.protected]; exists {
				v.excluded[model.Buses[bus].Segment] = true
			}
			v.collectOutage()
			result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, MoveLiveLoad: true, Explain: true})
			executeSteps(t, v, result.Steps)
			cause := ""
			for _, reason := range result.Unrestored {
				if reason.Cause != plan.CauseExcluded {
					cause += fmt.Sprint(reason.Cause, " ", reason.RejectedTies)
				}
			}
			if steps := formatSteps(model, result.Steps); steps != test.expectedSteps || cause != test.expectedCause {
				t.Errorf("steps %q and cause %q, expected %q and %q", steps, cause, test.expectedSteps, test.expectedCause)
			}
			if result.Limited != strings.HasPrefix(cause, plan.CauseLimit) {
				t.Errorf("Limited is %t with cause %q", result.Limited, cause)
			}
		})
	}
}

func TestPlanEnergizesOnlyTheOutage(t *testing.T) {
	model := buildModel(t, buildChains([]feederSpec{{"a", 0, []float64{1, 1, 1}}}))
	v := newTestView(model)
	v.closed[0] = false
	v.collectOutage()
	outage := []grid.SegmentIndex{v.outage[0], v.outage[0], v.outage[2], model.Sources[0].Segment}
	result := plan.NewPlanner(model).Plan(v, outage, plan.Options{PeakScale: 1})
	if steps := formatSteps(model, result.Steps); steps != "open a2, close a1" || result.RestoredKW != 1 || result.UnrestoredKW != 1 {
		t.Errorf("steps %q and result %+v, expected only a1 to be restored", steps, result)
	}
}

func TestPlanDependsOnlyOnItsArguments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	model := generateNetwork(t, random, 8, 12)
	reused := plan.NewPlanner(model)
	for range 100 {
		v := generateOutage(random, model)
		perturbOutage(random, v)
		options := plan.Options{PeakScale: 1, MoveLiveLoad: true, Explain: true, WorkLimit: 20_000}
		expected := plan.NewPlanner(model).Plan(v, v.outage, options)
		random.Shuffle(len(v.outage), reflect.Swapper(v.outage))
		if actual := reused.Plan(v, v.outage, options); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("a reused planner gives %+v, a new one %+v", actual, expected)
		}
	}
}

func TestReplanningFinishesThePlan(t *testing.T) {
	forEachLimitedCase(t, 300, false, func(v *testView, planner *plan.Planner) {
		options := plan.Options{PeakScale: 1, MoveLiveLoad: true}
		first := planner.Plan(v, v.outage, options)
		for i := range len(first.Steps) + 1 {
			if first.Truncated || (i > 0 && first.Steps[i-1].UnderLoad) {
				continue
			}
			state, done := executeSteps(t, v, first.Steps[:i])
			state.collectOutage()
			rest := planner.Plan(state, state.outage, options)
			// A second plan may do better, since it can move a switch again.
			total := done.weight + rest.RestoredWeight
			if total < first.RestoredWeight || (total == first.RestoredWeight && i+len(rest.Steps) > len(first.Steps)) {
				t.Errorf("after %d steps of %+v the plan is %+v", i, first, rest)
			}
		}
	})
}

func TestTruncatedPlanIsSafeAndMaximal(t *testing.T) {
	truncatedCount := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 3))
		model := generateNetwork(t, random, 8, 12)
		v := generateOutage(random, model)
		if seed%2 == 0 {
			perturbOutage(random, v)
			clear(v.inoperable)
		}
		result := plan.NewPlanner(model).Plan(v, v.outage, plan.Options{PeakScale: 1, MoveLiveLoad: true, WorkLimit: 1 << (seed % 16)})
		if result.Truncated {
			truncatedCount++
		}
		final, _ := executeSteps(t, v, result.Steps)
		supplied, solver := final.findSupplied(), powerflow.NewSolver(model)
		for i, segment := range model.Segments {
			for _, entry := range segment.Switches {
				if supplied[i] || v.excluded[i] || !supplied[model.Switches[entry].Across(grid.SegmentIndex(i))] {
					continue
				}
				extended := final.clone()
				for _, index := range segment.Switches {
					extended.closed[index] = index == entry
				}
				if extended.checkLimits(solver) == nil {
					t.Errorf("seed %d: segment %d is left dead, but fits through switch %d", seed, i, entry)
				}
			}
		}
	}
	if truncatedCount < 100 {
		t.Errorf("%d plans were truncated, expected at least 100", truncatedCount)
	}
}
