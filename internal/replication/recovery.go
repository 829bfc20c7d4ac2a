package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fenmark.example/fenmark/internal/replication/replicationpb"
	"fenmark.example/fenmark/internal/util/planted"
)

const (
	probeInterval = 50 * time.Millisecond
	// witnessDelay is how long a restart waits for a proof by peers before it
	// also polls the controllers.
	witnessDelay = 100 * time.Millisecond
	// recoveryTimeout is how long a replica behind its floor waits for a leader.
	recoveryTimeout = 500 * time.Millisecond
	// maxProofWait is how long an unproved join waits for a majority that can elect a leader without this replica.
	// It waits up to maxExtendedProofWait while that majority saves its votes or has a leader.
	maxProofWait         = 2 * time.Second
	maxExtendedProofWait = 4 * time.Second
	// unprovedPeriod is how long after catching up an unproved replica's votes stay
	// unproved. It exceeds a command's expiry plus the closing time, so that a quick
	// second election does not cancel the first leader's wait.
	unprovedPeriod = 3 * time.Second
	// writeCountJump moves a rolled-back replica's write count past any value that
	// an unreachable peer may remember.
	writeCountJump = 1 << 16
)

// recovery decides when a started replica may take part, and whom it may vote for.
//
// Any start may follow a loss of data, since an old disk looks like an intact one.
// So a replica ignores Raft messages until it has joined: until reports from peers,
// and if need be witnesses from controllers, bound what it may have promised before.
type recovery struct {
	isFirstStart bool
	isLost       bool // a loss of data is certain
	hasJoined    bool
	// resumedAt is the time of restartRecovery, or 0 after a start.
	resumedAt time.Duration
	// replacedBy is State.ReplacedBy. While it is set, the replica never joins.
	replacedBy *Witness
	// provedFrom is when the replica's votes begin to count as proved.
	provedFrom time.Duration
	// isTrusted means that the log holds everything the replica ever acknowledged.
	isTrusted bool
	// isVoteNeeded lets a lost replica vote, since no majority can form without it.
	isVoteNeeded bool
	// isBoundByPeers means that reportedFloor covers everything that the replica ever acknowledged. Otherwise its vote needs a quorum of witnesses.
	isBoundByPeers bool
	// reportedFloor is the longest log reported by the join, or by bindByLateReports. reportedCommits holds the commit
	// position of each report then.
	reportedFloor   position
	reportedCommits []entryID
	// hasSkippedTerms means that this recovery has skipped terms.
	hasSkippedTerms bool
	// floor is the longest log reported. It may end in uncommitted entries.
	floor position
	// committed is the highest position that a peer or a witness knew as committed.
	committed position
	// phaseStartedAt is the time of the start of probing, or of joining.
	phaseStartedAt time.Duration
	probeAt        time.Duration
	deadline       time.Duration
	// proofWaitStartedAt is 0 before the wait of maxProofWait.
	proofWaitStartedAt time.Duration
	// leaderSeenAt is when a leader's heartbeat last arrived before the join.
	leaderSeenAt time.Duration
	// installedBy is when the latest snapshot should be installed. Until then, the leader's messages may wait unhandled.
	installedBy time.Duration

	witnessPhase    witnessPhase
	witnessDeadline time.Duration
	// witnesses holds, by address, the last position of each controller that has answered since this boot. The first came at firstWitnessAt.
	witnesses      map[uint32]entryID
	firstWitnessAt time.Duration
	highestWitness Witness
	// pollUntil extends the polling, for a candidate whose witnesses are unheard.
	pollUntil time.Duration
}

func (n *Node) startRecovery(contents Contents) {
	isEmpty := len(contents.State.WriteCounts) == 0
	n.recovery = recovery{
		isFirstStart: contents.State.FirstStart, isLost: contents.State.Lost || isEmpty,
		provedFrom: never, phaseStartedAt: n.now,
	}
	if contents.State.Commit < n.config.ResumedIndex {
		n.recovery.isFirstStart, n.recovery.isLost = false, true
	}
	if contents.WasCorrupt {
		n.counters["corrupt_store"]++
	}
	if !isEmpty {
		return
	}
	n.counters["empty_store"]++
	n.logger.Warn("store is empty; replica waits for a majority to supply its data", "was_corrupt", contents.WasCorrupt)
	if planted.IsActive(planted.VoteOnEmptyDisk) {
		n.recovery = recovery{hasJoined: true, isTrusted: true}
	}
}

