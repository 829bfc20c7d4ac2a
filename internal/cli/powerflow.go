package cli

import (
	"context"
	"fmt"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/util/input"
)

func init() {
	register("powerflow", "Solve the load flow of a network's normal state.", &powerflowCommand{})
}

type powerflowCommand struct {
	Network string `required:"" placeholder:"FILE" help:"Network file."`
	JSON    bool   `help:"Print one JSON object."`
	Detail  bool   `help:"With --json, add each bus's voltages and each line's and switch's currents, by phase."`
}

func (c *powerflowCommand) Run(_ context.Context, console *Console) error {
	if c.Detail && !c.JSON {
		return usageError("--detail requires --json")
	}
	model, err := grid.Load(c.Network)
	if err != nil {
		return err
	}
	if c.Detail {
		detail, err := powerflow.DetailNormalState(model)
		if err != nil {
			return input.Errorf(c.Network, "%v", err)
		}
		return console.printJSON(detail)
	}
	summary, err := powerflow.SummarizeNormalState(model)
	if err != nil {
		return input.Errorf(c.Network, "%v", err)
	}
	if c.JSON {
		return console.printJSON(summary)
	}
	_, err = fmt.Fprintf(console.Out, "net load        %.1f kW\ngeneration      %.1f kW\nloss            %.2f kW\nlowest voltage  %.4f pu at bus %q\n",
		summary.LoadKW, summary.GenerationKW, summary.LossKW, summary.MinVoltagePU, summary.MinVoltageBus)
	return err
}
