// Package replica is a whole supervisor replica as one pure state machine: Raft,
// the supervisor and the field gateway. The server gives it real sockets and a
// disk; the simulator gives it virtual ones.
//
// Feed it inputs, then call Flush and deliver the Output. Call Flush again at NextDeadline.
package replica

import (
	"cmp"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/util/workers"
)

// never is the deadline of a timer that is not set.
const never = time.Duration(math.MaxInt64)

// Config configures a Replica.
type Config struct {
	Index, Count int
	// The masks are as in replication.Config.
	RemovedMask, FounderMask, VoteOnlyMask uint32
	// ResumedIndex and ResumedSkips are as in replication.Config.
	ResumedIndex uint64
	ResumedSkips []replication.Skip
	Model        *grid.Model
	Keys         *fieldlink.Keyring
	Store        replication.Store
	// StartSave is replication.Config.StartSave. Pass the result of each write to FinishSave.
	StartSave func(replication.Update)
	// AdvanceClock is replication.Config.AdvanceClock.
	AdvanceClock func(lag time.Duration)
	// Seed must differ on every boot.
	Seed     uint64
	Settings supervisor.Settings
	// Logger may be nil.
	Logger *slog.Logger
	// SnapshotEntries overrides replication.DefaultSnapshotEntries.
	SnapshotEntries int
	// Workers runs the parts of a call that are independent. Its size changes no result.
	Workers workers.Pool
	// Thresholds is zero, except in tests.
	Thresholds execute.Thresholds
	// Observer may be nil.
	Observer Observer
}

// Output is what a Flush asks the runtime to send. It and its slices are valid until
// the next call on the Replica; their elements may be retained.
type Output struct {
	Datagrams []fieldlink.Datagram
	Messages  []replication.Message
	Responses []Response
}

// Replica is one member of the supervisor group. It is not safe for concurrent use.
type Replica struct {
	formats      formatChange
	config       Config
	now          time.Duration
	random       *rand.Rand
	bootedAt     time.Duration
	node         *replication.Node
	status       replication.Status
	supervisor   *supervisor.Supervisor
	gateway      *gateway
	relay        *relay
	fieldCheck   *fieldCheck
	routes       *routeTable
	health       *healthExchange
	intake       intake
	requests     requests
	reads        reads
	queries      *QueryServer
	shared       sharedView
	witnessPolls witnessPolls
	revocations  grantRevocations
	fenceReview  fenceReview
	// clockLag sums the corrections of the clock since the stored statuses were last discarded.
	clockLag time.Duration
	// output collects what the next Flush returns, as released.
	output, released Output
	// failure is the first error of the replicated state machine, which is fatal.
	failure       error
	inputsPending bool
	inputDelay    time.Duration
	// suspendedLeader has proposed a change of the model.
	suspendedLeader *execute.Leader
	// reportedIndexes are the applied and the publishable index at the last call of Observer.ObserveProgress.
	reportedIndexes [2]uint64
	manifest        InstalledManifest
	// lacksManifest means that the installed manifest does not include the one in force, so any of its field keys may be revoked.
	lacksManifest bool
	// isSuperseded is the result of hasLostWitnesses in the last Flush.
	isSuperseded bool
}

// New loads the store and starts the replica.
func New(config Config, now time.Duration) (*Replica, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	random := rand.New(rand.NewPCG(config.Seed, uint64(config.Index)))
	r := &Replica{config: config, now: now, bootedAt: now, random: random}
	r.gateway = &gateway{Replica: r, endpoint: fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(config.Index), config.Keys), keyringDigest: config.Keys.ComputeDigest()}
	r.supervisor = supervisor.New(supervisor.Config{
		Model: config.Model, Settings: config.Settings, Clock: max(1, random.Uint32()), Field: r.gateway, Logger: config.Logger,
		MinRecoveryTime: replication.WitnessWindow, Workers: config.Workers, IsRevoked: r.isRevoked,
		Thresholds:  config.Thresholds,
		IsEntryLost: func(term, index, history uint64) bool { return r.node.IsEntryLost(term, index, history) },
	}, now)
	r.relay, r.fieldCheck = newRelay(r), &fieldCheck{prober: prober{Replica: r}}
	r.routes = &routeTable{Replica: r}
	r.health = newHealthExchange(r)
	nodeConfig := replication.Config{
		Index: config.Index, Count: config.Count, Store: config.Store, StartSave: config.StartSave, Machine: machine{r},
		NeedsSnapshot: machine{r}.needsSnapshot,
		Seed:          random.Uint64(), Logger: config.Logger, SnapshotEntries: config.SnapshotEntries,
		IsReplaceable:   r.supervisor.IsReplaceable,
		PrepareSnapshot: machine{r}.prepareSnapshot, ListWitnesses: r.supervisor.ListWitnesses,
		IsLossSecured: r.isLossSecured, IsWitnessRevoked: r.isWitnessRevoked,
		RemovedMask: config.RemovedMask, VoteOnlyMask: config.VoteOnlyMask, Format: state.Format,
		FounderMask: config.FounderMask, ResumedIndex: config.ResumedIndex, ResumedSkips: config.ResumedSkips,
	}
	if config.AdvanceClock != nil {
		nodeConfig.AdvanceClock = r.advanceClock
	}
	node, err := replication.NewNode(nodeConfig, now)
	if err != nil {
		return nil, err
	}
	r.node, r.status = node, node.Status()
	r.gateway.reserveShards()
	r.queries = &QueryServer{replica: r}
	r.publishView(r.failure)
	return r, r.failure
}

