package generate

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func generateModel(t testing.TB, options NetworkOptions) *grid.Model {
	t.Helper()
	network, err := Network(options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatalf("%+v: %v", options, err)
	}
	return model
}

func generateStorm(t *testing.T, model *grid.Model, modify func(*StormOptions)) *scenario.Scenario {
	t.Helper()
	options := DefaultStormOptions()
	options.Duration = 2 * time.Minute
	modify(&options)
	storm, err := Storm(model, options)
	if err != nil {
		t.Fatal(err)
	}
	return storm
}

func selectFaults(storm *scenario.Scenario) []scenario.Event {
	return slices.DeleteFunc(slices.Clone(storm.Events), func(e scenario.Event) bool { return e.Type != scenario.Fault })
}

// findBrokenLimit returns a description of a limit that the normal state breaks, or "".
func findBrokenLimit(model *grid.Model) string {
	solver := powerflow.NewSolver(model)
	for index, source := range model.Sources {
		result, err := solver.Solve(grid.SourceIndex(index), powerflow.NormalState{Model: model, Scale: 1}, powerflow.Options{})
		if err != nil || result.MinVoltagePU < 0.95 || result.SourceKVA > source.RatingKVA {
			return fmt.Sprintf("source %s: error %v, or its voltage or rating", source.ID, err)
		}
		for _, load := range result.Feeders {
			if load.KVA > model.Feeders[load.Feeder].RatingKVA {
				return "feeder " + model.Feeders[load.Feeder].ID
			}
		}
		for _, node := range result.Nodes {
			if node.Line != grid.None && node.Amps > model.Lines[node.Line].RatingA {
				return "line " + model.Lines[node.Line].ID
			}
		}
	}
	return ""
}

func TestNetworkHasExactCountsAndKeepsItsLimits(t *testing.T) {
	for _, size := range [][2]int{{2, 6}, {2, 80}, {3, 17}, {5, 200}, {10, 80}, {100, 300}, {100, 800}, {100, 3999}, {1500, 12000}} {
		for seed := range uint64(1 + 200/size[0]) {
			options := NetworkOptions{FeederCount: size[0], SwitchCount: size[1], Seed: seed}
			model := generateModel(t, options)
			if len(model.Feeders) != size[0] || len(model.Switches) != size[1] {
				t.Fatalf("%+v: %d feeders and %d switches", options, len(model.Feeders), len(model.Switches))
			}
			for _, feeder := range model.Feeders {
				hasTie := slices.ContainsFunc(feeder.Switches, func(s grid.SwitchIndex) bool { return model.Switches[s].NormallyOpen })
				if count := len(feeder.Switches); count < 3 || count > 40 || !hasTie {
					t.Fatalf("%+v: feeder %s has %d switches, tie %v", options, feeder.ID, count, hasTie)
				}
			}
			for _, substation := range model.Substations {
				if len(substation.Switches) > 200 {
					t.Fatalf("%+v: substation %s has %d controllers", options, substation.ID, len(substation.Switches))
				}
			}
			if limit := findBrokenLimit(model); limit != "" {
				t.Fatalf("%+v: normal state breaks a limit of %s", options, limit)
			}
		}
	}
}

func TestSparseFamilyKeepsItsLimitsWithFewTies(t *testing.T) {
	for _, size := range [][2]int{{2, 6}, {2, 80}, {10, 160}, {750, 12000}} {
		for seed := range uint64(1 + 200/size[0]) {
			model := generateModel(t, NetworkOptions{FeederCount: size[0], SwitchCount: size[1], Seed: seed,
				Family: FamilySparse})
			if limit := findBrokenLimit(model); limit != "" || len(model.Switches) != size[1] {
				t.Fatalf("size %v, seed %d: %d switches, and the broken limit is %q", size, seed, len(model.Switches), limit)
			}
			tieCount := countSwitches(model, func(s grid.Switch) bool { return s.NormallyOpen })
			testCount := countSwitches(model, func(s grid.Switch) bool { return s.LineTest })
			if size[0] == 750 && (tieCount < 600 || tieCount > 750 || testCount < 6000 || testCount > 7000) {
				t.Errorf("%d ties and %d line tests, expected under one tie a feeder, and a test at about half of the switches", tieCount, testCount)
			}
		}
	}
}

func countSwitches(model *grid.Model, isCounted func(grid.Switch) bool) int {
	return len(model.Switches) - len(slices.DeleteFunc(slices.Clone(model.Switches), isCounted))
}

func TestEquipmentOptionsKeepTheShape(t *testing.T) {
	options := NetworkOptions{FeederCount: 40, SwitchCount: 320, Seed: 1}
	plain := generateModel(t, options)
	options.LineTests, options.SectionalizerMS, options.HasOneCollector = LineTestsProtective, 4000, true
	model := generateModel(t, options)
	expectedCount := countSwitches(model, func(s grid.Switch) bool {
		return s.LineTest == s.IsProtective() && (s.GetOpenTime(0)+s.GetCloseTime(0) == 8*time.Second) != s.IsProtective()
	})
	if expectedCount != 320 || len(model.Substations) != 1 || !reflect.DeepEqual(model.Lines, plain.Lines) {
		t.Errorf("%d of 320 switches have the expected equipment, in %d substations; expected 1, and unchanged lines", expectedCount, len(model.Substations))
	}
}

