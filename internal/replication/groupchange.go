package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A change of the group takes two entries: a joint membership, and then the new one alone. A minority of the new group
// can be a majority of the old, and old disks would let it elect a leader. So the witnesses must save the joint entry,
// even if every replica has it, before the second entry follows. spec/group.pml is the model.

// catchUpInterval is the most by which a learner may lag when it gets a vote.
const catchUpInterval = 500 * time.Millisecond

// raftGroup is the configuration that the RawNode has.
type raftGroup struct {
	Membership
	// learners are those of a leader.
	learners uint32
}

// groupChange is a leader's progress toward a target.
type groupChange struct {
	target uint32
	// requestedIndex was applied when target was set. The witnesses first save it, so that no change begins which they
	// could not end.
	requestedIndex uint64
	// catchUpIndex was committed at catchUpAt.
	catchUpIndex uint64
	catchUpAt    time.Duration
}

// SetReplicas replaces Config.Count, which must not fall, and Config.RemovedMask. A replica that they admit and that
// has no vote is a learner: the leader sends it the log.
func (n *Node) SetReplicas(count int, removedMask uint32) {
	n.config.Count, n.config.RemovedMask, n.hasInput = count, removedMask, true
	for _, replica := range ListIndexes(removedMask) {
		p := &n.peers[replica]
		p.format, p.isVoting, p.report = 0, false, nil
	}
}

// SetTargetGroup has a leader change the group to the replicas in voters, once they are ready. 0 begins no change.
// A change that has begun always ends first.
func (n *Node) SetTargetGroup(voters uint32) {
	if c := &n.change; n.status.Leading && c.target != voters {
		c.target, c.requestedIndex = voters, n.log.applied.index
	}
}

// AdvanceGroupChange proposes the next membership, if one is due. The Machine gets an entry with no data for it.
// Call it regularly, where the caller relies on no result of NextIndex.
func (n *Node) AdvanceGroupChange() {
	m := n.log.getMembership()
	if !n.status.Leading || n.raftGroup.Membership != m || m.Index > n.log.applied.index ||
		n.proposedGroupIndex > m.Index || n.getIndexToWitness() != 0 {
		return
	}
	next := Membership{Voters: m.Voters}
	if !m.IsJoint() {
		if next = (Membership{Voters: n.change.target, Outgoing: m.Voters}); !n.isTargetReady() {
			return
		}
	} else if !hasReplica(m.Voters, n.config.Index) {
		return // Its successor ends the change.
	} else {
		n.discardUnmatchedLogs(m.Outgoing &^ m.Voters)
	}
	proposal := &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{next.encodeEntry()}}
	if n.raft.Step(proposal) == nil {
		n.counters["group_changed"]++
		n.logger.Info("changing the group", "voters", ListIndexes(next.Voters), "outgoing", ListIndexes(next.Outgoing))
		n.proposedGroupIndex = n.recordProposal()
	}
}

// discardUnmatchedLogs precedes the entry after which Status.MinMatch omits the replicas in removed. One that has not
// matched this log since the latest skip of terms may hold the only copy of entries that were lost at that skip.
func (n *Node) discardUnmatchedLogs(removed uint32) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if hasReplica(removed, toReplica(id)) && progress.Match < n.status.SkipIndex {
			n.status.DiscardedIndex = max(n.status.DiscardedIndex, n.log.getLast().index)
		}
	})
}

func (n *Node) isChangeRequested() bool {
	return n.change.target != 0 && n.change.target != n.log.getMembership().Voters
}

// isTargetReady reports that each new voter, and a majority of the target, is keeping up with the log.
func (n *Node) isTargetReady() bool {
	c := &n.change
	if !n.isChangeRequested() || n.status.SecuredIndex < n.status.SkipIndex {
		return false
	}
	if n.now-c.catchUpAt >= catchUpInterval || c.catchUpIndex == 0 {
		c.catchUpIndex, c.catchUpAt = n.log.commit, n.now
	}
	ready := n.selectFollowers(c.catchUpIndex) | n.getOwnMask()
	return c.target&^n.getGroup().Voters&^ready == 0 && isMajority(ready, c.target)
}

// selectFollowers returns the peers that answer this leader, could vote, and hold the entry at index.
func (n *Node) selectFollowers(index uint64) (replicas uint32) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := &n.peers[toReplica(id)]; p.isVoting && n.now-p.heardAt < electionTimeout && progress.Match >= index {
			replicas |= 1 << toReplica(id)
		}
	})
	return replicas
}

