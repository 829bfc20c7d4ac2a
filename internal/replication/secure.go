package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// An entry is secured once no loss of a minority of disks can remove it from the log. A commit is not enough, since two majorities
// may share only a replica whose disk is old. Either every replica holds the entry, or a write quorum of witnesses has saved its position and
// then a majority that holds it has answered a heartbeat. A member of that majority that loses its disk polls the witnesses after the saves.

// securingState tracks the round of heartbeats that follows the witnesses' saves.
type securingState struct {
	// witnessedIndex, unless it is 0, awaits the answers to round.
	witnessedIndex, round uint64
	// confirmedIndex is the last witnessedIndex of this leader that has had its answers.
	confirmedIndex uint64
	// heardRound is the last round of the leader of heardTerm, which a follower echoes.
	heardTerm, heardRound uint64
}

// raiseSecuredIndex notes that the entries of this log through index are secured.
func (n *Node) raiseSecuredIndex(index uint64) {
	n.status.SecuredIndex = max(n.status.SecuredIndex, index)
}

// ObserveWitnessedIndex tells the leader that a write quorum of witnesses has saved the committed entry at index.
// It is ignored while an earlier index awaits its confirmation, so call it after every step.
func (n *Node) ObserveWitnessedIndex(index uint64) {
	isAwaited := index > n.status.SecuredIndex || n.status.IndexToWitness != 0 && index >= n.status.IndexToWitness
	if s := &n.securing; n.status.Leading && s.witnessedIndex == 0 && isAwaited {
		s.witnessedIndex, s.round, n.proofs.isRequested = index, s.round+1, true
	}
}

// updateSecuredIndex runs at the leader, after Status.MinMatch is set.
func (n *Node) updateSecuredIndex() {
	s := &n.securing
	n.raiseSecuredIndex(min(n.status.MinMatch, n.status.Applied))
	if s.witnessedIndex == 0 {
		return
	}
	var holders uint32
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if replica := toReplica(id); progress.Match >= s.witnessedIndex && (replica == n.config.Index || n.peers[replica].follower.round == s.round) {
			holders |= 1 << replica
		}
	})
	if n.getGroup().HasQuorum(holders) {
		n.counters["secured_by_witnesses"]++
		n.raiseSecuredIndex(s.witnessedIndex)
		s.confirmedIndex, s.witnessedIndex = s.witnessedIndex, 0
	}
}
