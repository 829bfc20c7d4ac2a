package launch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/sim/driver"
)

const statusPollPeriod = 100 * time.Millisecond

// statusWatcher polls replicas with GetStatus, to learn who leads and when the cluster is ready.
type statusWatcher struct {
	mutex sync.Mutex
	// expected has the indexes of the replicas at the start. Another is polled once it leads.
	expected []int
	statuses [replication.MaxReplicas]*fenmarkv1.GetStatusResponse // the latest of each replica, or nil
	leader   int                                                   // the last one seen
	term     uint64                                                // the leader's
	// startedAt is when the polling began, from which the times of startUp count.
	startedAt time.Time
	startUp   StartUp
}

func (w *statusWatcher) pollReplica(ctx context.Context, index int, clients *replicaClients) {
	for !slices.Contains(w.expected, index) && w.getLeader() != index && ctx.Err() == nil {
		sleepFor(ctx, statusPollPeriod)
	}
	for ; ctx.Err() == nil; sleepFor(ctx, statusPollPeriod) {
		replica, err := clients.getReplica(index)
		if err != nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, driver.RequestTimeout)
		status, err := replica.GetStatus(callContext, &fenmarkv1.GetStatusRequest{})
		cancel()
		if err == nil {
			w.mutex.Lock()
			w.startUp.observeStatus(time.Since(w.startedAt), status, w.statuses[index] == nil)
			w.statuses[index] = status
			if status.Leader >= 0 && status.Term >= w.term { // A busy leader may not answer, but its followers do.
				w.leader, w.term = int(status.Leader), status.Term
			}
			w.mutex.Unlock()
		}
	}
}

// finishStartUp returns the times of the start, which ends now.
func (w *statusWatcher) finishStartUp() StartUp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startUp.ReadyS = roundFigure(time.Since(w.startedAt).Seconds())
	return w.startUp
}

func (w *statusWatcher) getLeader() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.leader
}

// getStatus returns nil if the replica has never answered.
func (w *statusWatcher) getStatus(replica int) *fenmarkv1.GetStatusResponse {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.statuses[replica]
}

// findObstacle returns why the cluster is not ready, or "" if it is. absentCount controllers of the model do not exist.
func (w *statusWatcher) findObstacle(absentCount int32) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, index := range w.expected {
		if w.statuses[index] == nil {
			return fmt.Sprintf("replica %d has not answered", index)
		}
	}
	leader := w.statuses[w.leader]
	if leader == nil || int(leader.Leader) != w.leader {
		return "there is no leader"
	}
	if !leader.Ready && (absentCount == 0 || leader.ControllersGranted+absentCount < leader.ControllerCount) {
		return fmt.Sprintf("the leader has heard from %d of %d controllers, and %d hold their grants",
			leader.ControllersHeard, leader.ControllerCount, leader.ControllersGranted)
	}
	for _, index := range w.expected {
		if !w.statuses[index].Serving {
			return fmt.Sprintf("replica %d does not serve queries", index)
		}
	}
	return ""
}

// sleepFor returns after duration, or as soon as ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
