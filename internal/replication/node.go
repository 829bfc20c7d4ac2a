// Package replication replicates a Machine over a group of replicas with
// Raft, and recovers replicas whose disks come back empty, old or corrupt.
//
// A Node is a pure state machine. Feed it messages, proposals and witnesses, then
// call Flush and send what it returns; call Flush again at NextDeadline. Equal
// seeds and inputs give equal outputs. The transport may lose, delay, duplicate
// and reorder messages. docs/replication.md describes the protocol.
package replication

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// Defaults of Config.
const (
	DefaultSnapshotEntries = 50_000
	DefaultSnapshotBytes   = 32 << 20
)

// Limits of Raft's flow control.
const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 64 << 20
)

// Errors of Propose. After either, the proposal will never commit.
var (
	ErrNotLeading = errors.New("replica is not leading")
	ErrOverloaded = errors.New("uncommitted entries exceed the size limit")
)

// Machine is the replicated state. Of the Node's methods, its own may call only
// Status.
type Machine interface {
	// Apply records a committed entry. data is empty for a new leader's first
	// entry and for a change of the group, and must not be modified.
	Apply(index, term uint64, data []byte)
	// Snapshot encodes the state after the last applied entry.
	Snapshot() []byte
	// Restore replaces the state. NewNode calls it if the store has a snapshot.
	Restore(index uint64, data []byte) error
}

// Config configures a Node.
type Config struct {
	Index, Count int // this replica, from 0, and the number of indexes
	// RemovedMask has a bit for each index below Count with which no message is exchanged.
	RemovedMask uint32
	// FounderMask has a bit for each replica that voted when the log began. 0 means all but those of RemovedMask.
	FounderMask uint32
	// ResumedIndex is where the log resumed after the latest takeover or restore, or 0. A store below it is an old one.
	ResumedIndex uint64
	// ResumedSkips, from ExtendSkips, tell which entries of the earlier group that log lacks. The store of a restored
	// group does not hold them, since its recovery would take a store from an earlier restore for a fork.
	ResumedSkips []Skip
	// VoteOnlyMask has a bit for each replica that votes and stores the log, but never leads. They are a minority.
	VoteOnlyMask uint32
	// Format is that of the entries which this replica writes as leader. It reads no later one.
	Format  uint32
	Store   Store
	Machine Machine
	Seed    uint64       // must differ on every boot
	Logger  *slog.Logger // nil discards
	// StartSave begins Store.Save in the background. The caller passes its result to FinishSave,
	// and no other write starts before that. If StartSave is nil, Flush calls Store.Save itself.
	StartSave func(Update)
	// AdvanceClock adds lag to every later time that the caller passes. HandleMessage calls it when
	// the peers show that the caller's clock stood still. If it is nil, the clock is trusted.
	AdvanceClock func(lag time.Duration)
	// The log is compacted when the entries applied since the last snapshot reach
	// either threshold. Zero selects the default.
	SnapshotEntries, SnapshotBytes int
	// PrepareSnapshot, if not nil, does a bounded part of the work of the next Machine.Snapshot, and
	// reports whether little is left. Each Flush calls it once while a snapshot is needed.
	PrepareSnapshot func() bool
	// NeedsSnapshot, if not nil, reports that no further replica should apply some entry above snapshotIndex.
	// The log is then compacted whole.
	NeedsSnapshot func(snapshotIndex uint64) bool
	// IsReplaceable reports that the Machine could do without the entry that it has just applied, if the
	// group lost it, because it can derive the content again. nil means that no entry is.
	IsReplaceable func() bool
	// IsLossSecured reports that the Machine has recorded the loss of that entry, in an entry that is secured.
	// nil means never.
	IsLossSecured func(term, index uint64) bool
	// ListWitnesses returns the addresses of the controllers that secure entries, as of the Machine's state. nil means none.
	ListWitnesses func() []uint32
	// IsWitnessRevoked reports that an administrator has revoked the key that sent a witness. nil means never.
	IsWitnessRevoked func(Witness) bool
}

// Message is addressed to the replica with index To. The receiver of a Message owns Data.
type Message struct {
	To      int
	Data    []byte
	Channel Channel
}

// Channel is a stream of messages to one replica. A transport keeps each in order, and lets none wait behind another.
type Channel uint8

const (
	// ChannelControl carries the small messages on which timeouts depend, such as heartbeats and votes.
	ChannelControl Channel = iota
	// ChannelLog carries entries and snapshots.
	ChannelLog
	// ChannelBulk carries the large messages of other layers.
	ChannelBulk
	// ChannelUrgentRelay carries relayed events and replies. A transport may drop those that a narrow link delays.
	ChannelUrgentRelay
	// ChannelRoutineRelay is ChannelUrgentRelay for the other statuses, which the next heartbeat supersedes.
	ChannelRoutineRelay
	// ChannelCount is the number of channels.
	ChannelCount
)

