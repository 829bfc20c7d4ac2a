package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/check/soak"
	"fenmark.example/fenmark/internal/sim/generate"
)

func init() {
	register("soak", "Run real processes through a storm and random failures with concurrent operators, and check all that they saw.", &soakCommand{})
}

type soakCommand struct {
	Out            string             `required:"" placeholder:"DIR" help:"Directory for the history, the trace and the results."`
	Duration       time.Duration      `default:"30m" help:"Length of the storm and the failures."`
	Feeders        int                `default:"300" help:"Number of feeders, with 8 switches each on average."`
	Replicas       int                `default:"3" help:"Number of supervisor replicas."`
	Operators      int                `default:"6" help:"Number of concurrent API clients, each with its own token."`
	LineTest       generate.LineTests `enum:"all,mixed,protective,none" default:"all" help:"The switches that can test a line: all, mixed, protective or none."`
	DeviceFailures float64            `placeholder:"RATE" help:"Stuck switches, failed indicators and further controller kills for each fault."`
	Ordinary       bool               `help:"Use reclosers, fuses, motor switches and batteries, with temporary faults, lost sources and switching orders."`
	Seed           *uint64            `placeholder:"N" help:"Seed of the network, the storm and the failures (default: random)."`
	CheckOnly      bool               `xor:"mode" help:"Start nothing, and check the recording in DIR again."`
	Placement      string             `xor:"mode" placeholder:"FILE" help:"Start nothing, and write into DIR the bundle of a soak test on these hosts."`
	gatewayFlags
}

// Run implements the command.
func (c *soakCommand) Run(ctx context.Context, console *Console) error {
	if !c.CheckOnly {
		if err := c.recordOrPrepare(ctx, console); err != nil || c.Placement != "" {
			return err
		}
	}
	return reportSoak(console, c.Out)
}

// reportSoak checks the recording in directory, and prints the result.
func reportSoak(console *Console, directory string) error {
	report, err := soak.CheckDirectory(directory)
	if err != nil {
		return err
	}
	report.Print(console.Out)
	if report.HasViolations() {
		return errViolation
	}
	return nil
}

func (c *soakCommand) recordOrPrepare(ctx context.Context, console *Console) error {
	options := soak.Options{
		Duration: c.Duration, FeederCount: c.Feeders, ReplicaCount: c.Replicas, OperatorCount: c.Operators,
		LineTests: c.LineTest, DeviceFailureRate: c.DeviceFailures, Seed: rand.Uint64(), IsOrdinary: c.Ordinary,
		IsDistributed: c.Placement != "",
	}
	if c.Seed != nil {
		options.Seed = *c.Seed
	}
	workload, err := soak.BuildWorkload(options)
	if err != nil {
		return usageError("%w", err)
	}
	if workload.Gateways, err = c.buildGateways(); err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "%d feeders, %d events in %v, seed %d\n", c.Feeders, len(workload.Scenario.Events), workload.Scenario.Duration(), options.Seed)
	if c.Placement != "" {
		if err := prepareBundle(console, c.Out, workload, c.Placement); err != nil {
			return err
		}
		return soak.MarkBundle(c.Out, c.Operators)
	}
	environment, err := createEnvironment(console, c.Out)
	if err != nil {
		return err
	}
	return soak.Run(ctx, c.Operators, workload, environment)
}
