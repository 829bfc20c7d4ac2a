package replication_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// ledger checks the secured history. Unlike the committed one, it must survive a rollback that no witness exposes.
type ledger struct {
	// parents maps the hash after each entry to the hash before it. So it holds every history as a tree.
	parents map[uint64]uint64
	// secured is ascending.
	secured []securedState
	// readings holds what each replica's latest leadership knows of the witness.
	readings [replication.MaxReplicas]witnessReading
}

// witnessReading is a leader's copy of the witness, whose term was readTerm.
type witnessReading struct {
	term, readTerm uint64
	// conflictIndex is the entry that records a loss which the reading has shown, or 0.
	conflictIndex uint64
}

// updateWitness plays the controller and the leader's contact with it. A leader is taken to have read the witness at
// its election, so it may overwrite it at any later time, unless the witness has changed terms since.
func (c *cluster) updateWitness(index int) {
	node, l := c.replicas[index].node, c.ledger
	status, reading := node.Status(), &l.readings[index]
	if !c.hasWitnesses || status.Term < c.witness[0] {
		return
	}
	if witness := c.getWitness(); status.Term == witness.Term && witness.History != 0 &&
		witness.History != status.History {
		node.CheckWitness(witness) // The controller refuses this leader, and answers with its witness.
		return
	}
	if status.Term > c.witness[0] && reading.readTerm != c.witness[0] {
		reading.readTerm = c.witness[0]
		if node.IsWitnessRelevant(c.witness[0], c.witness[1], c.getWitness().History) {
			reading.conflictIndex = node.NextIndex()
			_, _ = node.Propose([]byte{1})
		}
	}
	if status.Applied < reading.conflictIndex {
		return
	}
	c.setWitness(status)
	node.ObserveWitnessedIndex(status.Applied)
}

type securedState struct {
	at          time.Duration
	index, hash uint64
}

// startLedger ends the checks of the committed history.
func (c *cluster) startLedger() {
	c.ledger = &ledger{parents: map[uint64]uint64{}}
	for index, hash := range c.hashes {
		c.ledger.parents[hash] = c.hashes[index-1]
	}
}

func (l *ledger) recordState(m *hashMachine) {
	if m.previousHash != 0 {
		l.parents[m.hash] = m.previousHash
	}
}

// getHashAt returns the hash that m had at index, or 0 if it has not reached index.
func (l *ledger) getHashAt(m *hashMachine, index uint64) uint64 {
	if index > m.index {
		return 0
	}
	hash := m.hash
	for range m.index - index {
		hash = l.parents[hash]
	}
	return hash
}

// checkHolds requires that m has every entry that was secured before at.
func (l *ledger) checkHolds(m *hashMachine, at time.Duration, description string) {
	for _, state := range slices.Backward(l.secured) {
		if state.at >= at {
			continue
		}
		if l.getHashAt(m, state.index) != state.hash {
			failf("at %v: %s lacks index %d, which was secured at %v", at, description, state.index, state.at)
		}
		return
	}
}

// checkSecuredHistory checks the view of a replica, and records what a leader has secured.
func (c *cluster) checkSecuredHistory(index int) {
	r, l := c.replicas[index], c.ledger
	status := r.node.Status()
	if status.ProvedAt >= 0 {
		l.checkHolds(r.machine, r.bootedAt+status.ProvedAt, "a proved view")
	}
	// The election precedes Leading, which may follow a pause in which the witness has skipped terms.
	if status.Leader == index && l.readings[index].term != status.Term {
		l.readings[index] = witnessReading{term: status.Term, readTerm: c.witness[0]}
	}
	if !status.Leading {
		return
	}
	c.updateWitness(index)
	if count := len(
		l.secured,
	); status.SecuredIndex == 0 ||
		count > 0 && status.SecuredIndex <= l.secured[count-1].index {
		return
	}
	l.checkHolds(r.machine, c.now+1, "a leader that secures an entry")
	l.secured = append(l.secured, securedState{c.now, status.SecuredIndex, l.getHashAt(r.machine, status.SecuredIndex)})
}

// hasElectedWithoutSecuredEntry also sees a leader that can commit nothing.
func (c *cluster) hasElectedWithoutSecuredEntry() bool {
	first := c.ledger.secured[0]
	for index, r := range c.replicas {
		if r.node.Status().Leader == index && c.ledger.getHashAt(r.machine, first.index) != first.hash {
			return true
		}
	}
	return false
}

