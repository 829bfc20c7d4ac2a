package replication_test

import (
	"testing"
	"time"
)

// forkInOneTerm is forgetTerm with skips of equal length. The forgotten leader has the longer log.
func (c *cluster) forkInOneTerm(order []int) (shared, stale int, isEqual bool) {
	c.isTermGapFixed = true
	shared, _ = c.forgetTerm(order)
	for _, index := range order {
		if c.replicas[index].pausedUntil > c.now {
			stale = index
		}
	}
	for range 10 {
		_, _ = c.replicas[stale].node.Propose([]byte{2})
	}
	return shared, stale, c.getStatus(stale).Term == c.getStatus(shared).Term
}

// The forgotten leader meets the others as a leader, or as a candidate.
func TestHistoriesOfOneTermAreToldApart(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, delay := range []time.Duration{5 * time.Second, 7 * time.Second} {
			equalCount := 0
			runStory(t, count, func(c *cluster, order []int) {
				shared, _, isEqual := c.forkInOneTerm(order)
				if isEqual {
					equalCount++
				}
				c.runFor(delay)
				c.healLinks()
				c.blockLinks(shared, true, true)
				c.runFor(10 * time.Second)
				c.healLinks()
				c.runFor(10 * time.Second)
				c.waitForConvergence(20 * time.Second)
			})
			if equalCount == 0 {
				t.Errorf("%d replicas: no seed gave both histories one term", count)
			}
		}
	}
}

// Only the witness knows of the secured entry, and the forgotten log has another at the same position.
func TestWitnessOfOneTermVouchesForNoOtherHistory(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		oldStore := c.replicas[order[2]].store.Clone()
		shared, stale, _ := c.forkInOneTerm(order)
		c.runFor(7 * time.Second)
		c.crashReplica(shared)
		c.crashReplica(order[2])
		c.runFor(time.Second)
		c.healLinks()
		c.restartOnStore(order[2], oldStore)
		if c.runUntil(15*time.Second, func() bool { return c.getStatus(stale).Leading }) {
			failf("at %v: a replica that lacks the secured entry leads", c.now)
		}
	})
}
