package bench

import (
	"context"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

const reopenDelay = time.Second

// consoles loads a cluster as open consoles do. Each has its own connections, streams
// the overview from one replica, and asks the leader for one feeder after each overview.
type consoles struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// gaps holds each console's longest time without a complete refresh.
	gaps []time.Duration
}

// startConsoles runs count consoles for duration, or until stop.
func startConsoles(ctx context.Context, profilePath string, model *grid.Model, count int,
	duration time.Duration) (*consoles, error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	c := &consoles{cancel: cancel, gaps: make([]time.Duration, count)}
	for i := range count {
		api, err := client.Open(profilePath)
		if err != nil {
			c.stop()
			return nil, err
		}
		c.workers.Go(func() {
			defer api.Close()
			c.gaps[i] = watchCluster(ctx, api, i%api.ReplicaCount(), model.Feeders[i*len(model.Feeders)/count].ID)
		})
	}
	return c, nil
}

// watchCluster returns the longest gap. A stream that fails is reopened at the next replica.
func watchCluster(ctx context.Context, api *client.Client, replica int, feederID string) (longestGap time.Duration) {
	refreshedAt := time.Now()
	for ; ctx.Err() == nil; replica = (replica + 1) % api.ReplicaCount() {
		stream, err := api.Replica(replica).WatchOverview(ctx, &fenmarkv1.GetOverviewRequest{})
		for err == nil && stream.Receive() {
			leader := int(max(0, stream.Msg().GetCluster().GetLeader()))
			if _, err := api.Replica(leader).GetFeeder(ctx, &fenmarkv1.GetFeederRequest{Feeder: feederID}); err == nil {
				longestGap, refreshedAt = max(longestGap, time.Since(refreshedAt)), time.Now()
			}
		}
		if err == nil {
			stream.Close()
		}
		select {
		case <-ctx.Done():
		case <-time.After(reopenDelay):
		}
	}
	return max(longestGap, time.Since(refreshedAt))
}

// stop ends the consoles, and returns each one's longest gap in seconds.
func (c *consoles) stop() (gapSeconds []float64) {
	c.cancel()
	c.workers.Wait()
	for _, gap := range c.gaps {
		gapSeconds = append(gapSeconds, gap.Seconds())
	}
	return gapSeconds
}
