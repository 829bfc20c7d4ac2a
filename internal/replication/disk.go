package replication

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fenmark.example/fenmark/internal/replication/replicationpb"
	"fenmark.example/fenmark/internal/util/planted"
)

// The log in memory runs ahead of the disk, which takes one write at a time. Only votes and
// acknowledgements of entries wait for the disk, including those of a replica to itself.
// So heartbeats continue during a sync, and a leader commits on the fastest majority of disks.

const (
	// diskRetryInterval separates the writes that test whether a full disk has space again.
	diskRetryInterval = 250 * time.Millisecond
	// commitSaveDelay is how long a new commit index waits for a write to accompany. After a restart, only the
	// stored index tells a write that was reported as in effect from one that never committed.
	commitSaveDelay = 500 * time.Millisecond
	// skipSaveDelay is how long a skipped term waits for a vote to accompany. The vote would otherwise wait for that write, and then for its own.
	skipSaveDelay = 2 * time.Second
	// maxHeldPromises bounds the messages to peers that wait for one write. Raft repeats a dropped one.
	maxHeldPromises = 1 << 14
	// allSaved is diskState.firstUnsaved while no entry waits for a write.
	allSaved = math.MaxUint64
)

// promises are the messages that wait for a write.
type promises struct {
	toSelf []*raftpb.Message
	// toPeers are encoded when they arise, so a peer that restarts meanwhile discards them.
	toPeers []Message
}

// diskState tracks the running write, and what the next one must hold.
type diskState struct {
	// isDirty means that the state has changed since the last write began.
	isDirty      bool
	snapshot     *Snapshot
	setAside     *StoredPosition
	firstUnsaved uint64
	waiting      promises
	// commitDueAt is when the commit index needs a write of its own.
	commitDueAt time.Duration
	// skipDueAt postpones a write for which no message waits.
	skipDueAt time.Duration

	running *write
	// syncTime is the duration of the last write.
	syncTime time.Duration
	// minWriteCount is a lower bound for this replica's next write count.
	minWriteCount uint64
	retryAt       time.Duration
}

// write is one call of Store.Save.
type write struct {
	update    Update
	promises  promises
	startedAt time.Duration
	isDone    bool
	err       error
}

// holdPromise delivers message once the present state is durable.
func (n *Node) holdPromise(message *raftpb.Message) {
	held := &n.disk.waiting
	if !n.disk.isDirty {
		if n.disk.running == nil {
			n.deliverRaftMessage(message)
			return
		}
		held = &n.disk.running.promises
	}
	switch {
	case toReplica(message.GetTo()) == n.config.Index:
		held.toSelf = append(held.toSelf, message)
	case len(held.toPeers) < maxHeldPromises:
		held.toPeers = append(held.toPeers, n.encodeRaftMessage(message, &replicationpb.Envelope{}))
	default:
		n.counters["promise_dropped"]++
	}
}

// startWrite saves every change since the last write, unless that one is still running.
func (n *Node) startWrite() {
	d := &n.disk
	if n.now < d.getDeadline() {
		return
	}
	d.running = &write{update: n.buildUpdate(), promises: d.waiting, startedAt: n.now}
	d.isDirty, d.snapshot, d.firstUnsaved, d.waiting, d.commitDueAt = false, nil, allSaved, promises{}, never
	d.setAside = nil
	if n.config.StartSave != nil {
		n.config.StartSave(d.running.update)
	} else {
		n.FinishSave(n.now, n.config.Store.Save(d.running.update))
	}
}

