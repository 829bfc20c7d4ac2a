package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
)

func TestViewChecksWaitForTheUpgradeOfTheLeader(t *testing.T) {
	runUpgradeStory(t, 3, func(c *cluster, order []int) {
		hasOlderPeer := func() bool {
			var state replication.PublishedState
			c.replicas[order[1]].node.PublishState(&state)
			return state.HasOlderPeer
		}
		if c.restartWithFormat(order[1], newFormat); !hasOlderPeer() {
			t.Error("HasOlderPeer is false under a leader of the old format, expected true")
		}
		c.restartWithFormat(order[2], newFormat)
		c.restartWithFormat(order[0], newFormat)
		if c.runFor(6 * time.Second); hasOlderPeer() {
			t.Error("HasOlderPeer is true after the last upgrade, expected false")
		}
	})
}
