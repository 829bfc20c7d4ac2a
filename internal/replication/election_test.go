package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// runStory runs story on several seeds, each on a settled cluster. Its replicas
// are passed with the leader first.
func runStory(t *testing.T, replicaCount int, story func(c *cluster, order []int)) {
	t.Helper()
	for seed := range uint64(20) {
		if failure := catchViolation(func() { story(newSettledCluster(seed, replicaCount)) }); failure != "" {
			t.Fatalf("%d replicas, seed %d: %s", replicaCount, seed, failure)
		}
	}
}

func newSettledCluster(seed uint64, replicaCount int) (c *cluster, order []int) {
	c = newCluster(seed, replicaCount)
	c.commitEntries(5, time.Second)
	c.runFor(2*time.Second + time.Duration(c.random.Int64N(int64(time.Second))))
	for offset := range replicaCount {
		order = append(order, (c.findLeader()+offset)%replicaCount)
	}
	return c, order
}

func (c *cluster) getStatus(index int) replication.Status { return c.replicas[index].node.Status() }

func (c *cluster) requireCounter(index int, name string) {
	if c.replicas[index].node.Counters()[name] == 0 {
		failf("replica %d did not count %s", index, name)
	}
}

func (c *cluster) requireNoCommit(duration time.Duration) {
	before := c.getCommittedBefore(c.now + 1)
	for end := c.now + duration; c.now < end; c.runFor(100 * millisecond) {
		c.proposeEntry()
	}
	if after := c.getCommittedBefore(c.now + 1); after != before {
		failf("commit index rose from %d to %d, expected no commit", before, after)
	}
}

// The limits here are in virtual time, so they do not depend on the machine.
func TestFailoverTime(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		var times []time.Duration
		for seed := range uint64(300) {
			c, order := newSettledCluster(seed, replicaCount)
			start := c.now
			if seed%2 == 0 {
				c.crashReplica(order[0])
			} else {
				c.replicas[order[0]].pausedUntil = start + time.Hour
			}
			c.waitUntil("a new leader", 250*millisecond, func() bool { return c.findLeader() >= 0 && c.findLeader() != order[0] })
			times = append(times, c.now-start)
			if c.getStatus(c.findLeader()).UnprovedElection {
				t.Fatalf("seed %d: election among running replicas is unproved", seed)
			}
		}
		slices.Sort(times)
		t.Logf("%d replicas: min %v, median %v, max %v", replicaCount, times[0], times[len(times)/2], times[len(times)-1])
	}
}

func TestSteadyStateHasNoElectionAndFreshProofs(t *testing.T) {
	c, order := newSettledCluster(1, 3)
	c.lossRate, c.messageCount = 0.01, 0
	term := c.getStatus(order[0]).Term
	for range 1800 {
		c.runFor(time.Second)
		for index, r := range c.replicas {
			if status := c.getStatus(index); status.Term != term || c.now-r.bootedAt-status.ProvedAt > 500*millisecond {
				t.Fatalf("at %v: replica %d has status %+v, expected term %d and a recent proof", c.now, index, status, term)
			}
		}
	}
	if perSecond := c.messageCount / 1800; perSecond > 80 {
		t.Errorf("idle group sends %d messages a second, expected at most 80", perSecond)
	}
}

func TestStallsCauseNoElection(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		term := c.getStatus(order[0]).Term
		for _, stalled := range [][]int{order, order[1:], order[1:2]} {
			for _, index := range stalled {
				c.replicas[index].pausedUntil = c.now + time.Duration(250+c.random.IntN(40))*millisecond
			}
			c.runFor(time.Second)
		}
		if status := c.getStatus(order[0]); !status.Leading || status.Term != term {
			failf("leader has status %+v, expected it to lead term %d", status, term)
		}
	})
}

