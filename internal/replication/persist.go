package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/planted"
)

// diskRetryInterval separates the writes that test whether a full disk has space again.
const diskRetryInterval = 250 * time.Millisecond

// diskState tracks the writes that are still due.
type diskState struct {
	// deferred is a leader's batch whose messages are sent and whose entries are not yet saved.
	deferred *raft.Ready
	// isStateChanged means that State must be saved before Raft continues.
	isStateChanged bool
	// minWriteCount is a lower bound for this replica's next write count.
	minWriteCount uint64
	retryAt       time.Duration
}

// drainReady saves, sends and applies everything that Raft has pending.
func (n *Node) drainReady() error {
	for n.disk.deferred == nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		if count := len(ready.Entries); count > 0 {
			n.nextIndex = ready.Entries[count-1].GetIndex() + 1
		}
		if ready.SoftState != nil {
			n.observeRole(ready.RaftState, toReplica(ready.Lead))
		}
		// A leader may send entries before it saves them (Ongaro's dissertation,
		// section 10.2.1). Its write moves to the next Flush, which is due at once,
		// and so overlaps the followers' writes.
		isDeferred := n.election.role == raft.StateLeader && n.config.Count > 1 && len(ready.Entries) > 0
		if isDeferred {
			n.disk.deferred = new(ready)
		} else if err := n.saveReady(&ready); err != nil {
			return err
		}
		for _, message := range ready.Messages {
			n.sendRaftMessage(message)
		}
		for _, entry := range ready.CommittedEntries {
			n.status.Applied, n.status.AppliedTerm = entry.GetIndex(), entry.GetTerm()
			n.log.applyEntry(entry)
		}
		for _, state := range ready.ReadStates {
			n.distributeProofs(state)
		}
		if !isDeferred {
			n.raft.Advance(ready)
		}
	}
	return nil
}

func (n *Node) finishDeferredReady() error {
	ready := n.disk.deferred
	if ready == nil {
		return nil
	}
	n.disk.deferred = nil
	if err := n.saveReady(ready); err != nil {
		return err
	}
	n.raft.Advance(*ready)
	return nil
}

// saveReady makes ready durable and then mirrors it in memory. A change of the
// commit index alone is not written; it accompanies the next write.
func (n *Node) saveReady(ready *raft.Ready) error {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if !ready.MustSync && !hasSnapshot {
		return nil
	}
	n.noteDiscardedEntries(ready)
	update := n.newUpdate()
	if state := ready.HardState; state != nil {
		update.State.Term, update.State.Vote, update.State.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if hasSnapshot {
		metadata := ready.Snapshot.GetMetadata()
		update.Snapshot = &Snapshot{Index: metadata.GetIndex(), Term: metadata.GetTerm(), Data: ready.Snapshot.GetData()}
		update.LastIndex = metadata.GetIndex()
	}
	for _, entry := range ready.Entries {
		update.Entries = append(update.Entries, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.GetData()})
		update.LastIndex = entry.GetIndex()
	}
	if err := n.saveUpdate(update); err != nil {
		return err
	}
	if update.State.Term != n.log.term {
		n.observeNewTerm()
	}
	n.log.term, n.log.vote, n.log.commit = update.State.Term, update.State.Vote, update.State.Commit
	n.status.Term = n.log.term
	if hasSnapshot {
		n.counters["snapshot_installed"]++
		n.logger.Info("installing snapshot", "index", update.Snapshot.Index, "bytes", len(update.Snapshot.Data))
		if err := n.log.installSnapshot(*update.Snapshot); err != nil {
			return err
		}
	}
	n.log.appendEntries(ready.Entries)
	return nil
}

// newUpdate returns an update that changes nothing in the log.
func (n *Node) newUpdate() Update {
	writeCounts := make([]uint64, len(n.peers))
	for replica := range n.peers {
		writeCounts[replica] = n.peers[replica].writeCount
	}
	writeCounts[n.config.Index] = max(writeCounts[n.config.Index]+1, n.disk.minWriteCount)
	return Update{
		State: State{
			Term: n.log.term, Vote: n.log.vote, Commit: n.log.commit,
			FirstStart: n.recovery.isFirstStart, Lost: n.recovery.isLost, WriteCounts: writeCounts,
			DiscardedIndex: n.status.DiscardedIndex,
		},
		LastIndex: n.log.getLast().index,
		Sync:      !planted.IsActive(planted.NoFsync),
	}
}

func (n *Node) saveUpdate(update Update) error {
	if err := n.config.Store.Save(update); err != nil {
		return fmt.Errorf("save log up to index %d: %w", update.LastIndex, err)
	}
	// Peers learn a write count only after it is durable, so an intact disk is
	// never mistaken for a rolled-back one.
	n.peers[n.config.Index].writeCount = update.State.WriteCounts[n.config.Index]
	n.disk.isStateChanged = false
	return nil
}

// saveChangedState writes State if recovery changed it or a full disk is due for a retry.
func (n *Node) saveChangedState() error {
	if !n.disk.isStateChanged || n.now < n.disk.retryAt {
		return nil
	}
	if err := n.saveUpdate(n.newUpdate()); err != nil {
		return err
	}
	if n.status.DiskFull {
		n.logger.Info("disk has space again")
		n.status.DiskFull = false
		n.resetElectionTimer()
	}
	return nil
}

// handleFullDisk discards whatever is not durable and suspends the replica.
func (n *Node) handleFullDisk() {
	n.disk.isStateChanged, n.disk.retryAt = true, n.now+diskRetryInterval
	if !n.status.DiskFull {
		n.counters["disk_full"]++
		n.logger.Error("disk is full; replica is suspended until a write succeeds")
		n.status.DiskFull = true
		n.restartRaft()
	}
}

func (n *Node) compactIfDue() error {
	entryCount := n.log.applied.index - n.log.snapshotIndex
	if entryCount < uint64(n.config.SnapshotEntries) && n.log.bytesSinceSnapshot < n.config.SnapshotBytes {
		return nil
	}
	update := n.newUpdate()
	update.Snapshot = new(n.log.takeSnapshot())
	if err := n.saveUpdate(update); err != nil {
		return err
	}
	n.log.compactEntries()
	n.counters["snapshot_saved"]++
	return nil
}
