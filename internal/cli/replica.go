package cli

import (
	"context"

	"fenmark.example/fenmark/internal/server/replicacmd"
)

func init() {
	register("replica", "Run one supervisor replica, as fenmark-replica does.", &replicaCommand{})
}

type replicaCommand struct{ replicacmd.Flags }

func (c *replicaCommand) Run(ctx context.Context, console *Console) error {
	return c.RunReplica(ctx, console.Out, console.Err)
}