// restartRecovery makes a resume a new boot. A machine that starts from a snapshot of its memory looks like one that
// was suspended, but it has forgotten the promises that followed the snapshot, and the original may still run.
func (n *Node) restartRecovery() {
	r, own := &n.recovery, &n.peers[n.config.Index]
	if r.replacedBy != nil {
		return
	}
	n.counters["recovery_after_suspend"]++
	// Two clones of one snapshot differ only in their clocks.
	n.random = rand.New(rand.NewPCG(n.random.Uint64(), uint64(n.now)))
	n.config.Seed = n.random.Uint64()
	n.chooseIncarnation(own.incarnation)
	*r = recovery{
		isFirstStart: r.isFirstStart, isLost: r.isLost || n.disk.minWriteCount > own.writeCount, resumedAt: n.now,
	}
	n.leaveGroup()
}

// restartProbing discards the reports of a replica that has not joined.
func (n *Node) restartProbing() {
	for replica := range n.peers {
		n.peers[replica].report = nil
	}
	n.recovery.probeAt, n.recovery.proofWaitStartedAt = n.now, 0
}

// handleRollback runs when a peer remembers more writes of this replica than its disk has.
func (n *Node) handleRollback(writeCount uint64) {
	r := &n.recovery
	n.disk.minWriteCount, n.disk.isDirty = writeCount+writeCountJump, true
	if r.isLost || r.isTrusted {
		return
	}
	n.counters["rollback_detected"]++
	n.logger.Warn("store was rolled back", "write_count", n.peers[n.config.Index].writeCount, "remembered_write_count", writeCount)
	r.isLost, r.isFirstStart = true, false
	n.leaveGroup()
}

func (n *Node) leaveGroup() {
	r := &n.recovery
	r.hasJoined, r.isVoteNeeded, r.provedFrom, r.phaseStartedAt = false, false, never, n.now
	n.restartProbing()
	n.restartRaft()
}

// advanceRecovery joins the group when that is allowed, and runs recovery's timers.
func (n *Node) advanceRecovery() {
	r := &n.recovery
	r.deadline = never
	if r.isTrusted {
		return
	}
	if n.stopIfReportsAreReplaced(); r.replacedBy != nil {
		n.sendProbes() // They carry the witness to the peers.
		r.deadline = r.probeAt
		return
	}
	r.deadline = n.now + probeInterval
	n.closeWitnessWindow()
	if r.hasJoined {
		n.bindByLateReports()
		n.handleUnreachableFloor()
	} else {
		n.expireForkedReports()
		n.evaluateReports()
	}
	if r.hasJoined {
		return
	}
	if n.now-r.phaseStartedAt >= witnessDelay && (!r.isLost || n.hasReportsOf(n.getReportedGroup().GetMembers())) {
		n.openWitnessWindow()
	}
	n.sendProbes()
	r.deadline = r.probeAt
}

func (n *Node) sendProbes() {
	if r := &n.recovery; n.now >= r.probeAt {
		r.probeAt = n.now + probeInterval
		n.broadcastEnvelope(&replicationpb.Envelope{Probe: true})
	}
}

// reporters has the peers that have reported, as masks.
type reporters struct{ all, trusted, intact, newer uint32 }

func (n *Node) selectReporters() reporters {
	return reporters{
		all:     n.selectPeers(func(p *peer) bool { return p.report != nil }),
		trusted: n.selectPeers(func(p *peer) bool { return p.report.GetTrusted() }),
		intact:  n.selectPeers(func(p *peer) bool { return p.report != nil && !p.report.Lost }),
		newer:   n.selectPeers(func(p *peer) bool { return p.report.GetTerm() > n.log.term }),
	}
}

// hasReportsOf reports that each of replicas, other than this one, has reported.
func (n *Node) hasReportsOf(replicas uint32) bool {
	return replicas&^n.getOwnMask()&^n.selectReporters().all == 0
}

// hasForkedReports reports that two of the reported logs, or one of them and a log with ownSkips, each follow a skip
// that the other lacks. The longest log may then lack secured entries, and only the witnesses can tell.
func (n *Node) hasForkedReports(ownSkips skipList) bool {
	logs := []skipList{ownSkips}
	for replica := range n.peers {
		if p := &n.peers[replica]; p.report != nil {
			logs = append(logs, p.reportSkips)
		}
	}
	return slices.ContainsFunc(logs, func(s skipList) bool { return slices.ContainsFunc(logs, s.hasSkipExcludedBy) })
}

// expireForkedReports discards, while the reports are forked, each that is older than recoveryTimeout. A peer that has
// stopped would otherwise rule out a proof for the rest of this boot. Every rule allows for a report that never came.
func (n *Node) expireForkedReports() {
	if !n.hasForkedReports(nil) {
		return
	}
	for replica := range n.peers {
		if p := &n.peers[replica]; n.now-p.reportedAt > recoveryTimeout {
			p.report = nil
		}
	}
	n.discardOutvotedReports()
}

