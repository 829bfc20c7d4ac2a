package replication_test

import (
	"testing"
	"time"
)

func TestLeaderWhoseEntriesDoNotArriveGivesWay(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.isLogBlocked[order[0]] = true
		c.commitEntries(1, 4*time.Second)
	})
}

func TestTransferThatMakesProgressDeposesNoLeader(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		term := c.getStatus(order[0]).Term
		c.isLogBlocked[order[0]] = true
		c.proposeEntry()
		for range 10 {
			c.runFor(2 * time.Second)
			c.replicas[order[1]].node.ObserveTransfer(order[0])
		}
		if status := c.getStatus(order[0]); !status.Leading || status.Term != term {
			failf("leader has status %+v, expected it to lead term %d", status, term)
		}
	})
}
