// Command fenmark is the entry point of the Fenmark FLISR system and its simulator.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"fenmark.example/fenmark/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal gets the default action, and so ends a command that ignores ctx.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], &cli.Console{Out: os.Stdout, Err: os.Stderr}))
}
