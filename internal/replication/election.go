package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// Election timing. Safety depends on none of these values.
const (
	heartbeatInterval = 50 * time.Millisecond
	// electionTimeout is the silence after which the leader's successor, in index
	// order, campaigns. Each further replica waits one more electionStagger.
	electionTimeout = 200 * time.Millisecond
	electionStagger = 40 * time.Millisecond
	// leaderLease is how long after a leader's message a follower ignores pre-votes.
	leaderLease = 130 * time.Millisecond
	// maxRoundTrip is the longest round trip between replicas that an election allows for with no backoff.
	maxRoundTrip = 250 * time.Millisecond
	// voteSyncCount covers the running write, the vote's own, and a margin.
	voteSyncCount = 3
	// maxVoteDelay bounds the time for which slow disks postpone the next campaign.
	maxVoteDelay = 10 * time.Second
	// saveNoticeTimeout is how long a campaign waits after the last sign of a voter's write. It covers a round trip and a heartbeatInterval.
	saveNoticeTimeout = 300 * time.Millisecond
	// stepDownHeartbeats is how many unanswered heartbeats make a follower unreachable.
	// Counting heartbeats rather than time excludes the leader's own stalls.
	stepDownHeartbeats = 7
	// A campaign timer that fires more than timerTolerance late is extended once,
	// by stallFactor times its lateness.
	timerTolerance = 2 * time.Millisecond
	stallFactor    = 5

	// After repeated terms shorter than shortTerm plus the election timeout, all
	// timeouts double, up to maxBackoff times. One doubling expires every backoffDecay.
	shortTerm    = 1500 * time.Millisecond
	maxBackoff   = 3
	backoffDecay = 10 * time.Second

	never   = time.Duration(math.MaxInt64)
	longAgo = -time.Hour
)

// election holds the timers that replace Raft's tick-based ones.
type election struct {
	role raft.StateType
	// deadline is a leader's next heartbeat, or another replica's next campaign.
	deadline time.Duration
	// isExtended means that deadline was already extended for a local stall.
	isExtended bool
	// hasYielded means that this replica has granted a pre-vote to one with precedence, since its own last campaign began.
	hasYielded bool
	lastLeader int
	// successor is the Raft ID to which a transfer of the leadership is due.
	successor uint64
	// decidedTerm is the last term in which a leader was known.
	decidedTerm uint64
	// campaignTerm is the last term in which this replica sent or received a request for a vote.
	campaignTerm uint64
	// rivalTerm is the last term with a candidate, rival, that has precedence over this replica.
	rivalTerm uint64
	rival     int
	// ledTerm is the last term in which this boot was leader.
	ledTerm       uint64
	leaderHeardAt time.Duration
	termStartedAt time.Duration
	// saveSeenAt is when a voter last announced a write, or this replica finished one. noticeAt is when this replica last sent a notice.
	saveSeenAt, noticeAt time.Duration
	// shortTermCount counts recent short terms, as of shortTermAt.
	shortTermCount int
	shortTermAt    time.Duration
}

// getTimeoutScale returns the factor on all timeouts. It exceeds 1 only when
// elections keep failing to give a stable leader, as on a very slow network.
func (n *Node) getTimeoutScale() time.Duration {
	return 1 << max(n.getShortTermCount()-1, 0)
}

func (n *Node) getShortTermCount() int {
	return max(n.election.shortTermCount-int((n.now-n.election.shortTermAt)/backoffDecay), 0)
}

func (n *Node) observeNewTerm() {
	e := &n.election
	// A term that a recovery skipped to has had no election, so it says nothing about the timeouts.
	if max(e.campaignTerm, e.decidedTerm) >= n.log.term && n.now-e.termStartedAt < shortTerm+electionTimeout*n.getTimeoutScale() {
		e.shortTermCount, e.shortTermAt = min(n.getShortTermCount()+1, maxBackoff+1), n.now
		n.counters["short_term"]++
	}
	e.termStartedAt = n.now
	if e.role != raft.StateLeader {
		n.resetElectionTimer()
	}
}

