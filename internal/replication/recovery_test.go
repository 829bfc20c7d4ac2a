package replication_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

func (c *cluster) restartOnStore(index int, store *memstore.Store) {
	c.crashReplica(index)
	c.replicas[index].store = store
	c.startReplica(index)
}

// createDamagedStores returns, by the counter that detects it, each way for a store to lose later writes.
func createDamagedStores(store *memstore.Store) map[string]*memstore.Store {
	corrupt := store.Clone()
	corrupt.Corrupt()
	return map[string]*memstore.Store{"empty_store": memstore.New(), "corrupt_store": corrupt, "rollback_detected": store.Clone()}
}

var damageCounters = []string{"empty_store", "corrupt_store", "rollback_detected"}

func TestFollowerWithLostDataCatchesUpUnderSameLeader(t *testing.T) {
	for _, counter := range damageCounters {
		for _, entryCount := range []uint64{3, 60} { // without and with a snapshot
			runStory(t, 3, func(c *cluster, order []int) {
				term := c.getStatus(order[0]).Term
				damaged := createDamagedStores(c.replicas[order[1]].store)[counter]
				c.commitEntries(entryCount, time.Second)
				c.runFor(100 * millisecond)
				c.restartOnStore(order[1], damaged)
				c.waitUntil("a lower MinMatch", 5*millisecond, func() bool { return c.getStatus(order[0]).MinMatch == 0 })
				c.waitForConvergence(500 * millisecond)
				c.requireCounter(order[1], counter)
				if actual := c.getStatus(order[0]).Term; actual != term {
					failf("term is %d, expected %d", actual, term)
				}
				c.crashReplica(order[0])
				c.commitEntries(2, 300*millisecond)
			})
		}
	}
}

// Entries are committed on the leader and one follower only. The leader dies and
// that follower loses them. An election by the two followers would drop them.
func TestReplicaWithLostDataDoesNotVote(t *testing.T) {
	for _, counter := range damageCounters {
		runStory(t, 3, func(c *cluster, order []int) {
			c.hasWitnesses, c.witness = false, [2]uint64{}
			damaged := createDamagedStores(c.replicas[order[1]].store)[counter]
			c.commitEntries(1, time.Second)
			c.runFor(100 * millisecond)
			c.blockLinks(order[2], true, true)
			c.commitEntries(3, time.Second)
			c.crashReplica(order[0])
			c.restartOnStore(order[1], damaged)
			c.healLinks()
			c.requireNoCommit(10 * time.Second)
			c.startAll()
			c.commitEntries(3, 2*time.Second)
			c.waitForConvergence(time.Second)
		})
	}
}

// As above, but no running replica remembers the lost writes. Only controllers do.
func TestWitnessesBlockUndetectedRollback(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		old := c.replicas[order[1]].store.Clone()
		c.crashReplica(order[2])
		c.commitEntries(3, time.Second)
		c.crashReplica(order[0])
		c.restartOnStore(order[1], old)
		c.startReplica(order[2])
		c.requireNoCommit(10 * time.Second)
		c.startAll()
		c.commitEntries(3, 2*time.Second)
		c.waitForConvergence(time.Second)
	})
}

func TestAllReplicasRestartAtOnce(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		runStory(t, replicaCount, func(c *cluster, _ []int) {
			c.crashAll()
			c.startAll()
			timeout := 800 * millisecond
			if replicaCount == 1 {
				timeout += replication.WitnessWindow
			}
			c.commitEntries(1, timeout)
			if isUnproved := c.getStatus(c.findLeader()).UnprovedElection; isUnproved != (replicaCount == 1) {
				failf("UnprovedElection is %t, expected it only of a replica with no peers", isUnproved)
			}
			c.waitForConvergence(time.Second)
		})
	}
}

func TestWitnessesBlockRollbackOfAllReplicas(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		var old []*memstore.Store
		for _, r := range c.replicas {
			old = append(old, r.store.Clone())
		}
		c.commitEntries(3, time.Second)
		for _, index := range order {
			c.restartOnStore(index, old[index])
		}
		if c.runUntil(5*time.Second, func() bool { return c.findLeader() >= 0 }) {
			failf("replicas with old disks elected a leader")
		}
	})
}

// Only the leader keeps the last entries, and no controller has witnessed them.
func TestRestartOfAllReplicasKeepsEntriesThatOneOldDiskLost(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.hasWitnesses = false
		old := c.replicas[order[1]].store.Clone()
		c.crashReplica(order[2])
		c.commitEntries(1, time.Second)
		c.crashAll()
		c.replicas[order[1]].store = old
		c.startAll()
		c.commitEntries(3, 2*time.Second)
		c.waitForConvergence(time.Second)
	})
}

