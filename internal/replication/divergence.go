package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// A rollback can remove committed entries that were not yet secured, and a replica that returns with them has diverged.
// Raft cannot truncate committed entries, so the leader sends that replica its whole log, as a snapshot and the later
// entries. If an irreplaceable entry is among the lost ones, the store first sets the diverged log aside, and the
// replica names that entry in every message. So any leader that it helps to elect knows of the loss before it acts.

// maxLostEntries bounds divergenceState.lostEntries.
const maxLostEntries = 8

// divergenceState is a follower's side of the exchange.
type divergenceState struct {
	// request is set from the first contradiction by the leader of leaderTerm, until its log is installed.
	request    *replicationpb.Divergence
	leaderTerm uint64
	// isIrreplaceableLost means that this leader has contradicted the entry that request names.
	isIrreplaceableLost bool
	// replacement is the leader's log, and replacementSkips are its skips. It waits until the disk has the present log.
	replacement      *raftpb.Message
	replacementSkips skipList
	// contradictedAt is when a leader or a candidate last lacked an entry that is committed here, through a loss.
	contradictedAt time.Duration
	// lostEntries is State.LostEntries.
	lostEntries []StoredPosition
	// witnesses holds the answers that were sampled after followedAt, when this replica last led or followed a leader.
	witnesses  map[uint32]entryID
	followedAt time.Duration
	keeping    keepingState
}

// checkLeaderHistory reports whether a leader's message agrees with the entries committed here.
// Raft assumes so, and would otherwise diverge silently or panic.
func (n *Node) checkLeaderHistory(from int, message *raftpb.Message, envelope *replicationpb.Envelope) bool {
	d, skips, end := &n.divergence, decodeSkips(envelope.Skips), position{message.GetLogTerm(), message.GetIndex()}
	if n.leaveSharedTerm(message.GetTerm(), skips) {
		return false
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		if n.hasCommittedSkipExcludedBy(skips) {
			message.Context = nil // The answer must not prove that leader's view.
		}
		n.checkKeptHeartbeat(message.GetTerm(), skips, envelope.Witnesses)
		return true
	}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() > n.log.commit {
			break
		}
		end = position{entry.GetTerm(), entry.GetIndex()}
	}
	isContradicted := message.GetType() == raftpb.MsgApp && n.log.contradictsCommitted(end)
	isKnown := n.isDiverged() && d.leaderTerm == message.GetTerm()
	if !isKnown && !isContradicted && !skips.excludesEntry(n.log.getCommittedID()) && !n.log.sharesTermsWith(skips) {
		return !n.mustKeepLog(message.GetTerm(), skips)
	}
	last := n.log.skips.identify(n.log.irreplaceable)
	if !isKnown {
		d.request =
			&replicationpb.Divergence{Term: last.term, Index: last.index, History: last.history, Commit: n.log.commit}
		d.leaderTerm, d.isIrreplaceableLost, d.replacement = message.GetTerm(), false, nil
		n.counters["log_diverged"]++
		n.logger.Warn("the leader lacks committed entries", "commit_index", n.log.commit, "irreplaceable_index", last.index)
	}
	d.isIrreplaceableLost = d.isIrreplaceableLost || isContradicted && end.index <= last.index
	d.contradictedAt = n.now
	if n.hasCommittedSkipExcludedBy(skips) && n.proofs.latest.GetTerm() != message.GetTerm() {
		return false // That leader has yet to show a majority without this replica.
	}
	if envelope.ReplacesLog {
		d.replacement, d.replacementSkips = message, skips
	}
	n.peers[from].isDivergenceDue = d.replacement == nil
	return false
}

// hasCommittedSkipExcludedBy is skipList.hasSkipExcludedBy for the committed entries.
func (n *Node) hasCommittedSkipExcludedBy(skips skipList) bool {
	return n.log.skips.selectThrough(n.log.commit).hasSkipExcludedBy(skips)
}

func (n *Node) isDiverged() bool {
	return n.divergence.request != nil && n.divergence.request.Commit == n.log.commit
}

// isContradicted reports that a leader or a candidate contradicted the committed entries within the last WitnessWindow.
func (n *Node) isContradicted() bool { return n.now-n.divergence.contradictedAt < WitnessWindow }

// handleDivergence is the leader's side of the exchange. The leader may need that follower for its first commit.
func (n *Node) handleDivergence(from int, divergence *replicationpb.Divergence) {
	if n.election.role != raft.StateLeader {
		return
	}
	if last := (entryID{position{divergence.Term, divergence.Index}, divergence.History}); n.contradictsLog(last) {
		n.reportHistoryConflict("follower", last) // The transfer of the log may take long.
	}
	n.status.DivergedIndex = max(n.status.DivergedIndex, divergence.Commit)
	follower := &n.peers[from].follower
	follower.isReplacementDue = follower.snapshotDeadline == never
}

