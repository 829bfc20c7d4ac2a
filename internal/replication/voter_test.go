package replication_test

import (
	"slices"
	"testing"
	"time"
)

// newClusterWithVoter returns a started cluster in which the replica with the index voter only votes.
func newClusterWithVoter(seed uint64, replicaCount, voter int) *cluster {
	c := newCluster(seed, replicaCount)
	c.crashAll()
	c.voteOnlyMask = 1 << voter
	c.startAll()
	return c
}

// runSiteLosses places five replicas 2+2+1, with round trips of up to 30 ms. It calls prepare, stops the site of the
// leader, and returns the longest time until the other site leads.
func runSiteLosses(t *testing.T, prepare func(c *cluster, otherSite []int), check func(c *cluster, voter int)) (
	longest time.Duration,
) {
	for seed := range uint64(100) {
		failure := catchViolation(func() {
			voter := int(seed % 5)
			c := newClusterWithVoter(seed, 5, voter)
			for _, r := range c.replicas {
				r.delay = 14 * millisecond
			}
			c.commitEntries(5, 5*time.Second)
			c.runFor(2*time.Second + time.Duration(c.random.Int64N(int64(time.Second))))
			leader := c.findLeader()
			others := slices.DeleteFunc(
				c.random.Perm(5),
				func(index int) bool { return index == voter || index == leader },
			)
			prepare(c, others[1:])
			c.crashReplica(leader)
			c.crashReplica(others[0])
			c.healLinks()
			start := c.now
			c.waitUntil("a leader", time.Second, func() bool { return c.findLeader() >= 0 })
			longest = max(longest, c.now-start)
			c.commitEntries(3, time.Second)
			check(c, voter)
		})
		if failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
	return longest
}

func TestVoterWithTheOnlyNewestLogReplicatesItAndHandsOver(t *testing.T) {
	longest := runSiteLosses(t, func(c *cluster, otherSite []int) {
		for _, index := range otherSite {
			c.blockLinks(index, true, true)
		}
		c.commitEntries(3, 100*millisecond)
	}, func(c *cluster, voter int) { c.requireCounter(voter, "leadership_transferred") })
	t.Logf("the longest failover took %v", longest)
}

func TestLossOfTheLeadersSiteElectsTheOtherSite(t *testing.T) {
	longest := runSiteLosses(t, func(*cluster, []int) {}, func(*cluster, int) {})
	t.Logf("the longest failover took %v", longest)
}

func TestLeaderDoesNotHandOverToTheVoter(t *testing.T) {
	c := newClusterWithVoter(1, 3, 2)
	c.commitEntries(5, 2*time.Second)
	c.runFor(time.Second)
	if c.replicas[c.findLeader()].node.TransferLeadership(2) {
		t.Error("TransferLeadership(2) returned true, expected false")
	}
}

func TestRandomFaultsWithAVoter(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		count := 3 + 2*int(seed/2%2)
		failure := catchViolation(
			func() { injectRandomFaults(newClusterWithVoter(seed, count, int(seed)%count), seed) },
		)
		if failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}