// FinishSave takes the result of the write that Config.StartSave began.
func (r *Replica) FinishSave(now time.Duration, err error) {
	r.now = now
	r.node.FinishSave(now, err)
}

// SetInputDelay states for how long the oldest urgent status has waited in the runtime's queues.
func (r *Replica) SetInputDelay(delay time.Duration) { r.inputDelay = delay }

// getInputDelay adds the wait of the deferred reports.
func (r *Replica) getInputDelay() time.Duration { return r.inputDelay + r.intake.deferral.delay }

// Flush makes the decisions that are due, starts any write, and returns what to send.
// After an error the replica must restart.
func (r *Replica) Flush(now time.Duration, wall time.Time) (*Output, error) {
	if err := r.flushInputs(now, wall, r.getMaxUrgentCount()); err != nil {
		return nil, err
	}
	return r.FlushStep(now, wall), nil
}

// FlushInputs is the first half of Flush, for a runtime that sends its Output before it calls FlushStep.
// The peers then do not wait for a long step to learn of a commit.
func (r *Replica) FlushInputs(now time.Duration, wall time.Time) (*Output, error) {
	if err := r.flushInputs(now, wall, r.getMaxUrgentCount()); err != nil {
		return nil, err
	}
	return r.releaseOutput(), nil
}

// FlushStep is the second half of Flush. It must follow FlushInputs, with the same times and no input between them.
func (r *Replica) FlushStep(now time.Duration, wall time.Time) *Output {
	r.now = now
	if leader := r.GetActiveLeader(); leader != nil {
		leader.Begin(now, wall, execute.Progress{
			NextIndex: r.node.NextIndex(), MinMatch: r.status.MinMatch, DiscardedIndex: r.status.DiscardedIndex,
			SecuredIndex: r.status.SecuredIndex, SkipIndex: r.status.SkipIndex, DivergedIndex: r.status.DivergedIndex,
			Conflicts: r.node.ListConflicts(), CommitLatency: r.status.CommitLatency, InputDelay: r.getInputDelay(),
			ReplicaSettings: r.health.listSettings(), IsDeferred: r.intake.deferral.getDeferralTest(),
			ManifestDigests: r.manifest.Digests, IsManifestOnMajority: r.manifest.IsOnMajority, LacksManifest: r.lacksManifest,
		})
		leader.RequireWitnesses(r.status.IndexToWitness)
		r.advanceRevocations(leader)
		r.reviewFence(leader)
	}
	r.inputsPending = false
	r.serveRequests()
	r.serveReads()
	var stepErr error
	if leader := r.GetActiveLeader(); leader != nil {
		if stepErr = leader.Step(r.requests.needsEntry(r.node.NextIndex()), r.propose); stepErr != nil {
			r.supervisor.Counters["proposal_refused"]++
		}
		r.node.ObserveWitnessedIndex(leader.GetWitnessedVersion())
	}
	r.serveModelRequests()
	if stepErr == nil && r.GetActiveLeader() != nil {
		r.advanceGroupChange()
	}
	r.pollWitnesses()
	r.fieldCheck.runChecks()
	r.gateway.collectDatagrams()
	r.health.sendHealth()
	r.relay.flush()
	return r.releaseOutput()
}

// FlushCommits is the part of Flush that replicates the log, and sends the commands that have committed.
// It makes no decision, so it is brief. A commit takes two flushes after its proposal,
// and under load this keeps both from being long ones.
func (r *Replica) FlushCommits(now time.Duration) (*Output, error) {
	if err := r.flushInputs(now, time.Time{}, 0); err != nil {
		return nil, err
	}
	if leader := r.GetActiveLeader(); leader != nil && !r.hasUnloggedConflict() { // Only a step logs its stop.
		leader.SendCommitted(now)
	}
	r.gateway.collectDatagrams()
	return r.releaseOutput(), nil
}