// Status describes a Node as of its last Flush.
type Status struct {
	Term   uint64
	Leader int // -1 if unknown
	// Leading means that this replica is leader and has applied an entry of its own term.
	Leading              bool
	Applied, AppliedTerm uint64
	// Recovering means that the replica has not yet rejoined after a start or a data loss.
	Recovering bool
	// ProvedAt is a local time such that Applied covers every entry committed
	// before it. It is negative until the first proof.
	ProvedAt time.Duration
	// Any stop of the local clock between ClockCheckedSince and ProvedAt has been corrected. Earlier times may be older than they seem.
	ClockCheckedSince time.Duration
	// ClockGapAt is the local time before which the replicas that checked each other's clocks may have been suspended together, or 0.
	ClockGapAt time.Duration
	// UnprovedElection means that this leader's election needed a replica that may
	// have lost data without knowing it. It is valid while Leading.
	UnprovedElection bool
	// MinMatch is, while Leading, the highest index that all members hold durably.
	MinMatch uint64
	// DiscardedIndex is the highest index at which a replica is known to have discarded an
	// entry that may have been committed. It includes what replicas discarded to reach MinMatch.
	DiscardedIndex uint64
	// SecuredIndex is the highest index that no loss of a minority of disks can remove from the log, as far as this boot knows.
	SecuredIndex uint64
	// TermStartIndex is an upper bound on the index of the first applied entry of AppliedTerm.
	TermStartIndex uint64
	// SkipIndex is the index of the first applied entry after the latest skip of terms, or 0.
	// Until that entry is secured, a later recovery may choose a lower term.
	SkipIndex uint64
	// History is Skip.History of that skip, or 0.
	History uint64
	// NeedsWitnesses asks the caller to poll the controllers and call ObserveWitness.
	NeedsWitnesses bool
	// CommitLatency is, while Leading, the longest recent time from a proposal to its commit.
	CommitLatency time.Duration
	// DiskFull means that the replica takes no part until a write succeeds.
	DiskFull bool
	// HistoryConflict means that a witness or another replica showed a committed entry
	// that contradicts this replica's log: committed entries were lost, and may not
	// be replaceable. It stays set until a restart. ListConflicts has the positions.
	HistoryConflict bool
	// Diverged means that a leader contradicted this replica's committed entries,
	// and that its log has yet to replace them.
	Diverged bool
	// DivergedIndex is the highest index that a follower has committed in a lost history.
	DivergedIndex uint64
	// Group is the membership that decides this replica's quorums.
	Group Membership
	// IsGroupSecured means that the log has no unfinished change of the group, and that the last one is secured.
	IsGroupSecured bool
	// IndexToWitness, unless it is 0, is a committed entry that a change of the group needs the witnesses to save.
	IndexToWitness uint64
}

// Node is one replica of the group. It is not safe for concurrent use.
type Node struct {
	config Config
	logger *slog.Logger
	random *rand.Rand
	// termGapRange is the number of gaps from which drawTermAfter chooses. Tests narrow it, to make terms collide.
	termGapRange uint64
	now          time.Duration
	raft         *raft.RawNode
	log          *memoryLog
	peers        []peer // has MaxReplicas elements, and includes this replica
	election     election
	recovery     recovery
	disk         diskState
	latency      latencyTracker
	proofs       proofState
	clockGap     clockGap
	suspend      suspendState
	securing     securingState
	divergence   divergenceState
	upgrade      upgradeState
	restoreSign  *restoreSign
	raftGroup    raftGroup
	change       groupChange
	// proposedGroupIndex is that of the last membership which this RawNode has proposed, or 0.
	proposedGroupIndex uint64
	// conflicts has, for each term, the highest position that contradicted the log.
	conflicts []entryID
	source    entrySource
	// snapshotSkips accompanied the last snapshot that Raft accepted.
	snapshotSkips skipList
	nextIndex     uint64
	hasOtherBoot  bool // skipPastOtherBoot is due
	hasInput      bool // the next Flush has work
	status        Status
	outbox        []Message
	counters      map[string]uint64
	// sent holds the vectors that every outgoing message reuses.
	sent replicationpb.Envelope
}