func TestImpossibleOptionsAreRefused(t *testing.T) {
	for _, options := range []NetworkOptions{{FeederCount: 1, SwitchCount: 8}, {FeederCount: 10, SwitchCount: 29}, {FeederCount: 10, SwitchCount: 401}} {
		if _, err := Network(options); err == nil {
			t.Errorf("%+v is accepted", options)
		}
	}
	if _, err := Storm(generateModel(t, NetworkOptions{FeederCount: 2, SwitchCount: 16}), DefaultStormOptions()); err == nil {
		t.Error("400 faults on 2 feeders are accepted")
	}
}

func TestSeedDeterminesOutput(t *testing.T) {
	generateFiles := func(seed uint64) []byte {
		model := generateModel(t, NetworkOptions{FeederCount: 100, SwitchCount: 800, Seed: seed})
		storm := generateStorm(t, model, func(o *StormOptions) { o.Seed, o.BurstFaultCount, o.DeviceFailureRate = seed, 20, 0.1 })
		return append(model.Network().Marshal(), storm.Marshal()...)
	}
	if first := generateFiles(1); !bytes.Equal(first, generateFiles(1)) || bytes.Equal(first, generateFiles(2)) {
		t.Error("output is not a function of the seed")
	}
}

func TestStormKeepsMajorityAndQuietTail(t *testing.T) {
	model := generateModel(t, NetworkOptions{FeederCount: 100, SwitchCount: 800, Seed: 1})
	for seed := range uint64(20) {
		storm := generateStorm(t, model, func(o *StormOptions) {
			o.Seed, o.FaultCount, o.ReplicaFailureCount, o.KillLeaderAtPeak = seed, 60, 10, true
		})
		recoveredS, failureCount := 0.0, 0
		for _, e := range storm.Events {
			if e.AtS > 120 || e.AtS+e.ForS > 125.001 {
				t.Fatalf("seed %d: event %+v reaches into the tail", seed, e)
			}
			if len(e.Replicas) > 0 {
				if e.AtS < recoveredS || e.ForS == 0 {
					t.Fatalf("seed %d: replica failure %+v overlaps another", seed, e)
				}
				recoveredS, failureCount = e.AtS+e.ForS+10, failureCount+1
			}
		}
		if faults := selectFaults(storm); len(faults) != 60 || failureCount < 2 || storm.DurationS != 150 {
			t.Fatalf("seed %d: %d faults and %d replica failures in %g s", seed, len(faults), failureCount, storm.DurationS)
		}
	}
}

func TestStormOptionsOnReferenceUtility(t *testing.T) {
	model := generateModel(t, NetworkOptions{FeederCount: 1500, SwitchCount: 12000, Seed: 1})
	disableFailures := func(o *StormOptions) { o.RadioOutageRate, o.RepairShare, o.ReplicaFailureCount = 0, 0, 0 }
	faults := selectFaults(generateStorm(t, model, func(*StormOptions) {}))
	if !reflect.DeepEqual(faults, generateStorm(t, model, disableFailures).Events) {
		t.Error("disabling the failures does not leave exactly the same faults")
	}

	solver := powerflow.NewSolver(model)
	for _, e := range selectFaults(generateStorm(t, model, func(o *StormOptions) { o.MinPassage = 20 })) {
		bus := model.BusByID[e.Bus]
		source := model.Feeders[model.Segments[model.Buses[bus].Segment].Feeder].Source
		result, err := solver.Solve(source, powerflow.NormalState{Model: model}, powerflow.Options{})
		if err != nil {
			t.Fatal(err)
		}
		switchCount := 0
		for node := result.FindNode(bus); node.Parent != grid.None; node = &result.Nodes[node.Parent] {
			if node.Switch != grid.None {
				switchCount++
			}
		}
		if switchCount < 20 {
			t.Fatalf("fault at %s is behind %d switches, expected at least 20", e.Bus, switchCount)
		}
	}

	burst := generateStorm(t, model, func(o *StormOptions) {
		disableFailures(o)
		o.FaultCount, o.BurstFaultCount, o.KillLeaderAtPeak = 0, 50, true
	})
	substations := map[grid.SubstationIndex]bool{}
	for _, e := range selectFaults(burst) {
		substations[model.Switches[model.Feeders[model.Segments[model.GetSegmentOfBus(e.Bus)].Feeder].Breaker].Substation] = true
	}
	if spanS := math.Abs(burst.Events[50].AtS - burst.Events[0].AtS); spanS >= 1 || len(substations) > 3 {
		t.Errorf("burst and leader kill span %g s and %d substations", spanS, len(substations))
	}
}

func BenchmarkSolveSource(b *testing.B) {
	model := generateModel(b, NetworkOptions{FeederCount: 1500, SwitchCount: 12000, Seed: 1})
	solver, state := powerflow.NewSolver(model), powerflow.State(powerflow.NormalState{Model: model, Scale: 1})
	busCount := 0
	for index := 0; b.Loop(); index++ {
		result, err := solver.Solve(grid.SourceIndex(index%len(model.Sources)), state, powerflow.Options{})
		if err != nil {
			b.Fatal(err)
		}
		busCount += len(result.Nodes)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(busCount), "ns/bus")
}
