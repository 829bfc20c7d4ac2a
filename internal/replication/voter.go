package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A replica that only votes may hold the only newest log, so it campaigns too, but after all the others. Its first
// commit shows that another replica has the whole log, and it hands over at once. It is never Status.Leading.

func (n *Node) isVoteOnly(replica int) bool { return n.config.VoteOnlyMask&(1<<replica) != 0 }

// getCampaignRank returns how many replicas campaign before this one after the silence of the last leader.
func (n *Node) getCampaignRank() (rank int) {
	if n.isVoteOnly(n.config.Index) {
		return n.config.Count
	}
	for offset := 1; ; offset++ {
		replica := (n.election.lastLeader + offset) % n.config.Count
		if replica == n.config.Index {
			return rank
		} else if !n.isVoteOnly(replica) && !n.isRemoved(replica) {
			rank++
		}
	}
}

// chooseSuccessorOfVoter prepares finishTransfer at a leader that only votes.
func (n *Node) chooseSuccessorOfVoter() {
	e := &n.election
	if !n.isVoteOnly(n.config.Index) || e.role != raft.StateLeader || n.log.applied.term != n.log.term {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		replica := toReplica(id)
		if !n.isVoteOnly(replica) && n.peers[replica].isVoting && progress.Match >= n.log.commit {
			e.successor = id
		}
	})
}
