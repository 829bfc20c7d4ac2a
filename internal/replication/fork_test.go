package replication_test

import (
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
