package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Two kinds of replica defer to the others: one that only votes, and one whose entries a running peer could not read.
// Either may hold the only newest log, so it campaigns too, but last. It is not Status.Leading then, and hands over
// once it has committed its first entry, which is empty, and its successor holds that.

// maxUpgradeDeferral is how long the group may lack a leader for the sake of a running replica of an older format.
const maxUpgradeDeferral = 3 * time.Second

// upgradeState tracks the deferral to older formats.
type upgradeState struct {
	// writtenFormat is State.WrittenFormat.
	writtenFormat uint32
	// electedAt is the time of this replica's last election. deferredSince is that of the first since a leader
	// last proved its view, or 0.
	electedAt, deferredSince time.Duration
}

func (n *Node) isVoteOnly(replica int) bool { return n.config.VoteOnlyMask&(1<<replica) != 0 }

// isOlderCandidate reports that replica can lead, can read the log so far, and could not read this one's entries.
func (n *Node) isOlderCandidate(replica int) bool {
	format := n.peers[replica].format
	return format != 0 && format < n.config.Format && format >= n.upgrade.writtenFormat && n.mayLead(replica)
}

// isUnreadableBy reports that message may hold entries at which the learner with index replica would exit. A learner
// cannot lead, so no deferral keeps it running until its upgrade.
func (n *Node) isUnreadableBy(replica int, message *raftpb.Message) bool {
	format := n.peers[replica].format
	return format != 0 && format < n.upgrade.writtenFormat && !n.getGroup().HasMember(replica) &&
		(message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap)
}

// mayLead reports that replica is to keep its vote, and does more than vote.
func (n *Node) mayLead(replica int) bool {
	return hasReplica(n.getGroup().Voters&^n.config.VoteOnlyMask, replica)
}

// getCampaignRank returns how many replicas campaign before this one after the silence of the last leader.
func (n *Node) getCampaignRank() (rank int) {
	for offset := 1; (n.election.lastLeader+offset)%MaxReplicas != n.config.Index; offset++ {
		if n.mayLead((n.election.lastLeader + offset) % MaxReplicas) {
			rank++
		}
	}
	if !n.mayLead(n.config.Index) {
		return n.config.Count
	}
	for replica := range n.peers {
		if replica != n.election.lastLeader && n.isOlderCandidate(replica) {
			return n.config.Count + rank
		}
	}
	return rank
}

func (n *Node) observeOwnElection() {
	n.upgrade.electedAt, n.upgrade.deferredSince = n.now, cmp.Or(n.upgrade.deferredSince, n.now)
}

// isDeferring applies to a replica that has won an election. Followers do not hear each other, so an older
// replica counts as running until it has had a round trip to answer.
func (n *Node) isDeferring() bool {
	if u := &n.upgrade; n.now-u.deferredSince < maxUpgradeDeferral {
		for replica := range n.peers {
			if n.isOlderCandidate(replica) && n.now-max(n.peers[replica].heardAt, u.electedAt) < maxRoundTrip {
				return true
			}
		}
	}
	return n.isVoteOnly(n.config.Index)
}

// chooseSuccessorIfDeferring prepares finishTransfer.
func (n *Node) chooseSuccessorIfDeferring() {
	e := &n.election
	if e.role != raft.StateLeader || n.log.applied.term != n.log.term || !n.isDeferring() {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		replica := toReplica(id)
		isEligible := n.isOlderCandidate(replica) || n.isVoteOnly(n.config.Index) && n.mayLead(replica)
		if isEligible && n.peers[replica].isVoting && progress.Match >= n.log.commit {
			e.successor = id
		}
	})
}

// observeWrittenFormat takes a format that a leader may have written. The next write saves it with any such entry.
func (n *Node) observeWrittenFormat(format uint32) {
	n.upgrade.writtenFormat = max(n.upgrade.writtenFormat, format)
}

// MayFollowDeferral reports that this leader's predecessor may have won an election and proposed nothing.
func (n *Node) MayFollowDeferral() bool {
	return n.config.VoteOnlyMask != 0 ||
		slices.ContainsFunc(n.peers, func(p peer) bool { return p.format != 0 && p.format != n.config.Format })
}

// GetNewestFormat returns the highest Config.Format that this replica has heard of.
func (n *Node) GetNewestFormat() uint32 {
	newest := n.config.Format
	for replica := range n.peers {
		newest = max(newest, n.peers[replica].format)
	}
	return newest
}