// getIndexToWitness returns Status.IndexToWitness.
func (n *Node) getIndexToWitness() (index uint64) {
	switch m := n.log.getMembership(); {
	case m.Index > n.log.applied.index:
	case m.IsJoint() || m.Index > n.status.SecuredIndex:
		index = m.Index
	case n.isChangeRequested():
		index = n.change.requestedIndex
	}
	if index <= n.securing.confirmedIndex {
		return 0
	}
	return index
}

// chooseSuccessorIfOutgoing prepares finishTransfer for a leader that the change removes.
func (n *Node) chooseSuccessorIfOutgoing() {
	m := n.getGroup()
	if !n.status.Leading || hasReplica(m.Voters, n.config.Index) || m.Index > n.log.applied.index {
		return
	}
	if eligible := n.selectFollowers(n.log.commit) & m.Voters &^ n.config.VoteOnlyMask; eligible != 0 {
		n.election.successor = listRaftIDs(eligible)[0]
	}
}

// updateRaftGroup gives the RawNode the membership of the log. etcd's library would wait until the entry is applied,
// but a rollback can undo that. A follower counts no quorum, so it waits for prepareCampaign.
func (n *Node) updateRaftGroup() {
	m, present := n.getGroup(), &n.raftGroup
	switch isChanged := !m.hasVotersOf(present.Membership); {
	case n.election.role == raft.StateFollower:
	case n.election.role != raft.StateLeader && !isChanged:
	case n.election.role != raft.StateLeader || !m.HasMember(n.config.Index):
		n.restartRaft()
	case isChanged && m.IsJoint():
		n.applyConfChange(raftpb.ConfChangeTransitionJointExplicit, m.Voters&^m.Outgoing, 0, m.Outgoing&^m.Voters)
		*present = raftGroup{m, present.learners &^ m.Voters}
	case isChanged:
		n.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
		fallthrough
	case !m.IsJoint():
		learners := n.getAdmittedMask() &^ m.Voters
		for _, replica := range ListIndexes(learners ^ present.learners) {
			n.applyConfChange(raftpb.ConfChangeTransitionAuto, 0, learners&(1<<replica), ^learners&(1<<replica))
		}
		*present = raftGroup{m, learners}
	default:
		present.Membership = m
	}
}

// applyConfChange adds voters and learners to the RawNode's configuration, and takes removed out of it.
func (n *Node) applyConfChange(transition raftpb.ConfChangeTransition, voters, learners, removed uint32) {
	change := &raftpb.ConfChangeV2{Transition: &transition}
	add := func(kind raftpb.ConfChangeType, replicas uint32) {
		for _, id := range listRaftIDs(replicas) {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id})
		}
	}
	add(raftpb.ConfChangeAddNode, voters)
	add(raftpb.ConfChangeAddLearnerNode, learners)
	add(raftpb.ConfChangeRemoveNode, removed)
	n.raft.ApplyConfChange(change)
}

// prepareCampaign completes updateRaftGroup for a follower.
func (n *Node) prepareCampaign() {
	if !n.getGroup().hasVotersOf(n.raftGroup.Membership) {
		n.restartRaft()
	}
}

// resetProgress makes the leader forget what a follower acknowledged. Raft never lowers a match index, so the follower
// is removed from the local configuration and added again. A placeholder voter keeps the quorum from shrinking
// meanwhile. A joint configuration allows no such change, so its leader steps down.
func (n *Node) resetProgress(replica int) {
	const placeholder, auto = 1 << MaxReplicas, raftpb.ConfChangeTransitionAuto
	switch g, follower := &n.raftGroup, uint32(1)<<replica; {
	case (g.GetMembers()|g.learners)&follower == 0:
	case g.IsJoint():
		n.restartRaft()
	case g.learners&follower != 0:
		n.applyConfChange(auto, 0, 0, follower)
		n.applyConfChange(auto, 0, follower, 0)
	default:
		n.applyConfChange(auto, placeholder, 0, 0)
		n.applyConfChange(auto, 0, 0, follower)
		n.applyConfChange(auto, follower, 0, 0)
		n.applyConfChange(auto, 0, 0, placeholder)
	}
}
