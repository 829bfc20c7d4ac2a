// Package bench defines the benchmark's workloads, and pools and explains the
// restoration times of finished runs. docs/benchmark.md describes each figure.
package bench

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

const referenceFeederCount = 1500

// Workload is a kind of utility and storm. Each seed gives a new instance.
type Workload struct {
	Name, Description string
	// Generate sets the seeds of Network and Storm, and the default switch count.
	Network generate.NetworkOptions
	Storm   generate.StormOptions
	// ChangeScenario, if set, modifies each generated storm.
	ChangeScenario func(*scenario.Scenario)
	// CutsBackhaul has the substation with the most faults lose its uplink for good.
	CutsBackhaul bool
	// ConsoleCount applies only to runs on real processes.
	ConsoleCount int
	// Targets holds upper limits on the pooled figures, by the name of a metric.
	Targets map[string]float64
}

// defineWorkload returns the peak storm on the reference utility, as changed by adjust.
func defineWorkload(name, description string, targets map[string]float64, adjust func(*Workload)) Workload {
	w := Workload{Name: name, Description: description, Storm: generate.DefaultStormOptions(), Targets: targets}
	w.Network.FeederCount, w.Storm.Duration, w.Storm.ReplicaFailureCount = referenceFeederCount, 2*time.Minute, 0
	adjust(&w)
	return w
}

// defineLeaderKill is defineWorkload with the leader killed in the busiest second.
func defineLeaderKill(name, description string, targets map[string]float64, adjust func(*Workload)) Workload {
	w := defineWorkload(name, description, targets, adjust)
	w.Storm.KillLeaderAtPeak = true
	return w
}

func limitP99(seconds float64) map[string]float64 {
	return map[string]float64{metricRestoreP99: seconds}
}

// ListWorkloads returns the named workloads.
func ListWorkloads() []Workload {
	return slices.Concat(listStormWorkloads(), listRadioWorkloads(), listNetworkWorkloads(), listScaleWorkloads(),
		listReplicaWorkloads(), listSiteWorkloads(), listWeatherWorkloads())
}

// FindWorkload returns the workload with that name.
func FindWorkload(name string) (*Workload, error) {
	for _, workload := range ListWorkloads() {
		if workload.Name == name {
			return &workload, nil
		}
	}
	return nil, fmt.Errorf("unknown workload %.80q; `fenmark bench` lists them", name)
}

func listStormWorkloads() []Workload {
	return []Workload{
		defineWorkload("peak", "12,000 controllers, 400 faults in 2 min, no replica failure",
			map[string]float64{metricRestoreP50: 0.85, metricRestoreP99: 1.5, metricIsolateP99: 0.6}, func(*Workload) {}),
		defineLeaderKill("leader-kill", "peak, with the leader killed in the busiest second",
			map[string]float64{metricRestoreP50: 0.8, metricRestoreP99: 2, metricRestoreP999: 3, metricOperations: 6, metricFirstClose: 0.6}, func(*Workload) {}),
		defineLeaderKill("min-passage", "leader-kill, with every fault behind 20 closed switches",
			limitP99(2.5), func(w *Workload) { w.Storm.MinPassage = 20 }),
		defineLeaderKill("burst", "leader-kill, with 50 more faults in one second under 3 substations",
			limitP99(2.5), func(w *Workload) { w.Storm.BurstFaultCount = 50 }),
		defineWorkload("ice-storm", "12,000 controllers, 400 faults and 10 replica failures in 90 min",
			nil, func(w *Workload) { w.Storm = generate.DefaultStormOptions() }),
		defineWorkload("queries", "peak, with 2,000 one-feeder queries a second and 50 consoles",
			map[string]float64{metricQueryP99: 20, metricUnknown: 0.1}, func(w *Workload) { w.Storm.QueriesPerS, w.ConsoleCount = 2000, 50 }),
		defineWorkload("steady", "12,000 controllers, no fault, 30 min",
			map[string]float64{metricLeaderCores: 0.5, metricLeaderMemory: 300, metricElections: 0}, func(w *Workload) {
				w.Storm.FaultCount, w.Storm.Duration = 0, 30*time.Minute
			}),
	}
}

// slowTail lets a restoration take the 60 s that promise 6 allows in a storm.
const slowTail = 70 * time.Second

