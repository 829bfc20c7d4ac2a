// Command repairbench plays generated storms with a fixed number of crews, and compares the
// customer-minutes of three repair orders. Faults are located at once, and switching and travel take no time.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/tools/internal/offline"
)

var (
	networkPath  = flag.String("network", "", "network file; the default is a new generated utility for each storm")
	firstSeed    = flag.Uint64("seed", 1, "seed of the first storm")
	stormCount   = flag.Uint64("storms", 6, "number of storms")
	faultCount   = flag.Int("faults", 400, "faults in each storm")
	duration     = flag.Duration("duration", 90*time.Minute, "duration of each storm")
	crewCount    = flag.Int("crews", 20, "number of crews")
	medianRepair = flag.Duration("repair", 2*time.Hour, "median of the log-normal repair time")
)

// policy returns the fault, among simulation.open, for the next crew. Some open fault has no crew.
type policy struct {
	name        string
	selectFault func(*simulation) int
}

var policies = []policy{
	{"oldest first", func(s *simulation) int { return s.listUnassigned()[0] }},
	{"most customers first", func(s *simulation) int {
		return slices.MaxFunc(s.listUnassigned(), func(a, b int) int {
			return cmp.Compare(s.Model.Segments[s.faults[a].Segment].Customers, s.Model.Segments[s.faults[b].Segment].Customers)
		})
	}},
	{"ranked", (*simulation).selectRanked},
}

type simulation struct {
	*offline.Network
	planner *plan.Planner
	ranker  *repair.Ranker
	faults  []offline.Fault
	// open indexes faults, oldest first. repairEnds has an entry for each that has a crew.
	open           []int
	repairEnds     map[int]time.Duration
	slowestRanking time.Duration
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		fmt.Fprintln(os.Stderr, "repairbench:", err)
		os.Exit(2)
	}
}

func runBenchmark() error {
	if *crewCount < 1 || *stormCount < 1 || *faultCount < 1 {
		return errors.New("expected -crews, -storms and -faults of at least 1")
	}
	totals := make([]float64, len(policies))
	var slowestRanking time.Duration
	for seed := *firstSeed; seed < *firstSeed+*stormCount; seed++ {
		model, err := offline.LoadModel(*networkPath, seed)
		if err != nil {
			return err
		}
		faults, err := offline.DrawFaults(model, *faultCount, *duration, seed)
		if err != nil {
			return err
		}
		fmt.Printf("seed %d, customer-minutes", seed)
		for i, p := range policies {
			s := &simulation{Network: offline.NewNetwork(model), planner: plan.NewPlanner(model), ranker: repair.NewRanker(model), faults: faults, repairEnds: map[int]time.Duration{}}
			minutes := s.playStorm(p, seed)
			totals[i], slowestRanking = totals[i]+minutes, max(slowestRanking, s.slowestRanking)
			fmt.Printf("; %s %.0f", p.name, minutes)
		}
		fmt.Println()
	}
	for i, p := range policies {
		fmt.Printf("%s: %.0f customer-minutes a storm, %+.1f%%\n", p.name, totals[i]/float64(*stormCount), 100*(totals[i]/totals[0]-1))
	}
	fmt.Printf("slowest ranking: %v\n", slowestRanking.Round(time.Millisecond))
	return nil
}

// playStorm returns the customer-minutes until the last repair. A fault's repair time is the same under every policy.
func (s *simulation) playStorm(p policy, seed uint64) (customerMinutes float64) {
	var now time.Duration
	var dead []grid.SegmentIndex
	for nextFault := 0; nextFault < len(s.faults) || len(s.open) > 0; {
		fault, at := nextFault, time.Duration(math.MaxInt64)
		if nextFault < len(s.faults) {
			at = s.faults[nextFault].At
		}
		for _, open := range s.open {
			if end, hasCrew := s.repairEnds[open]; hasCrew && end < at {
				fault, at = open, end
			}
		}
		for _, segment := range dead {
			customerMinutes += float64(s.Model.Segments[segment].Customers) * (at - now).Minutes()
		}
		now = at
		segment := s.faults[fault].Segment
		if s.Located[segment] = fault == nextFault; fault == nextFault {
			s.open, nextFault = append(s.open, fault), nextFault+1
			if s.IsLive(segment) {
				dead = append(dead, s.TripProtection(segment)...)
			}
		} else {
			s.open = slices.DeleteFunc(s.open, func(open int) bool { return open == fault })
			delete(s.repairEnds, fault)
		}
		for _, step := range s.planner.Plan(s, s.FindArea(segment), plan.Options{PeakScale: 1, MoveLiveLoad: true}).Steps {
			s.MoveSwitch(step.Switch, step.Close)
		}
		dead = slices.DeleteFunc(dead, s.IsLive)
		for len(s.repairEnds) < min(*crewCount, len(s.open)) {
			next := p.selectFault(s)
			factor := math.Exp(0.5 * rand.New(rand.NewPCG(seed, uint64(next))).NormFloat64())
			s.repairEnds[next] = now + time.Duration(factor*float64(*medianRepair))
		}
	}
	return customerMinutes
}

func (s *simulation) hasCrew(fault int) bool {
	_, exists := s.repairEnds[fault]
	return exists
}

func (s *simulation) listUnassigned() []int {
	return slices.DeleteFunc(slices.Clone(s.open), s.hasCrew)
}

// selectRanked returns the best-ranked fault without a crew. The ranking does not know where the crews are.
func (s *simulation) selectRanked() int {
	state := repair.State{IsClosed: s.IsClosed, IsOperable: s.CanOpen, IsTagged: func(grid.SegmentIndex) bool { return false }}
	for _, fault := range s.open {
		state.Faults = append(state.Faults, []grid.SegmentIndex{s.faults[fault].Segment})
	}
	start := time.Now()
	entries := s.ranker.RankFaults(state)
	s.slowestRanking = max(s.slowestRanking, time.Since(start))
	return s.open[entries[slices.IndexFunc(entries, func(e repair.Entry) bool { return !s.hasCrew(s.open[e.Fault]) })].Fault]
}
