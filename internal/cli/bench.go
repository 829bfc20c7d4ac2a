package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"fenmark.example/fenmark/internal/check/bench"
	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/launch"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/util/input"
)

const samplesFileName = "samples.json"

func init() {
	register("bench", "Measure restoration times on new storms, audit each, and pool and explain their samples.", &benchCommand{})
}

type benchCommand struct {
	Workloads []string `arg:"" optional:"" name:"workload" help:"Workloads to measure; none lists them."`
	Mode      string   `enum:"run,simulate" default:"run" help:"run: real processes, one run at a time. simulate: virtual time, which charges nothing for CPU or disk."`
	Runs      int      `default:"3" help:"Runs of each workload, on consecutive seeds."`
	Seed      *uint64  `placeholder:"N" help:"Seed of the first run's network, storm and radio (default: random)."`
	Workers   int      `placeholder:"N" help:"Parallel simulations (default: one a core)."`
	layoutFlag
	gatewayFlags
	Network   string            `placeholder:"FILE" xor:"network" help:"Use this network instead of generating one."`
	Feeders   int               `placeholder:"N" xor:"network" help:"Override the number of feeders."`
	Faults    *int              `placeholder:"N" help:"Override the number of faults."`
	Duration  time.Duration     `help:"Override the time in which the faults begin."`
	Tail      time.Duration     `help:"Override the quiet time after the storm."`
	Pacing    map[string]string `placeholder:"NAME=VALUE" help:"With --mode simulate, override a field of the controllers' transmission schedule."`
	Out       string            `placeholder:"DIR" help:"Keep each run's files in DIR/WORKLOAD-SEED (default: only after a violation or a failure)."`
	Placement string            `placeholder:"FILE" help:"Start nothing, and write into --out the bundle of one run on these hosts."`
	JSON      bool              `help:"Print one JSON object for each workload."`
}

// benchInputs is what all the runs of one command share.
type benchInputs struct {
	firstSeed uint64
	pacing    controller.Pacing
	model     *grid.Model // nil: each run generates one
	directory string
	gateways  launch.Gateways
}

// Run implements the command.
func (c *benchCommand) Run(ctx context.Context, console *Console) (err error) {
	if len(c.Workloads) == 0 {
		for _, workload := range bench.ListWorkloads() {
			fmt.Fprintf(console.Out, "%-22s %s\n", workload.Name, workload.Description)
		}
		return nil
	}
	workloads, err := c.selectWorkloads()
	if err != nil {
		return err
	}
	inputs, err := c.prepareInputs()
	if err != nil {
		return err
	}
	if c.Placement != "" {
		return c.prepareBundle(console, &workloads[0], inputs)
	}
	for i := 0; i < len(workloads) && (err == nil || errors.Is(err, errViolation)); i++ {
		err = cmp.Or(c.measureWorkload(ctx, console, &workloads[i], inputs), err)
	}
	if c.Out == "" && (err == nil || ctx.Err() != nil || errors.As(err, new(invalidUsage))) {
		return errors.Join(err, os.RemoveAll(inputs.directory))
	}
	fmt.Fprintf(console.Err, "the runs' files are in %s\n", inputs.directory)
	return err
}

func (c *benchCommand) selectWorkloads() (selected []bench.Workload, err error) {
	for _, name := range c.Workloads {
		workload, err := bench.FindWorkload(name)
		if err != nil {
			return nil, usageError("%w", err)
		}
		workload.Network.FeederCount = cmp.Or(c.Feeders, workload.Network.FeederCount)
		workload.Storm.Duration = cmp.Or(c.Duration, workload.Storm.Duration)
		workload.Storm.Tail = cmp.Or(c.Tail, workload.Storm.Tail)
		if c.Faults != nil {
			workload.Storm.FaultCount = *c.Faults
		}
		selected = append(selected, *workload)
	}
	return selected, nil
}

func (c *benchCommand) prepareInputs() (inputs *benchInputs, err error) {
	if c.Runs < 1 || c.Workers < 0 {
		return nil, usageError("--runs is %d and --workers is %d, expected at least 1", c.Runs, c.Workers)
	}
	if len(c.Pacing) > 0 && c.Mode != "simulate" {
		return nil, usageError("--pacing needs --mode simulate; controller processes use the default schedule")
	}
	if c.Placement != "" && (c.Mode != "run" || c.Out == "" || len(c.Workloads) != 1) {
		return nil, usageError("--placement needs one workload, --out and --mode run")
	}
	inputs = &benchInputs{firstSeed: rand.Uint64N(1e9), directory: c.Out}
	if c.Seed != nil {
		inputs.firstSeed = *c.Seed
	}
	if inputs.pacing, err = parsePacing(c.Pacing); err != nil {
		return nil, usageError("--pacing: %w", err)
	}
	if inputs.gateways, err = c.buildGateways(); err != nil {
		return nil, err
	}
	if c.Network != "" {
		inputs.model, err = grid.Load(c.Network)
	}
	if err == nil && c.Out == "" {
		inputs.directory, err = os.MkdirTemp("", "fenmark-bench-")
	}
	return inputs, err
}

