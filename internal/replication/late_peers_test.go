package replication_test

import (
	"testing"
	"time"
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
