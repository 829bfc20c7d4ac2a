package cli

import (
	"bytes"
	"context"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/study"
)

func init() {
	register("study", "Plan for every single fault in turn, and list the load that cannot be restored.", &studyCommand{})
}

type studyCommand struct {
	Flags offlinePlanFlags `embed:""`
	CSV   string           `placeholder:"FILE" help:"Also write every fault to this CSV file. With -, print the CSV in place of the table."`
	Top   uint32           `default:"25" placeholder:"N" help:"Show the N faults that leave the most load dead (default 25; 0 shows all)."`
}

func (c *studyCommand) Run(ctx context.Context, console *Console) error {
	model, err := grid.Load(c.Flags.Network)
	if err != nil {
		return err
	}
	rows, err := study.PlanEachFault(ctx, model, c.Flags.getOptions())
	if err != nil {
		return err
	}
	if c.CSV == "-" {
		return study.WriteCSV(console.Out, rows)
	}
	if c.CSV != "" {
		var data bytes.Buffer
		if err := study.WriteCSV(&data, rows); err != nil {
			return err
		}
		if err := writeOutputFile("--csv", c.CSV, data.Bytes()); err != nil {
			return err
		}
	}
	return study.WriteTable(console.Out, rows, int(c.Top))
}
