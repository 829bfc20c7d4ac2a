package cli

import (
	"cmp"
	"context"
	"fmt"

	"fenmark.example/fenmark/internal/check/bench"
	"fenmark.example/fenmark/internal/check/soak"
	"fenmark.example/fenmark/internal/sim/launch"
)

func init() {
	register("prepare", "Write the bundle of a run on several hosts.", &prepareCommand{})
	register("host", "Play one host's share of a run on several hosts.", &hostCommand{})
	register("merge", "Combine the hosts' output of a run, and audit it.", &mergeCommand{})
}

type prepareCommand struct {
	workloadFlags
	Placement string `required:"" placeholder:"FILE" help:"Placement file."`
	Out       string `required:"" placeholder:"DIR" help:"New directory for the bundle. It holds the run's keys."`
}

func (c *prepareCommand) Run(_ context.Context, console *Console) error {
	workload, err := c.loadWorkload()
	if err != nil {
		return err
	}
	return prepareBundle(console, c.Out, workload, c.Placement)
}

func prepareBundle(console *Console, directory string, workload launch.Workload, placementPath string) error {
	placement, err := launch.LoadPlacement(placementPath, workload.Model, workload.Scenario.Replicas)
	if err != nil {
		return err
	}
	if err := launch.Prepare(directory, workload, placement); err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "wrote %s; copy it to each of the %d hosts, and run there: fenmark host --bundle DIR --name NAME --out DIR\n", directory, len(placement.Hosts))
	return nil
}

type hostCommand struct {
	Bundle string `required:"" placeholder:"DIR" help:"Bundle that prepare, or bench or soak with --placement, wrote."`
	Name   string `required:"" help:"This host's name in the placement file."`
	Out    string `required:"" placeholder:"DIR" help:"Directory for this host's trace, resource figures and logs."`
	State  string `placeholder:"DIR" help:"Directory for the replicas' and controllers' disks (default: --out)."`
}

func (c *hostCommand) Run(ctx context.Context, console *Console) error {
	bundle, err := launch.OpenBundle(c.Bundle)
	if err != nil {
		return err
	}
	environment, err := createEnvironment(console, c.Out)
	if err != nil {
		return err
	}
	play := func(environment launch.Environment) error {
		return bundle.RunHost(ctx, c.Name, cmp.Or(c.State, c.Out), environment)
	}
	workload, err := bench.ReadBundleWorkload(c.Bundle)
	switch {
	case err != nil:
	case workload != nil:
		err = bench.RunWithConsoles(ctx, workload.ConsoleCount, &bundle.Workload, environment, play)
	case soak.IsBundle(c.Bundle):
		err = soak.RunHost(ctx, c.Bundle, bundle.Workload, environment, play)
	default:
		err = play(environment)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "host %s has completed the run\n", c.Name)
	return nil
}

type mergeCommand struct {
	Bundle   string   `required:"" placeholder:"DIR" help:"Bundle that prepare, or bench or soak with --placement, wrote."`
	Out      string   `required:"" placeholder:"DIR" help:"Directory for the merged trace and its summary."`
	External string   `placeholder:"FILE" help:"Failures that were injected from outside, such as power cuts."`
	Hosts    []string `arg:"" name:"host-directory" help:"The hosts' --out directories."`
}

func (c *mergeCommand) Run(ctx context.Context, console *Console) error {
	bundle, err := launch.OpenBundle(c.Bundle)
	if err != nil {
		return err
	}
	if soak.IsBundle(c.Bundle) {
		if err := soak.Merge(bundle, c.Out, c.Hosts, c.External); err != nil {
			return err
		}
		return reportSoak(console, c.Out)
	}
	workload, err := bench.ReadBundleWorkload(c.Bundle)
	if err != nil {
		return err
	}
	if err := bundle.Merge(c.Out, c.Hosts, c.External); err != nil {
		return err
	}
	if workload != nil {
		return reportMergedRun(console, workload, &bundle.Workload, c.Out, c.Hosts)
	}
	return reportRun(ctx, console, c.Out, bundle.Model)
}