func (n *Node) resetElectionTimer() {
	e := &n.election
	timeout := electionTimeout + time.Duration(n.getCampaignRank())*electionStagger
	if n.status.Leader < 0 {
		// Without a common starting time, only randomness separates the candidates.
		timeout = electionTimeout/2 + time.Duration(n.random.Int64N(int64(electionTimeout)))
		if n.isVoteOnly(n.config.Index) {
			timeout += electionTimeout
		}
	}
	e.deadline, e.isExtended = n.now+timeout*n.getTimeoutScale(), false
}

func (n *Node) observeRole(role raft.StateType, leader int) {
	e := &n.election
	if leader >= 0 && leader != n.status.Leader {
		n.logger.Info("leader changed", "leader", leader)
	}
	if leader >= 0 {
		e.decidedTerm = n.log.term
	}
	if role == raft.StateCandidate {
		e.campaignTerm = n.log.term
	}
	e.role, n.status.Leader = role, leader
	if role != raft.StateLeader {
		n.status.Leading = false
		n.resetElectionTimer()
		return
	}
	e.lastLeader, e.ledTerm, e.deadline = leader, n.log.term, n.now+heartbeatInterval
	n.observeOwnElection()
	n.latency = latencyTracker{pending: []proposal{{n.log.getLast().index, n.now}}}
	n.peers[leader].vote = grantedVote{term: n.log.term, isProved: n.isProved()}
	for replica := range n.peers {
		n.peers[replica].follower = followerState{snapshotDeadline: never}
	}
}

func (n *Node) observeLeaderMessage(from int) {
	n.election.lastLeader, n.election.leaderHeardAt = from, n.now
	if !n.isKeepingLog() { // It then holds no entry that this leader could secure.
		n.divergence.observeParticipation(n.now)
	}
	n.resetElectionTimer()
}

// ObserveBusy notes that the replica with index from is alive, but too busy to send
// Raft's messages. It postpones a campaign against that replica, or a step-down for
// want of its answers. The sender must bound the time for which it reports so.
func (n *Node) ObserveBusy(now time.Duration, from int) {
	n.now = now
	if n.election.role == raft.StateLeader {
		n.peers[from].follower.missedHeartbeats, n.peers[from].follower.stallTime = 0, 0
	} else if from == n.status.Leader {
		n.observeLeaderMessage(from)
	}
}

// GetHeartbeatDeadline returns when the leader's next heartbeats are due, or 0 on another replica.
func (n *Node) GetHeartbeatDeadline() time.Duration {
	if n.election.role != raft.StateLeader {
		return 0
	}
	return n.election.deadline
}

// hasLiveLeader reports whether this replica leads, or has just heard from a leader.
func (n *Node) hasLiveLeader() bool {
	return n.election.role == raft.StateLeader || n.now-n.election.leaderHeardAt < leaderLease*n.getTimeoutScale()
}

func (n *Node) runElectionTimer() {
	e := &n.election
	switch lateness := n.now - e.deadline; {
	case lateness < 0 || !n.recovery.hasJoined:
	case e.role == raft.StateLeader:
		n.sendHeartbeats()
	case lateness > timerTolerance && !e.isExtended:
		// This process stalled. The leader's messages may still be queued, or the
		// leader may have stalled with it.
		e.deadline, e.isExtended = n.now+min(stallFactor*lateness, 2*heartbeatInterval), true
	case n.now < n.getRetryTime():
		if n.resetElectionTimer(); e.rivalTerm != n.log.term {
			e.deadline = min(e.deadline, n.getRetryTime())
		}
	default:
		if n.status.Leader >= 0 {
			n.logger.Warn("the leader is silent", "leader", n.status.Leader,
				"silence_ms", (n.now - e.leaderHeardAt).Milliseconds())
		}
		n.status.Leader = -1
		n.resetElectionTimer()
		if n.mayCampaign() {
			n.prepareCampaign()
			n.counters["campaign"]++
			e.hasYielded = false
			_ = n.raft.Campaign() // MsgHup never returns an error.
		} else {
			_ = n.raft.ForgetLeader() // Nor does MsgForgetLeader.
		}
	}
}

