package replication_test

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// addLearners starts count further replicas on empty disks, and admits them at the running ones.
func (c *cluster) addLearners(count int) {
	c.founderMask = cmp.Or(c.founderMask, 1<<len(c.replicas)-1)
	for range count {
		c.replicas = append(c.replicas, &replica{store: memstore.New()})
		c.startReplica(len(c.replicas) - 1)
	}
	for _, r := range c.replicas {
		if r.node != nil {
			r.node.SetReplicas(len(c.replicas), c.removedMask)
		}
	}
}

func (c *cluster) hasReachedTarget() bool {
	leader := c.findLeader()
	return leader >= 0 && c.getStatus(leader).IsGroupSecured && c.getStatus(leader).Group.Voters == c.targetMask
}

func (c *cluster) changeGroup(voters ...int) {
	c.targetMask = replication.BuildMask(voters...)
	c.waitUntil("the new group", 3*time.Second, c.hasReachedTarget)
}

func (c *cluster) crashReplicas(indexes ...int) {
	for _, index := range indexes {
		c.crashReplica(index)
	}
}

func (c *cluster) requireGroup(expected replication.Membership) {
	actual := c.getStatus(c.findLeader()).Group
	if actual.Index = 0; actual != expected {
		failf("at %v: the group is %+v, expected %+v", c.now, actual, expected)
	}
}

func TestGrownGroupSurvivesTheLossOfItsMinority(t *testing.T) {
	for _, count := range []int{1, 3} {
		runStory(t, count, func(c *cluster, order []int) {
			c.commitEntries(50, time.Second) // The learners need a snapshot.
			c.addLearners(2)
			term := c.getStatus(order[0]).Term
			c.changeGroup(append(order, count, count+1)...)
			if actual := c.getStatus(order[0]).Term; actual != term {
				failf("term is %d, expected %d", actual, term)
			}
			c.waitForConvergence(time.Second)
			c.crashAll()
			c.startAll()
			c.waitForConvergence(3 * time.Second)
			c.crashReplicas(order[:(count+1)/2]...)
			c.commitEntries(5, time.Second)
			c.crashReplica(count)
			c.requireNoCommit(2 * time.Second)
		})
	}
}

func TestLearnerCountsInNoQuorum(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.addLearners(2)
		c.waitForConvergence(time.Second)
		c.hasWitnesses = false
		c.crashReplicas(3, 4)
		c.commitEntries(3, 100*millisecond)
		c.runFor(100 * millisecond)
		if status := c.getStatus(order[0]); status.SecuredIndex != status.Applied {
			failf("the secured index is %d, expected %d", status.SecuredIndex, status.Applied)
		}
		c.startAll()
		c.waitForConvergence(time.Second)
		c.crashReplicas(order[1:]...)
		c.requireNoCommit(3 * time.Second)
	})
}

func TestChangeBeginsOnlyWithItsLearnersAndTheWitnesses(t *testing.T) {
	runStory(t, 3, func(c *cluster, _ []int) {
		c.addLearners(2)
		c.replicas[4].saveTime, c.targetMask = time.Hour, 0b11111
		c.runFor(3 * time.Second)
		c.requireGroup(replication.Membership{Voters: 0b111})
		c.hasWitnesses = false
		c.commitEntries(3, time.Second)
		c.targetMask = 0b1011
		c.runFor(3 * time.Second)
		c.requireGroup(replication.Membership{Voters: 0b111})
		c.hasWitnesses = true
		c.changeGroup(0, 1, 3)
	})
}

// stallInJointGroup begins a change, and keeps the witnesses from saving its entry.
func (c *cluster) stallInJointGroup(voters ...int) {
	leader := c.findLeader()
	c.targetMask = replication.BuildMask(voters...)
	c.waitUntil("a joint group", 3*time.Second, func() bool { return c.getStatus(leader).Group.IsJoint() })
	c.hasWitnesses = false
	c.runFor(2 * time.Second)
}