// discardOutvotedReports keeps only the reports of one history, if those are a proof by themselves.
func (n *Node) discardOutvotedReports() {
	reports, group := n.selectReporters(), n.getReportedGroup()
	for _, replica := range ListIndexes(reports.trusted) {
		skips := n.peers[replica].reportSkips
		agreeing := n.selectPeers(func(p *peer) bool { return slices.Equal(p.reportSkips, skips) })
		if group.intersectsEveryMajority(agreeing & reports.trusted) {
			for _, other := range ListIndexes(reports.all &^ agreeing) {
				n.peers[other].report = nil
			}
			return
		}
	}
}

// hasEveryReport reports that every peer has reported, with no fork, and that a majority with this replica knows of no
// loss.
// If at most a minority of disks is lost or old, the longest log then holds every committed entry.
// Learners count as peers, since the old disks of a smaller group would not show that they have become voters.
func (n *Node) hasEveryReport() bool {
	group := n.getReportedGroup()
	return !n.recovery.isLost && n.hasReportsOf(group.GetMembers()|n.getAdmittedMask()) &&
		group.HasQuorum(n.selectReporters().intact|n.getOwnMask()) && !n.hasForkedReports(n.log.skips)
}

func (n *Node) evaluateReports() {
	r, reports, group := &n.recovery, n.selectReporters(), n.getReportedGroup()
	hasWitnesses := r.witnessPhase == witnessesCollected
	if reports.newer != 0 {
		// The group has run before, and this store may be an early copy of one that took part.
		r.isFirstStart = false
	}
	isProved := group.intersectsEveryMajority(reports.trusted) && !n.hasForkedReports(nil)
	isGroupComplete := n.hasEveryReport() && group.HasQuorum(reports.all)
	r.isBoundByPeers = isProved || n.hasEveryReport()
	switch {
	case isProved:
		// Every quorum that included this replica also includes a trusted reporter. So the floor covers all that it
		// has lost, and it may vote before it has caught up. In a group of even size, no leader can be elected
		// otherwise.
		r.isVoteNeeded = r.isLost && !n.isLearner() && !group.HasQuorum(reports.intact)
		n.joinGroup("recovery_proved", n.now)
		return
	case n.isLearner():
		return // No election needs a learner, so it waits for a proof.
	case r.isFirstStart && n.hasEveryReport():
		n.joinGroup("first_start", n.now)
	case isGroupComplete && reports.all&^reports.intact&group.GetMembers() == 0 && n.areWitnessesCovered():
		n.joinGroup("recovery_of_all", n.now)
	case isGroupComplete && r.witnessPhase == witnessesCollecting && n.now >= r.witnessDeadline:
		n.joinGroup("recovery_unwitnessed", never)
	case hasWitnesses && !r.isLost && group.HasQuorum(reports.all|n.getOwnMask()):
		if n.shouldAwaitProof() {
			return
		}
		n.joinGroup("recovery_unproved", never)
	case hasWitnesses && r.isLost && n.hasReportsOf(group.GetMembers()) && reports.intact != 0 &&
		(!group.HasQuorum(reports.intact) || n.arePeersDeadlocked()):
		// Too many disks are lost or diverged for a proof, and every surviving copy is known.
		r.isVoteNeeded = true
		n.joinGroup("recovery_from_minority", never)
		n.status.DiscardedIndex = max(n.status.DiscardedIndex, r.floor.index+1) // The lost disks may have held more.
	default:
		return
	}
	n.reportClockGap()
}

// arePeersDeadlocked reports that the peers elect no leader, and that the longest log follows a skip of terms which another lacks.
// That one may hold committed entries that were lost at the skip, and then neither votes for the other.
func (n *Node) arePeersDeadlocked() bool {
	_, longest, _ := n.summarizeReports()
	return n.now-max(n.recovery.phaseStartedAt, n.recovery.leaderSeenAt) >= maxExtendedProofWait && !n.isElectionRunning() &&
		slices.ContainsFunc(n.peers, func(p peer) bool {
			return p.report != nil && !p.report.Lost && p.report.LastTerm+minSkippedTerms <= longest.term
		})
}

// isElectionRunning reports that a vote may be waiting for a disk.
func (n *Node) isElectionRunning() bool { return n.now-n.election.saveSeenAt < saveNoticeTimeout }

