package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"fenmark.example/fenmark/internal/grid"
)

// outputFileFlag is shared by the commands that write one file.
type outputFileFlag struct {
	Output string `short:"o" required:"" placeholder:"FILE" help:"File to write."`
}

func (f *outputFileFlag) writeOutput(console *Console, data []byte, description string) error {
	if err := writeOutputFile("--output", f.Output, data); err != nil {
		return err
	}
	_, err := fmt.Fprintf(console.Err, "wrote %s: %s\n", f.Output, description)
	return err
}

// writeOutputFile writes the file that flag names, and creates its directory.
func writeOutputFile(flag, path string, data []byte) error {
	err := os.MkdirAll(filepath.Dir(path), 0o755)
	if err == nil {
		err = os.WriteFile(path, data, 0o644)
	}
	if err != nil {
		return usageError("%s: %w", flag, err)
	}
	return nil
}

func describeNetwork(n *grid.Network) string {
	return fmt.Sprintf("%d sources, %d feeders, %d switches, %d buses, %d lines",
		len(n.Sources), len(n.Feeders), len(n.Switches), len(n.Buses), len(n.Lines))
}
