package cli

import (
	"context"
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/replica"
)

type setSitesCommand struct {
	clusterFlag
	Sites []string `arg:"" help:"Each replica's site, in order."`
}

func (c *setSitesCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if err := session.Manifest.SetSites("sites", c.Sites); err != nil {
			return err
		}
		printCriticalSites(console, replica.FindCriticalSites(session.Manifest.ListSites(), math.MaxUint32))
		return session.publishManifest(ctx)
	})
}

func printCriticalSites(console *Console, critical []string) {
	if len(critical) > 0 {
		fmt.Fprintf(console.Out, "%s.\n", replica.DescribeCriticalSites(critical))
	}
}