func listRadioWorkloads() []Workload {
	return []Workload{
		defineWorkload("slow-mesh", "peak, on an uplink with a median of 400 ms, a p99 of 2 s and 10% loss",
			limitP99(5), func(w *Workload) { w.Storm.SlowMesh = true }),
		defineLeaderKill("fibre", "leader-kill, on lossless links of 5 ms, with switches that take 60 ms",
			limitP99(0.35), func(w *Workload) { w.ChangeScenario = useFibre }),
		defineLeaderKill("collector-64", "leader-kill, with collectors of 64 kbit/s",
			limitP99(3), func(w *Workload) { w.Storm.CollectorKbitS = 64 }),
		defineLeaderKill("collector-19", "leader-kill, with collectors of 19.2 kbit/s",
			limitP99(8), func(w *Workload) { w.Storm.CollectorKbitS, w.Storm.Tail = 19.2, slowTail }),
		defineLeaderKill("crowded-collector", "1,000 controllers under one collector, 33 faults in 2 min, leader killed",
			map[string]float64{metricUnknown: 5}, func(w *Workload) {
				w.Network.FeederCount, w.Network.HasOneCollector, w.Storm.FaultCount = 125, true, 33
			}),
	}
}

func useFibre(s *scenario.Scenario) {
	delay := scenario.Delay{Median: 5, P99: 10}
	s.Radio = scenario.Radio{UplinkMS: delay, PeerMS: delay, CollectorKbitS: 10_000}
	s.Switching.OpenMS, s.Switching.CloseMS = 60, 60
}

func listNetworkWorkloads() []Workload {
	return []Workload{
		defineLeaderKill("sparse", "leader-kill, on 750 long feeders with few ties, mixed line tests and tight backups",
			limitP99(2.5), func(w *Workload) {
				w.Network.FeederCount, w.Network.Family = referenceFeederCount/2, generate.FamilySparse
			}),
		defineLeaderKill("no-line-tests", "leader-kill, with no switch that can test a line",
			nil, func(w *Workload) { w.Network.LineTests = generate.LineTestsNone }),
		defineLeaderKill("protective-line-tests", "leader-kill, with line tests only at breakers and reclosers",
			map[string]float64{metricRestoreP99: 3, metricFaultsEnergized: 8}, func(w *Workload) { w.Network.LineTests = generate.LineTestsProtective }),
		defineLeaderKill("slow-switches", "leader-kill, with sectionalizers and ties that take 4 s",
			limitP99(18), func(w *Workload) { w.Network.SectionalizerMS, w.Storm.Tail = 4000, slowTail }),
		defineWorkload("six-faults", "6 faults and a leader kill in 40 s, on the --network file or 6 generated feeders",
			limitP99(3), func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.ReplicaFailureCount = 6, 6, 1
				w.Storm.Duration, w.Storm.Tail = 40*time.Second, slowTail
			}),
	}
}

func listScaleWorkloads() []Workload {
	const largeFeederCount = 10 * referenceFeederCount
	return []Workload{
		defineLeaderKill("large", "120,000 controllers, 4,000 faults in 10 min, leader killed",
			map[string]float64{metricRestoreP99: 2, metricLeaderCores: 4, metricLeaderMemory: 2048}, func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.Duration = largeFeederCount, 4000, 10*time.Minute
			}),
		defineWorkload("large-steady", "120,000 controllers, no fault, 2 min",
			map[string]float64{metricElections: 0}, func(w *Workload) { w.Network.FeederCount, w.Storm.FaultCount, w.Storm.Tail = largeFeederCount, 0, 0 }),
		defineLeaderKill("blackout", "120,000 controllers, 24,000 faults in 20 s, leader killed",
			map[string]float64{metricRestoreP99: 10, metricElections: 1}, func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.Duration, w.Storm.Tail = largeFeederCount, 24000, 20*time.Second, slowTail
			}),
		defineLeaderKill("blackout-2s", "blackout, with its faults in 2 s",
			nil, func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.Duration, w.Storm.Tail = largeFeederCount, 24000, 2*time.Second, 2*slowTail
			}),
		defineLeaderKill("million", "1,000,000 controllers, 5 replicas, 30,000 faults in 10 min, leader killed",
			map[string]float64{metricRestoreP99: 2.4, metricFirstClose: 1, metricLeaderMemory: 8192}, func(w *Workload) {
				w.Network.FeederCount, w.Storm.FaultCount, w.Storm.Duration, w.Storm.ReplicaCount = 125_000, 30000, 10*time.Minute, 5
			}),
	}
}

// Generate draws the storm, and also the network if model is nil.
func (w *Workload) Generate(model *grid.Model, seed uint64) (*grid.Model, *scenario.Scenario, error) {
	if model == nil {
		options := w.Network
		options.Seed, options.SwitchCount = seed, options.GetDefaultSwitchCount()
		network, err := generate.Network(options)
		if err == nil {
			model, err = network.Build()
		}
		if err != nil {
			return nil, nil, err
		}
	}
	options := w.Storm
	options.Seed = seed
	storm, err := generate.Storm(model, options)
	if err == nil && w.CutsBackhaul {
		cutBusiestBackhaul(model, storm)
		err = storm.Validate(model)
	}
	if err == nil && w.ChangeScenario != nil {
		w.ChangeScenario(storm)
		err = storm.Validate(model)
	}
	return model, storm, err
}
