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

// startSave finishes a write after the sync time in force.
func (s *simulation) startSave(node *replicaNode, update replication.Update) {
	node.disk.running = &update
	core, savedAt := node.core, s.now
	if s.driver != nil {
		savedAt += s.driver.GetSyncTime(node.index)
	}
	s.tasks.Push(savedAt, func() {
		if node.core == core {
			s.finishSave(node, update)
		}
	})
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