// NewNode loads the store and starts recovery. now must not be negative.
func NewNode(config Config, now time.Duration) (*Node, error) {
	if config.Index < 0 || config.Index >= config.Count || config.Count > MaxReplicas {
		return nil, fmt.Errorf("replica index %d and count %d must satisfy 0 <= index < count <= %d", config.Index, config.Count, MaxReplicas)
	}
	if config.RemovedMask&(1<<config.Index) != 0 {
		return nil, fmt.Errorf("replica index %d is in the removed mask %b", config.Index, config.RemovedMask)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.SnapshotEntries <= 0 {
		config.SnapshotEntries = DefaultSnapshotEntries
	}
	if config.SnapshotBytes <= 0 {
		config.SnapshotBytes = DefaultSnapshotBytes
	}
	contents, err := config.Store.Load()
	if err != nil {
		return nil, fmt.Errorf("load store: %w", err)
	}
	hasChanged := config.FounderMask != 0 || len(contents.State.Memberships) > 0 ||
		contents.State.Commit < config.ResumedIndex // A restore or a takeover has founded another group.
	if storedCount := len(contents.State.WriteCounts); storedCount != 0 && storedCount != config.Count && !hasChanged {
		return nil, fmt.Errorf("store belongs to a group of %d replicas, but the configured count is %d", storedCount, config.Count)
	}
	n := &Node{
		config:       config,
		logger:       config.Logger,
		random:       rand.New(rand.NewPCG(config.Seed, uint64(config.Index))),
		termGapRange: maxUnprovedTermGap - minUnprovedTermGap,
		now:          now,
		peers:        make([]peer, MaxReplicas),
		disk:         diskState{firstUnsaved: allSaved, commitDueAt: never},
		hasInput:     true,
		status:       Status{Leader: -1, ProvedAt: -1, DiscardedIndex: contents.State.DiscardedIndex},
		counters:     map[string]uint64{},
	}
	if n.log, err = newLog(contents, config.Machine); err != nil {
		return nil, err
	}
	n.log.founders = cmp.Or(config.FounderMask, n.getAdmittedMask())
	n.log.prepareSnapshot = config.PrepareSnapshot
	for replica, writeCount := range contents.State.WriteCounts {
		n.peers[replica].writeCount = writeCount
	}
	n.divergence = divergenceState{contradictedAt: longAgo, followedAt: longAgo,
		lostEntries: contents.State.LostEntries}
	for _, lost := range contents.State.LostEntries {
		n.reportHistoryConflict("store", entryID{position{lost.Term, lost.Index}, lost.History})
	}
	n.upgrade.writtenFormat = contents.State.WrittenFormat
	if contents.State.Commit >= config.ResumedIndex { // Otherwise they are those of an earlier group.
		for replica, incarnation := range contents.State.Incarnations {
			n.peers[replica].incarnation = incarnation
		}
	}
	n.chooseIncarnation(n.peers[config.Index].incarnation)
	n.election = election{lastLeader: config.Count - 1, leaderHeardAt: longAgo, termStartedAt: longAgo}
	n.startRecovery(contents)
	n.restartRaft()
	if witness := contents.State.ReplacedBy; witness != nil {
		n.stopForGood(*witness)
	}
	return n, nil
}

// restartRaft replaces the RawNode with a follower built from the log in memory.
// To Raft this is a crash, so it is safe at any time. It is how a leader steps
// down, an election is abandoned and a replica with a full disk is suspended.
func (n *Node) restartRaft() {
	n.raftGroup, n.proposedGroupIndex = raftGroup{Membership: n.getGroup()}, 0
	n.log.confState = n.raftGroup.encodeConfState(0)
	node, err := raft.NewRawNode(&raft.Config{
		ID:      toRaftID(n.config.Index),
		Storage: n.log,
		Applied: n.log.applied.index,
		// Only a leader is ticked and CheckQuorum is off, so Raft's randomized
		// election timeout is never read. election.go has the timers.
		HeartbeatTick:             1,
		ElectionTick:              2,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    raftLogger{n.logger},
		// AdvanceGroupChange has its own checks.
		DisableConfChangeValidation: true,
	})
	if err != nil {
		panic(fmt.Sprintf("create raft node: %v", err))
	}
	n.raft = node
	n.disk.dropPromises()
	n.nextIndex = n.log.getLast().index + 1
	n.observeRole(raft.StateFollower, -1)
	n.updateStatus()
}

// Propose appends data, which must not be empty, to the log and returns its index.
// The entry is committed if Apply later gets that index with the present term.
func (n *Node) Propose(data []byte) (index uint64, err error) {
	if !n.status.Leading {
		return 0, ErrNotLeading
	}
	if n.raft.Propose(data) != nil {
		if n.raft.BasicStatus().RaftState != raft.StateLeader {
			return 0, ErrNotLeading
		}
		n.counters["proposal_dropped"]++
		return 0, ErrOverloaded
	}
	return n.recordProposal(), nil
}

func (n *Node) recordProposal() (index uint64) {
	n.hasInput = true
	n.latency.pending = append(n.latency.pending, proposal{n.nextIndex, n.now})
	n.nextIndex++
	return n.nextIndex - 1
}

// NextIndex returns the index that the next successful Propose gets.
func (n *Node) NextIndex() uint64 { return n.nextIndex }

// Flush runs the timers, starts any write that is due, applies committed entries and returns
// the messages to send. The slice is valid until the next Flush. After an error the
// Node is unusable, and the replica must restart.
func (n *Node) Flush(now time.Duration) ([]Message, error) {
	n.now = now
	if now < n.NextDeadline() {
		return nil, nil
	}
	n.hasInput = false
	clear(n.outbox)
	n.outbox = n.outbox[:0]
	if err := n.advance(); err != nil {
		return nil, err
	}
	n.startWrite()
	n.sendReports()
	n.sendDivergenceMessages()
	n.updateStatus()
	return n.outbox, nil
}

func (n *Node) advance() error {
	if err := n.finishWrite(); err != nil {
		return err
	}
	n.advanceRecovery()
	if n.status.DiskFull {
		return nil
	}
	// Input goes before the timers, since it may change the role.
	if err := n.drainReady(); err != nil {
		return err
	}
	if err := n.installReplacement(); err != nil {
		return err
	}
	n.forgetLoggedLosses()
	n.chooseSuccessorIfDeferring()
	n.chooseSuccessorIfOutgoing()
	n.finishTransfer()
	n.runElectionTimer()
	n.sendNotices()
	n.sendProofRequest()
	if err := n.drainReady(); err != nil {
		return err
	}
	n.acceptProof()
	n.stopIfReplaced()
	n.checkCaughtUp()
	n.compactIfDue()
	return nil
}

// NextDeadline returns when Flush is next due. It is not in the future while
// input or a write is pending, which is possible right after a Flush.
func (n *Node) NextDeadline() time.Duration {
	deadline := min(n.recovery.deadline, n.disk.getDeadline())
	switch {
	case n.hasInput:
		return n.now
	case n.recovery.hasJoined && !n.status.DiskFull:
		return min(deadline, n.election.deadline, n.proofs.getDeadline(), n.getNoticeDeadline())
	}
	return deadline
}

// GetSyncTime returns the duration of this replica's last write, or the age of the running one if that is greater.
func (n *Node) GetSyncTime(now time.Duration) time.Duration { return n.disk.getSyncTime(now) }

// Status returns the status as of the last Flush.
func (n *Node) Status() Status { return n.status }

// Counters returns a copy of the counts of rare events since boot, by name.
func (n *Node) Counters() map[string]uint64 { return maps.Clone(n.counters) }

func (n *Node) updateStatus() {
	s := &n.status
	wasLeading := s.Leading
	s.Term, s.Applied, s.AppliedTerm = n.log.term, n.log.applied.index, n.log.applied.term
	s.TermStartIndex = n.log.termStartIndex
	s.Leading = n.election.role == raft.StateLeader && s.AppliedTerm == s.Term && !n.isDeferring()
	s.Recovering = !n.recovery.hasJoined || n.recovery.isLost
	s.Diverged = n.isDiverged()
	if n.election.role == raft.StateLeader {
		n.divergence.observeParticipation(n.now)
	}
	s.NeedsWitnesses = n.recovery.witnessPhase == witnessesCollecting || n.now < n.recovery.pollUntil
	if skips := n.log.skips.selectThrough(s.Applied); len(skips) > 0 {
		s.SkipIndex, s.History = skips[len(skips)-1].LastIndex+1, skips[len(skips)-1].History
	} else {
		s.SkipIndex, s.History = 0, 0
	}
	s.Group = n.getGroup()
	s.IsGroupSecured = !s.Group.IsJoint() && n.log.getMembership().Index <= s.SecuredIndex
	if !s.Leading {
		s.UnprovedElection, s.MinMatch, s.CommitLatency, s.IndexToWitness = false, 0, 0, 0
		n.securing.witnessedIndex, n.securing.confirmedIndex, n.change = 0, 0, groupChange{}
		return
	}
	s.MinMatch = n.getMinMatch()
	n.updateSecuredIndex()
	s.IndexToWitness = n.getIndexToWitness()
	if !wasLeading {
		n.beginLeading()
	}
	s.CommitLatency = n.latency.measureLatency(n.now, s.Applied)
}

func toRaftID(replica int) uint64 { return uint64(replica) + 1 }

func toReplica(raftID uint64) int { return int(raftID) - 1 }
