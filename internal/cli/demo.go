package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/demo"
	"fenmark.example/fenmark/internal/sim/launch"
)

func init() {
	register("demo", "Start a small live cluster with the console, inject faults and narrate them.", &demoCommand{})
}

type demoCommand struct {
	Duration time.Duration `default:"2m" help:"How long the demo runs, from 10s to 24h."`
	Out      string        `placeholder:"DIR" help:"Keep the trace and the summary in this directory."`
	listenFlag
}

func (c *demoCommand) Run(ctx context.Context, console *Console) error {
	if c.Duration < 10*time.Second || c.Duration > 24*time.Hour {
		return usageError("--duration is %v, expected 10s to 24h", c.Duration)
	}
	model, script, err := demo.Build(c.Duration)
	if err != nil {
		return err
	}
	if c.Out == "" {
		if c.Out, err = os.MkdirTemp("", "fenmark-demo-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Out)
	}
	environment, err := createEnvironment(console, c.Out)
	if err != nil {
		return err
	}
	stop, err := c.serveConsole(console, &environment)
	if err != nil {
		return err
	}
	defer stop()
	narrator := demo.NewNarrator(model, script)
	environment.OnRecord = func(record trace.Record, event *scenario.Event) {
		if sentence := narrator.DescribeRecord(record, event); sentence != "" {
			fmt.Fprintf(console.Out, "%7.2f s  %s\n", record.T.Seconds(), sentence)
		}
	}
	fmt.Fprintf(console.Out, "A utility of %d feeders and %d switches, for %v. Every controller, switch, feeder and replica is a process.\n",
		len(model.Feeders), len(model.Switches), c.Duration)
	err = launch.Run(ctx, launch.Workload{
		Model: model, Scenario: script, Seed: rand.Uint64(), TokenRoles: map[string]string{demo.OperatorName: "operator"}, ClientName: demo.OperatorName,
	}, environment)
	switch {
	case ctx.Err() != nil: // an interrupt is a normal way to end the demo
		return nil
	case err != nil:
		return err
	}
	return reportRun(ctx, console, c.Out, model)
}
