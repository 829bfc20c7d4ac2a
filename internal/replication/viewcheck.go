package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// A view check is Raft's ReadIndex with no call on any Node, so a long Flush does not delay it. After a read has
// arrived, its replica asks the members whether they are still in its term. If a majority and the leader are, no later
// leader had been elected by then, so the leader's commit index covers every entry that any replica had applied.
// The replies also check the reader's clock, as every message between Nodes does.

// olderPeerTimeout outlasts an election, in which the followers hear no leader.
const olderPeerTimeout = 5 * time.Second

// PublishedState is what a view check reads of a Node. It holds until the messages of the next Flush are sent, so the
// caller must replace it before that.
type PublishedState struct {
	index  int
	term   uint64
	leader int
	// mayConfirm means that the replica leads, or would answer a heartbeat of the leader.
	mayConfirm bool
	// HasOlderPeer means that a replica of an earlier format, which may know no view checks, has just been heard.
	HasOlderPeer bool
	// commit is 0 unless the replica leads, and has applied an entry of its term.
	commit       uint64
	applied      position
	group        Membership
	admittedMask uint32
	incarnations [MaxReplicas]uint64
	clocks       [MaxReplicas]clockBound
	// clockCheckedSince is that of Status, which allows for the clockGap with that number if isGapInStatus.
	clockCheckedSince             time.Duration
	clockGap                      uint64
	isGapInStatus, isClockTrusted bool
}

// PublishState overwrites state. Call it after a Flush.
func (n *Node) PublishState(state *PublishedState) {
	state.index, state.term, state.leader = n.config.Index, n.log.term, n.status.Leader
	state.mayConfirm = n.status.Leader >= 0 && n.recovery.hasJoined && !n.status.DiskFull && !n.isDiverged()
	if state.commit = 0; n.election.role == raft.StateLeader && n.log.applied.term == n.log.term {
		state.commit = n.log.commit
	}
	state.applied, state.group, state.admittedMask = n.log.applied, n.status.Group, n.getAdmittedMask()
	state.HasOlderPeer = false
	for replica := range n.config.Count {
		if p := &n.peers[replica]; p.heardAt != 0 && p.format < n.config.Format && n.now-p.heardAt < olderPeerTimeout {
			state.HasOlderPeer = true
		}
		state.incarnations[replica], state.clocks[replica] = n.peers[replica].incarnation, n.peers[replica].clock
	}
	state.clockCheckedSince, state.clockGap = n.status.ClockCheckedSince, n.clockGap.number
	state.isGapInStatus, state.isClockTrusted = n.status.ClockGapAt == n.clockGap.heardAt, n.config.AdvanceClock == nil
}

// ConfirmView returns the reply to a request of the ViewChecker of replica from, or nil if it cannot confirm that.
func (s *PublishedState) ConfirmView(now time.Duration, from int, data []byte) []byte {
	var request replicationpb.ViewRequest
	if !s.isPeer(from) || request.UnmarshalVT(data) != nil || !s.mayConfirm || request.Term != s.term ||
		int(request.Leader) != s.leader || request.Incarnation != s.incarnations[from] {
		return nil
	}
	reply := replicationpb.ViewReply{
		Round: request.Round, Incarnation: request.Incarnation,
		Clock: int64(s.clocks[from].getReading(now)), ClockSince: int64(s.clocks[from].since), ClockGap: s.clockGap,
	}
	if s.commit != 0 {
		reply.Commit, reply.Voters, reply.OutgoingVoters = s.commit, s.group.Voters, s.group.Outgoing
	}
	encoded, _ := reply.MarshalVT() // It cannot fail.
	return encoded
}

func (s *PublishedState) isPeer(replica int) bool {
	return replica >= 0 && replica != s.index && hasReplica(s.admittedMask, replica)
}

// viewRound collects the replies to one request.
type viewRound struct {
	number, term uint64
	confirmers   uint32
	// commit is 0 until the leader has confirmed. group is the leader's.
	commit uint64
	group  Membership
	// clockCheckedSince is the earliest time from which a confirmer has watched the local clock.
	clockCheckedSince time.Duration
	clockGap          uint64
}

