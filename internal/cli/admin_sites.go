package cli

import (
	"context"
	"fmt"

	"fenmark.example/fenmark/internal/cluster"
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
		printPlacement(console, session.Manifest)
		return session.publishManifest(ctx)
	})
}

// printPlacement warns of each site whose loss would end the majority while every replica runs.
func printPlacement(console *Console, manifest *cluster.Manifest) {
	critical := replica.FindCriticalSites(manifest.ListSites(), ^manifest.GetRemovedMask(), manifest.GetGroup())
	printCriticalSites(console, critical)
}

func printCriticalSites(console *Console, critical []string) {
	if len(critical) > 0 {
		fmt.Fprintf(console.Out, "%s.\n", replica.DescribeCriticalSites(critical))
	}
}
