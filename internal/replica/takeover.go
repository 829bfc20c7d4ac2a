package replica

import (
	"time"

	"fenmark.example/fenmark/internal/supervisor/execute"
)

// fenceReviewInterval separates the leader's passes over all controllers while an earlier cluster may run.
const fenceReviewInterval = 200 * time.Millisecond

// fenceReview paces execute.Leader.ReviewFence.
type fenceReview struct {
	dueAt time.Duration
	// finishedBy has made its one pass since the earlier cluster stopped.
	finishedBy *execute.Leader
}

// reviewFence needs no deadline of its own, since a leader flushes at each heartbeat.
func (r *Replica) reviewFence(leader *execute.Leader) {
	fence, review := r.manifest.Fence, &r.fenceReview
	if fence.Index == 0 || r.now < review.dueAt || fence.IsEarlierClusterStopped && review.finishedBy == leader {
		return
	}
	if review.dueAt = r.now + fenceReviewInterval; fence.IsEarlierClusterStopped {
		review.finishedBy = leader
	}
	leader.ReviewFence(fence)
}

// ObserveTakeover is replication.Node.ObserveTakeover.
func (r *Replica) ObserveTakeover(now time.Duration, term, index uint64) {
	r.now = now
	r.node.ObserveTakeover(now, term, index)
}
