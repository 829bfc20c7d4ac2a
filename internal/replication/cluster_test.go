package replication_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

const millisecond = time.Millisecond

var hashTable = crc64.MakeTable(crc64.ECMA)

// violation is the panic value of a failed check, so that a test can also expect one.
type violation string

func failf(format string, values ...any) { panic(violation(fmt.Sprintf(format, values...))) }

// hashMachine's state is a hash of every entry applied.
type hashMachine struct {
	index, hash uint64
	// previousHash is the hash before the last call of Apply, or 0 after Restore.
	previousHash uint64
	check        func(*hashMachine)
	// paddingBytes enlarges each snapshot.
	paddingBytes int
}

func (m *hashMachine) Apply(index, term uint64, data []byte) {
	if index != m.index+1 {
		failf("applied index %d after %d", index, m.index)
	}
	m.index, m.previousHash, m.hash = index, m.hash, crc64.Update(m.hash+term, hashTable, data)
	m.check(m)
}

func (m *hashMachine) Snapshot() []byte {
	return append(binary.BigEndian.AppendUint64(nil, m.hash), make([]byte, m.paddingBytes)...)
}

func (m *hashMachine) Restore(index uint64, data []byte) error {
	m.index, m.previousHash, m.hash = index, 0, binary.BigEndian.Uint64(data)
	m.check(m)
	return nil
}

type replica struct {
	node        *replication.Node // nil while stopped
	store       *memstore.Store
	machine     *hashMachine
	bootedAt    time.Duration // each boot's clock starts at 0
	pausedUntil time.Duration
	// update is being written, until savedAt. saveTime is the duration of each write.
	update            *replication.Update
	savedAt, saveTime time.Duration
	// delay is added to each message between this replica and another.
	delay time.Duration
	// format applies from its next start.
	format uint32
}

func (r *replica) getDeadline() time.Duration {
	deadline := r.bootedAt + min(r.node.NextDeadline(), 1000*time.Hour)
	if r.update != nil {
		return min(deadline, r.savedAt)
	}
	return deadline
}

func (c *cluster) setSaveTime(indexes []int, saveTime time.Duration) {
	for _, index := range indexes {
		c.replicas[index].saveTime = saveTime
	}
}

type packet struct {
	at       time.Duration
	from, to int
	data     []byte
}

type commit struct {
	at    time.Duration
	index uint64
}

// cluster runs Nodes in virtual time, and checks safety at every step.
type cluster struct {
	random   *rand.Rand
	now      time.Duration
	replicas []*replica
	packets  []packet // sorted by at
	// Conditions.
	isBlocked       [replication.MaxReplicas][replication.MaxReplicas]bool // by sender and receiver
	isLogBlocked    [replication.MaxReplicas]bool                          // by sender
	lossRate        float64
	maxDelay        time.Duration
	isReplaceable   bool // applies to every entry
	snapshotEntries int
	voteOnlyMask    uint32 // applies from each replica's next start
	removedMask     uint32 // applies from each replica's next start, and a removed one never starts
	resumedIndex    uint64
	founderMask     uint32
	targetMask      uint32 // every leader changes the group to it, unless it is 0
	// Controllers answer polls with witness, which follows the leaders if hasWitnesses.
	hasWitnesses, areControllersDown bool
	witness                          [2]uint64
	witnessAddresses                 []uint32
	// witnessHistories has the history id that came with each value of witness.
	witnessHistories map[[2]uint64]uint64
	// isTermGapFixed makes the terms of forked histories collide. It applies from each replica's next start.
	isTermGapFixed bool
	// revokedGeneration, unless it is 0, is the revoked generation of their keys.
	revokedGeneration uint32
	// History.
	hashes       map[uint64]uint64
	leaders      map[uint64]int
	commits      []commit
	counters     map[string]uint64
	messageHash  uint64
	messageCount int
	// ledger, if set, replaces the checks of the committed history, and moves witness.
	ledger *ledger
}

func newCluster(seed uint64, replicaCount int) *cluster {
	c := &cluster{
		random: rand.New(rand.NewPCG(seed, 0)), maxDelay: millisecond, snapshotEntries: 20, hasWitnesses: true,
		witnessAddresses: []uint32{0}, witnessHistories: map[[2]uint64]uint64{},
		hashes: map[uint64]uint64{}, leaders: map[uint64]int{}, counters: map[string]uint64{},
	}
	for index := range replicaCount {
		c.replicas = append(c.replicas, &replica{store: memstore.New()})
		if err := replication.Initialize(c.replicas[index].store, replicaCount); err != nil {
			failf("initialize: %v", err)
		}
	}
	c.startAll()
	return c
}

