// Command planbench draws random cases of one to four faults on a network, plans
// each, and prints one JSON object a case. tools/plancheck reads that output.
// A summary of the planning times and of each feature's gain goes to stderr.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/study"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

var (
	networkPath  = flag.String("network", "", "network file")
	caseCount    = flag.Int("cases", 1000, "number of cases")
	seed         = flag.Uint64("seed", 1, "seed of the cases")
	onlyBinding  = flag.Bool("binding", true, "keep only the cases in which a limit leaves load dead without transfers")
	moveLiveLoad = flag.Bool("move-live-load", true, "permit transfers in the printed plans")
	workLimit    = flag.Int("work-limit", 0, "work limit of each plan; 0 is the default")
)

// maxDrawsPerCase ends the search for binding cases on a network that has none.
const maxDrawsPerCase = 1000

// benchmarkCase is one line of the output.
type benchmarkCase struct {
	Faults       []string `json:"faults"`
	MoveLiveLoad bool     `json:"move_live_load"`
	*study.Report
	Final finalState `json:"final"`
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, "planbench:", err)
		os.Exit(2)
	}
}

func runBenchmark() error {
	model, err := grid.Load(*networkPath)
	if err != nil {
		return err
	}
	if *caseCount < 1 || len(model.Segments) == len(model.Sources) {
		return errors.New("expected at least one case, and one segment behind a breaker")
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	planner := study.NewPlanner(model, study.Options{MoveLiveLoad: *moveLiveLoad, WorkLimit: *workLimit})
	v := variants{outage: study.NewOutage(model), planner: plan.NewPlanner(model)}
	solver := powerflow.NewSolver(model)
	output := json.NewEncoder(os.Stdout)
	var times []float64
	truncatedCount := 0
	for drawCount := 0; len(times) < *caseCount; drawCount++ {
		if drawCount > maxDrawsPerCase**caseCount {
			return fmt.Errorf("only %d of %d draws have a binding limit", len(times), drawCount)
		}
		faults := drawFaults(random, model)
		report, err := planner.PlanFaults(faults)
		if err != nil {
			return err
		}
		if isBinding, err := v.addCase(model, faults); err != nil {
			return err
		} else if !isBinding && *onlyBinding {
			continue
		}
		line := benchmarkCase{MoveLiveLoad: *moveLiveLoad, Report: report}
		for _, segment := range faults {
			line.Faults = append(line.Faults, model.SegmentID(segment))
		}
		if line.Final, err = solveFinalState(model, solver, report); err != nil {
			return err
		}
		if err := output.Encode(line); err != nil {
			return err
		}
		times = append(times, report.PlanMS)
		if report.Truncated {
			truncatedCount++
		}
	}
	slices.Sort(times)
	fmt.Fprintf(os.Stderr, "%d cases, %d truncated; plan_ms p50 %.3f, p99 %.3f, max %.3f\n",
		len(times), truncatedCount, times[(len(times)-1)/2], times[(99*len(times)+99)/100-1], times[len(times)-1])
	base := v.weights[0][0]
	fmt.Fprintf(os.Stderr, "weight with one fault at a time and no transfers %.0f; joint planning %+.2f%%, transfers %+.2f%%, both %+.2f%%\n",
		base, 100*(v.weights[1][0]/base-1), 100*(v.weights[0][1]/base-1), 100*(v.weights[1][1]/base-1))
	return nil
}

// drawFaults returns one to four segments. Each further fault is at most two
// ties away from the previous one, so that the outages compete for backups.
func drawFaults(random *rand.Rand, model *grid.Model) []grid.SegmentIndex {
	var faults []grid.SegmentIndex
	feeder := grid.FeederIndex(grid.None)
	for feeder == grid.None || len(model.Feeders[feeder].Segments) == 0 {
		feeder = grid.FeederIndex(random.IntN(len(model.Feeders)))
	}
	for range 1 + random.IntN(4) {
		segments := model.Feeders[feeder].Segments
		faults = append(faults, segments[random.IntN(1+random.IntN(len(segments)))])
		for range 1 + random.IntN(2) {
			neighbors := []grid.FeederIndex{feeder}
			for _, segment := range model.Feeders[feeder].Segments {
				for _, index := range model.Segments[segment].Switches {
					if other := model.Segments[model.Switches[index].Across(segment)].Feeder; other != feeder && other != grid.None {
						neighbors = append(neighbors, other)
					}
				}
			}
			feeder = neighbors[random.IntN(len(neighbors))]
		}
	}
	return faults
}
