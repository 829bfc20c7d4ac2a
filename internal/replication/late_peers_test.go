package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication/memstore"
)

// The first leader of a bare majority stalls before any witness has heard of it. No witness then vouches for
// a log that has its entry, so only the reports of the replicas that start later can bound the unproved votes.
func TestLatePeersEndAnElectionThatNoWitnessVouchesFor(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(seed, 5)
		c.crashReplica(3)
		c.crashReplica(4)
		c.hasWitnesses, c.witnessAddresses = false, []uint32{0, 1, 2}
		c.waitUntil("the first leader", 10*time.Second, func() bool { return c.findLeader() >= 0 })
		c.blockLinks(c.findLeader(), true, true)
		c.startReplica(3)
		c.runFor(2 * time.Second)
		c.healLinks()
		c.runFor(10 * time.Second)
		c.hasWitnesses = true
		c.startAll()
		if failure := catchViolation(func() { c.commitEntries(3, 10*time.Second) }); failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}

// The floor of the restarted replica is the uncommitted end of a log that is then lost.
func TestIntactMajorityNeedsNoWitnessesOnceTheHolderOfItsFloorReturnsEmpty(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.waitForConvergence(time.Second)
		c.areControllersDown, c.isLogBlocked[order[0]] = true, true
		c.proposeEntry()
		c.runFor(10 * millisecond)
		c.restartOnStore(order[1], c.replicas[order[1]].store)
		c.waitUntil("a proved join", time.Second, func() bool { return !c.getStatus(order[1]).Recovering })
		c.crashReplica(order[0])
		if c.runFor(5 * time.Second); c.findLeader() >= 0 {
			failf("a bare majority has a leader with no witness")
		}
		c.isLogBlocked[order[0]] = false
		c.restartOnStore(order[0], memstore.New())
		c.commitEntries(3, 3*time.Second)
		if !c.getStatus(c.findLeader()).UnprovedElection {
			failf("the election is proved, expected it to be unproved")
		}
	})
}