// secureEntry requires that one of indexes leads, and secures a new entry.
func (c *cluster) secureEntry(indexes []int) {
	c.waitUntil("a secured entry", 20*time.Second, func() bool {
		return slices.ContainsFunc(indexes, func(index int) bool {
			node := c.replicas[index].node
			status := node.Status()
			if status.Leading && status.SecuredIndex < status.TermStartIndex+1 && node.NextIndex() == status.Applied+1 {
				_, _ = node.Propose([]byte{1})
			}
			return status.Leading && status.SecuredIndex > status.TermStartIndex
		})
	})
}

// forgetTerm lets a bare majority elect a leader, which pauses before a witness hears it. One of its voters then rolls
// back, and helps the others to secure an entry. It returns 5 s before the first leader resumes, still partitioned.
// shared is that voter, and isHigher means that the forgotten term exceeds that of the secured entry.
func (c *cluster) forgetTerm(order []int) (shared int, isHigher bool) {
	c.startLedger()
	c.crashAll()
	first, others := order[:len(order)/2+1], slices.Clone(order[len(order)/2+1:])
	oldStores := map[int]*memstore.Store{}
	for _, index := range first {
		oldStores[index] = c.replicas[index].store.Clone()
		c.startReplica(index)
	}
	c.hasWitnesses = false
	c.waitUntil("a leader", 5*time.Second, func() bool { return c.findLeader() >= 0 })
	stale := c.findLeader()
	c.replicas[stale].pausedUntil = c.now + 30*time.Second
	shared = first[(slices.Index(first, stale)+1)%len(first)]
	for _, index := range first {
		c.blockLinks(index, index != shared, index != shared)
	}
	c.runFor(10 * millisecond) // A message in flight would expose the rollback.
	c.restartOnStore(shared, oldStores[shared])
	for _, index := range others {
		c.startReplica(index)
	}
	c.hasWitnesses = true
	c.secureEntry(append(others, shared))
	c.runFor(c.replicas[stale].pausedUntil - c.now - 5*time.Second)
	return shared, c.getStatus(stale).Term > c.getStatus(shared).Term
}

// The first leader overwrites the witness as it resumes. It then meets the others as a leader, or as a candidate.
func TestLeaderOfAForgottenTermReplacesNoSecuredEntry(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, isCandidate := range []bool{false, true} {
			higherCount := 0
			runStory(t, count, func(c *cluster, order []int) {
				shared, isHigher := c.forgetTerm(order)
				if isHigher {
					higherCount++
				}
				if c.runFor(5 * time.Second); isCandidate {
					c.runFor(2 * time.Second)
					c.healLinks()
					c.blockLinks(shared, true, true)
					if c.runUntil(10*time.Second, c.hasElectedWithoutSecuredEntry) {
						failf("at %v: a replica that lacks the secured entry has won an election", c.now)
					}
				}
				c.healLinks()
				c.runFor(10 * time.Second)
				c.waitForConvergence(20 * time.Second)
			})
			if higherCount == 0 {
				t.Errorf("%d replicas: no seed secured an entry below the forgotten term", count)
			}
		}
	}
}

// A holder of the secured entry loses its disk before the first leader resumes, as it does, or after it has stepped
// down. The other holder is reachable or not.
func TestSecondDiskLossBesideAForgottenTermLosesNoSecuredEntry(t *testing.T) {
	for _, delay := range []time.Duration{4900 * millisecond, 5 * time.Second, 7 * time.Second} {
		for _, isEmpty := range []bool{true, false} {
			for _, isHolderCutOff := range []bool{false, true} {
				runStory(t, 3, func(c *cluster, order []int) {
					store := memstore.New()
					if !isEmpty {
						store = c.replicas[order[2]].store.Clone()
					}
					shared, _ := c.forgetTerm(order)
					c.runFor(delay)
					c.restartOnStore(order[2], store)
					c.healLinks()
					c.blockLinks(shared, isHolderCutOff, isHolderCutOff)
					c.runFor(15 * time.Second)
				})
			}
		}
	}
}

// forkInjector draws rollbacks that no witness exposes, together with pauses of up to maxPauseMS.
type forkInjector struct {
	faultInjector
	maxPauseMS int
}

