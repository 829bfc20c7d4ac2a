package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

func TestEmptyReplicaVotesBesideADivergedPeerThatNeverRestarted(t *testing.T) {
	c, order := newSettledCluster(0, 3)
	c.loseEntries(order)
	c.commitEntries(5, time.Second)
	c.healLinks()
	c.runFor(4 * time.Second)
	c.crashReplica(order[1])
	c.blockLinks(order[2], true, true) // It stops leading.
	c.runFor(2 * time.Second)
	c.healLinks()
	c.hasWitnesses = true
	c.restartOnStore(order[1], memstore.New())
	hasLeader := func() bool { return c.findLeader() >= 0 }
	if !c.runUntil(30*time.Second, hasLeader) {
		t.Error("three running replicas elect no leader within 30 s")
	}
	c.restartOnStore(order[0], memstore.New())
	if !c.runUntil(30*time.Second, hasLeader) {
		t.Error("no leader is elected after the replacement of the diverged replica")
	}
}

func TestEmptyReplicaVotesBesideADivergedPeerThatHeardNoLeader(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.loseEntries(order)
		c.commitEntries(5, time.Second)
		c.runFor(4 * time.Second)
		c.crashReplica(order[1])
		c.runFor(2 * time.Second)
		c.healLinks()
		c.hasWitnesses = true
		c.restartOnStore(order[1], memstore.New())
		c.commitEntries(1, 30*time.Second)
	})
}

func TestStalledLeaderStepsDownWhileAReplicaIsDown(t *testing.T) {
	c, order := newSettledCluster(0, 3)
	leader := order[0]
	c.crashReplica(order[1])
	c.isLogBlocked[leader] = true
	c.proposeEntry()
	if !c.runUntil(time.Minute, func() bool { return !c.getStatus(leader).Leading }) {
		t.Error("the leader still leads after a minute with no commit")
	}
}

func TestEmptyFollowerRecoversBesideADivergedPeer(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.loseEntries(order)
		c.commitEntries(5, time.Second)
		c.healLinks()
		c.runFor(4 * time.Second)
		c.hasWitnesses = true
		c.restartOnStore(order[1]+order[2]-c.findLeader(), memstore.New())
		c.commitEntries(1, 30*time.Second)
	})
}

// restartOnLostEntries keeps the entries that the replica replays out of the checked history.
func (c *cluster) restartOnLostEntries(index int, store *memstore.Store) {
	hashes, commits := c.hashes, c.commits
	c.hashes, c.commits = map[uint64]uint64{}, nil
	c.restartOnStore(index, store)
	c.flushReplica(index)
	c.hashes, c.commits = hashes, commits
}

// The first diverged replica either has followed the new leader, or hears of the loss only together with the second.
func TestOriginalDiskReturnsBesideADivergedPeer(t *testing.T) {
	for _, hasHeardLeader := range []bool{true, false} {
		runStory(t, 3, func(c *cluster, order []int) {
			original := c.replicas[order[1]].store
			lost := c.loseEntries(order)
			c.commitEntries(5, time.Second)
			if hasHeardLeader {
				c.healLinks()
			}
			c.hasWitnesses = true
			c.commitEntries(1, time.Second)
			c.runFor(4 * time.Second)
			c.restartOnLostEntries(order[1], original)
			c.healLinks()
			c.commitEntries(1, 30*time.Second)
			c.expectLogSetAside(order[0], lost)
		})
	}
}

// leaveDivergedPair loses entries, and stops the replica with the old disk before order[0] has heard of the loss.
func (c *cluster) leaveDivergedPair(order []int) (lost replication.Status) {
	lost = c.loseEntries(order)
	c.runFor(4 * time.Second)
	c.crashReplica(order[1])
	c.runFor(time.Second)
	return lost
}

func TestDivergedReplicaCompletesAMajority(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runStory(t, 3, func(c *cluster, order []int) {
			lost := c.leaveDivergedPair(order)
			if restarts {
				c.restartOnLostEntries(order[0], c.replicas[order[0]].store)
			}
			c.healLinks()
			c.waitUntil("a leader", 5*time.Second, func() bool { return c.findLeader() >= 0 })
			leader := c.replicas[c.findLeader()].node
			if status := leader.Status(); !status.UnprovedElection || len(leader.ListConflicts()) != 1 {
				failf("the new leader has status %+v and the conflicts %v, expected an unproved election and 1", status,
					leader.ListConflicts())
			}
			c.commitEntries(5, time.Second)
			c.expectLogSetAside(order[0], lost)
		})
	}
}

// The entries may be secured, so the replica must not help a candidate that lacks them.
func TestDivergedReplicaAbandonsNoLogWithoutWitnesses(t *testing.T) {
	for _, areControllersDown := range []bool{true, false} {
		runStory(t, 3, func(c *cluster, order []int) {
			lost := c.leaveDivergedPair(order)
			if c.areControllersDown = areControllersDown; !areControllersDown {
				c.witness = [2]uint64{lost.AppliedTerm, lost.Applied}
			}
			c.healLinks()
			c.runFor(10 * time.Second)
			obstacle := c.replicas[order[0]].node.FindObstacle()
			if leader := c.findLeader(); leader >= 0 || obstacle.Kind != replication.HasDiverged {
				failf("replica %d leads and the obstacle is %+v, expected no leader and HasDiverged", leader, obstacle)
			}
		})
	}
}

func TestLossIsNamedAfterARestartOfEveryReplica(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		lost := c.loseEntries(order)
		c.healLinks()
		c.expectLogSetAside(order[0], lost)
		c.crashAll()
		c.startAll()
		c.waitUntil("a leader", 5*time.Second, func() bool { return c.findLeader() >= 0 })
		if conflicts := c.replicas[c.findLeader()].node.ListConflicts(); len(conflicts) != 1 ||
			conflicts[0].Index != lost.Applied {
			failf("the conflicts are %v, expected one at index %d", conflicts, lost.Applied)
		}
	})
}

func TestFullDiskPostponesTheReplacementOfALog(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		lost := c.loseEntries(order)
		c.healLinks()
		c.waitUntil("the replacement", time.Second, func() bool { return c.getStatus(order[0]).HistoryConflict })
		c.replicas[order[0]].store.SetFull(true)
		c.waitUntil("a refused write", time.Second, func() bool { return c.getStatus(order[0]).DiskFull })
		c.replicas[order[0]].store.SetFull(false)
		c.expectLogSetAside(order[0], lost)
	})
}