// shouldAwaitProof reports that a majority is about to prove this replica. The terms that an unproved join skips would depose its leader.
func (n *Node) shouldAwaitProof() bool {
	r, e, limit := &n.recovery, &n.election, maxProofWait
	r.proofWaitStartedAt = cmp.Or(r.proofWaitStartedAt, n.now)
	if n.now-max(e.saveSeenAt, r.leaderSeenAt) < saveNoticeTimeout {
		limit = maxExtendedProofWait
	}
	return n.now-r.proofWaitStartedAt < limit && n.getReportedGroup().HasQuorum(n.selectVotingPeers())
}

// selectVotingPeers returns the peers heard within electionTimeout that can vote.
func (n *Node) selectVotingPeers() uint32 {
	return n.selectPeers(func(p *peer) bool { return p.isVoting && n.now-p.heardAt < electionTimeout })
}

// areWitnessesCovered reports that the first witnesses have come, and that the longest log reaches them.
func (n *Node) areWitnessesCovered() bool {
	if r := &n.recovery; r.witnesses == nil || n.now < r.firstWitnessAt+shortWitnessWindow {
		return false
	}
	_, longest, committed := n.summarizeReports()
	longest.advanceTo(n.log.getLast())
	committed.advanceTo(n.log.getPosition(n.log.commit))
	// A leader that is not known to have committed may not have logged that its own election was unproved.
	return committed.term == longest.term && committed.index <= longest.index
}

// summarizeReports returns the highest term, end of a log and committed position of the reports and witnesses.
func (n *Node) summarizeReports() (term uint64, longest, committed position) {
	term, committed = n.recovery.committed.term, n.recovery.committed
	for replica := range n.peers {
		if report := n.peers[replica].report; report != nil {
			term = max(term, report.Term)
			longest.advanceTo(position{report.LastTerm, report.LastIndex})
			committed.advanceTo(position{report.CommitTerm, report.CommitIndex})
		}
	}
	return term, longest, committed
}

// An unproved replica skips a random number of terms, from minUnprovedTermGap up to maxUnprovedTermGap.
const (
	// minUnprovedTermGap exceeds the number of entries that the group may have forgotten, so the sum of term and index still rises.
	minUnprovedTermGap = 1 << 19
	// The randomness makes it rare that the group reuses a forgotten term. The history id then tells the entries apart.
	maxUnprovedTermGap = 1 << 20
)

// drawTermAfter returns the term to which an unproved replica skips, having heard of heardTerm.
func (n *Node) drawTermAfter(heardTerm uint64) uint64 {
	return max(heardTerm, n.log.term) + minUnprovedTermGap + n.random.Uint64N(n.termGapRange)
}

// joinGroup adopts the bounds that the reports and witnesses give.
func (n *Node) joinGroup(outcome string, provedFrom time.Duration) {
	r := &n.recovery
	var term uint64
	term, r.floor, r.committed = n.summarizeReports()
	n.saveReportedBounds()
	if r.hasSkippedTerms = provedFrom == never; r.hasSkippedTerms {
		term, n.disk.skipDueAt = n.drawTermAfter(term), n.now+skipSaveDelay
	}
	// The replica may have voted in any term up to this one. Recording a vote for
	// itself prevents a second vote, and the term fences earlier leaders.
	if term > n.log.term || n.log.vote == 0 {
		n.log.term, n.log.vote = max(term, n.log.term), toRaftID(n.config.Index)
	}
	r.hasJoined, r.isFirstStart, r.provedFrom, r.phaseStartedAt = true, false, provedFrom, n.now
	if r.witnessPhase == witnessesCollecting {
		r.witnessPhase = witnessesNotRequested
	}
	n.disk.isDirty = true
	n.counters[outcome]++
	n.logger.Info("joined the group", "outcome", outcome, "term", n.log.term, "floor_index", r.floor.index, "lost_data", r.isLost)
	if n.restartRaft(); r.hasSkippedTerms {
		n.announceTerm()
	}
}

func (n *Node) saveReportedBounds() {
	r := &n.recovery
	_, r.reportedFloor, _ = n.summarizeReports()
	r.reportedCommits = nil
	for replica := range n.peers {
		if report := n.peers[replica].report; report != nil {
			r.reportedCommits = append(r.reportedCommits,
				n.peers[replica].reportSkips.identify(position{report.CommitTerm, report.CommitIndex}))
		}
	}
}