// isElectionOpen reports that the term has a candidate and no known leader. A term that a recovery skipped to has neither.
func (n *Node) isElectionOpen() bool {
	return n.election.campaignTerm == n.log.term && n.election.decidedTerm != n.log.term
}

// observeCandidate takes a request for a vote in term. Of the candidates of one term, the lowest index has precedence.
func (n *Node) observeCandidate(from int, term uint64) {
	e := &n.election
	if term > n.log.term || term == n.log.term && (e.role != raft.StateCandidate || from < n.config.Index) {
		e.rivalTerm, e.rival = term, from
	}
	e.campaignTerm = max(e.campaignTerm, term)
}

// observePreVoteGrant ends this replica's own pre-vote in favour of a lower index. Two that cross on a slow link would both succeed, and split the vote.
// A peer has that precedence once for each term, since one that receives no grants repeats its pre-vote without end.
func (n *Node) observePreVoteGrant(to int, term uint64) {
	if e, p := &n.election, &n.peers[to]; to < n.config.Index && !e.hasYielded && p.yieldedTerm != term {
		p.yieldedTerm = term
		if e.hasYielded = true; e.role == raft.StatePreCandidate {
			e.deadline = max(e.deadline, n.now+maxRoundTrip) // An earlier campaign would count the late grants of this one.
		}
	}
}

// observeNewVoter ends the backoff of a group with no leader, since that measured a majority without the new voter.
func (n *Node) observeNewVoter() {
	if e := &n.election; n.status.Leader < 0 && n.getTimeoutScale() > 1 {
		deadline := e.deadline
		e.shortTermCount = 0
		n.resetElectionTimer()
		e.deadline = min(e.deadline, deadline)
	}
}

// getRetryTime returns the earliest time for a campaign that replaces an open election. The candidate with precedence
// waits for its votes. Every other replica also waits for that candidate's next pre-vote and vote, so a split vote does not repeat.
// That wait ends if the candidate's notices do.
func (n *Node) getRetryTime() time.Duration {
	if !n.isElectionOpen() {
		return longAgo
	}
	// A voter's notices show a disk that has just become slow, but they begin a heartbeatInterval into its write, and lag by the round trip.
	startedAt, votesDeadline := n.election.termStartedAt, n.getVotesDeadline()
	retryAt := max(votesDeadline, min(votesDeadline, startedAt+maxRoundTrip)+maxRoundTrip+heartbeatInterval)
	if e := &n.election; e.rivalTerm == n.log.term && n.now-n.peers[e.rival].heardAt < saveNoticeTimeout {
		retryAt += 2 * maxRoundTrip
	}
	return retryAt
}

// getVotesDeadline returns until when the votes of a term with no leader yet may still be waiting
// for this replica's disk, or for the fastest majority of the voters heard. A sync time may date
// from a pause or from a disk that has recovered, so the wait also ends once no voter is writing.
func (n *Node) getVotesDeadline() time.Duration {
	e := &n.election
	if !n.isElectionOpen() {
		return longAgo
	}
	own := n.disk.getSyncTime(n.now)
	syncTimes, group := []time.Duration{own}, n.getGroup()
	for replica := range n.peers {
		// A replica that receives nothing casts no vote, however fast its disk is.
		if p := &n.peers[replica]; p.isVoting && group.HasMember(replica) && p.missedTerm != n.log.term &&
			e.termStartedAt-p.heardAt < electionTimeout {
			syncTimes = append(syncTimes, p.syncTime)
		}
	}
	slices.Sort(syncTimes)
	syncTime := max(own, syncTimes[min(group.CountMembers()/2+1, len(syncTimes))-1])
	deadline := e.termStartedAt + min(voteSyncCount*syncTime, maxVoteDelay)
	if n.disk.running != nil {
		return deadline
	}
	return min(deadline, max(e.termStartedAt, e.saveSeenAt)+saveNoticeTimeout*n.getTimeoutScale())
}