func TestBusyNoticesPostponeFailoverOnlyWhileTheyArrive(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		leader, term := order[0], c.getStatus(order[0]).Term
		stall := func(busy, listeners []int, duration time.Duration) {
			for _, index := range busy {
				c.replicas[index].pausedUntil = c.now + duration
			}
			for end := c.now + time.Second; c.now < end; c.runFor(40 * millisecond) {
				for _, index := range listeners {
					c.replicas[index].node.ObserveBusy(c.now-c.replicas[index].bootedAt, busy[0])
				}
			}
		}
		stall(order[:1], order[1:], time.Second)
		c.runFor(time.Second)
		stall(order[1:], order[:1], time.Second)
		c.runFor(time.Second)
		if status := c.getStatus(leader); !status.Leading || status.Term != term {
			failf("leader has status %+v, expected it to lead term %d", status, term)
		}
		stall(order[:1], order[1:], time.Hour)
		c.waitUntil("a new leader", 250*millisecond, func() bool { return c.findLeader() >= 0 && c.findLeader() != leader })
	})
}

func TestSlowDisksStillCommit(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.setSaveTime(order, 500*millisecond)
		c.crashReplica(order[0])
		c.commitEntries(20, 2500*millisecond)
	})
}

func TestSlowDisksCauseNoElectionAndAreMeasured(t *testing.T) {
	for _, saveTime := range []time.Duration{200 * millisecond, 500 * millisecond, 3 * time.Second} {
		runStory(t, 3, func(c *cluster, order []int) {
			term := c.getStatus(order[0]).Term
			c.setSaveTime(order, saveTime)
			c.commitEntries(500, 5*time.Second+3*saveTime)
			status := c.getStatus(order[0])
			if !status.Leading || status.Term != term || status.CommitLatency < saveTime || status.CommitLatency > 2*saveTime+60*millisecond {
				failf("leader has status %+v, expected it to lead term %d with a latency of one or two writes of %v", status, term, saveTime)
			}
			c.setSaveTime(order, 0)
			c.commitEntries(1200, time.Minute)
			if latency := c.getStatus(order[0]).CommitLatency; latency > 20*millisecond {
				failf("CommitLatency is %v on fast disks", latency)
			}
		})
	}
}

func TestOneHungDiskDelaysNeitherCommitsNorFailover(t *testing.T) {
	for hung := range 3 {
		runStory(t, 5, func(c *cluster, order []int) {
			c.setSaveTime(order[hung:hung+1], time.Hour)
			c.commitEntries(10, 120*millisecond)
			c.crashReplica(order[0])
			c.commitEntries(10, 400*millisecond)
		})
	}
}

func TestElectionWaitsForASlowVoterThatItNeeds(t *testing.T) {
	runStory(t, 5, func(c *cluster, order []int) {
		c.setSaveTime(order[4:], 500*millisecond)
		c.commitEntries(100, 2*time.Second)
		c.restartOnStore(order[0], memstore.New())
		c.restartOnStore(order[1], memstore.New())
		c.commitEntries(1, 2*time.Second)
	})
}

func TestVotersDoNotWaitForASlowDiskThatNoMajorityNeeds(t *testing.T) {
	runStory(t, 5, func(c *cluster, order []int) {
		c.setSaveTime(order[4:], 3*time.Second)
		c.commitEntries(5, time.Second)
		c.runFor(4 * time.Second)
		term := c.getStatus(order[0]).Term
		c.crashReplica(order[0])
		c.waitUntil("a candidate", time.Second, func() bool { return c.getStatus(order[1]).Term > term })
		c.blockLinks(order[1], false, true) // The votes are lost.
		c.runFor(20 * millisecond)
		c.healLinks()
		c.commitEntries(1, time.Second)
	})
}

func TestSplitVoteOnSlowLinksDoesNotRepeat(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runStory(t, replicaCount, func(c *cluster, order []int) {
			for position, index := range order {
				if c.replicas[index].delay = 100 * millisecond; position < replicaCount/2 {
					c.crashReplica(index)
				}
			}
			c.waitUntil("a new leader", 1500*millisecond, func() bool { return c.findLeader() >= 0 })
		})
	}
}

func TestDistantSuccessorWinsItsTransfer(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.maxDelay, c.replicas[order[2]].delay = 1, 100*millisecond
		c.runFor(time.Second + time.Duration(c.random.Int64N(int64(50*millisecond))))
		if !c.replicas[order[0]].node.TransferLeadership(order[2]) {
			failf("TransferLeadership returned false")
		}
		c.waitUntil("the successor", 600*millisecond, func() bool { return c.findLeader() == order[2] })
	})
}