func (f *forkInjector) rollBack(index int, old *memstore.Store) {
	f.isDamaged[index] = true
	f.restartOnStore(index, old.Clone())
}

func (f *forkInjector) pauseReplica(index int) {
	f.replicas[index].pausedUntil = f.now + time.Duration(f.random.IntN(f.maxPauseMS))*millisecond
}

// forkHistory lets a bare majority run, and then moves one of its members to the others, on its earlier disk.
func (f *forkInjector) forkHistory() {
	order, quorum := f.random.Perm(len(f.replicas)), len(f.replicas)/2+1
	shared, first, others := order[0], order[1:quorum], order[quorum:]
	if !f.mayDamageDisk(shared) {
		return
	}
	f.healLinks()
	for _, index := range others {
		f.crashReplica(index)
	}
	old, restarts := f.replicas[shared].store.Clone(), f.random.IntN(2) == 0
	for _, index := range order[:quorum] {
		if restarts {
			f.crashReplica(index)
		}
		f.startReplica(index)
	}
	f.hasWitnesses = f.random.IntN(4) == 0
	for range 1 + f.random.IntN(6) {
		f.proposeEntry()
		f.runFor(500 * millisecond)
	}
	f.crashReplica(shared)
	for _, index := range first {
		f.blockLinks(index, true, true)
		f.pauseReplica(index)
	}
	f.runFor(50 * millisecond)
	f.hasWitnesses = true
	f.rollBack(shared, old)
	f.startAll()
	f.runFor(2 * time.Second)
}

// runHiddenRollbacks checks safety alone: two histories that each follow an unproved election may need an operator.
func runHiddenRollbacks(seed uint64, isTermGapFixed bool) *cluster {
	count := []int{3, 3, 5}[seed%3]
	c, order := newSettledCluster(seed, count)
	c.startLedger()
	c.isTermGapFixed = isTermGapFixed
	f := forkInjector{faultInjector{cluster: c, copies: make([]*memstore.Store, count)}, []int{8000, 900}[seed%2]}
	f.isDamaged = make([]bool, count)
	copies := make([][]*memstore.Store, count)
	f.maxDelay = []time.Duration{1, 5, 40}[f.random.IntN(3)] * millisecond
	for range 40 {
		index := f.random.IntN(count)
		copies[index] = append(copies[index], f.replicas[index].store.Clone())
		switch f.random.IntN(12) {
		case 0:
			f.hasWitnesses = f.random.IntN(3) == 0
		case 1:
			f.pauseReplica(max(f.findLeader(), 0))
		case 2:
			f.replicas[index].saveTime = []time.Duration{0, 3, 40}[f.random.IntN(3)] * millisecond
		case 3, 4:
			if f.mayDamageDisk(index) {
				f.rollBack(index, copies[index][f.random.IntN(len(copies[index]))])
			}
		case 5, 6:
			f.forkHistory()
		default:
			f.injectFault(index)
		}
		stepTime := []time.Duration{1, 50, 300, 600}[f.random.IntN(4)] * millisecond
		for range f.random.IntN(8) {
			f.proposeEntry()
			f.runFor(stepTime)
		}
	}
	f.hasWitnesses = true
	f.repairReplicas(order)
	f.runFor(15 * time.Second)
	f.crashAll()
	return c
}

func TestHiddenRollbacksLoseNoSecuredEntry(t *testing.T) { sweepHiddenRollbacks(t, false) }

func TestHiddenRollbacksWithEqualTermsLoseNoSecuredEntry(t *testing.T) { sweepHiddenRollbacks(t, true) }

func sweepHiddenRollbacks(t *testing.T, isTermGapFixed bool) {
	t.Parallel()
	totals := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		failure := catchViolation(func() {
			for name, count := range runHiddenRollbacks(seed, isTermGapFixed).counters {
				totals[name] += count
			}
		})
		if failure != "" {
			t.Errorf(
				"%s\nreplay: go test ./internal/replication -run HiddenRollbacks -first-seed %d -seeds 4",
				failure,
				seed,
			)
		}
	}
	t.Log(totals)
	if *seedCount >= 400 && totals["log_set_aside"] == 0 {
		t.Error("no seed set a log aside")
	}
}