// sendDivergenceMessages sends a follower's request, or the leader's log.
func (n *Node) sendDivergenceMessages() {
	for replica := range n.peers {
		p := &n.peers[replica]
		if p.isDivergenceDue && n.isDiverged() {
			n.sendEnvelope(replica, &replicationpb.Envelope{Divergence: n.divergence.request})
		}
		if p.follower.isReplacementDue && n.election.role == raft.StateLeader {
			n.outbox = append(n.outbox, n.encodeRaftMessage(&raftpb.Message{
				Type: raftpb.MsgSnap.Enum(), From: new(toRaftID(n.config.Index)), To: new(toRaftID(replica)),
				Term: new(n.log.term), Snapshot: n.log.takeRaftSnapshot(),
				Entries: n.log.entries[n.log.applied.index-n.log.base.index:],
			}, &replicationpb.Envelope{ReplacesLog: true}))
		}
		p.isDivergenceDue, p.follower.isReplacementDue = false, false
	}
}

// installReplacement exchanges a diverged log for the leader's in one write. The result holds
// every entry that this replica has acknowledged and the leader has kept, so it may vote as before.
func (n *Node) installReplacement() error {
	d, message := &n.divergence, n.divergence.replacement
	if message == nil || !n.disk.holdsLog() || n.mustKeepLog(message.GetTerm(), d.replacementSkips) {
		return nil
	}
	if d.replacement = nil; !n.isDiverged() || message.GetTerm() < n.log.term {
		return nil
	}
	irreplaceable := n.log.skips.identify(n.log.irreplaceable)
	n.status.DiscardedIndex = max(n.status.DiscardedIndex, n.log.getLast().index)
	if message.GetTerm() > n.log.term {
		n.log.term, n.log.vote = message.GetTerm(), 0
	}
	n.log.commit = 0
	if err := n.installSnapshot(message.GetSnapshot(), d.replacementSkips); err != nil {
		return err
	}
	n.log.appendEntries(message.GetEntries(), d.replacementSkips.findHistory)
	n.status.ProvedAt, n.status.SecuredIndex = -1, min(n.status.SecuredIndex, n.log.commit)
	if d.isIrreplaceableLost || n.log.lacks(irreplaceable) {
		lost := StoredPosition{irreplaceable.term, irreplaceable.index, irreplaceable.history}
		n.disk.setAside = &lost
		d.lostEntries = slices.Concat(d.lostEntries[max(len(d.lostEntries)+1-maxLostEntries, 0):],
			[]StoredPosition{lost})
		n.counters["log_set_aside"]++
		n.reportHistoryConflict("leader", irreplaceable)
	}
	d.request, d.contradictedAt = nil, longAgo
	n.restartRaft()
	return nil
}

// forgetLoggedLosses stops the naming of each lost entry that the group can no longer overlook.
func (n *Node) forgetLoggedLosses() {
	isSecured := func(lost StoredPosition) bool { return n.config.IsLossSecured(lost.Term, lost.Index) }
	if d := &n.divergence; n.config.IsLossSecured != nil && slices.ContainsFunc(d.lostEntries, isSecured) {
		d.lostEntries, n.disk.isDirty = slices.DeleteFunc(slices.Clone(d.lostEntries), isSecured), true
	}
}

// observeParticipation notes that this replica leads or follows, and so may help to secure an entry from now on.
func (d *divergenceState) observeParticipation(now time.Duration) {
	d.witnesses, d.followedAt = nil, now
}

// noteDiscardedEntries raises Status.DiscardedIndex if ready replaces entries that a
// rolled-back replica may have helped to commit. Once every replica matches the leader
// with none discarded, the group has lost nothing, even after an unproved election.
func (n *Node) noteDiscardedEntries(ready *raft.Ready) {
	last := n.log.getLast()
	if raft.IsEmptySnap(ready.Snapshot) {
		if len(ready.Entries) == 0 || ready.Entries[0].GetIndex() > last.index {
			return
		}
		// A leader knows which entries of its own term it committed. A successor that
		// committed the others also committed an entry of its own, which this replica lacks.
		if first := n.log.getPosition(ready.Entries[0].GetIndex()); first.term == n.election.ledTerm && last.term == first.term {
			return
		}
	}
	n.status.DiscardedIndex = max(n.status.DiscardedIndex, last.index)
}
