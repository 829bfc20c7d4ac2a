package replication_test

import (
	"testing"
	"time"
)

const oldFormat, newFormat = 1, 2

// restartWithFormat waits until the group has converged again.
func (c *cluster) restartWithFormat(index int, format uint32) {
	c.crashReplica(index)
	c.replicas[index].format = format
	c.startReplica(index)
	c.waitForConvergence(5 * time.Second)
}

// runUpgradeStory is runStory for a group of oldFormat, in which the first leader has changed.
func runUpgradeStory(t *testing.T, count int, story func(c *cluster, order []int)) {
	t.Helper()
	runStory(t, count, func(c *cluster, order []int) {
		for _, index := range order {
			c.restartWithFormat(index, oldFormat)
		}
		c.runFor(4 * time.Second)
		for offset := range order {
			order[offset] = (c.findLeader() + offset) % count
		}
		story(c, order)
	})
}

// awaitLeaderOfFormat requires that the next leader comes within timeout, and has format.
func (c *cluster) awaitLeaderOfFormat(format uint32, timeout time.Duration) {
	c.waitUntil("a leader", timeout, func() bool { return c.findLeader() >= 0 })
	if leader := c.findLeader(); c.replicas[leader].format != format {
		failf("at %v: replica %d leads with format %d, expected %d", c.now, leader, c.replicas[leader].format, format)
	}
	c.commitEntries(3, time.Second)
}

func TestNewFormatLeadsOnlyOnceTheLastOldReplicaHasStopped(t *testing.T) {
	for _, count := range []int{3, 5} {
		runUpgradeStory(t, count, func(c *cluster, _ []int) {
			for step, index := range c.random.Perm(count) {
				expected := uint32(oldFormat)
				if step == count-1 {
					expected = newFormat
				}
				c.crashReplica(index)
				c.awaitLeaderOfFormat(expected, time.Second)
				c.restartWithFormat(index, newFormat)
				c.runFor(2 * time.Second)
				if step < count-1 && c.replicas[c.findLeader()].node.TransferLeadership(index) {
					failf("TransferLeadership(%d) returned true, expected false for a later format", index)
				}
			}
		})
	}
}

func TestUpgradedReplicaWithTheOnlyNewestLogHandsOver(t *testing.T) {
	runUpgradeStory(t, 3, func(c *cluster, order []int) {
		c.restartWithFormat(order[1], newFormat)
		c.blockLinks(order[2], true, true)
		c.commitEntries(3, 100*millisecond)
		c.crashReplica(order[0])
		c.healLinks()
		c.awaitLeaderOfFormat(oldFormat, time.Second)
		c.requireCounter(order[1], "leadership_transferred")
	})
}

func TestOldReplicaThatTakesNoEntriesDelaysALeaderOnlyBriefly(t *testing.T) {
	runUpgradeStory(t, 5, func(c *cluster, order []int) {
		for _, index := range order[1:4] {
			c.restartWithFormat(index, newFormat)
		}
		c.replicas[order[4]].saveTime = time.Hour
		c.blockLinks(order[4], true, true)
		c.commitEntries(3, time.Second)
		c.crashReplica(order[0])
		c.healLinks()
		c.awaitLeaderOfFormat(newFormat, 15*time.Second)
	})
}

func TestOldReplicaThatReturnsAfterTheNewFormatIsWrittenNeverLeads(t *testing.T) {
	runUpgradeStory(t, 3, func(c *cluster, order []int) {
		c.restartWithFormat(order[1], newFormat)
		c.restartWithFormat(order[2], newFormat)
		c.crashReplica(order[0])
		c.awaitLeaderOfFormat(newFormat, time.Second)
		c.runFor(time.Second)
		c.crashAll()
		c.startAll()
		c.awaitLeaderOfFormat(newFormat, 2*time.Second)
	})
}

func TestOldLearnerGetsNoEntryOfTheNewFormat(t *testing.T) {
	runUpgradeStory(t, 3, func(c *cluster, order []int) {
		const learner = 3
		c.addLearners(1)
		c.restartWithFormat(learner, oldFormat)
		c.restartWithFormat(order[1], newFormat)
		c.restartWithFormat(order[2], newFormat)
		c.crashReplica(order[0])
		lastOldIndex := c.getCommittedBefore(c.now + 1)
		c.awaitLeaderOfFormat(newFormat, time.Second)
		c.commitEntries(50, 2*time.Second) // The leader compacts its log.
		c.runFor(2 * time.Second)
		if applied := c.getStatus(learner).Applied; applied > lastOldIndex+1 { // A leader's first entry is empty.
			failf("the learner has applied index %d, expected at most %d", applied, lastOldIndex+1)
		}
		c.restartWithFormat(learner, newFormat)
	})
}