// getNoticeDeadline returns when to tell the peers about this replica's disk, in a term with no leader yet.
// Fast disks are announced too, or a voter that hears only a slow one would wait for it needlessly.
func (n *Node) getNoticeDeadline() time.Duration {
	if !n.recovery.hasJoined || !n.isElectionOpen() {
		return never
	}
	return max(n.election.termStartedAt, n.election.noticeAt) + heartbeatInterval
}

func (n *Node) sendNotices() {
	if n.now < n.getNoticeDeadline() {
		return
	}
	n.election.noticeAt = n.now
	n.broadcastEnvelope(&replicationpb.Envelope{Saving: n.disk.running != nil})
}

// sendHeartbeats is the leader's timer. It steps down when a majority is silent.
func (n *Node) sendHeartbeats() {
	n.election.deadline = n.now + heartbeatInterval
	limit := stepDownHeartbeats * int(n.getTimeoutScale())
	reachable := n.getOwnMask()
	for _, replica := range ListIndexes(n.getAdmittedMask() &^ n.getOwnMask()) {
		follower := &n.peers[replica].follower
		if follower.missedHeartbeats < limit {
			reachable |= 1 << replica
		} else {
			follower.stallTime = 0 // It gets the whole timeout once it answers again.
			n.raft.ReportUnreachable(toRaftID(replica))
		}
		follower.missedHeartbeats++
		if n.now >= follower.snapshotDeadline {
			follower.snapshotDeadline = never
			// The probes follow the snapshot on its channel, so one is rejected only if the snapshot was lost.
			n.raft.ReportSnapshot(toRaftID(replica), raft.SnapshotFinish)
		}
	}
	switch {
	case !n.getGroup().HasQuorum(reachable):
		n.counters["step_down"]++
		n.logger.Warn("leader lost its majority", "term", n.log.term, "reachable", ListIndexes(reachable))
		n.restartRaft()
	case n.isMajorityStalled(reachable):
		n.stepDownAsStalled()
	case n.status.Leading:
		if n.startProofRound(); n.getGroup().CountMembers() == 1 {
			n.raft.Tick() // Raft proves the view of a single voter with no heartbeat, but learners need one.
		}
	default:
		n.raft.Tick()
	}
}

// StepDown ends this replica's leadership, if it leads.
func (n *Node) StepDown() {
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		n.restartRaft()
	}
}

// beginLeading runs when a leader has applied the first entry of its term.
func (n *Node) beginLeading() {
	n.observeWrittenFormat(n.config.Format)
	proved := n.selectPeers(func(p *peer) bool { return p.vote.term == n.log.term && p.vote.isProved })
	n.status.UnprovedElection = !n.getGroup().HasQuorum(proved)
	n.counters["election_won"]++
	if n.status.UnprovedElection {
		n.counters["unproved_election"]++
	}
	n.logger.Info("leading", "term", n.log.term, "unproved_election", n.status.UnprovedElection)
	n.election.deadline = n.now // Prove the view at once.
}

func (n *Node) getMinMatch() uint64 {
	minMatch := uint64(math.MaxUint64)
	if w := n.disk.running; w != nil && len(w.update.Entries) > 0 {
		minMatch = w.update.Entries[0].Index - 1 // Raft takes the log that a leader inherits as durable.
	}
	minMatch = min(minMatch, n.disk.firstUnsaved-1)
	n.raft.WithProgress(func(_ uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind != raft.ProgressTypeLearner {
			minMatch = min(minMatch, progress.Match)
		}
	})
	return minMatch
}