func TestAllReplicasResumeUnprovedWithNoController(t *testing.T) {
	runStory(t, 3, func(c *cluster, _ []int) {
		c.areControllersDown = true
		c.crashAll()
		c.startAll()
		c.commitEntries(1, 1800*millisecond)
		if !c.getStatus(c.findLeader()).UnprovedElection {
			failf("election with no witness is proved")
		}
	})
}

func TestAllReplicasResumeWithNoControllerAndAMinorityOfEmptyDisks(t *testing.T) {
	runStory(t, 5, func(c *cluster, order []int) {
		c.areControllersDown = true
		c.crashAll()
		c.replicas[order[0]].store, c.replicas[order[1]].store = memstore.New(), memstore.New()
		c.startAll()
		c.commitEntries(1, 2*time.Second)
		c.requireCounter(order[2], "recovery_unwitnessed")
	})
}

func TestBareMajorityNeedsOneController(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.areControllersDown = true
		c.crashReplica(order[0])
		c.restartOnStore(order[1], c.replicas[order[1]].store)
		c.requireNoCommit(3 * time.Second)
		c.areControllersDown = false
		c.commitEntries(1, 700*millisecond)
		if !c.getStatus(c.findLeader()).UnprovedElection {
			failf("election by a bare majority with a restarted replica is proved")
		}
	})
}

func TestRestartProvedByPeersNeedsNoController(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.areControllersDown = true
		c.restartOnStore(order[1], c.replicas[order[1]].store)
		c.runFor(10 * millisecond)
		c.crashReplica(order[0])
		c.commitEntries(1, 600*millisecond)
		if c.getStatus(c.findLeader()).UnprovedElection {
			failf("election with a proved replica is unproved")
		}
	})
}

func TestOneIntactDiskRecoversGroupWhenAllReplicasRun(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.restartOnStore(order[0], memstore.New())
		c.restartOnStore(order[1], memstore.New())
		c.commitEntries(1, 2*time.Second)
		c.waitForConvergence(time.Second)
		c.requireCounter(order[0], "recovery_from_minority")
	})
}

func TestGroupWithNoDataWaitsForOperator(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.hasWitnesses, c.witness = false, [2]uint64{}
		for _, index := range order {
			c.restartOnStore(index, memstore.New())
		}
		if c.runUntil(5*time.Second, func() bool { return c.findLeader() >= 0 }) {
			failf("replicas with empty stores elected a leader")
		}
	})
}

func TestReinitializedReplicaIsTreatedAsLost(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		store := memstore.New()
		if err := replication.Initialize(store, 3); err != nil {
			failf("initialize: %v", err)
		}
		c.restartOnStore(order[1], store)
		c.waitForConvergence(time.Second)
		c.requireCounter(order[1], "rollback_detected")
	})
}

func TestFullDisksSuspendCommitsUntilSpaceReturns(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.replicas[order[0]].store.SetFull(true)
		c.commitEntries(3, 500*millisecond)
		c.runFor(10 * millisecond)
		c.replicas[order[1]].store.SetFull(true)
		c.requireNoCommit(3 * time.Second)
		if !c.getStatus(order[0]).DiskFull {
			failf("DiskFull is not set")
		}
		c.replicas[order[0]].store.SetFull(false)
		c.replicas[order[1]].store.SetFull(false)
		c.commitEntries(3, time.Second)
		c.waitForConvergence(time.Second)
	})
}

func TestCompactionBoundsStoredLog(t *testing.T) {
	c, _ := newSettledCluster(1, 3)
	c.commitEntries(1000, 20*time.Second)
	for index, r := range c.replicas {
		if contents, _ := r.store.Load(); len(contents.Entries) > c.snapshotEntries+1 {
			t.Errorf("replica %d stores %d entries, expected at most %d", index, len(contents.Entries), c.snapshotEntries+1)
		}
	}
}

