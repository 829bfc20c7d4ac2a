package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
)

func init() { register("version", "Print the version of this program.", &versionCommand{}) }

type versionCommand struct{}

// Run prints the version that the Go toolchain derives from the tag or commit.
func (*versionCommand) Run(_ context.Context, console *Console) error {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return errors.New("the binary has no build information")
	}
	_, err := fmt.Fprintln(console.Out, "fenmark", info.Main.Version, info.GoVersion)
	return err
}
