package cli

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/check/fuzz"
	"fenmark.example/fenmark/internal/runfile"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/virtual"
)

const (
	fuzzProgressInterval = 10 * time.Second
	listedSeedCount      = 8
)

func init() {
	register("fuzz", "Simulate random networks, storms and failures, and audit safety and progress.", &fuzzCommand{})
}

type fuzzCommand struct {
	Seed        uint64   `default:"1" help:"First seed."`
	Seeds       uint64   `default:"1000" help:"Number of seeds."`
	Workers     int      `placeholder:"N" help:"Cases to run at once (default: one a core)."`
	Without     []string `placeholder:"FEATURE" xor:"features" help:"Features never to draw (docs/simulation.md)."`
	Only        []string `placeholder:"FEATURE" xor:"features" help:"Draw no other features."`
	With        []string `placeholder:"FEATURE" help:"Features to draw in every case, also without --ordinary."`
	Ordinary    bool     `xor:"draw" help:"Also draw reclosing, fuses, lost sources and imperfect devices."`
	Practices   bool     `help:"Also draw switching orders, crews who skip them or mark early and late, load allowances and automatic probes."`
	SingleFault bool     `xor:"draw" help:"Draw one fault and no other failure, on every kind of equipment and radio."`
	MaxFailures int      `placeholder:"N" help:"Stop after N failed seeds."`
	Shrink      int      `default:"1" help:"Number of seeds to shrink in each class of failure."`
	Out         string   `default:"fuzz-out" placeholder:"DIR" help:"Directory for the shrunk cases."`
	Counters    bool     `help:"Print every counter, to show which rare paths were reached."`
	devicesFlag
}

// Run implements the command.
func (c *fuzzCommand) Run(ctx context.Context, console *Console) error {
	search, err := c.buildSearch(console)
	if err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(virtual.SweepGCPercent))
	start := time.Now()
	report, searchErr := search.Run(ctx)
	if c.Counters {
		printCounts(console, "counters", report.Counters)
	}
	fmt.Fprintf(console.Out, "%d seeds from %d, %d failed, in %.1f s\n", report.SeedCount, c.Seed, len(report.Failures), time.Since(start).Seconds())
	printCounts(console, "failed seeds", report.CountFailures())
	printCounts(console, "seeds with an undecidable segment", report.CountUndecidable())
	for _, group := range report.GroupFailures() {
		c.printGroup(console, group)
		for i := 0; i < min(c.Shrink, len(group)) && searchErr == nil; i++ {
			searchErr = c.shrinkSeed(ctx, console, group[i].Seed, search)
		}
	}
	if searchErr == nil && len(report.Failures) > 0 {
		return errViolation
	}
	return searchErr
}

func printCounts(console *Console, heading string, counts map[string]uint64) {
	if len(counts) > 0 {
		fmt.Fprintf(console.Out, "%s:\n", heading)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(console.Out, "%14d  %s\n", counts[name], name)
	}
}

func (c *fuzzCommand) buildSearch(console *Console) (*fuzz.Search, error) {
	features := fuzz.ListFeatures()
	for _, name := range slices.Concat(c.Without, c.Only, c.With) {
		if !slices.Contains(features, name) {
			return nil, usageError("unknown feature %q, expected one of %s", name, strings.Join(features, ", "))
		}
	}
	search := &fuzz.Search{FirstSeed: c.Seed, SeedCount: c.Seeds, Workers: c.Workers, Excluded: c.Without, IsSingleFault: c.SingleFault, MaxFailures: c.MaxFailures}
	search.IsOrdinary = c.Ordinary || slices.ContainsFunc(c.Only, fuzz.IsOrdinaryFeature)
	search.HasPractices = c.Practices || slices.ContainsFunc(c.Only, fuzz.IsPracticeFeature)
	search.Required, search.HasDNP3Devices = c.With, c.Devices == scenario.DevicesDNP3
	if len(c.Only) > 0 {
		search.Excluded = slices.DeleteFunc(features, func(name string) bool {
			return slices.Contains(c.Only, name) || slices.Contains(c.With, name)
		})
	}
	if search.Workers <= 0 {
		search.Workers = runtime.GOMAXPROCS(0)
	}
	printedAt := time.Now()
	search.OnProgress = func(report *fuzz.Report) {
		if time.Since(printedAt) >= fuzzProgressInterval {
			printedAt = time.Now()
			fmt.Fprintf(console.Err, "%d of %d seeds, %d failed\n", report.SeedCount, c.Seeds, len(report.Failures))
		}
	}
	return search, nil
}

func (c *fuzzCommand) printGroup(console *Console, group []fuzz.FailedSeed) {
	var seeds []uint64
	for _, failed := range group[:min(len(group), listedSeedCount)] {
		seeds = append(seeds, failed.Seed)
	}
	replay := fmt.Sprintf("fenmark fuzz --seed %d --seeds 1", group[0].Seed)
	if c.SingleFault {
		replay += " --single-fault"
	}
	if c.Devices == scenario.DevicesDNP3 {
		replay += " --devices dnp3"
	}
	if c.Ordinary {
		replay += " --ordinary"
	}
	if c.Practices {
		replay += " --practices"
	}
	if len(c.With) > 0 {
		replay += " --with " + strings.Join(c.With, ",")
	}
	if len(c.Without) > 0 {
		replay += " --without " + strings.Join(c.Without, ",")
	} else if len(c.Only) > 0 {
		replay += " --only " + strings.Join(c.Only, ",")
	}
	fmt.Fprintf(console.Out, "\n%d x %s, seeds %v\n  %s\n  replay: %s\n", len(group), group[0].Kind, seeds, group[0].Message, replay)
}

func (c *fuzzCommand) shrinkSeed(ctx context.Context, console *Console, seed uint64, search *fuzz.Search) error {
	drawn, err := search.DrawCase(seed)
	if err != nil {
		return err
	}
	shrunk, outcome, err := fuzz.Shrink(ctx, drawn)
	if err != nil {
		return err
	}
	if outcome.Failure == nil {
		return fmt.Errorf("seed %d passed on replay: the simulation is not deterministic", seed)
	}
	directory := filepath.Join(c.Out, fmt.Sprint(seed))
	if err := writeSimulation(directory, shrunk.Model, shrunk.Scenario, outcome.Result); err != nil {
		return err
	}
	replay := fmt.Sprintf("fenmark simulate --network %s --scenario %s --out %s --seed %d",
		filepath.Join(directory, runfile.NetworkFileName), filepath.Join(directory, runfile.ScenarioFileName), directory,
		shrunk.Options.Seed)
	if shrunk.Options.Perturb {
		replay += " --perturb"
	}
	if shrunk.Options.BatchWindow != 0 { // simulate has no flags for the draws of small-thresholds.
		replay = "only the fuzz command above"
	}
	message, _, _ := strings.Cut(outcome.Failure.Message, "\n")
	fmt.Fprintf(console.Out, "  seed %d shrinks from %d events to %d: %s\n", seed, len(drawn.Scenario.Events), len(shrunk.Scenario.Events), message)
	for _, event := range shrunk.Scenario.Events {
		fmt.Fprint(console.Out, "    ")
		if err := console.printJSON(event); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(console.Out, "    replay: %s\n", replay)
	return err
}