func TestNothingCommitsBeforeAMajorityHasSaved(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.setSaveTime(order[:2], time.Hour)
		c.requireNoCommit(3 * time.Second)
	})
}

func TestLeaderWriteOverlapsFollowerWrites(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		c.setSaveTime(order, 10*millisecond)
		index := c.replicas[order[0]].node.NextIndex()
		c.proposeEntry()
		c.waitUntil("the commit", 15*millisecond, func() bool { return c.getStatus(order[0]).Applied == index })
	})
}

func TestTransferMakesTheSuccessorLeadAndKeepsProposals(t *testing.T) {
	for _, saveTime := range []time.Duration{0, 200 * millisecond} {
		runStory(t, 3, func(c *cluster, order []int) {
			c.maxDelay = 1 // Messages stay in order, as on a TCP connection.
			c.setSaveTime(order, saveTime)
			leader := c.replicas[order[0]].node
			index := leader.NextIndex()
			c.proposeEntry()
			if !leader.TransferLeadership(order[2]) {
				failf("TransferLeadership returned false")
			}
			c.waitUntil("the successor", 3*saveTime+5*millisecond, func() bool { return c.findLeader() == order[2] })
			if applied := c.getStatus(order[2]).Applied; applied != index+1 {
				failf("the successor has applied index %d, expected %d", applied, index+1)
			}
			c.crashReplica(order[1])
			c.runFor(time.Second)
			if c.replicas[order[2]].node.TransferLeadership(order[1]) {
				failf("TransferLeadership accepted a stopped successor")
			}
		})
	}
}

func TestPartitionedLeaderIsReplaced(t *testing.T) {
	for _, direction := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		runStory(t, 3, func(c *cluster, order []int) {
			c.blockLinks(order[0], direction[0], direction[1])
			c.waitUntil("the step-down", 410*millisecond, func() bool { return !c.getStatus(order[0]).Leading })
			if _, err := c.replicas[order[0]].node.Propose([]byte{1}); !errors.Is(err, replication.ErrNotLeading) {
				failf("Propose returned %v, expected ErrNotLeading", err)
			}
			c.commitEntries(3, 500*millisecond)
			c.healLinks()
			c.waitForConvergence(time.Second)
		})
	}
}

func TestPartitionedFollowerDoesNotDisruptLeader(t *testing.T) {
	runStory(t, 3, func(c *cluster, order []int) {
		term := c.getStatus(order[0]).Term
		c.isBlocked[order[0]][order[1]] = true
		c.runFor(3 * time.Second)
		minMatch := c.getStatus(order[0]).Applied
		c.commitEntries(50, time.Second)
		if actual := c.getStatus(order[0]).MinMatch; actual != minMatch {
			failf("MinMatch is %d, expected %d", actual, minMatch)
		}
		c.healLinks()
		c.waitForConvergence(2 * time.Second)
		if status := c.getStatus(order[0]); status.Term != term || status.MinMatch != status.Applied {
			failf("leader has status %+v, expected term %d and MinMatch equal to Applied", status, term)
		}
	})
}

func TestMalformedMessagesAreCounted(t *testing.T) {
	c, order := newSettledCluster(1, 3)
	node := c.replicas[order[0]].node
	for _, data := range [][]byte{nil, {2}, {2, 0xff, 0xff}, {1, 0}} {
		node.HandleMessage(c.now, order[1], data)
	}
	if counters := node.Counters(); counters["malformed_message"] != 3 || counters["unknown_version"] != 1 {
		t.Errorf("counters are %v, expected 3 malformed messages and 1 unknown version", counters)
	}
	c.commitEntries(1, 20*millisecond)
}

func BenchmarkIdleSecond(b *testing.B) {
	for _, replicaCount := range []int{3, 5} {
		b.Run(fmt.Sprint(replicaCount), func(b *testing.B) {
			c, _ := newSettledCluster(1, replicaCount)
			for b.Loop() {
				c.runFor(time.Second)
			}
		})
	}
}