func (n *Node) buildUpdate() Update {
	writeCounts, incarnations := make([]uint64, n.config.Count), make([]uint64, n.config.Count)
	for replica := range writeCounts {
		writeCounts[replica], incarnations[replica] = n.peers[replica].writeCount, n.peers[replica].incarnation
	}
	writeCounts[n.config.Index] = max(writeCounts[n.config.Index]+1, n.disk.minWriteCount)
	return Update{
		State: State{
			Term: n.log.term, Vote: n.log.vote, Commit: n.log.commit,
			FirstStart: n.recovery.isFirstStart, Lost: n.recovery.isLost, WriteCounts: writeCounts,
			DiscardedIndex: n.status.DiscardedIndex, Skips: n.log.skips,
			Irreplaceable: &StoredPosition{Term: n.log.irreplaceable.term, Index: n.log.irreplaceable.index},
			LostEntries:   n.divergence.lostEntries, ReplacedBy: n.recovery.replacedBy,
			WrittenFormat: n.upgrade.writtenFormat, Memberships: n.log.memberships,
			Incarnations: incarnations,
		},
		SetAside:         n.disk.setAside,
		Snapshot:         n.disk.snapshot,
		IsCompaction:     n.disk.snapshot != nil && n.disk.firstUnsaved > n.log.base.index,
		CompactedEntries: n.log.listEntries(n.disk.firstUnsaved, n.log.snapshotIndex),
		Entries:          n.log.listEntriesFrom(n.disk.firstUnsaved),
		LastIndex:        n.log.getLast().index,
		Sync:             !planted.IsActive(planted.NoFsync),
	}
}

// FinishSave takes the result of the write that Config.StartSave began.
func (n *Node) FinishSave(now time.Duration, err error) {
	w := n.disk.running
	w.isDone, w.err, n.election.saveSeenAt = true, err, now
	n.now, n.hasInput, n.disk.syncTime = now, true, now-w.startedAt
}

// finishWrite delivers the promises of a write that has ended.
func (n *Node) finishWrite() error {
	w := n.disk.running
	if w == nil || !w.isDone {
		return nil
	}
	n.disk.running = nil
	if errors.Is(w.err, ErrFull) {
		n.handleFullDisk(w.update)
		return nil
	} else if w.err != nil {
		return fmt.Errorf("save log up to index %d: %w", w.update.LastIndex, w.err)
	}
	// Peers learn a write count only after it is durable, so an intact disk is
	// never mistaken for a rolled-back one.
	n.peers[n.config.Index].writeCount = w.update.State.WriteCounts[n.config.Index]
	if n.status.DiskFull {
		n.logger.Info("disk has space again")
		n.status.DiskFull = false
		n.resetElectionTimer()
	}
	n.outbox = append(n.outbox, w.promises.toPeers...)
	for _, message := range w.promises.toSelf {
		n.deliverRaftMessage(message)
	}
	return nil
}

// handleFullDisk suspends the replica, and keeps the refused update for the next write.
func (n *Node) handleFullDisk(refused Update) {
	d := &n.disk
	d.isDirty, d.snapshot, d.retryAt = true, cmp.Or(d.snapshot, refused.Snapshot), n.now+diskRetryInterval
	d.setAside = cmp.Or(refused.SetAside, d.setAside)
	if refused.Snapshot != nil { // A full disk postpones no compaction.
		d.firstUnsaved = 0
	}
	if len(refused.Entries) > 0 {
		d.firstUnsaved = min(d.firstUnsaved, refused.Entries[0].Index)
	}
	if !n.status.DiskFull {
		n.counters["disk_full"]++
		n.logger.Error("disk is full; replica is suspended until a write succeeds")
		n.status.DiskFull = true
		n.restartRaft()
	}
}

// holdsLog reports that every entry and snapshot in memory is durable.
func (d *diskState) holdsLog() bool {
	return d.running == nil && d.snapshot == nil && d.firstUnsaved == allSaved
}

// dropPromises discards the messages that wait for the disk, as a crash would.
func (d *diskState) dropPromises() {
	d.waiting = promises{}
	if d.running != nil {
		d.running.promises = promises{}
	}
}

// getSyncTime returns the duration of the last write, or the age of the running one if that is greater.
func (d *diskState) getSyncTime(now time.Duration) time.Duration {
	if d.running == nil {
		return d.syncTime
	}
	return max(d.syncTime, now-d.running.startedAt)
}

// getDeadline returns when the next write can start.
func (d *diskState) getDeadline() time.Duration {
	switch {
	case d.running != nil:
		return never
	case d.isDirty && len(d.waiting.toSelf)+len(d.waiting.toPeers) == 0:
		return max(d.retryAt, d.skipDueAt)
	case d.isDirty:
		return d.retryAt
	}
	return d.commitDueAt
}
