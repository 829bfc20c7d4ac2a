package cli

import (
	"context"
	"errors"
	"fmt"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/study"
)

func init() {
	register("plan", "Plan the restoration after given faults, offline.", &planCommand{})
}

// offlinePlanFlags are shared by plan and study.
type offlinePlanFlags struct {
	Network      string `required:"" placeholder:"FILE" help:"Network file."`
	MoveLiveLoad bool   `default:"true" negatable:"" help:"Move live load off a backup to make room (the default)."`
	WorkLimit    uint32 `placeholder:"N" help:"Work limit of each search. The default is the supervisor's."`
}

func (f *offlinePlanFlags) getOptions() study.Options {
	return study.Options{MoveLiveLoad: f.MoveLiveLoad, WorkLimit: int(f.WorkLimit)}
}

type planCommand struct {
	Flags offlinePlanFlags `embed:""`
	Fault []string         `required:"" sep:"none" placeholder:"BUS" help:"A faulted bus. Repeat the flag for several faults."`
	JSON  bool             `help:"Print one JSON object."`
}

func (c *planCommand) Run(_ context.Context, console *Console) error {
	model, err := grid.Load(c.Flags.Network)
	if err != nil {
		return err
	}
	var faults []grid.SegmentIndex
	var problems []error
	for _, id := range c.Fault {
		if bus, exists := model.BusByID[id]; exists {
			faults = append(faults, model.Buses[bus].Segment)
		} else {
			problems = append(problems, fmt.Errorf("--fault: %s has no bus %q", c.Flags.Network, id))
		}
	}
	if len(problems) > 0 {
		return usageError("%w", errors.Join(problems...))
	}
	report, err := study.NewPlanner(model, c.Flags.getOptions()).PlanFaults(faults)
	if err != nil {
		return usageError("--fault: %w", err)
	}
	if c.JSON {
		return console.printJSON(report)
	}
	return report.WriteText(console.Out)
}
