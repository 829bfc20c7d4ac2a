package virtual

import (
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// replicaDisk is a memstore that can be told to crash its node at the next write.
type replicaDisk struct {
	*memstore.Store
	isFull     bool
	crashPoint crashPoint
	running    *replication.Update
}

// syncPollInterval is how soon a running write notices that its disk is fast again.
const syncPollInterval = 100 * time.Millisecond

// startSave finishes a write once it has lasted the sync time in force.
func (s *simulation) startSave(node *replicaNode, update replication.Update) {
	node.disk.running = &update
	core, startedAt := node.core, s.now
	var pollSave func()
	pollSave = func() {
		switch {
		case node.core != core:
		case s.driver == nil || s.now >= startedAt+s.driver.GetSyncTime(node.index):
			s.finishSave(node, update)
		default:
			s.tasks.Push(min(s.now+syncPollInterval, startedAt+s.driver.GetSyncTime(node.index)), pollSave)
		}
	}
	s.tasks.Push(s.now, pollSave)
}

// interruptSave draws whether the running write of a killed replica reaches its disk.
func (s *simulation) interruptSave(node *replicaNode) {
	if update := node.disk.running; update != nil && s.random.IntN(2) == 0 {
		_ = node.disk.Save(*update) // A full disk loses it.
	}
	node.disk.running = nil
}

func (s *simulation) finishSave(node *replicaNode, update replication.Update) {
	node.disk.running = nil
	crashPoint := node.disk.crashPoint
	if crashPoint != crashBeforeWrite {
		err := node.disk.Save(update)
		s.deliverStreamInput(node, func(now time.Duration) {
			node.core.FinishSave(now, err)
			node.flushAt = s.now
		})
	}
	if crashPoint == crashAfterFlush {
		s.flushReplica(node)
	}
	if crashPoint != noCrash {
		s.counters["simulation.replica_crashes_at_write"]++
		s.stopReplica(node)
	}
}
