package cli

import (
	"context"
	"fmt"
	"io"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func init() {
	register("probing", "Show or set the feeders whose faults are line-tested once, automatically.", &probingCommand{})
}

type probingCommand struct {
	writeFlags
	Setting *string `arg:"" optional:"" enum:"on,off" help:"One of ${enum}. Without it, the feeders are listed."`
	Feeder  *string `placeholder:"ID" help:"Set this feeder instead of every feeder."`
}

func (c *probingCommand) Run(ctx context.Context, console *Console) error {
	switch {
	case c.Feeder != nil && c.Setting == nil:
		return usageError("--feeder needs on or off; without it, the feeders that are probed are listed")
	case c.Feeder != nil && *c.Feeder == "":
		return usageError("--feeder is empty; expected an id, or no flag to set every feeder")
	case c.Setting == nil:
		return runQuery(ctx, console, &c.remoteFlags, &fenmarkv1.GetSettingsRequest{}, printProbingFeeders)
	}
	request := &fenmarkv1.SetProbingRequest{Options: c.buildOptions(), Automatic: *c.Setting == "on"}
	if c.Feeder != nil {
		request.Feeder = *c.Feeder
	}
	return c.runWrite(ctx, console, request)
}

func printProbingFeeders(table io.Writer, settings *fenmarkv1.GetSettingsResponse) {
	if len(settings.ProbingFeeders) == 0 {
		fmt.Fprintln(table, "no feeder is probed automatically")
		return
	}
	printRow(table, "FEEDER", "PROBING")
	for _, id := range settings.ProbingFeeders {
		printRow(table, id, "on")
	}
}
