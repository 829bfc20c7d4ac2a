package replication

import (
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// peer is what this replica knows about one replica of the group.
type peer struct {
	// yieldedTerm is the last term for which this replica ended its own pre-vote in favour of the peer.
	yieldedTerm uint64
	// missedTerm is the last term of this replica in which a message of the peer showed that it had not heard of that
	// term.
	missedTerm uint64
	// incarnation identifies a boot: a counter in the high half, random bits in the
	// low half. A replica raises its own past the stored one, and past any that it hears of.
	incarnation uint64
	// writeCount is the highest count of durable writes that the replica announced.
	writeCount uint64
	// syncTime is the duration of the replica's writes, as of its last message, at heardAt.
	syncTime, heardAt time.Duration
	isVoting          bool
	// format is the Config.Format in its last message, or 0.
	format uint32
	clock  clockBound
	// checksClockSince is the since of that replica's bound on the local clock.
	checksClockSince time.Duration
	// report is the replica's answer to this boot's probes.
	report *replicationpb.Report
	// reportSkips are the skips of the log that report describes, and reportedAt is when report arrived.
	reportSkips skipList
	reportedAt  time.Duration
	isReportDue bool
	// isSending means that ObserveTransfer has run since the last answer to a heartbeat of the replica.
	isSending bool
	// isDivergenceDue means that the replica leads, and is to be told that this log contradicts its own.
	isDivergenceDue bool
	vote            grantedVote
	follower        followerState
}

// grantedVote is the last vote that a replica gave to this one.
type grantedVote struct {
	term     uint64
	isProved bool
}

// followerState is the leader's view of a follower.
type followerState struct {
	missedHeartbeats int
	// stallTime is how long the follower has lacked entries, and stayed at the index match.
	stallTime        time.Duration
	match            uint64
	snapshotDeadline time.Duration
	probed           probedRange
	stamp            time.Duration
	proof            *proof
	// awaitedStamp is the stamp of the follower's last request for a proof.
	awaitedStamp time.Duration
	// round is the last round of securing that the follower has echoed.
	round uint64
	// isReplacementDue means that the follower's log has diverged, and that it is to be sent this one.
	isReplacementDue bool
	// isReset holds from a reset of the follower's progress until its next response.
	// Queued heartbeats may then carry a commit index that its log no longer has.
	isReset bool
}

func (n *Node) chooseIncarnation(above uint64) {
	n.peers[n.config.Index].incarnation = (above>>32+1)<<32 | uint64(n.random.Uint32())
}

// mergeVectors learns the incarnations, write counts and losses that a message carries.
//
// A restarted replica may have lost the acknowledgements and votes that its earlier
// boot sent. It rejoins only after a majority knows its new incarnation, and every
// message spreads that knowledge. So a leader or candidate discards the earlier
// boot's promises before it can complete a quorum with a replica whose report to
// the new boot predates them.
func (n *Node) mergeVectors(envelope *replicationpb.Envelope) {
	n.status.DiscardedIndex = max(n.status.DiscardedIndex, envelope.DiscardedIndex)
	for _, lost := range envelope.LostEntries {
		n.reportHistoryConflict("replica", entryID{position{lost.GetTerm(), lost.GetIndex()}, lost.GetHistory()})
	}
	for replica := range min(n.config.Count, len(envelope.Incarnations)) {
		p := &n.peers[replica]
		incarnation, writeCount := envelope.Incarnations[replica], envelope.WriteCounts[replica]
		if replica == n.config.Index {
			if writeCount > max(p.writeCount, n.disk.minWriteCount) {
				n.handleRollback(writeCount)
			}
			if incarnation > p.incarnation {
				n.chooseIncarnation(incarnation)
				n.handleOtherBoot()
			}
			continue
		}
		p.writeCount = max(p.writeCount, writeCount)
		if incarnation > p.incarnation {
			p.incarnation = incarnation
			n.forgetEarlierBoot(replica)
		}
	}
}

// handleOtherBoot runs when a peer knows a higher incarnation of this replica. That boot may be a copy of its directory,
// which has made promises since this one joined.
func (n *Node) handleOtherBoot() {
	if n.restartProbing(); n.recovery.hasJoined {
		n.counters["other_boot_detected"]++
		n.logger.Warn("a peer knows another boot of this replica; a copy of its directory may be running")
		n.hasOtherBoot = true
		n.restartRaft()
	}
}

// skipPastOtherBoot takes the term of the first Raft message after handleOtherBoot, since this replica's own may lag
// by a skip. The new skip tells the entries of its next majority from those of the other boot's.
func (n *Node) skipPastOtherBoot(peerTerm uint64) {
	n.hasOtherBoot, n.recovery.provedFrom = false, max(n.recovery.provedFrom, n.now+unprovedPeriod)
	n.log.term, n.log.vote, n.disk.isDirty = n.drawTermAfter(peerTerm), toRaftID(n.config.Index), true
	n.restartRaft()
}

func (n *Node) forgetEarlierBoot(replica int) {
	p := &n.peers[replica]
	p.report, p.clock = nil, clockBound{}
	p.follower = followerState{missedHeartbeats: p.follower.missedHeartbeats, snapshotDeadline: never, isReset: true}
	switch status := n.raft.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		n.counters["progress_reset"]++
		n.resetProgress(replica)
	case status.RaftState == raft.StateCandidate && p.vote.term == status.GetTerm():
		n.counters["election_abandoned"]++
		n.restartRaft()
	}
}
