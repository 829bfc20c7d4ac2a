package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

// loseEntries plays a rollback that no witness exposes. It leaves order[0] partitioned, with
// committed entries that the others have continued without, and returns that replica's status.
func (c *cluster) loseEntries(order []int) replication.Status {
	old, shared := c.replicas[order[1]].store.Clone(), c.getStatus(order[0])
	c.hasWitnesses = false
	c.crashReplica(order[2])
	c.commitEntries(3, time.Second)
	lost := c.getStatus(order[0])
	c.blockLinks(order[0], true, true)
	c.runFor(time.Second)
	c.restartOnStore(order[1], old)
	c.startReplica(order[2])
	c.commits = c.commits[:shared.Applied]
	clear(c.hashes)
	c.commitEntries(1, 2*time.Second)
	return lost
}

// expectLogSetAside requires that a replica has copied a log that ends at lost, and follows the others.
func (c *cluster) expectLogSetAside(index int, lost replication.Status) {
	c.waitForConvergence(3 * time.Second)
	copies := c.replicas[index].store.DivergedLogs
	if status := c.getStatus(index); len(copies) != 1 || !status.HistoryConflict || status.Diverged {
		failf("replica %d has status %+v and %d diverged logs, expected a conflict and 1", index, status, len(copies))
	}
	if lastIndex := copies[0].Snapshot.Index + uint64(len(copies[0].Entries)); lastIndex != lost.Applied {
		failf("the diverged log ends at index %d, expected %d", lastIndex, lost.Applied)
	}
}

// The loss must be flagged, and the replica that still has the entries must keep a copy of them.
func TestUncoveredRollbackIsReported(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		lost := c.loseEntries(order)
		leader := c.replicas[c.findLeader()]
		leader.node.ObserveWitness(c.now-leader.bootedAt, replication.Witness{Term: lost.AppliedTerm, Index: lost.Applied})
		c.healLinks()
		c.runFor(time.Second)
		if status := leader.node.Status(); !status.UnprovedElection || !status.HistoryConflict {
			failf("leader has status %+v, expected UnprovedElection and HistoryConflict", status)
		}
		c.expectLogSetAside(order[0], lost)
	})
}

func TestDivergedReplicaTellsLeaderOfIrreplaceableEntry(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		lost := c.loseEntries(order)
		c.commitEntries(5, time.Second)
		c.healLinks()
		c.runFor(time.Second)
		if status := c.getStatus(c.findLeader()); !status.HistoryConflict {
			failf("leader has status %+v, expected HistoryConflict", status)
		}
		c.expectLogSetAside(order[0], lost)
	})
}

func TestDivergedLogOfReplaceableEntriesIsReplaced(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.isReplaceable = true
		lost := c.loseEntries(order)
		c.commitEntries(5, time.Second)
		c.healLinks()
		c.waitForConvergence(time.Second)
		c.crashAll()
		c.startAll()
		c.waitForConvergence(3 * time.Second)
		if status := c.getStatus(c.findLeader()); status.HistoryConflict || status.DiscardedIndex < lost.Applied {
			failf("leader has status %+v, expected no HistoryConflict and a DiscardedIndex of at least %d", status, lost.Applied)
		}
		if copies := c.replicas[order[0]].store.DivergedLogs; len(copies) > 0 {
			failf("%d logs are set aside, expected none", len(copies))
		}
	})
}

func TestCompactedIrreplaceableEntryIsKept(t *testing.T) {
	runStory(t, 3, func(c *cluster, _ []int) {
		c.snapshotEntries = 1
		c.crashAll()
		c.startAll()
		c.commitEntries(1, 5*time.Second)
		c.waitForConvergence(3 * time.Second)
		leader := c.findLeader()
		lost := c.loseEntries([]int{leader, (leader + 1) % 3, (leader + 2) % 3})
		c.commitEntries(5, time.Second)
		c.healLinks()
		c.runFor(3 * time.Second)
		c.expectLogSetAside(leader, lost)
		if stored := c.replicas[leader].store.DivergedLogs[0].State.Irreplaceable; stored.Index != lost.Applied {
			failf("the diverged log names %+v as irreplaceable, expected index %d", stored, lost.Applied)
		}
	})
}

func TestLeadersOwnUncommittedEntriesDoNotCountAsDiscarded(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.waitForConvergence(time.Second)
		c.blockLinks(order[0], true, true)
		c.proposeEntry()
		c.runFor(time.Second)
		c.commitEntries(1, time.Second)
		c.healLinks()
		c.waitForConvergence(time.Second)
		if status := c.getStatus(order[0]); status.DiscardedIndex != 0 {
			failf("former leader has DiscardedIndex %d, expected 0", status.DiscardedIndex)
		}
	})
}

func TestLeaderPassesForgottenTermOfWitness(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		status := c.getStatus(order[0])
		c.replicas[order[0]].node.CheckWitness(replication.Witness{Term: status.Term + 100, Index: status.Applied})
		c.commitEntries(1, time.Second)
		if term := c.getStatus(c.findLeader()).Term; term <= status.Term+100 {
			failf("leader has term %d, expected more than %d", term, status.Term+100)
		}
	})
}

func TestWitnessInOldStatusBlocksRollback(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		old := c.replicas[order[1]].store.Clone()
		c.hasWitnesses = false
		c.crashReplica(order[2])
		c.commitEntries(3, time.Second)
		lost := c.getStatus(order[0])
		c.crashReplica(order[0])
		c.restartOnStore(order[1], old)
		c.startReplica(order[2])
		c.replicas[order[1]].node.CheckWitness(replication.Witness{Term: lost.AppliedTerm, Index: lost.Applied})
		c.runFor(5 * time.Second)
		if leader := c.findLeader(); leader >= 0 {
			failf("replica %d leads, expected no leader", leader)
		}
	})
}

func TestIntactReplicaRejoinsAfterACrashLoopOfTheOthers(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		restartWithinBareMajority := func(count int) {
			c.crashReplica(order[2])
			for range count {
				c.crashReplica(order[1])
				c.startReplica(order[1])
				c.commitEntries(2, 10*time.Second)
			}
			c.startReplica(order[2])
			c.commitEntries(3, 10*time.Second)
			c.waitForConvergence(10 * time.Second)
			c.runFor(time.Second)
		}
		restartWithinBareMajority(1)
		restartWithinBareMajority(70)
	})
}
