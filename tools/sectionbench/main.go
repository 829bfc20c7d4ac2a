// Command sectionbench measures the planner's choice of closes when faults are hidden. Each case trips one
// fault from the normal state, hides others among the dead segments, and carries out plans with fixed delays
// until nothing more can be restored. It has no radio loss and moves no live load.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/tools/internal/offline"
)

var (
	networkPath    = flag.String("network", "", "network file; the default is a generated utility")
	seed           = flag.Uint64("seed", 1, "seed of the network and the cases")
	caseCount      = flag.Int("cases", 5000, "number of cases")
	hiddenShare    = flag.Float64("hidden", 0.005, "probability of a hidden fault in each dead segment")
	assumedShare   = flag.Float64("assumed", 0.005, "that probability, as the planner is told")
	protectiveOnly = flag.Bool("protective", false, "give only breakers and reclosers a line test")
	slowTravel     = flag.Duration("slow", 0, "open and close time of sectionalizers and ties; 0 keeps the network's")
	supplyDelay    = flag.Duration("supply-delay", 20*time.Millisecond, "time from a close to the start of one that it supplies")
	closesDead     = flag.Bool("dead", false, "permit dead closes")
	eliminates     = flag.Bool("eliminate", false, "set Conditions.EliminatesSuspects")
	alwaysReplans  = flag.Bool("replan", true, "plan again at every read-back, and not only after a failure")
	printsMoves    = flag.Bool("moves", false, "print each move")
	equalSections  = flag.Int("equal", 0, "plan without conditions, and cut each failed set into this many equal sections")
)

// statistics accumulates over the cases.
type statistics struct {
	restoreTimes, delayedTimes                  []float64
	operationCount, energizedCount, failedCount int
	restoredWeight, informedWeight              float64
	planCount                                   int
	planTime                                    time.Duration
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, "sectionbench:", err)
		os.Exit(2)
	}
}

func loadModel() (*grid.Model, error) {
	model, err := offline.LoadModel(*networkPath, *seed)
	if err != nil {
		return nil, err
	}
	network := model.Network()
	for i := range network.Switches {
		record := &network.Switches[i]
		if *protectiveOnly {
			record.LineTest = new(model.Switches[i].IsProtective())
		}
		if *slowTravel > 0 && !model.Switches[i].IsProtective() {
			record.OpenMS, record.CloseMS = new(float64(slowTravel.Milliseconds())), new(float64(slowTravel.Milliseconds()))
		}
	}
	return network.Build()
}

func runBenchmark() error {
	model, err := loadModel()
	if err != nil {
		return err
	}
	var buses []grid.Bus
	for _, bus := range model.Buses {
		if model.Segments[bus.Segment].Source == grid.None {
			buses = append(buses, bus)
		}
	}
	var total statistics
	network, planner := offline.NewNetwork(model), plan.NewPlanner(model)
	for i := 0; i < *caseCount && len(buses) > 0; i++ {
		random := rand.New(rand.NewPCG(*seed, uint64(i)))
		if err := playCase(network, planner, &total, random, buses[random.IntN(len(buses))].Segment); err != nil {
			return fmt.Errorf("case %d: %w", i, err)
		}
	}
	if len(total.restoreTimes) == 0 {
		return errors.New("no segment was restored")
	}
	cases := float64(*caseCount)
	fmt.Printf("restore_s %s; with a hidden fault %s; per case %.2f operations, %.3f failed tests, %.4f faults energized; %.2f%% of the weight with all faults known; %.0f us a plan\n",
		formatSamples(total.restoreTimes), formatSamples(total.delayedTimes), float64(total.operationCount)/cases, float64(total.failedCount)/cases,
		float64(total.energizedCount)/cases, 100*total.restoredWeight/total.informedWeight, 1e6*total.planTime.Seconds()/float64(total.planCount))
	return nil
}

func formatSamples(samples []float64) string {
	if len(samples) == 0 {
		return "no samples"
	}
	slices.Sort(samples)
	fastCount, _ := slices.BinarySearch(samples, 2)
	sum := 0.0
	for _, sample := range samples {
		sum += sample
	}
	getPercentile := func(share float64) float64 { return samples[int(math.Ceil(share*float64(len(samples))))-1] }
	return fmt.Sprintf("mean %.3f p50 %.2f p99 %.2f p99.9 %.2f, %.2f%% over 2 s",
		sum/float64(len(samples)), getPercentile(0.5), getPercentile(0.99), getPercentile(0.999), 100-100*float64(fastCount)/float64(len(samples)))
}