// bindByLateReports asks for the reports that were missing at the join, while there is no leader. With every report,
// a vote needs no quorum of witnesses, as if they had all come before the join. It still counts as unproved.
// It also renews the reports that bound this replica above its own log, since that end may be lost with a disk.
func (n *Node) bindByLateReports() {
	r := &n.recovery
	if r.isBoundByPeers && !n.log.getLast().isBehind(r.reportedFloor) || r.isLost ||
		n.now-max(r.phaseStartedAt, n.election.leaderHeardAt) < recoveryTimeout || n.hasLiveLeader() {
		return
	}
	if n.sendProbes(); !n.hasEveryReport() {
		return
	}
	if _, longest, _ := n.summarizeReports(); !r.isBoundByPeers || longest.isBehind(r.reportedFloor) {
		n.counters["bound_by_late_reports"]++
		earlierCommits := r.reportedCommits
		if !r.isBoundByPeers {
			earlierCommits = nil
		}
		n.saveReportedBounds()
		r.isBoundByPeers, r.reportedCommits = true, append(r.reportedCommits, earlierCommits...)
	}
}

// announceTerm gives the peers the rejection that their next pre-vote would get, so that none campaigns in vain below the skipped term.
func (n *Node) announceTerm() {
	for replica := range n.peers {
		if report := n.peers[replica].report; report != nil {
			n.deliverRaftMessage(&raftpb.Message{
				Type: raftpb.MsgPreVoteResp.Enum(), From: new(toRaftID(n.config.Index)), To: new(toRaftID(replica)), Term: new(n.log.term), Reject: new(true),
			})
		}
	}
}

// handleUnreachableFloor keeps the floor from blocking every election when the
// only replica that holds its uncommitted end has failed since it reported.
func (n *Node) handleUnreachableFloor() {
	r := &n.recovery
	if n.now-max(r.phaseStartedAt, r.installedBy, n.election.leaderHeardAt) < recoveryTimeout*n.getTimeoutScale() || !n.log.getLast().isBehind(r.floor) {
		return
	}
	if r.isLost || n.isLearner() {
		if !n.isElectionRunning() {
			n.leaveGroup()
		}
		return
	}
	n.openWitnessWindow()
	n.sendProbes() // A replica that is merely cut off must not skip terms, which would depose the leader.
	isUnwitnessed := r.isBoundByPeers && r.reportedFloor.isBehind(r.floor) && n.now >= r.witnessDeadline
	if r.witnessPhase != witnessesCollected && !isUnwitnessed || n.isElectionRunning() ||
		!n.getReportedGroup().HasQuorum(n.selectVotingPeers()|n.getOwnMask()) {
		return
	}
	n.counters["floor_lowered"]++
	r.floor, r.provedFrom = position{}, never
	if !r.hasSkippedTerms {
		r.hasSkippedTerms = true
		n.log.term, n.log.vote, n.disk.isDirty = n.drawTermAfter(r.committed.term), toRaftID(n.config.Index), true
		n.restartRaft()
	}
}

// checkCaughtUp ends recovery once the log has reached the floor and, for an
// unproved replica, a leader has also proved its view.
func (n *Node) checkCaughtUp() {
	r := &n.recovery
	if r.isTrusted || !r.hasJoined || n.log.getLast().isBehind(r.floor) {
		return
	}
	if r.provedFrom == never {
		if n.status.ProvedAt < r.phaseStartedAt {
			return
		}
		r.provedFrom = n.now + unprovedPeriod
	}
	if r.isLost {
		n.counters["data_recovered"]++
		n.logger.Info("lost data is recovered", "last_index", n.log.getLast().index)
		n.disk.isDirty = true
	}
	*r = recovery{hasJoined: true, isTrusted: true, provedFrom: r.provedFrom, deadline: never}
}

func (n *Node) isProved() bool { return n.now >= n.recovery.provedFrom }

// sendReports answers probes. It runs last in a Flush, when everything that this
// replica has acknowledged is in the log. A diverged replica does not report itself as trusted:
// a peer that it proved would wait for an election in which the two histories refuse each other.
func (n *Node) sendReports() {
	for replica := range n.peers {
		if !n.peers[replica].isReportDue {
			continue
		}
		n.peers[replica].isReportDue = false
		last, commit := n.log.getLast(), n.log.getPosition(n.log.commit)
		group := n.log.getMembership()
		n.sendEnvelope(replica, &replicationpb.Envelope{Skips: n.log.skips.encodeSkips(), Report: &replicationpb.Report{
			Term: n.log.term, LastTerm: last.term, LastIndex: last.index, CommitTerm: commit.term, CommitIndex: commit.index,
			Trusted: n.recovery.isTrusted && !n.status.Diverged && !n.isContradicted(), Lost: n.recovery.isLost,
			Voters: group.Voters, OutgoingVoters: group.Outgoing,
		}})
	}
}