// isProvedFor also requires that the Status of state claims no more of the clock than the confirmers do.
func (r *viewRound) isProvedFor(state *PublishedState) bool {
	return r.commit != 0 && r.group.HasQuorum(r.confirmers) &&
		state.applied.index >= r.commit && state.applied.term >= r.term &&
		state.isGapInStatus && r.clockGap <= state.clockGap &&
		(r.clockCheckedSince <= state.clockCheckedSince || r.group.CountMembers() == 1)
}

// ViewChecker runs the view checks of one replica. It is a pure state machine, apart from the Node.
type ViewChecker struct {
	// rounds holds the consecutive ones that may still prove a read, and ends with lastRound.
	rounds                  []viewRound
	lastRound, awaitedRound uint64
	lastStartedAt           time.Duration
}

// RequestRound returns the number of a round that has not begun.
func (c *ViewChecker) RequestRound() uint64 {
	c.awaitedRound = c.lastRound + 1
	return c.awaitedRound
}

// GetDeadline returns when StartRound is due. While the last request has no proof, rounds repeat.
func (c *ViewChecker) GetDeadline(state *PublishedState) time.Duration {
	switch {
	case c.awaitedRound == 0 || !state.mayConfirm:
		return never
	case c.awaitedRound > c.lastRound:
		return c.lastStartedAt + minProofInterval
	}
	return c.lastStartedAt + heartbeatInterval
}

// StartRound begins a round if one is due, and returns its request and the mask of the replicas that need it.
func (c *ViewChecker) StartRound(now time.Duration, state *PublishedState) (request []byte, mask uint32) {
	if now < c.GetDeadline(state) {
		return nil, 0
	}
	c.lastRound, c.lastStartedAt = c.lastRound+1, now
	c.rounds = append(c.rounds, viewRound{
		number: c.lastRound, term: state.term, confirmers: BuildMask(state.index),
		commit: state.commit, group: state.group, clockCheckedSince: now,
	})
	request, _ = (&replicationpb.ViewRequest{ // It cannot fail.
		Round: c.lastRound, Incarnation: state.incarnations[state.index], Term: state.term, Leader: uint32(state.leader),
	}).MarshalVT()
	return request, (state.group.GetMembers() | BuildMask(state.leader)) & state.admittedMask &^ BuildMask(state.index)
}

// HandleReply takes a result of ConfirmView. One that shows a stop of the local clock does not count: the Node
// corrects the clock at its next message, and a later round then succeeds.
func (c *ViewChecker) HandleReply(now time.Duration, from int, data []byte, state *PublishedState) {
	var reply replicationpb.ViewReply
	if !state.isPeer(from) || reply.UnmarshalVT(data) != nil || reply.Incarnation != state.incarnations[state.index] ||
		c.lastRound-reply.Round >= uint64(len(c.rounds)) ||
		time.Duration(reply.Clock)-now > clockTolerance && !state.isClockTrusted {
		return
	}
	round := &c.rounds[len(c.rounds)-1-int(c.lastRound-reply.Round)]
	round.confirmers, round.clockGap = round.confirmers|BuildMask(from), max(round.clockGap, reply.ClockGap)
	if reply.Clock != 0 {
		round.clockCheckedSince = min(round.clockCheckedSince, time.Duration(reply.ClockSince))
	}
	if reply.Commit != 0 {
		round.commit, round.group = reply.Commit, Membership{Voters: reply.Voters, Outgoing: reply.OutgoingVoters}
	}
}

// FindProvedRound returns the last round that proves state, or 0. The Machine, as of state, then covers every entry
// that was committed before the RequestRound which returned that number or a lower one.
func (c *ViewChecker) FindProvedRound(state *PublishedState) uint64 {
	for index := range slices.Backward(c.rounds) {
		if round := &c.rounds[index]; round.isProvedFor(state) {
			return round.number
		}
	}
	return 0
}

// DiscardRounds forgets those below the number firstNeeded, and begins no further one if that is 0.
func (c *ViewChecker) DiscardRounds(firstNeeded uint64) {
	if firstNeeded == 0 {
		c.rounds, c.awaitedRound = c.rounds[:0], 0
	}
	for len(c.rounds) > 0 && c.rounds[0].number < firstNeeded {
		c.rounds = c.rounds[1:]
	}
}
