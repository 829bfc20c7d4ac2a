package bench

import (
	"context"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

// Consoles loads a cluster as open consoles do. Each has its own connections, streams
// the overview from one replica, and asks the leader for one feeder after each overview.
type Consoles struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// gaps holds each console's longest time without a complete refresh.
	gaps []time.Duration
}

// StartConsoles runs count consoles for duration, or until Stop.
func StartConsoles(ctx context.Context, profilePath string, model *grid.Model, count int, duration time.Duration) (*Consoles, error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	c := &Consoles{cancel: cancel, gaps: make([]time.Duration, count)}
	for i := range count {
		api, err := client.Open(profilePath)
		if err != nil {
			c.Stop(nil)
			return nil, err
		}
		c.workers.Go(func() {
			defer api.Close()
			c.gaps[i] = watchCluster(ctx, api, i%api.ReplicaCount(), model.Feeders[i*len(model.Feeders)/count].ID)
		})
	}
	return c, nil
}

// watchCluster returns the longest gap. A stream that fails is not reopened, so the gap shows that.
func watchCluster(ctx context.Context, api *client.Client, replica int, feederID string) (longestGap time.Duration) {
	refreshedAt := time.Now()
	if stream, err := api.Replica(replica).WatchOverview(ctx, &fenmarkv1.GetOverviewRequest{}); err == nil {
		defer stream.Close()
		for stream.Receive() {
			leader := int(max(0, stream.Msg().GetCluster().GetLeader()))
			if _, err := api.Replica(leader).GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Feeder: feederID}); err == nil {
				longestGap, refreshedAt = max(longestGap, time.Since(refreshedAt)), time.Now()
			}
		}
	}
	<-ctx.Done()
	return max(longestGap, time.Since(refreshedAt))
}

// Stop ends the consoles, and adds their metric to result unless that is nil.
func (c *Consoles) Stop(result *Result) {
	c.cancel()
	c.workers.Wait()
	for _, gap := range c.gaps {
		if result != nil {
			result.Metrics[metricConsoleGap] = max(result.Metrics[metricConsoleGap], gap.Seconds())
		}
	}
}
