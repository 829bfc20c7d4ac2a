package cli

import (
	"context"
	"io"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func init() {
	register("allowance", "Show or set the load that closes may connect to a source or the whole utility.",
		&allowanceCommand{})
}

type allowanceCommand struct {
	writeFlags
	KW     *float64 `arg:"" optional:"" name:"kw" help:"The allowance in kW. Without it, the allowances are shown."`
	Source *string  `placeholder:"ID" help:"Set this source's allowance instead of the whole utility's."`
	Clear  bool     `help:"Remove the allowance."`
}

func (c *allowanceCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.SetAllowanceRequest{Options: c.buildOptions(), Kw: c.KW, Clear: c.Clear}
	switch {
	case c.KW != nil && c.Clear:
		return usageError("give either an allowance in kW or --clear")
	case c.KW == nil && !c.Clear && c.Source != nil:
		return usageError("--source needs an allowance in kW, or --clear; without it, all allowances are shown")
	case c.KW == nil && !c.Clear:
		return runQuery(ctx, console, &c.remoteFlags, &fenmarkv1.GetSettingsRequest{}, printAllowances)
	case c.Source != nil && *c.Source == "":
		return usageError("--source is empty; expected an id, or no flag for the whole utility")
	case c.Source != nil:
		request.Source = *c.Source
	}
	return c.runWrite(ctx, console, request)
}

func printAllowances(table io.Writer, settings *fenmarkv1.GetSettingsResponse) {
	if len(settings.Allowances) == 0 {
		printRow(table, "no load allowance is set")
		return
	}
	printRow(table, "FOR", "KW")
	for _, allowance := range settings.Allowances {
		printRow(table, advice.NameSupplier(allowance.Source), advice.FormatKW(allowance.Kw))
	}
}
