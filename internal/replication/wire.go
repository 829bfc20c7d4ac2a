package replication

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

const (
	// WireVersion is the first byte of every message.
	WireVersion = 2
	// snapshotTimeout is how long after a snapshot the leader probes whether it has arrived.
	snapshotTimeout = time.Second
	// snapshotTimeoutPerByte allows for installing a snapshot at 10 MB/s.
	snapshotTimeoutPerByte = 100 * time.Nanosecond
)

// HandleMessage takes a message from the replica with index from. It drops and
// counts one that is malformed or of an unknown version. It does not retain data.
func (n *Node) HandleMessage(now time.Duration, from int, data []byte) {
	n.now = now
	if len(data) > 0 && data[0] != WireVersion {
		if n.counters["unknown_version"]++; n.counters["unknown_version"] == 1 {
			n.logger.Error("unknown replication wire version", "from", from, "version", data[0], "supported", WireVersion)
		}
		return
	}
	var envelope replicationpb.Envelope
	if from < 0 || from == n.config.Index || !n.isAdmitted(from) ||
		len(data) == 0 || envelope.UnmarshalVT(data[1:]) != nil ||
		len(envelope.Incarnations) <= max(from, n.config.Index) ||
		len(envelope.WriteCounts) != len(envelope.Incarnations) {
		n.counters["malformed_message"]++
		return
	}
	n.hasInput = true
	n.mergeVectors(&envelope)
	n.mergeClocks(from, &envelope)
	if envelope.ReplacedBy != nil {
		n.stopIfPeerIsReplaced(envelope.ReplacedBy)
	}
	sender := &n.peers[from]
	sender.format = envelope.Format
	n.observeWrittenFormat(envelope.WrittenFormat)
	if envelope.Voting && !sender.isVoting {
		n.observeNewVoter()
	}
	sender.heardAt, sender.syncTime, sender.isVoting = n.takeStamp(), time.Duration(envelope.SyncTime), envelope.Voting
	isCurrent := envelope.Incarnations[from] == sender.incarnation &&
		envelope.Incarnations[n.config.Index] == n.peers[n.config.Index].incarnation
	if !isCurrent {
		sender.missedTerm = n.log.term
	}
	switch {
	case envelope.Report != nil:
		if isCurrent {
			sender.report, sender.reportSkips, sender.reportedAt = envelope.Report, decodeSkips(envelope.Skips), n.now
		}
	case envelope.Probe || !isCurrent:
		// The report also tells the sender the current incarnations.
		sender.isReportDue = true
	case envelope.Saving:
		if envelope.Voting {
			n.election.saveSeenAt = n.now
		}
	case envelope.Divergence != nil:
		n.handleDivergence(from, envelope.Divergence)
	case !n.recovery.hasJoined:
		if message := new(raftpb.Message); proto.Unmarshal(envelope.Raft, message) == nil && message.GetType() == raftpb.MsgHeartbeat {
			n.recovery.leaderSeenAt = n.now
		}
	case n.status.DiskFull:
	case envelope.Raft == nil:
		n.handleProofMessage(from, &envelope)
	default:
		n.handleRaftMessage(from, &envelope)
	}
}