func TestJointGroupAwaitsTheWitnessesAndNeedsBothMajorities(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.addLearners(2)
		c.stallInJointGroup(order[0], 3, 4)
		c.requireGroup(replication.Membership{Voters: c.targetMask, Outgoing: 0b111})
		for _, majority := range [][]int{order[1:], {3, 4}} {
			for _, index := range majority {
				c.blockLinks(index, true, true)
			}
			c.requireNoCommit(2 * time.Second)
			c.healLinks()
			c.commitEntries(3, 3*time.Second)
		}
		c.crashAll()
		c.startAll()
		c.hasWitnesses = true
		c.changeGroup(order[0], 3, 4)
		c.crashReplicas(order...)
		c.commitEntries(3, time.Second)
	})
}

func TestLeaderThatIsRemovedHandsOver(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.addLearners(1)
		c.changeGroup(order[1], order[2], 3)
		c.requireCounter(order[0], "leadership_transferred")
		c.crashReplica(order[0])
		c.crashReplica(c.findLeader())
		c.commitEntries(3, time.Second)
	})
}

func TestReplicaThatIsDownCanBeMoved(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.crashReplica(order[2])
		c.addLearners(1)
		c.changeGroup(order[0], order[1], 3)
		c.crashReplica(order[0])
		c.commitEntries(3, time.Second)
	})
}

// The supervisor takes a MinMatch past an unproved election, with no discarded entry, as proof that none was lost.
func TestRemovalOfAnUnmatchedReplicaDoesNotProveTheLogComplete(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		runStory(t, 3, func(c *cluster, order []int) {
			c.waitForConvergence(time.Second)
			c.crashAll()
			c.startReplica(order[1])
			c.startReplica(order[2])
			c.commitEntries(3, 10*time.Second)
			if hasReturned {
				c.startAll()
				c.waitForConvergence(5 * time.Second)
			}
			c.changeGroup(order[1:]...)
			c.runFor(time.Second)
			skipIndex := c.getStatus(order[1]).SkipIndex
			c.crashAll() // The disks must have it too.
			c.startAll()
			for _, index := range order[1:] {
				if discarded := c.getStatus(index).DiscardedIndex; (discarded < skipIndex) != hasReturned {
					failf("replica %d has the discarded index %d after a skip at %d; the removed one has returned: %t",
						index, discarded, skipIndex, hasReturned)
				}
			}
		})
	}
}

// The old disks are a minority of the new group, and a majority of the one that they know.
func TestOldDisksOfASmallerGroupElectNoLeader(t *testing.T) {
	for _, count := range []int{1, 3} {
		runStory(t, count, func(c *cluster, order []int) {
			minority, oldStores := order[:(count+1)/2], map[int]*memstore.Store{}
			for _, index := range minority {
				oldStores[index] = c.replicas[index].store.Clone()
			}
			c.addLearners(2)
			c.changeGroup(append(order, count, count+1)...)
			c.hasWitnesses = false // Every replica has the later entries, so no witness needs to.
			c.commitEntries(3, time.Second)
			c.runFor(100 * millisecond)
			c.crashAll()
			for _, index := range minority {
				c.restartOnStore(index, oldStores[index])
			}
			if c.runUntil(10*time.Second, func() bool { return c.findLeader() >= 0 }) {
				failf("replica %d leads, expected no leader", c.findLeader())
			}
			c.startAll()
			c.commitEntries(3, 10*time.Second)
			c.requireGroup(replication.Membership{Voters: c.targetMask})
		})
	}
}

// groupInjector draws changes of the group among the other faults.
type groupInjector struct {
	forkInjector
	// groups has each target that may be in force, or come into it.
	groups []uint32
	// drawnAt is the time of the last change of the target.
	drawnAt time.Duration
}

