package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// drainReady stores, sends and applies everything that Raft has pending.
func (n *Node) drainReady() error {
	if !n.raft.HasReady() {
		n.updateRaftGroup() // SetReplicas may have changed the learners.
	}
	for ; n.raft.HasReady(); n.updateRaftGroup() {
		ready := n.raft.Ready()
		if err := n.storeReady(&ready); err != nil {
			return err
		}
		if ready.SoftState != nil {
			n.observeRole(ready.RaftState, toReplica(ready.Lead))
		}
		for _, entry := range ready.CommittedEntries {
			n.status.Applied, n.status.AppliedTerm = entry.GetIndex(), entry.GetTerm()
			n.log.applyEntry(entry)
			if len(getMachineData(entry)) > 0 && (n.config.IsReplaceable == nil || !n.config.IsReplaceable()) {
				n.log.irreplaceable.advanceTo(n.log.applied)
			}
		}
		for _, message := range ready.Messages {
			if !raft.IsLocalMsgTarget(message.GetTo()) {
				n.deliverRaftMessage(message)
			}
			for _, response := range message.GetResponses() {
				if promisesDurability(response) {
					n.holdPromise(response)
				} else {
					n.deliverRaftMessage(response)
				}
			}
		}
		for _, state := range ready.ReadStates {
			n.distributeProofs(state)
		}
	}
	n.source = entrySource{}
	return nil
}

// promisesDurability reports whether message grants a vote or acknowledges entries.
func promisesDurability(message *raftpb.Message) bool {
	return (message.GetType() == raftpb.MsgAppResp && message.GetIndex() > 0 || message.GetType() == raftpb.MsgVoteResp) && !message.GetReject()
}

// storeReady updates the log in memory, and notes what the disk lacks. A change of the
// commit index alone causes no write before commitSaveDelay.
func (n *Node) storeReady(ready *raft.Ready) error {
	n.noteDiscardedEntries(ready)
	n.disk.isDirty = n.disk.isDirty || ready.MustSync
	if state := ready.HardState; state != nil {
		if state.GetTerm() != n.log.term {
			n.observeNewTerm()
		}
		if state.GetTerm() >= n.log.term+minUnprovedTermGap {
			n.disk.skipDueAt = n.now + skipSaveDelay
		}
		if state.GetCommit() != n.log.commit {
			n.disk.commitDueAt = min(n.disk.commitDueAt, n.now+commitSaveDelay)
		}
		n.log.term, n.log.vote, n.log.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		n.status.Term = n.log.term
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := n.installSnapshot(ready.Snapshot, n.snapshotSkips); err != nil {
			return err
		}
		// Raft has taken the snapshot's configuration. Its learners suit no leader, so prepareCampaign must replace it.
		n.raftGroup = raftGroup{}
	}
	if len(ready.Entries) > 0 {
		n.log.appendEntries(ready.Entries, n.findHistory)
		n.disk.firstUnsaved = min(n.disk.firstUnsaved, ready.Entries[0].GetIndex())
		n.nextIndex = n.log.getLast().index + 1
	}
	return nil
}

// installSnapshot replaces the log in memory with a leader's snapshot, which was taken from a log with skips.
func (n *Node) installSnapshot(received *raftpb.Snapshot, skips skipList) error {
	metadata := received.GetMetadata()
	snapshot := Snapshot{Index: metadata.GetIndex(), Term: metadata.GetTerm(), Data: received.GetData()}
	n.counters["snapshot_installed"]++
	n.logger.Info("installing snapshot", "index", snapshot.Index, "bytes", len(snapshot.Data))
	n.disk.snapshot, n.disk.isDirty, n.disk.firstUnsaved = &snapshot, true, 0
	n.recovery.installedBy = n.now + time.Duration(len(snapshot.Data))*snapshotTimeoutPerByte
	n.log.memberships = nil
	if m := decodeSnapshotMembership(metadata); !m.hasVotersOf(Membership{Voters: n.log.founders}) {
		n.log.memberships = membershipList{m}
	}
	return n.log.installSnapshot(snapshot, skips)
}

// largeSnapshotBytes is the size from which saving a snapshot noticeably delays the writes of the log.
const largeSnapshotBytes = 4 << 20

// isCompactionDue applies the configured thresholds. A large snapshot also waits for a log of twice its size, which bounds
// its share of the cost, and longer at each further replica, so that a majority of disks is free meanwhile.
func (n *Node) isCompactionDue() bool {
	l := n.log
	if l.snapshotBytes >= largeSnapshotBytes {
		return l.bytesSinceSnapshot >= max(2*l.snapshotBytes, n.config.SnapshotBytes)/(2*MaxReplicas)*(2*MaxReplicas+n.config.Index)
	}
	return l.applied.index-l.snapshotIndex >= uint64(n.config.SnapshotEntries) || l.bytesSinceSnapshot >= n.config.SnapshotBytes
}

func (n *Node) compactIfDue() {
	isWhole := n.config.NeedsSnapshot != nil && n.config.NeedsSnapshot(n.log.snapshotIndex)
	isDue := isWhole || n.isCompactionDue()
	if (isDue || n.log.isPreparing) && !n.log.advanceSnapshot() {
		n.hasInput = true
	}
	if !isDue || n.log.isPreparing {
		return
	}
	n.disk.snapshot, n.disk.isDirty = new(n.log.takeSnapshot()), true
	n.log.compactEntries(isWhole)
	n.counters["snapshot_saved"]++
}