func (c *benchCommand) measureWorkload(ctx context.Context, console *Console, workload *bench.Workload, inputs *benchInputs) error {
	fmt.Fprintf(console.Err, "%s: --mode %s --seed %d --runs %d\n", workload.Name, c.Mode, inputs.firstSeed, c.Runs)
	results := make([]*bench.Result, c.Runs)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	if c.Mode == "simulate" {
		group.SetLimit(cmp.Or(c.Workers, runtime.GOMAXPROCS(0)))
	}
	for i := 0; i < c.Runs && ctx.Err() == nil; i++ {
		group.Go(func() (err error) {
			seed := inputs.firstSeed + uint64(i)
			if results[i], err = c.measureRun(ctx, console, workload, inputs, seed); err != nil {
				return fmt.Errorf("%s, seed %d: %w", workload.Name, seed, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err != nil || slices.Contains(results, nil) {
		return cmp.Or(err, ctx.Err())
	}
	pool := bench.PoolResults(results)
	if c.JSON {
		err = console.printJSON(map[string]any{"workload": workload.Name, "mode": c.Mode, "targets": workload.Targets, "pooled": pool, "runs": results})
	} else {
		fmt.Fprintf(console.Out, "== %s (%s, %d runs from seed %d)\n", workload.Name, c.Mode, c.Runs, inputs.firstSeed)
		err = bench.PrintReport(console.Out, workload, results, pool)
	}
	if err == nil && slices.ContainsFunc(results, func(r *bench.Result) bool { return len(r.Violations) > 0 }) {
		return errViolation
	}
	return err
}

func (c *benchCommand) generateRun(workload *bench.Workload, inputs *benchInputs, seed uint64) (launch.Workload,
	error) {
	model, played, err := workload.Generate(inputs.model, seed)
	if err != nil {
		return launch.Workload{}, usageError("%w", err)
	}
	return launch.Workload{Model: model, Scenario: played, Seed: seed, Packed: c.Layout == "packed",
		Gateways: inputs.gateways}, nil
}

func (c *benchCommand) measureRun(ctx context.Context, console *Console, workload *bench.Workload, inputs *benchInputs, seed uint64) (result *bench.Result, err error) {
	run, err := c.generateRun(workload, inputs, seed)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(inputs.directory, fmt.Sprintf("%s-%d", workload.Name, seed))
	if c.Mode == "simulate" {
		result, err = measureSimulation(ctx, run.Model, run.Scenario, virtual.Options{Seed: seed, Pacing: inputs.pacing},
			directory)
	} else {
		result, err = measureProcesses(ctx, console, run, workload.ConsoleCount, directory)
	}
	if err == nil && workload.CutsBackhaul {
		err = result.MeasureLateLoad(ctx, run.Model, run.Scenario, directory)
	}
	if err != nil {
		return nil, err
	}
	if c.Out == "" && len(result.Violations) == 0 {
		return result, os.RemoveAll(directory)
	}
	return result, writeSamples(directory, result)
}

func writeSamples(directory string, result *bench.Result) error {
	samples := struct {
		Samples []bench.Sample `json:"samples"`
	}{result.Samples}
	return os.WriteFile(filepath.Join(directory, samplesFileName), input.EncodeJSON(&samples), 0o644)
}

func measureSimulation(ctx context.Context, model *grid.Model, played *scenario.Scenario, options virtual.Options, directory string) (*bench.Result, error) {
	run := bench.Run{Model: model, Scenario: played, Seed: options.Seed}
	options.Log, options.OmitDebugLog, options.RecordsLog = &run.Log, true, true
	simulated, err := virtual.Run(ctx, model, played, options)
	if err := errors.Join(err, writeSimulation(directory, model, played, simulated)); err != nil {
		return nil, err
	}
	run.Records, run.Radio, run.Residue = simulated.Records, simulated.Radio, simulated.Residue
	run.Committed = simulated.Log
	result, summary := run.AnalyzeTrace()
	return result, summary.WriteFile(directory)
}

func measureProcesses(ctx context.Context, console *Console, workload launch.Workload, consoleCount int, directory string) (result *bench.Result, err error) {
	environment, err := createEnvironment(console, directory)
	if err != nil {
		return nil, err
	}
	// Replicas append to their logs, and an earlier run's records would be read as this one's.
	if err := os.RemoveAll(filepath.Join(directory, "logs")); err != nil {
		return nil, err
	}
	err = bench.RunWithConsoles(ctx, consoleCount, &workload, environment, func(environment launch.Environment) error {
		return launch.Run(ctx, workload, environment)
	})
	if err != nil {
		return nil, err
	}
	return bench.AnalyzeRun(&workload, directory, []string{directory})
}

// prepareBundle writes the bundle of one run of workload.
func (c *benchCommand) prepareBundle(console *Console, workload *bench.Workload, inputs *benchInputs) error {
	run, err := c.generateRun(workload, inputs, inputs.firstSeed)
	if err != nil {
		return err
	}
	if err := prepareBundle(console, c.Out, run, c.Placement); err != nil {
		return err
	}
	return bench.MarkBundle(c.Out, workload)
}

// reportMergedRun audits and explains the merged run of a benchmark's bundle.
func reportMergedRun(console *Console, workload *bench.Workload, run *launch.Workload, directory string,
	hostDirectories []string) error {
	result, err := bench.AnalyzeRun(run, directory, hostDirectories)
	if err != nil {
		return err
	}
	results := []*bench.Result{result}
	err = errors.Join(writeSamples(directory, result),
		bench.PrintReport(console.Out, workload, results, bench.PoolResults(results)))
	if err == nil && len(result.Violations) > 0 {
		return errViolation
	}
	return err
}