func TestRestoreJumpsPastEarlierGroups(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.commitEntries(30, time.Second)
		backup := c.replicas[order[0]].node.TakeSnapshot()
		contents, _ := c.replicas[order[0]].store.Load()
		offline, err := replication.ReplayContents(contents, &hashMachine{check: c.checkMachine})
		if err != nil || offline.Index < backup.Index {
			failf("ReplayContents returned index %d and error %v, expected at least %d", offline.Index, err, backup.Index)
		}
		// The same backup is restored twice. One replica keeps its store from before.
		for minute := range int64(2) {
			// A restart of all replicas is unproved, and so raises the term by a gap.
			c.crashAll()
			c.startAll()
			c.commitEntries(30, 5*time.Second)
			witness := c.witness
			c.crashAll()
			for _, index := range order[1:] {
				c.replicas[index].store = memstore.New()
				if err := replication.InitializeFromSnapshot(c.replicas[index].store, 3, backup, time.Unix(1.8e9+60*minute, 0)); err != nil {
					failf("restore: %v", err)
				}
			}
			c.startAll()
			if machine := c.replicas[order[1]].machine; machine.hash != c.hashes[backup.Index] || machine.index <= witness[1] {
				failf("restored machine has index %d and hash %x, expected the backup's hash above index %d", machine.index, machine.hash, witness[1])
			}
			c.commitEntries(3, time.Second)
			c.waitForConvergence(time.Second)
			if c.witness[0] <= witness[0] {
				failf("term is %d after the restore, expected above %d", c.witness[0], witness[0])
			}
		}
	})
}

func TestStoreOfAnotherGroupIsRefused(t *testing.T) {
	store := newCluster(1, 3).replicas[0].store
	if err := replication.Initialize(store, 3); !errors.Is(err, replication.ErrInitialized) {
		t.Errorf("second Initialize returned %v, expected ErrInitialized", err)
	}
	if _, err := replication.NewNode(replication.Config{Count: 5, Store: store}, 0); err == nil {
		t.Error("NewNode accepted a store of 3 replicas with count 5")
	}
}

// The transfer and the installation of a large snapshot each keep the leader's heartbeats from being handled.
func TestReplicaStaysInGroupWhileItInstallsLargeSnapshot(t *testing.T) {
	const snapshotBytes = 10 << 20
	runStory(t, 5, func(c *cluster, order []int) {
		leader, follower := order[0], order[1]
		c.replicas[leader].machine.paddingBytes = snapshotBytes
		c.commitEntries(60, time.Second)
		c.restartOnStore(follower, memstore.New())
		isSnapshot := func(p packet) bool { return len(p.data) > snapshotBytes }
		c.waitUntil("the snapshot", time.Second, func() bool { return slices.ContainsFunc(c.packets, isSnapshot) })
		snapshot := c.packets[slices.IndexFunc(c.packets, isSnapshot)]
		c.packets, c.isBlocked[leader][follower], snapshot.at = slices.DeleteFunc(c.packets, isSnapshot), true, c.now+700*millisecond
		c.enqueuePacket(snapshot)
		c.commitEntries(3, time.Second)
		getCount := func(name string) uint64 { return c.replicas[follower].node.Counters()[name] }
		c.waitUntil("the installation", time.Second, func() bool { return getCount("snapshot_installed") > 0 })
		expected := getCount("recovery_proved")
		if c.runFor(time.Second); getCount("recovery_proved") != expected {
			failf("the replica has joined %d times, expected %d", getCount("recovery_proved"), expected)
		}
		c.healLinks()
		c.waitForConvergence(500 * millisecond)
	})
}

// The intact half has no leader any more, and is no majority.
func TestHalfOfAnEvenGroupRecoversItsLostDisks(t *testing.T) {
	for _, replicaCount := range []int{2, 4} {
		for _, counter := range damageCounters {
			runStory(t, replicaCount, func(c *cluster, order []int) {
				damaged := map[int]*memstore.Store{}
				for _, index := range order[replicaCount/2:] {
					damaged[index] = createDamagedStores(c.replicas[index].store)[counter]
				}
				c.commitEntries(3, time.Second)
				c.runFor(100 * millisecond)
				for _, index := range order[replicaCount/2:] {
					c.crashReplica(index)
				}
				c.runFor(3 * time.Second)
				for _, index := range order[replicaCount/2:] {
					c.restartOnStore(index, damaged[index])
				}
				c.commitEntries(3, 5*time.Second)
				c.waitForConvergence(time.Second)
			})
		}
	}
}

func TestStoreFromBeforeARestoreOfALargerGroupIsAnOldOne(t *testing.T) {
	config := replication.Config{
		Count: 5, ResumedIndex: 1 << 40, Store: newCluster(1, 3).replicas[0].store, Machine: new(hashMachine),
	}
	if node, err := replication.NewNode(config, 0); err != nil || !node.Status().Recovering {
		t.Errorf("NewNode returned %v, expected a recovering node", err)
	}
}
