package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// startSeparateCluster runs stores, by index, as a group that exchanges no message with c. A nil one stays down.
func (c *cluster) startSeparateCluster(stores ...*memstore.Store) *cluster {
	separate := newCluster(c.random.Uint64(), len(stores))
	separate.crashAll()
	separate.hasWitnesses, separate.witness = false, c.witness
	for index, store := range stores {
		if store != nil {
			separate.restartOnStore(index, store)
		}
	}
	return separate
}

// checkSecondLeader returns an error if separate has a leader, which lacks the last entry of c. That leader must then
// detect the loss by the witness.
func (c *cluster) checkSecondLeader(t *testing.T, separate *cluster) error {
	leader := separate.findLeader()
	if leader < 0 {
		return nil
	}
	node := separate.replicas[leader].node
	if node.CheckWitness(c.getWitness()); !node.Status().HistoryConflict {
		t.Error("the second leader takes the witness for one of its own log")
	}
	return fmt.Errorf("replica %d leads without the witnessed entry %d", leader, c.witness[1])
}

// All of the earlier group return with their old manifests too, and first hear no later replica and no controller.
func TestEarlierGroupOnOldDisksElectsNoLeader(t *testing.T) {
	knownbug.ExpectFailure(t, "earlier-group-returns", func() error {
		c, _ := newSettledCluster(1, 3)
		var oldStores []*memstore.Store
		for _, r := range c.replicas {
			oldStores = append(oldStores, r.store.Clone())
		}
		c.addLearners(2)
		c.changeGroup(2, 3, 4)
		c.commitEntries(3, time.Second)
		separate := c.startSeparateCluster(oldStores...)
		separate.areControllersDown = true
		separate.runFor(5 * time.Second)
		return c.checkSecondLeader(t, separate)
	})
}

func TestBareMajorityElectsALeaderWithEmptyWitnesses(t *testing.T) {
	knownbug.ExpectFailure(t, "empty-witnesses-block-recovery", func() error {
		c, order := newSettledCluster(1, 3)
		c.crashAll()
		c.witness, c.witnessAddresses = [2]uint64{}, []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8}
		c.startReplica(order[0])
		c.startReplica(order[1])
		if !c.runUntil(20*time.Second, func() bool { return c.findLeader() >= 0 }) {
			return errors.New("no replica leads after 20 s")
		}
		return nil
	})
}

// One holder of the secured entry is down, and the other meets the leader of the forgotten term.
func TestForkedMajorityElectsALeader(t *testing.T) {
	knownbug.ExpectFailure(t, "forked-histories-elect-nobody", func() (err error) {
		runStory(t, 3, func(c *cluster, order []int) {
			shared, _ := c.forgetTerm(order)
			c.runFor(7 * time.Second)
			c.crashReplica(shared)
			c.runFor(time.Second)
			c.healLinks()
			if !c.runUntil(20*time.Second, func() bool { return c.findLeader() >= 0 }) {
				err = errors.New("no replica leads after 20 s")
			}
		})
		return err
	})
}