func (c *cluster) checkMachine(m *hashMachine) {
	if c.ledger != nil {
		c.ledger.recordState(m)
		return
	}
	if hash, isKnown := c.hashes[m.index]; isKnown && hash != m.hash {
		failf("at %v: committed history changed at index %d", c.now, m.index)
	}
	c.hashes[m.index] = m.hash
	if m.index > c.getCommittedBefore(c.now+1) {
		c.commits = append(c.commits, commit{c.now, m.index})
	}
}

func (c *cluster) getCommittedBefore(at time.Duration) uint64 {
	count := sort.Search(len(c.commits), func(i int) bool { return c.commits[i].at >= at })
	if count == 0 {
		return 0
	}
	return c.commits[count-1].index
}

func (c *cluster) startReplica(index int) {
	r := c.replicas[index]
	if r.node != nil || c.removedMask&(1<<index) != 0 {
		return
	}
	r.machine, r.bootedAt, r.pausedUntil = &hashMachine{check: c.checkMachine}, c.now, 0
	var err error
	r.node, err = replication.NewNode(replication.Config{
		Index: index, Count: len(c.replicas), Store: r.store, Machine: r.machine, Seed: c.random.Uint64(), SnapshotEntries: c.snapshotEntries,
		StartSave:     func(update replication.Update) { r.update, r.savedAt = &update, c.now+r.saveTime },
		ListWitnesses: func() []uint32 { return c.witnessAddresses },
		IsReplaceable: func() bool { return c.isReplaceable },
		VoteOnlyMask:  c.voteOnlyMask, Format: r.format,
		RemovedMask: c.removedMask, FounderMask: c.founderMask, ResumedIndex: c.resumedIndex,
		IsWitnessRevoked: func(witness replication.Witness) bool {
			return c.revokedGeneration != 0 && witness.KeyGeneration == c.revokedGeneration
		},
	}, 0)
	if err != nil {
		failf("start replica %d: %v", index, err)
	}
	if c.isTermGapFixed {
		r.node.FixTermGap()
	}
}

// crashReplica stops a replica and drops its unsynced writes.
func (c *cluster) crashReplica(index int) {
	r := c.replicas[index]
	if r.node != nil {
		for name, count := range r.node.Counters() {
			c.counters[name] += count
		}
	}
	r.node, r.update = nil, nil
	r.store.Crash()
}

func (c *cluster) startAll() {
	for index := range c.replicas {
		c.startReplica(index)
	}
}

func (c *cluster) crashAll() {
	for index := range c.replicas {
		c.crashReplica(index)
	}
}

func (c *cluster) blockLinks(index int, outbound, inbound bool) {
	for other := range c.replicas {
		c.isBlocked[index][other] = c.isBlocked[index][other] || outbound
		c.isBlocked[other][index] = c.isBlocked[other][index] || inbound
	}
}

func (c *cluster) healLinks() { clear(c.isBlocked[:]) }

func (c *cluster) enqueuePacket(p packet) {
	position := sort.Search(len(c.packets), func(i int) bool { return c.packets[i].at > p.at })
	c.packets = slices.Insert(c.packets, position, p)
}

func (c *cluster) getWitness() replication.Witness {
	return replication.Witness{Term: c.witness[0], Index: c.witness[1], History: c.witnessHistories[c.witness]}
}

func (c *cluster) setWitness(status replication.Status) {
	c.witness = [2]uint64{status.AppliedTerm, status.Applied}
	c.witnessHistories[c.witness] = status.History
}

func (c *cluster) flushReplica(index int) {
	r := c.replicas[index]
	if !c.areControllersDown && r.node.Status().NeedsWitnesses {
		for _, address := range c.witnessAddresses {
			witness := c.getWitness()
			witness.Address, witness.SampledAfter = address, c.now-r.bootedAt
			r.node.ObserveWitness(c.now-r.bootedAt, witness)
		}
	}
	if update := r.update; update != nil && r.savedAt <= c.now {
		r.update = nil
		r.node.FinishSave(c.now-r.bootedAt, r.store.Save(*update))
	}
	messages, err := r.node.Flush(c.now - r.bootedAt)
	if errors.Is(err, memstore.ErrCrashed) {
		c.crashReplica(index)
		return
	} else if err != nil {
		failf("flush replica %d: %v", index, err)
	}
	for _, message := range messages {
		c.messageCount++
		c.messageHash = crc64.Update(c.messageHash+uint64(c.now), hashTable, message.Data)
		if c.isLogBlocked[index] && message.Channel == replication.ChannelLog {
			continue
		}
		// A packet may be lost, or sent more than once.
		for isSent := c.random.Float64() >= c.lossRate; isSent && !c.isBlocked[index][message.To]; isSent = c.random.Float64() < c.lossRate {
			c.enqueuePacket(packet{c.now + max(r.delay, c.replicas[message.To].delay) + 1 + time.Duration(c.random.Int64N(int64(c.maxDelay))), index, message.To, message.Data})
		}
	}
	c.checkStatus(index)
	r.node.SetTargetGroup(c.targetMask)
	r.node.AdvanceGroupChange()
}