func (n *Node) handleRaftMessage(from int, envelope *replicationpb.Envelope) {
	message := new(raftpb.Message)
	if proto.Unmarshal(envelope.Raft, message) != nil || message.GetFrom() != toRaftID(from) || message.GetTerm() == 0 {
		n.counters["malformed_message"]++
		return
	}
	if n.hasOtherBoot {
		n.skipPastOtherBoot(message.GetTerm())
		return
	}
	sender := &n.peers[from]
	switch kind := message.GetType(); kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= n.log.term {
			if !n.checkLeaderHistory(from, message, envelope) ||
				kind != raftpb.MsgHeartbeat && !n.source.switchSource(decodeSkips(envelope.Skips)) {
				return
			}
			n.observeLeaderMessage(from)
			n.offerProof(envelope.Proof)
			if kind == raftpb.MsgHeartbeat {
				n.securing.heardTerm, n.securing.heardRound = message.GetTerm(), envelope.SecuringRound
			}
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		sender.follower.missedHeartbeats, sender.follower.isReset = 0, false
		sender.follower.stamp = max(sender.follower.stamp, time.Duration(envelope.Stamp))
		if envelope.Receiving {
			sender.follower.stallTime = 0
		}
		if message.GetTerm() == n.log.term {
			sender.follower.round = max(sender.follower.round, envelope.SecuringRound)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if kind == raftpb.MsgVote && message.GetTerm() < n.log.term {
			// Raft ignores this request, so its sender would finish an election that this replica's term then voids. It rejects a pre-vote.
			message.Type = raftpb.MsgPreVote.Enum()
			break
		}
		if kind == raftpb.MsgPreVote && message.GetTerm() <= n.log.term {
			sender.missedTerm = n.log.term
		}
		if kind == raftpb.MsgPreVote && (n.hasLiveLeader() || n.now < n.getVotesDeadline()) {
			return
		}
		if kind == raftpb.MsgVote {
			n.observeCandidate(from, message.GetTerm())
		}
		if !n.mayVoteFor(candidate{position{message.GetLogTerm(), message.GetIndex()}, decodeSkips(envelope.Skips), envelope.Witnesses}) {
			n.counters["vote_withheld"]++
			return
		}
	case raftpb.MsgVoteResp:
		if n.raft.BasicStatus().RaftState == raft.StateCandidate { // This vote may add the first entry of its term.
			n.source = entrySource{isPending: true}
		}
		if !message.GetReject() && message.GetTerm() >= sender.vote.term {
			sender.vote = grantedVote{term: message.GetTerm(), isProved: !envelope.Unproved}
		}
	case raftpb.MsgTimeoutNow:
		if message.GetTo() != toRaftID(n.config.Index) {
			n.awaitSuccessor()
			return
		}
		if !n.mayCampaign() {
			return
		}
		n.prepareCampaign()
	case raftpb.MsgPreVoteResp:
		if n.election.hasYielded && !message.GetReject() {
			return
		}
	default:
		n.counters["malformed_message"]++
		return
	}
	if err := n.raft.Step(message); err != nil && !errors.Is(err, raft.ErrStepPeerNotFound) {
		n.counters["malformed_message"]++
	}
	if snapshot := message.GetSnapshot(); snapshot != nil && snapshot.GetMetadata().GetIndex() == n.raft.BasicStatus().GetCommit() {
		n.snapshotSkips = decodeSkips(envelope.Skips)
	}
}

// deliverRaftMessage sends message, or steps it if it is for this replica. It drops one for a removed replica.
func (n *Node) deliverRaftMessage(message *raftpb.Message) {
	if to := toReplica(message.GetTo()); to == n.config.Index {
		_ = n.raft.Step(message) // Raft accepts its own messages.
	} else if n.isAdmitted(to) && !n.isUnreadableBy(to, message) {
		remainder := n.splitRepeatedProbe(message)
		n.outbox = append(n.outbox, n.encodeRaftMessage(message, &replicationpb.Envelope{}))
		if remainder != nil {
			n.outbox = append(n.outbox, n.encodeRaftMessage(remainder, &replicationpb.Envelope{}))
		}
	}
}

// encodeRaftMessage adds message, and the fields that accompany its type, to envelope.
func (n *Node) encodeRaftMessage(message *raftpb.Message, envelope *replicationpb.Envelope) Message {
	to := toReplica(message.GetTo())
	follower := &n.peers[to].follower
	channel := ChannelControl
	switch message.GetType() {
	case raftpb.MsgApp:
		envelope.Skips = n.log.skips.encodeSkips()
		channel = ChannelLog
	case raftpb.MsgHeartbeat:
		envelope.Proof, envelope.SecuringRound = follower.proof, n.securing.round
		if follower.isReset {
			message.Commit = nil
		}
		if message.GetCommit() == 0 { // The follower has acknowledged nothing, so it may have another history.
			envelope.Skips, envelope.Witnesses = n.log.skips.encodeSkips(), n.listWitnesses()
		}
	case raftpb.MsgHeartbeatResp:
		envelope.Receiving, n.peers[to].isSending = n.peers[to].isSending, false
		if envelope.Stamp = int64(n.takeStamp()); message.GetTerm() == n.securing.heardTerm {
			envelope.SecuringRound = n.securing.heardRound
		}
	case raftpb.MsgPreVoteResp:
		if !message.GetReject() {
			n.observePreVoteGrant(to, message.GetTerm())
		}
	case raftpb.MsgVoteResp:
		envelope.Unproved = !n.isProved()
	case raftpb.MsgPreVote, raftpb.MsgVote:
		envelope.Skips, envelope.Witnesses = n.log.skips.encodeSkips(), n.listWitnesses()
	case raftpb.MsgSnap:
		envelope.Skips = n.log.skips.encodeSkips()
		n.counters["snapshot_sent"]++
		channel, follower.snapshotDeadline = ChannelLog, n.now+snapshotTimeout
	}
	envelope.Raft = marshalRaftMessage(message)
	encoded := n.encodeEnvelope(to, envelope)
	encoded.Channel = channel
	return encoded
}

func marshalRaftMessage(message *raftpb.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %v: %v", message.GetType(), err))
	}
	return data
}

