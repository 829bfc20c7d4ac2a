// Command fenmark-replica runs one supervisor replica. It links no simulator.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"fenmark.example/fenmark/internal/server/replicacmd"
	"fenmark.example/fenmark/internal/util/exitstatus"
	"fenmark.example/fenmark/internal/util/input"
)

func main() {
	var flags replicacmd.Flags
	_, err := kong.Must(&flags, kong.Description("Run one supervisor replica.")).Parse(os.Args[1:])
	exitstatus.ExitOnError(exitstatus.BadInput, err)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal gets the default action.
	err = flags.RunReplica(ctx, os.Stdout, os.Stderr)
	if errors.As(err, new(*input.Error)) {
		exitstatus.ExitOnError(exitstatus.BadInput, err)
	}
	exitstatus.ExitOnError(exitstatus.Failure, err)
}