// mayLoseDisk reports that the damaged disks, with that of the replica with index, are a minority of every group.
func (g *groupInjector) mayLoseDisk(index int, groups ...uint32) bool {
	g.mayDamageDisk(index) // It updates isDamaged.
	var damaged uint32
	for other, isDamaged := range g.isDamaged {
		if isDamaged || other == index {
			damaged |= 1 << other
		}
	}
	return !slices.ContainsFunc(groups, func(group uint32) bool {
		return 2*bits.OnesCount32(damaged&group) >= bits.OnesCount32(group)
	})
}

func (g *groupInjector) drawTarget() {
	size := []int{1, 2, 3, 3, 3, 4, 5, 5, 5}[g.random.IntN(9)]
	if target := replication.BuildMask(g.random.Perm(len(g.replicas))[:size]...); g.mayLoseDisk(-1, target) {
		g.targetMask, g.groups, g.drawnAt = target, append(g.groups, target), g.now
	}
}

// runRandomGroupChanges has witnesses of every commit for an even seed, and then also checks progress.
func runRandomGroupChanges(seed uint64) *cluster {
	const count = 6
	c, order := newSettledCluster(seed, []int{1, 3, 5}[seed%3])
	c.addLearners(count - len(order))
	c.changeGroup(order...)
	injector := faultInjector{c, make([]*memstore.Store, count), make([]bool, count), true}
	g, isHidden := groupInjector{forkInjector{injector, 2000}, []uint32{c.targetMask}, 0}, seed%2 == 1
	if isHidden {
		c.startLedger()
	}
	g.lossRate = []float64{0, 0.01, 0.1}[g.random.IntN(3)]
	g.maxDelay = []time.Duration{1, 5, 40}[g.random.IntN(3)] * millisecond
	copies := make([][]*memstore.Store, count)
	for range 60 {
		index := g.random.IntN(count)
		copies[index] = append(copies[index], g.replicas[index].store.Clone())
		if leader := g.findLeader(); g.hasReachedTarget() &&
			g.getStatus(leader).ProvedAt+g.replicas[leader].bootedAt > g.drawnAt {
			g.groups = g.groups[len(g.groups)-1:]
		}
		switch draw := g.random.IntN(12); {
		case draw < 3:
			g.drawTarget()
		case draw < 5 && g.mayLoseDisk(index, g.groups...):
			g.rollBack(index, append(copies[index], memstore.New())[g.random.IntN(len(copies[index])+1)])
		case draw == 5:
			g.hasWitnesses = !isHidden || g.random.IntN(2) == 0
			g.replicas[index].saveTime = []time.Duration{0, 3, 40}[g.random.IntN(3)] * millisecond
		default:
			g.injectFault(index)
		}
		stepTime := []time.Duration{1, 10, 50, 300}[g.random.IntN(4)] * millisecond
		for range g.random.IntN(8) {
			g.proposeEntry()
			g.runFor(stepTime)
		}
	}
	g.hasWitnesses, g.lossRate = true, 0
	g.repairReplicas(g.random.Perm(count))
	if isHidden {
		g.runFor(10 * time.Second)
	} else {
		g.waitUntil("the last target", 20*time.Second, g.hasReachedTarget)
		g.commitEntries(5, 10*time.Second)
		g.waitForConvergence(5 * time.Second)
	}
	g.crashAll()
	return c
}

func TestRandomGroupChangesLoseNoEntry(t *testing.T) {
	totals := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		failure := catchViolation(func() {
			for name, count := range runRandomGroupChanges(seed).counters {
				totals[name] += count
			}
		})
		if failure != "" {
			t.Errorf("%s\nreplay: go test ./internal/replication -run RandomGroupChanges -first-seed %d -seeds 4",
				failure, seed)
		}
	}
	t.Log(totals)
	for _, name := range []string{"group_changed", "rollback_detected", "recovery_unproved", "snapshot_installed"} {
		if *seedCount >= 400 && totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}
