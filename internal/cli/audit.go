package cli

import (
	"context"

	"fenmark.example/fenmark/internal/check/audit"
)

func init() {
	register("audit", "Check a run's trace against the promises, and write summary.json.", &auditCommand{})
}

type auditCommand struct {
	Directory string `arg:"" name:"dir" help:"The output directory of run or simulate."`
	JSON      bool   `help:"Print the summary as JSON." xor:"output"`
	Samples   bool   `help:"Print every isolation, restoration and transfer sample as JSON." xor:"output"`
}

// Run implements the command.
func (c *auditCommand) Run(_ context.Context, console *Console) error {
	summary, err := audit.Directory(c.Directory)
	if err != nil {
		return err
	}
	switch {
	case c.JSON:
		err = console.printJSON(summary)
	case c.Samples:
		err = console.printJSON(map[string]any{"faults": summary.FaultSamples, "outages": summary.OutageSamples})
	default:
		summary.Print(console.Out)
	}
	if err == nil && len(summary.Violations) > 0 {
		return errViolation
	}
	return err
}
