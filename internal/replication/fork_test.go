package replication_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication/memstore"
)

// A follower can help to secure an entry before it has learned of the commit.
func TestVoterWithAnUncommittedSkipAsksTheWitnesses(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.startLedger()
		voter, oldStores := order[2], map[int]*memstore.Store{}
		c.blockLinks(voter, true, true)
		c.hasWitnesses = false
		for _, index := range order[:2] {
			oldStores[index] = c.replicas[index].store.Clone()
			c.restartOnStore(index, c.replicas[index].store)
		}
		c.waitUntil("a leader", 5*time.Second, func() bool { return c.findLeader() >= 0 })
		c.runFor(time.Second)
		stale := c.findLeader()
		shared := order[0] + order[1] - stale
		c.crashReplica(shared)
		c.runFor(time.Second)
		c.healLinks()
		c.blockLinks(stale, true, true)
		c.restartOnStore(shared, oldStores[shared])
		c.waitUntil("a stored skip", 5*time.Second, func() bool {
			contents, _ := c.replicas[voter].store.Load()
			for _, entry := range contents.Entries {
				if entry.Term > c.getStatus(voter).AppliedTerm {
					c.witness = [2]uint64{entry.Term, entry.Index}
					return true
				}
			}
			return false
		})
		c.crashReplica(shared)
		c.packets = nil
		c.runFor(time.Second)
		c.healLinks()
		if c.runUntil(10*time.Second, func() bool { return c.getStatus(stale).Leading }) {
			failf("at %v: a replica that lacks the witnessed entry leads", c.now)
		}
	})
}

// Both peers are trusted, since they cannot reach each other, and the longer log may lack the secured entry.
func TestForkedPeersProveNoRecovery(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		shared, _ := c.forgetTerm(order)
		stale := order[0] + order[1] - shared
		c.runFor(7 * time.Second)
		c.crashReplica(order[2])
		c.runFor(time.Second)
		c.healLinks()
		c.isBlocked[stale][shared], c.isBlocked[shared][stale] = true, true
		c.restartOnStore(order[2], c.replicas[order[2]].store)
		c.runFor(10 * time.Second)
		c.requireCounter(order[2], "recovery_unproved")
	})
}

func TestReportOfAStoppedForkedPeerBlocksNoRecovery(t *testing.T) { recoverBesideForkedPeer(t, true) }

func TestReportOfARunningForkedPeerBlocksNoRecovery(t *testing.T) { recoverBesideForkedPeer(t, false) }

// The forked peer reaches only the empty replica. The three others have a leader throughout.
func recoverBesideForkedPeer(t *testing.T, isStopped bool) {
	runStory(t, 5, func(c *cluster, order []int) {
		c.startLedger()
		c.crashAll()
		c.hasWitnesses = false
		for _, index := range order[:3] {
			c.startReplica(index)
		}
		forked := -1
		c.waitUntil("an election", 5*time.Second, func() bool {
			forked = slices.IndexFunc(order[:3], func(index int) bool { return c.getStatus(index).Leader == index })
			return forked >= 0
		})
		forked, c.packets = order[forked], nil
		c.blockLinks(forked, true, true)
		c.runFor(100 * millisecond)
		c.crashAll()
		c.hasWitnesses = true
		for _, index := range order {
			if index != forked {
				c.startReplica(index)
			}
		}
		c.runFor(10 * time.Second)
		empty := order[4]
		c.crashReplica(empty)
		c.runFor(time.Second)
		c.blockLinks(empty, true, true)
		c.isBlocked[empty][forked], c.isBlocked[forked][empty] = false, false
		c.startReplica(forked)
		c.restartOnStore(empty, memstore.New())
		c.runFor(300 * millisecond)
		if c.healLinks(); isStopped {
			c.crashReplica(forked)
		} else {
			c.blockLinks(forked, true, true)
			c.isBlocked[empty][forked], c.isBlocked[forked][empty] = false, false
		}
		c.waitUntil("a proved view at the empty replica", 5*time.Second, func() bool {
			return c.getStatus(empty).ProvedAt >= 0
		})
	})
}
