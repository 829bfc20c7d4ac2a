// Package execute is the supervisor leader's logic: it turns statuses into log
// records, isolates faults, keeps a plan for every outage, and releases each
// command when it is safe.
//
// The logic is level-triggered. An event only marks a switch, a dead area or a
// plan as due, and the handler derives what to do from the logged state and the
// newest statuses. A new leader therefore needs no hand-over: it marks
// everything unfinished as due.
package execute

import (
	"log/slog"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/locate"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// maxWorkPerStep bounds the planning in one Step to a few milliseconds, in the planner's
// unit of work, so that Raft's heartbeats go out between Steps under any backlog.
// Each area or feeder counts as at least minWorkPerReview.
const (
	maxWorkPerStep   = plan.DefaultWorkLimit / 2
	minWorkPerReview = maxWorkPerStep / 16
)

// Field is the radio link to the controllers.
type Field interface {
	// Send transmits message, after adding the replica's clock. It does not retain it.
	Send(grid.SwitchIndex, *fieldpb.Downlink)
	// GetPeer returns how holder addresses and authenticates peer.
	GetPeer(holder, peer grid.SwitchIndex) *fieldpb.Peer
}

// Tools holds the model-sized work areas, which outlive a term so that a failover allocates little.
type Tools struct {
	walker    *topology.Walker
	locator   *locate.Locator
	limits    *limits.Checker
	admission *admit.Checker
	planner   *plan.Planner
	solver    *powerflow.Solver
	// isCutPoint marks the switches that sectionalize in a storm.
	isCutPoint []bool
	// maxCloseTime is the travel time of the slowest switch that has a controller.
	maxCloseTime time.Duration
}

// NewTools returns the work areas for model.
func NewTools(model *grid.Model, settings Settings) *Tools {
	checker := limits.NewChecker(model)
	maxCloseTime := settings.CloseTime
	for i := range model.Switches {
		if device := &model.Switches[i]; device.Remote {
			maxCloseTime = max(maxCloseTime, device.GetCloseTime(settings.CloseTime))
		}
	}
	return &Tools{
		topology.NewWalker(model), locate.NewLocator(model), checker, admit.NewChecker(model, checker),
		plan.NewPlanner(model), powerflow.NewSolver(model), chooseCutPoints(model, settings.SectionSize), maxCloseTime,
	}
}

// Config connects a Leader to its replica.
type Config struct {
	Settings  Settings
	Committed *state.State
	Links     *telemetry.Table
	Tools     *Tools
	Field     Field
	// Counters counts rare events by name.
	Counters map[string]uint64
	Logger   *slog.Logger
	Term     uint64
	// UnprovedElection means that committed entries may be missing from the log.
	UnprovedElection bool
	// MinRecoveryTime is the least time from a replica's restart to an unproved vote of it.
	MinRecoveryTime time.Duration
	// LastChangeIndex is a lower bound on the index of the last inherited entry that holds records.
	LastChangeIndex uint64
}

// Progress is the replication layer's view at the start of a Step.
type Progress struct {
	// NextIndex is the log index of the next entry, and so the epoch of its commands.
	NextIndex uint64
	// MinMatch is the highest index that every replica holds.
	MinMatch uint64
	// DiscardedIndex is the highest index at which a replica discarded an entry that may have been committed.
	DiscardedIndex uint64
	// HistoryConflict reports proof that committed entries were lost.
	HistoryConflict bool
	// CommitLatency is the longest recent time from a proposal to its commit.
	CommitLatency time.Duration
	// InputDelay is how long urgent statuses may have waited in this replica's own queues.
	InputDelay time.Duration
}

// Leader makes every decision of one term.
type Leader struct {
	Config
	*Tools
	model    *grid.Model
	draft    *state.Draft
	progress Progress
	now      time.Duration
	wall     time.Time     // the wall time at now
	since    time.Duration // the start of this leadership
	started  bool
	// inheritedVersion is the end of the log at the start of the term.
	inheritedVersion uint64

	received          []grid.SwitchIndex
	acknowledgement   fieldpb.Downlink // reused, so that answerStatus does not allocate
	heldAnswers       []heldAnswer
	contacts          []contact
	budgets           []pollBudget // by substation
	silentPolls       pollBudget
	verdicts          []locate.Verdict
	reviews           []areaReview    // by segment
	collectorContacts []time.Duration // by substation: the newest downlink that any of its controllers has confirmed

	switchTimers  timers[grid.SwitchIndex]
	segmentTimers timers[grid.SegmentIndex]
	// reviewTimers plan areas again in which nothing has happened. Under a backlog, segmentTimers come first.
	reviewTimers timers[grid.SegmentIndex]
	planTimers   timers[uint64]
	feederTimers timers[grid.FeederIndex]
	tagTimers    timers[uint64]
	proposedAt   time.Duration
	workInStep   int

	// competitors lists, for each source, dead areas that have a use for its capacity.
	competitors      map[grid.SourceIndex][]grid.SegmentIndex
	blockedSince     map[uint64]time.Duration // by plan
	transfers        map[grid.SegmentIndex]transferPace
	faultTimes       []time.Duration // the onsets of the latest located faults
	reviewedAmps     []uint32        // by feeder
	explanations     map[grid.SegmentIndex]explanation
	conflictReported bool
	witnessRounds    witnessRounds
}

// NewLeader starts a term. config.Committed must include an entry of that term.
func NewLeader(config Config, now time.Duration) *Leader {
	model := config.Committed.Model
	l := &Leader{
		Config: config, Tools: config.Tools, model: model, draft: state.NewDraft(config.Committed),
		now: now, since: now, proposedAt: now, inheritedVersion: config.Committed.Version,
		contacts:          make([]contact, len(model.Switches)),
		budgets:           make([]pollBudget, len(model.Substations)),
		reviews:           make([]areaReview, len(model.Segments)),
		collectorContacts: slices.Repeat([]time.Duration{now}, len(model.Substations)),
		verdicts:          make([]locate.Verdict, len(model.Segments)),
		reviewedAmps:      make([]uint32, len(model.Feeders)),
		competitors:       map[grid.SourceIndex][]grid.SegmentIndex{},
		blockedSince:      map[uint64]time.Duration{},
		transfers:         map[grid.SegmentIndex]transferPace{},
		explanations:      map[grid.SegmentIndex]explanation{},
	}
	leasedAt := min(now, l.getStormEnd())
	for i := range l.contacts {
		l.contacts[i] = contact{askedAt: state.Never, heardAt: now, leasedAt: leasedAt}
	}
	return l
}

// Draft returns the state with the leader's uncommitted changes.
func (l *Leader) Draft() *state.State { return l.draft.State }

// HandleStatus notes that the telemetry table has a newer status for sw.
func (l *Leader) HandleStatus(sw grid.SwitchIndex) {
	l.received = append(l.received, sw)
	l.prefetchSwitch(sw)
}

// HandleCommit sends the commands that entry releases.
func (l *Leader) HandleCommit(entry *statepb.Entry) {
	if len(l.heldAnswers) > 0 {
		l.switchTimers.schedule(l.heldAnswers[0].sw, l.now) // Begin sends them.
	}
	for _, record := range entry.Switches {
		if record.Pending != nil {
			l.switchTimers.schedule(grid.SwitchIndex(record.Index), l.now)
		}
	}
}

// Begin sets the clocks for the operator actions and the Step that follow, and
// takes in the statuses received since the last call.
func (l *Leader) Begin(now time.Duration, wall time.Time, progress Progress) {
	if now-l.now > stallTime {
		l.restartTimeouts(now)
	}
	l.now, l.wall, l.progress = now, wall, progress
	l.draft.Begin(now, wall, progress.NextIndex)
	l.catchUpLogTime()
	if !l.started {
		l.started = true
		l.resumeWork()
	}
	if progress.HistoryConflict && !l.conflictReported {
		l.conflictReported = true
		l.SetClosingStopped(true, "committed log entries were lost; check the tags before resuming")
		l.draft.UpdatePolicy(func(policy *statepb.Policy) { policy.EntriesLost = true })
		l.Logger.Error("committed log entries were lost; all closing is stopped")
	}
	l.sendHeldAnswers()
	for _, sw := range l.received {
		l.ingestStatus(sw)
		l.answerStatus(sw)
	}
	l.received = l.received[:0]
}

// Step does the work that is due, and passes any resulting log entry to propose.
// With force it proposes an entry even if nothing changed.
func (l *Leader) Step(force bool, propose func(data []byte) error) error {
	l.workInStep = 0
	hasBudget := func() bool {
		l.workInStep += minWorkPerReview
		return l.workInStep <= maxWorkPerStep
	}
	l.switchTimers.runDue(l.now, nil, l.serviceSwitch)
	l.segmentTimers.runDue(l.now, hasBudget, l.reconcileArea)
	reviewCount := 0
	l.reviewTimers.runDue(l.now, func() bool { reviewCount++; return reviewCount == 1 || hasBudget() }, l.reconcileArea)
	l.planTimers.runDue(l.now, nil, l.advancePlan)
	l.feederTimers.runDue(l.now, hasBudget, l.reviewFeeder)
	l.tagTimers.runDue(l.now, nil, l.confirmTag)
	l.spreadWitness()
	if !force && !l.draft.HasChanges() && l.now < l.proposedAt+logTimeInterval {
		return nil
	}
	l.proposedAt = l.now
	return l.draft.Propose(propose)
}

// NextDeadline returns when Step is next due.
func (l *Leader) NextDeadline() time.Duration {
	return min(l.switchTimers.getDeadline(), l.segmentTimers.getDeadline(), l.reviewTimers.getDeadline(), l.feederTimers.getDeadline(),
		l.planTimers.getDeadline(), l.tagTimers.getDeadline(), l.witnessRounds.getDeadline(), l.proposedAt+logTimeInterval)
}

// resumeWork marks everything that the previous leader may have left unfinished.
func (l *Leader) resumeWork() {
	if l.UnprovedElection {
		l.recordUnprovedElection()
	}
	if l.draft.HasUnknownGap() {
		l.discardRepairEventTimes()
	}
	for i := range l.model.Switches {
		sw := grid.SwitchIndex(i)
		if link := l.Links.Link(sw); link.IsHeard() {
			l.recordStatus(sw, link)
		}
		if record := l.draft.Switch(sw); record.Pending != nil || record.Unverified {
			l.switchTimers.schedule(sw, l.now)
		}
	}
	l.loadFaultTimes()
	l.wakeAllAreas()
	for _, active := range l.draft.ActivePlans() {
		l.planTimers.schedule(active.Id, l.now)
	}
	for _, tag := range l.draft.Tags() {
		l.tagTimers.schedule(tag.Id, l.now)
	}
	for i := range l.model.Feeders {
		if l.draft.Feeder(grid.FeederIndex(i)).ReturnRequested {
			l.feederTimers.schedule(grid.FeederIndex(i), l.now)
		}
	}
}

func (l *Leader) wakeAllAreas() {
	for _, segment := range l.draft.DeadSegments() {
		l.wakeSegment(segment)
	}
}

// wakeSegment has the dead area of segment, if it is dead, planned again.
func (l *Leader) wakeSegment(segment grid.SegmentIndex) {
	if l.draft.IsDead(segment) {
		l.reviews[segment].isDue = true
		l.segmentTimers.schedule(segment, max(l.now, l.reviews[segment].notBefore))
	}
}

// wakeSwitch wakes whatever depends on sw: the dead areas beside it and the plan that moves it.
func (l *Leader) wakeSwitch(sw grid.SwitchIndex) {
	for _, segment := range l.model.Switches[sw].Segments {
		l.wakeSegment(segment)
	}
	if active, _ := l.draft.FindStep(sw); active != nil {
		l.planTimers.schedule(active.Id, l.now)
	}
}