func (c *cluster) checkStatus(index int) {
	r := c.replicas[index]
	status := r.node.Status()
	if status.Applied != r.machine.index {
		failf("replica %d reports applied index %d, expected %d", index, status.Applied, r.machine.index)
	}
	if status.Leading && c.voteOnlyMask&(1<<index) != 0 {
		failf("at %v: replica %d leads, expected it only to vote", c.now, index)
	}
	if c.ledger != nil {
		c.checkSecuredHistory(index)
		return
	}
	if expected := c.getCommittedBefore(r.bootedAt + status.ProvedAt); status.ProvedAt >= 0 && status.Applied < expected {
		failf("at %v: replica %d is proved with applied index %d, expected %d", c.now, index, status.Applied, expected)
	}
	if !status.Leading {
		return
	}
	if leader, isKnown := c.leaders[status.Term]; isKnown && leader != index {
		failf("at %v: replicas %d and %d both lead term %d", c.now, leader, index, status.Term)
	}
	c.leaders[status.Term] = index
	if c.hasWitnesses && status.Applied > c.witness[1] {
		c.setWitness(status)
	}
	if c.hasWitnesses && status.IndexToWitness != 0 {
		r.node.ObserveWitnessedIndex(status.Applied)
	}
}

// runUntil reports whether condition became true within timeout.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	end := c.now + timeout
	for stepCount := 0; !condition(); stepCount++ {
		next, due := end, -1
		for index, r := range c.replicas {
			if r.node != nil {
				if at := max(r.getDeadline(), r.pausedUntil, c.now); at < next {
					next, due = at, index
				}
			}
		}
		switch {
		case stepCount > 5_000_000:
			failf("at %v: virtual time does not advance", c.now)
		case len(c.packets) > 0 && c.packets[0].at <= next:
			c.deliverPacket()
		case due >= 0:
			c.now = next
			c.flushReplica(due)
		default:
			c.now = end
			return false
		}
	}
	return true
}

func (c *cluster) deliverPacket() {
	p := c.packets[0]
	c.packets, c.now = c.packets[1:], p.at
	switch r := c.replicas[p.to]; {
	case r.node == nil:
	case r.pausedUntil > c.now:
		p.at = r.pausedUntil
		c.enqueuePacket(p)
	default:
		r.node.HandleMessage(c.now-r.bootedAt, p.from, p.data)
	}
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	if !c.runUntil(timeout, condition) {
		for index, r := range c.replicas {
			if r.node != nil {
				description += fmt.Sprintf("\nreplica %d: %+v %v", index, r.node.Status(), r.node.Counters())
			}
		}
		failf("at %v: timeout of %v waiting for %s", c.now, timeout, description)
	}
}

// findLeader returns the running leader of the highest term, or -1.
func (c *cluster) findLeader() int {
	leader, term := -1, uint64(0)
	for index, r := range c.replicas {
		if r.node != nil && r.node.Status().Leading && r.node.Status().Term > term {
			leader, term = index, r.node.Status().Term
		}
	}
	return leader
}

// proposeEntry offers an entry to every replica that considers itself leader.
func (c *cluster) proposeEntry() {
	for _, r := range c.replicas {
		if r.node == nil || r.pausedUntil > c.now {
			continue
		}
		expected := r.node.NextIndex()
		if index, err := r.node.Propose(binary.BigEndian.AppendUint64(nil, c.random.Uint64())); err == nil && index != expected {
			failf("Propose returned index %d, expected %d", index, expected)
		}
	}
}

// commitEntries requires count more entries to commit within timeout.
func (c *cluster) commitEntries(count uint64, timeout time.Duration) {
	target := c.getCommittedBefore(c.now+1) + count
	isDone := func() bool { return c.getCommittedBefore(c.now+1) >= target }
	for end := c.now + timeout; c.now < end && !isDone(); {
		c.proposeEntry()
		c.runUntil(10*millisecond, isDone)
	}
	c.waitUntil("commits", 0, isDone)
}

// waitForConvergence requires every running replica to be proved after now.
func (c *cluster) waitForConvergence(timeout time.Duration) {
	start := c.now
	c.waitUntil("convergence", timeout, func() bool {
		return !slices.ContainsFunc(c.replicas, func(r *replica) bool {
			return r.node != nil && (r.node.Status().Recovering || r.node.Status().ProvedAt < start-r.bootedAt)
		})
	})
}

// catchViolation returns the violation that run raises, or "".
func catchViolation(run func()) (result violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			result = cause
		default:
			panic(cause)
		}
	}()
	run()
	return ""
}
