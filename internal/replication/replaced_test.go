package replication_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

func TestClusterStopsOnceAControllerShowsALaterRestore(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		restored := memstore.New()
		backup := c.replicas[order[0]].node.TakeSnapshot()
		if err := replication.InitializeFromSnapshot(restored, 3, backup, time.Unix(1_800_000_000, 0)); err != nil {
			failf("restore: %v", err)
		}
		contents, _ := restored.Load()
		witness := replication.Witness{Term: contents.Snapshot.Term + 1, Index: contents.Snapshot.Index + 1}
		for range 100 {
			for _, r := range c.replicas {
				r.node.CheckWitness(witness)
			}
			c.runFor(100 * millisecond)
		}
		obstacle, status := c.replicas[order[0]].node.FindObstacle(), c.getStatus(order[0])
		if c.findLeader() >= 0 || obstacle.Kind != replication.IsReplaced || !status.Recovering ||
			status.Term >= witness.Term {
			failf("replica %d leads, and the first leader has %+v and %+v, expected it to stop below the restored term",
				c.findLeader(), obstacle, status)
		}
	})
}

func TestReplicaThatMerelyLagsFarBehindAWitnessDoesNotStop(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.blockLinks(order[0], true, true)
		c.replicas[order[0]].node.CheckWitness(replication.Witness{Term: 1 << 41, Index: 1 << 41})
		c.runFor(5 * time.Second)
		if obstacle := c.replicas[order[0]].node.FindObstacle(); obstacle.Kind == replication.IsReplaced {
			failf("the obstacle is %+v, expected none with no proof of the view", obstacle)
		}
	})
}

// laterWitness comes from a group that was restored after this one began.
var laterWitness = replication.Witness{KeyGeneration: 1, Term: 1 << 50, Index: 1 << 50}

// expectStoppedAfterRestart restarts every replica, and has no controller repeat what it showed.
func (c *cluster) expectStoppedAfterRestart() {
	c.crashAll()
	c.areControllersDown = true
	c.startAll()
	if c.runUntil(10*time.Second, func() bool { return c.findLeader() >= 0 }) {
		failf("replica %d leads after the restart, expected no leader", c.findLeader())
	}
	for index, r := range c.replicas {
		if obstacle := r.node.FindObstacle(); obstacle.Kind != replication.IsReplaced {
			failf("replica %d has the obstacle %+v, expected IsReplaced", index, obstacle)
		}
	}
}

// Only a follower hears the witness, and it then returns on a disk from before that.
func TestReplacedClusterStaysStoppedAfterARestart(t *testing.T) {
	for _, count := range []int{3, 5} {
		runStory(t, count, func(c *cluster, order []int) {
			oldStore := c.replicas[order[1]].store.Clone()
			c.replicas[order[1]].node.CheckWitness(laterWitness)
			c.runFor(time.Second)
			c.expectStoppedAfterRestart()
			c.restartOnStore(order[1], oldStore)
			if c.runUntil(10*time.Second, func() bool { return !c.getStatus(order[1]).Recovering }) {
				failf("replica %d has rejoined on its old disk", order[1])
			}
		})
	}
}

func TestMajorityThatLearnsOfItsReplacementWhileRecoveringStaysStopped(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.crashAll()
		c.witness = [2]uint64{laterWitness.Term, laterWitness.Index}
		c.startReplica(order[0])
		c.startReplica(order[1])
		c.runFor(3 * time.Second)
		c.expectStoppedAfterRestart()
	})
}

func TestRevocationOfTheWitnessLetsAStoppedClusterRestart(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.replicas[order[0]].node.CheckWitness(laterWitness)
		c.runFor(time.Second)
		c.revokedGeneration = laterWitness.KeyGeneration
		for _, index := range order {
			c.crashReplica(index)
			c.startReplica(index)
			c.runFor(time.Second)
		}
		c.commitEntries(3, 10*time.Second)
		c.waitForConvergence(10 * time.Second)
	})
}

func TestStoppedStoreFromBeforeARestoreDoesNotStopTheRestoredGroup(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		backup := c.replicas[order[0]].node.TakeSnapshot()
		restoreStore := func() *memstore.Store {
			store := memstore.New()
			if err := replication.InitializeFromSnapshot(store, 3, backup, time.Unix(1_800_000_000, 0)); err != nil {
				failf("restore: %v", err)
			}
			return store
		}
		contents, _ := restoreStore().Load()
		c.replicas[order[0]].node.CheckWitness(
			replication.Witness{Term: contents.Snapshot.Term + 1, Index: contents.Snapshot.Index + 1})
		c.runFor(time.Second)
		c.crashAll()
		c.restartOnStore(order[1], restoreStore())
		c.restartOnStore(order[2], restoreStore())
		c.startAll()
		c.commitEntries(3, 20*time.Second)
	})
}

// Only the leader has the last entries, and it has not committed them.
func TestSurvivorsResumeFromTheirNewestLog(t *testing.T) {
	for _, survivorCount := range []int{1, 2} {
		runStory(t, 5, func(c *cluster, order []int) {
			c.blockLinks(order[0], true, true)
			c.proposeEntry()
			c.runFor(time.Second)
			leader := c.replicas[order[0]].node
			newest, err := replication.ReplayContents(
				leader.ExportContents(),
				&hashMachine{check: func(*hashMachine) {}},
			)
			if err != nil || newest.Index != leader.Status().Applied+1 {
				failf("the replay has index %d and error %v, expected %d", newest.Index, err, leader.Status().Applied+1)
			}
			c.crashAll()
			c.healLinks()
			c.areControllersDown, newest = true, replication.AdvanceSnapshot(newest, time.Unix(1_800_000_000, 0))
			for _, index := range order[survivorCount:] {
				c.removedMask |= 1 << index
			}
			resumeSurvivors := func() {
				for _, index := range order[:survivorCount] {
					if err := replication.ResumeFromSnapshot(c.replicas[index].store, 5, newest, nil); err != nil {
						failf("resume: %v", err)
					}
				}
				c.startAll()
				c.commitEntries(3, 5*time.Second)
			}
			resumeSurvivors()
			c.runFor(time.Second)
			if status := c.getStatus(c.findLeader()); status.SecuredIndex < newest.Index+3 {
				failf("the secured index is %d, expected at least %d", status.SecuredIndex, newest.Index+3)
			}
			c.crashAll()
			c.areControllersDown = false
			resumeSurvivors() // A repeat keeps the later entries.
		})
	}
}

// The controllers' witnesses are far ahead of that store, as if a further cluster had replaced the survivor's.
func TestSurvivorOnADiskFromBeforeItsTakeoverRejoins(t *testing.T) {
	runStory(t, 1, func(c *cluster, _ []int) {
		old, backup := c.replicas[0].store.Clone(), c.replicas[0].node.TakeSnapshot()
		resumed := replication.AdvanceSnapshot(backup, time.Unix(1_800_000_000, 0))
		c.crashAll()
		if err := replication.ResumeFromSnapshot(c.replicas[0].store, 1, resumed, nil); err != nil {
			failf("resume: %v", err)
		}
		c.resumedIndex = resumed.Index
		c.startAll()
		c.commitEntries(3, 5*time.Second)
		c.addLearners(2)
		c.changeGroup(0, 1, 2)
		c.blockLinks(0, true, true)
		c.runFor(100 * millisecond)
		c.restartOnStore(0, old)
		c.runFor(5 * time.Second)
		c.healLinks()
		c.waitForConvergence(5 * time.Second)
	})
}
