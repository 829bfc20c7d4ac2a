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
}

// startSave finishes a write after the sync time in force. A write that a kill interrupts is lost.
func (s *simulation) startSave(node *replicaNode, update replication.Update) {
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

func (s *simulation) finishSave(node *replicaNode, update replication.Update) {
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
