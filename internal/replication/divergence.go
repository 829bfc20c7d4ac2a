package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// A rollback can remove committed entries that were not yet secured, and a replica that returns
// with them has diverged. It names its last irreplaceable entry. If the leader's log holds that entry,
// a snapshot replaces the diverged log. Otherwise the log stays as it is, for an operator to restore from.

// checkLeaderHistory reports whether a leader's message agrees with the entries committed here.
// Raft assumes so, and would otherwise diverge silently or panic. skips are those of the leader's log.
func (n *Node) checkLeaderHistory(from int, message *raftpb.Message, skips skipList) bool {
	if message.GetType() == raftpb.MsgHeartbeat {
		return true
	}
	end := position{message.GetLogTerm(), message.GetIndex()}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() > n.log.commit {
			break
		}
		end = position{entry.GetTerm(), entry.GetIndex()}
	}
	isContradicted := message.GetType() == raftpb.MsgApp && n.log.contradictsCommitted(end)
	if !isContradicted && !skips.excludes(n.log.getPosition(n.log.commit)) {
		return true
	}
	if n.divergence == nil || n.divergence.Commit != n.log.commit {
		last := n.log.irreplaceable
		n.divergence = &replicationpb.Divergence{Term: last.term, Index: last.index, Commit: n.log.commit}
		n.counters["log_diverged"]++
		n.logger.Warn("the leader lacks committed entries", "commit_index", n.log.commit, "irreplaceable_index", last.index)
	}
	if last := (position{n.divergence.Term, n.divergence.Index}); skips.excludes(last) || isContradicted && end.index <= last.index {
		n.reportHistoryConflict("leader", last)
	} else if message.GetType() == raftpb.MsgSnap {
		n.contradictedAt = longAgo
		return true
	}
	n.peers[from].isDivergenceDue, n.contradictedAt = true, n.now
	return false
}

// isContradicted reports that a leader or a candidate contradicted the committed entries within the last WitnessWindow.
func (n *Node) isContradicted() bool { return n.now-n.contradictedAt < WitnessWindow }

// handleDivergence is the leader's side of the exchange.
func (n *Node) handleDivergence(from int, divergence *replicationpb.Divergence) {
	switch last, follower := (position{divergence.Term, divergence.Index}), &n.peers[from].follower; {
	case !n.status.Leading:
	case n.contradictsLog(last):
		n.reportHistoryConflict("follower", last)
	case n.log.applied.index <= divergence.Commit: // Raft installs only a snapshot beyond the follower's commit index.
		n.status.DivergedIndex = max(n.status.DivergedIndex, divergence.Commit)
	case follower.snapshotDeadline == never:
		follower.isSnapshotDue = true
	}
}

// sendDivergenceMessages sends a follower's request, or the leader's snapshots.
func (n *Node) sendDivergenceMessages() {
	for replica := range n.peers {
		p := &n.peers[replica]
		if p.isDivergenceDue {
			n.sendEnvelope(replica, &replicationpb.Envelope{Divergence: n.divergence})
		}
		if p.follower.isSnapshotDue && n.status.Leading {
			snapshot := n.log.takeRaftSnapshot()
			n.deliverRaftMessage(&raftpb.Message{
				Type: raftpb.MsgSnap.Enum(), From: new(toRaftID(n.config.Index)), To: new(toRaftID(replica)),
				Term: new(n.log.term), Snapshot: snapshot,
			})
		}
		p.isDivergenceDue, p.follower.isSnapshotDue = false, false
	}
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
