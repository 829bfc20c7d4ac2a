// Package bench defines the benchmark's workloads, and explains the restoration
// times of a finished run. docs/benchmark.md describes each figure.
package bench

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
)

const (
	referenceFeederCount = 1500
	switchesPerFeeder    = 8
)

// Workload is a kind of utility and storm. Each seed gives a new instance.
type Workload struct {
	Name, Description string
	FeederCount       int
	Storm             generate.StormOptions
	// ConsoleCount applies only to runs on real processes.
	ConsoleCount int
	// Targets holds upper limits, by the name of a metric.
	Targets map[string]float64
}

// ListWorkloads returns the named workloads.
func ListWorkloads() []Workload {
	define := func(name, description string, targets map[string]float64, adjust func(*Workload)) Workload {
		w := Workload{Name: name, Description: description, FeederCount: referenceFeederCount, Storm: generate.DefaultStormOptions(), Targets: targets}
		w.Storm.Duration, w.Storm.ReplicaFailureCount = 2*time.Minute, 0
		adjust(&w)
		return w
	}
	return []Workload{
		define("peak", "12,000 controllers, 400 faults in 2 min, no replica failure",
			map[string]float64{metricRestoreP50: 0.85, metricRestoreP99: 1.5, metricIsolateP99: 0.6}, func(*Workload) {}),
		define("leader-kill", "peak, with the leader killed in the busiest second",
			map[string]float64{metricRestoreP99: 2, metricFirstClose: 0.6}, func(w *Workload) { w.Storm.KillLeaderAtPeak = true }),
		define("min-passage", "leader-kill, with every fault behind 20 closed switches",
			map[string]float64{metricRestoreP99: 2.5}, func(w *Workload) { w.Storm.KillLeaderAtPeak, w.Storm.MinPassage = true, 20 }),
		define("burst", "leader-kill, with 50 more faults in one second under 3 substations",
			map[string]float64{metricRestoreP99: 2.5}, func(w *Workload) { w.Storm.KillLeaderAtPeak, w.Storm.BurstFaultCount = true, 50 }),
		define("slow-mesh", "peak, on an uplink with a median of 400 ms, a p99 of 2 s and 10% loss",
			map[string]float64{metricRestoreP99: 5}, func(w *Workload) { w.Storm.SlowMesh = true }),
		define("large", "120,000 controllers, 4,000 faults in 10 min, leader killed",
			map[string]float64{metricRestoreP99: 2, metricLeaderCores: 4, metricLeaderMemory: 2048}, func(w *Workload) {
				w.FeederCount, w.Storm.FaultCount = 10*referenceFeederCount, 4000
				w.Storm.Duration, w.Storm.KillLeaderAtPeak = 10*time.Minute, true
			}),
		define("queries", "peak, with 2,000 one-feeder queries a second and 50 consoles",
			map[string]float64{metricQueryP99: 20, metricUnknown: 0.1}, func(w *Workload) { w.Storm.QueriesPerS, w.ConsoleCount = 2000, 50 }),
		define("steady", "12,000 controllers, no fault, 30 min",
			map[string]float64{metricLeaderCores: 0.5, metricLeaderMemory: 300, metricElections: 0}, func(w *Workload) {
				w.Storm.FaultCount, w.Storm.Duration = 0, 30*time.Minute
			}),
	}
}

// Generate draws the storm, and also the network if model is nil.
func (w *Workload) Generate(model *grid.Model, seed uint64) (*grid.Model, *scenario.Scenario, error) {
	if model == nil {
		network, err := generate.Network(generate.NetworkOptions{FeederCount: w.FeederCount, SwitchCount: switchesPerFeeder * w.FeederCount, Seed: seed})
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
	return model, storm, err
}