// IsAwaitingCommit reports that this replica leads, and has a proposal that has not committed or a proof round
// that has not ended.
func (r *Replica) IsAwaitingCommit() bool {
	return r.status.Leading && (r.status.Applied+1 < r.node.NextIndex() || r.status.ProvedAt < r.reads.roundStamp)
}

// flushInputs makes every change of the committed state and of the statuses. wall is zero for FlushCommits.
func (r *Replica) flushInputs(now time.Duration, wall time.Time, maxUrgentCount int) error {
	r.shared.stateMutex.Lock()
	defer r.shared.stateMutex.Unlock()
	if r.now = now; !wall.IsZero() {
		r.requests.stalls.noteFlush(now, wall)
	}
	if r.supervisor.Leader == nil {
		maxUrgentCount = math.MaxInt
	}
	if maxUrgentCount > 0 {
		r.takeReports(maxUrgentCount)
	}
	r.discardMisdatedState()
	earlier := r.Model()
	err := r.flushNode()
	r.isSuperseded = r.hasLostWitnesses()
	r.checkManifest()
	r.gateway.reserveShards()
	if r.Model() != earlier {
		r.revokeRemovedGrants(earlier)
	}
	r.routes.resetIfOutdated()
	r.publishView(err)
	return err
}

func (r *Replica) releaseOutput() *Output {
	if r.released = r.output; r.lacksManifest {
		r.released.Datagrams = nil
	}
	r.output = Output{r.output.Datagrams[:0], r.output.Messages[:0], r.output.Responses[:0]}
	return &r.released
}

func (r *Replica) propose(data []byte) error {
	_, err := r.node.Propose(data)
	if err == nil {
		r.supervisor.PrepareEntry(data)
	}
	return err
}

// flushNode runs Raft, and starts or ends this replica's leadership to match it.
func (r *Replica) flushNode() error {
	messages, err := r.node.Flush(r.now)
	if err = cmp.Or(err, r.failure); err != nil {
		return err
	}
	for _, message := range messages {
		message.Data = append(message.Data, kindRaft)
		r.output.Messages = append(r.output.Messages, message)
	}
	r.status = r.node.Status()
	r.supervisor.SecuredVersion, r.supervisor.History = r.status.SecuredIndex, r.status.History
	r.supervisor.ObserveLeader(r.now, r.status.Leader >= 0)
	r.checkClock()
	if leader := r.supervisor.Leader; leader != nil && (!r.status.Leading || leader.Term != r.status.Term) {
		r.stepDown()
	}
	r.reportProgress()
	r.answerSecured()
	if r.status.Leading && r.supervisor.Leader == nil {
		r.checkStoredWitnesses() // It can end the term.
	}
	if r.status.Leading && r.supervisor.Leader == nil {
		r.suspendedLeader = nil
		r.deferUnloggedStatuses()
		r.supervisor.Lead(r.now, r.status.Term, r.isElectionUnproved())
	}
	return nil
}

func (r *Replica) stepDown() {
	r.supervisor.Leader, r.revocations.leader = nil, nil
	r.abandonRequests()
}

// NextDeadline returns when Flush is next due. It may be now.
func (r *Replica) NextDeadline() time.Duration {
	if r.inputsPending || r.intake.deferral.isPartial() || len(r.reads.long) > 0 {
		return r.now
	}
	deadline := min(r.node.NextDeadline(), r.relay.getDeadline(), r.getReadDeadline(), r.fieldCheck.getDeadline(),
		r.health.sendAt, r.requests.getDeadline())
	if r.needsWitnesses() {
		deadline = min(deadline, r.witnessPolls.dueAt)
	}
	if leader := r.GetActiveLeader(); leader != nil {
		deadline = min(deadline, leader.NextDeadline())
	}
	return deadline
}

func (r *Replica) needsWitnesses() bool {
	return !r.isVoteOnly(r.config.Index) && (r.status.NeedsWitnesses || r.health.isPeerAwaitingWitnesses())
}

// Status returns the replication status as of the last Flush.
func (r *Replica) Status() replication.Status { return r.status }

// Model returns the network model.
func (r *Replica) Model() *grid.Model { return r.supervisor.Committed.Model }

// Counters returns the counts of rare events since boot, by name.
func (r *Replica) Counters() map[string]uint64 {
	counters := r.node.Counters()
	maps.Copy(counters, r.supervisor.Counters)
	if count := r.shared.timeoutCount.Load(); count > 0 {
		counters["view_proof_timeout"] = count
	}
	return counters
}

// Backup returns a snapshot of the committed state, or false if this replica cannot prove it fresh.
func (r *Replica) Backup(now time.Duration) (replication.Snapshot, bool) {
	if r.now = now; !r.isServing() {
		return replication.Snapshot{}, false
	}
	return r.node.TakeSnapshot(), true
}
