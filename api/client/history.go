package client

import (
	"context"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// openEndedGapWeight ranks an answer from an unproved view below any from a proved one with a gap of ordinary size.
const openEndedGapWeight = 1 << 40

// countMissingEntries returns how many log entries a list or a report of the history lacks. It is 0 for any other response.
func countMissingEntries(response connect.AnyResponse) (count float64) {
	if answer, ok := response.Any().(interface {
		GetGaps() []*fenmarkv1.HistoryGap
	}); ok {
		for _, gap := range answer.GetGaps() {
			if count += float64(gap.LastVersion-gap.FirstVersion) + 1; gap.OpenEnded {
				count += openEndedGapWeight
			}
		}
	}
	return count
}

// completeHistory returns best, or the answer of another replica if that lacks less of the history.
func (c *call) completeHistory(ctx context.Context, best connect.AnyResponse) connect.AnyResponse {
	first, replicaCount := c.client.LastReplica(), len(c.client.replicas)
	for offset := 1; offset < replicaCount && countMissingEntries(best) > 0; offset++ {
		target := (first + offset) % replicaCount
		if response, err := c.sendAttempt(ctx, target); err == nil && countMissingEntries(response) < countMissingEntries(best) {
			best = response
			c.client.preferred.Store(int32(target))
		}
	}
	return best
}