func (n *Node) broadcastEnvelope(envelope *replicationpb.Envelope) {
	for replica := range n.peers {
		if replica != n.config.Index && n.isAdmitted(replica) {
			n.sendEnvelope(replica, envelope)
		}
	}
}

func (n *Node) sendEnvelope(to int, envelope *replicationpb.Envelope) {
	n.outbox = append(n.outbox, n.encodeEnvelope(to, envelope))
}

func (n *Node) encodeEnvelope(to int, envelope *replicationpb.Envelope) Message {
	n.peers[n.config.Index].clock = clockBound{n.now, n.now, n.now}
	s := &n.sent
	*s = reuseVectors(s)
	for replica := range n.config.Count {
		p := &n.peers[replica]
		s.Incarnations, s.WriteCounts = append(s.Incarnations, p.incarnation), append(s.WriteCounts, p.writeCount)
		s.Clocks, s.ClocksSince = append(s.Clocks, int64(p.clock.getReading(n.now))), append(s.ClocksSince, int64(p.clock.since))
	}
	envelope.Incarnations, envelope.WriteCounts, envelope.Clocks, envelope.ClocksSince = s.Incarnations, s.WriteCounts, s.Clocks, s.ClocksSince
	envelope.DiscardedIndex, envelope.SyncTime, envelope.ClockGap = n.status.DiscardedIndex, int64(n.disk.getSyncTime(n.now)), n.clockGap.number
	envelope.Voting = n.recovery.hasJoined && !n.status.DiskFull && (!n.recovery.isLost || n.recovery.isVoteNeeded)
	envelope.ReplacedBy = n.encodeReplacement()
	envelope.Format, envelope.WrittenFormat = n.config.Format, n.upgrade.writtenFormat
	envelope.LostEntries = nil // A broadcast reuses its envelope.
	for _, lost := range n.divergence.lostEntries {
		envelope.LostEntries = append(envelope.LostEntries,
			&replicationpb.Position{Term: lost.Term, Index: lost.Index, History: lost.History})
	}
	size := 1 + envelope.SizeVT()
	data := make([]byte, size, size+1) // The caller appends a byte.
	data[0] = WireVersion
	if _, err := envelope.MarshalToSizedBufferVT(data[1:]); err != nil {
		panic(fmt.Sprintf("marshal envelope: %v", err))
	}
	return Message{To: to, Data: data}
}

// reuseVectors returns an empty envelope with the capacity of old's vectors.
func reuseVectors(old *replicationpb.Envelope) replicationpb.Envelope {
	return replicationpb.Envelope{Incarnations: old.Incarnations[:0], WriteCounts: old.WriteCounts[:0], Clocks: old.Clocks[:0], ClocksSince: old.ClocksSince[:0]}
}
