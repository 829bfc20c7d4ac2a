package replication_test

import (
	"errors"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/knownbug"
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
	c.loseEntries(order)
	c.commitEntries(5, time.Second)
	c.healLinks()
	c.runFor(4 * time.Second)
	leader := c.findLeader()
	c.crashReplica(order[1] + order[2] - leader)
	c.proposeEntry()
	if !c.runUntil(time.Minute, func() bool { return !c.getStatus(leader).Leading }) {
		t.Error("the leader still leads after a minute with no commit")
	}
}

// The diverged replica proves no recovery, so the leader must step down before the empty one can join.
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

func TestOriginalDiskReturnsBesideADivergedPeer(t *testing.T) {
	c, order := newSettledCluster(0, 3)
	original := c.replicas[order[1]].store
	c.loseEntries(order)
	c.commitEntries(5, time.Second)
	c.healLinks()
	c.runFor(4 * time.Second)
	c.hasWitnesses = true
	clear(c.hashes) // The original disk replays the lost entries.
	c.restartOnStore(order[1], original)
	c.runFor(10 * time.Second)
	clear(c.hashes)
	hasLeader := func() bool { return c.findLeader() >= 0 }
	knownbug.ExpectFailure(t, "original-disk-beside-diverged-replica", func() error {
		if !c.runUntil(30*time.Second, hasLeader) {
			return errors.New("three running replicas elect no leader within 30 s")
		}
		return nil
	})
	c.restartOnStore(order[0], memstore.New())
	c.restartOnStore(order[1], memstore.New())
	c.commitEntries(1, 30*time.Second)
}
