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
	knownbug.ExpectFailure(t, "diverged-peer-counts-as-proof", func() error {
		if !c.runUntil(30*time.Second, hasLeader) {
			return errors.New("three running replicas elect no leader within 30 s")
		}
		return nil
	})
	c.restartOnStore(order[0], memstore.New())
	if !c.runUntil(30*time.Second, hasLeader) {
		t.Error("no leader is elected after the replacement of the diverged replica")
	}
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
	knownbug.ExpectFailure(t, "absent-replica-hides-stalled-leader", func() error {
		if !c.runUntil(time.Minute, func() bool { return !c.getStatus(leader).Leading }) {
			return errors.New("the leader still leads after a minute with no commit")
		}
		return nil
	})
}
