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

func TestImpossibleOptionsAreRefused(t *testing.T) {
	for _, options := range []NetworkOptions{{1, 8, 0}, {10, 29, 0}, {10, 401, 0}} {
		if _, err := Network(options); err == nil {
			t.Errorf("%+v is accepted", options)
		}
	}
	if _, err := Storm(generateModel(t, NetworkOptions{2, 16, 0}), DefaultStormOptions()); err == nil {
		t.Error("400 faults on 2 feeders are accepted")
	}
}

func TestSeedDeterminesOutput(t *testing.T) {
	generateFiles := func(seed uint64) []byte {
		model := generateModel(t, NetworkOptions{100, 800, seed})
		storm := generateStorm(t, model, func(o *StormOptions) { o.Seed, o.BurstFaultCount, o.DeviceFailureRate = seed, 20, 0.1 })
		return append(model.Network().Marshal(), storm.Marshal()...)
	}
	if first := generateFiles(1); !bytes.Equal(first, generateFiles(1)) || bytes.Equal(first, generateFiles(2)) {
		t.Error("output is not a function of the seed")
	}
}

func TestStormKeepsMajorityAndQuietTail(t *testing.T) {
	model := generateModel(t, NetworkOptions{100, 800, 1})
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
	model := generateModel(t, NetworkOptions{1500, 12000, 1})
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
	model := generateModel(b, NetworkOptions{1500, 12000, 1})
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
