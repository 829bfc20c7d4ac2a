// Package execute is the supervisor's leader. A status passes once through its stages: radio contact
// (package contact), observation (observe), planning (restore, feeders) and command release (release).
// Operators' requests (request) enter between the first two and planning.
//
// The stages are level-triggered. An event only marks a switch, a dead area or a plan as due, and
// its stage derives what to do from the draft of the log. A new leader therefore needs no hand-over.
package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/blocking"
	"fenmark.example/fenmark/internal/supervisor/execute/feeders"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/request"
	"fenmark.example/fenmark/internal/supervisor/execute/restore"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// The types through which a replica drives its leader.
type (
	Config       = term.Config
	Settings     = term.Settings
	ColdLoad     = term.ColdLoad
	Progress     = term.Progress
	Thresholds   = term.Thresholds
	ForecastStep = request.ForecastStep
	RepairReport = request.RepairReport
)

// logTimeInterval bounds the log time that a restart of all replicas loses.
const logTimeInterval = 5 * time.Second

// From minSortedUpdateCount statuses on, a step takes them in the order of the model, in which those of a feeder are
// adjacent and find its records in the cache. The order of their arrival proves nothing.
const minSortedUpdateCount = 128

// sharedTerm names the embedded field, since Leader.Term is the Raft term.
type sharedTerm = term.Term

// Leader makes every decision of one term.
type Leader struct {
	*request.Handler
	*sharedTerm
	// Term is the Raft term.
	Term uint64

	observer *observe.Observer
	restorer *restore.Restorer
	reviewer *feeders.Reviewer
	releaser *release.Releaser
	blocker  *blocking.Blocker
	securer  *securer
	breakers breakerQueue

	// isFirstAfterRestore means that the term began on the state of a restore or a takeover.
	isFirstAfterRestore bool

	hasResumed bool
	proposedAt time.Duration
	// reissuedThrough is the last lost index for which reissueReusedGrants has run.
	reissuedThrough uint64
}

// NewLeader starts a term. config.Committed must include an entry of that term.
func NewLeader(config Config, now time.Duration) *Leader {
	t := term.New(config, now)
	observer, releaser := observe.New(t), release.New(t)
	return &Leader{
		Handler: request.New(t, observer, releaser), Term: config.Number, sharedTerm: t, proposedAt: now,
		observer: observer, restorer: restore.New(t, observer, releaser), reviewer: feeders.New(t, releaser), releaser: releaser,
		blocker: releaser.Blocker, securer: newSecurer(t, now), isFirstAfterRestore: t.Committed.Policy().Restored,
		breakers: breakerQueue{feeders: make([]breakerState, len(t.Model.Feeders))},
	}
}

// Draft returns the state with the leader's uncommitted changes.
func (l *Leader) Draft() *state.State { return l.sharedTerm.Draft.State }

// GetTerm returns what the stages share, for the checks that compare it with the plant.
func (l *Leader) GetTerm() *term.Term { return l.sharedTerm }

// HandleStatus notes that the telemetry table has a newer status for sw.
func (l *Leader) HandleStatus(sw grid.SwitchIndex) { l.Contacts.HandleStatus(sw) }

// HandleCommit has the commands that entry releases sent, and its events acknowledged.
func (l *Leader) HandleCommit(entry *statepb.Entry) {
	l.Contacts.HandleCommit(entry)
	l.releaser.HandleCommit(entry)
	l.restorer.HandleCommit(entry)
}

// SendCommitted sends, between two steps, what the commits since the last one have made due.
func (l *Leader) SendCommitted(now time.Duration) {
	if l.hasResumed {
		l.Contacts.SetTime(now)
		l.Contacts.Flush()
	}
}

// Begin sets the clocks for the requests and the Step that follow, and logs what the statuses since the last call show.
func (l *Leader) Begin(now time.Duration, wall time.Time, progress Progress) {
	l.SetClocks(now, wall, progress)
	l.Contacts.SetDelays(progress.CommitLatency, progress.InputDelay)
	l.Contacts.SetBreakersPrompt(progress.IsDeferred != nil)
	updates := l.Contacts.Begin(now, progress.MinMatch)
	l.recordReplicaSettings(progress.ReplicaSettings)
	l.recordSlowestController(updates)
	if !l.hasResumed {
		l.hasResumed = true
		l.observer.Resume()
		l.releaser.Resume()
		l.blocker.Resume()
		l.reviewer.Resume()
		for _, sw := range workers.SelectIndexes(l.Workers, len(l.Model.Switches), func(sw grid.SwitchIndex) bool {
			return l.Links.GetUndeclaredLimitations(sw) != 0
		}) {
			l.DisableFeedersOfUndeclaredDevice(sw)
		}
		l.ResumeAreas()
		for _, active := range l.Draft().ActivePlans() {
			l.DuePlans.Schedule(active.Id, now)
		}
	}
	if !progress.LacksManifest {
		l.recordKeyring()
	}
	if progress.IsManifestOnMajority {
		l.recordManifest(progress.ManifestDigests)
	}
	for _, conflict := range progress.Conflicts {
		l.recordConflict(conflict)
	}
	l.recordDiscardedEntries(&progress)
	if len(updates) >= minSortedUpdateCount {
		slices.Sort(updates)
	}
	for _, sw := range updates {
		if !l.postponeStatus(sw) {
			l.recordUpdate(sw)
		}
	}
	for _, sw := range l.takePostponedStatuses() {
		l.recordUpdate(sw)
		l.WakeSwitch(sw) // Contacts describes only its last update.
		l.restorer.NoteSwitch(sw)
	}
	for _, sw := range l.Contacts.ListChangedCurrents() {
		l.reviewer.NoteCurrent(sw)
	}
	for _, sw := range l.Contacts.ListDeadSided() {
		l.observer.Judge.NoteHeartbeat(sw)
	}
	l.finishCommands()
}

// recordUpdate passes the newest status of sw, or its silence, to each stage.
func (l *Leader) recordUpdate(sw grid.SwitchIndex) {
	l.DisableFeedersOfUndeclaredDevice(sw)
	l.releaser.RetainReplacedRecord(sw)
	l.observer.RecordStatus(sw)
	l.blocker.RecordStatus(sw)
	l.CheckAttestations(sw)
	l.releaser.CompleteFailedPlan(sw)
	l.reviewer.NoteCurrent(sw)
	// A command's acceptance and its repeats change no plan. The observer wakes what its events and its result do.
	switch {
	case l.IsUnderWay(sw) && !l.Contacts.IsUpdateAwaited(sw):
	case l.Contacts.IsUpdateChanged(sw):
		l.WakeSwitch(sw)
	case l.Contacts.IsUpdateAwaited(sw):
		l.RecheckSwitch(sw)
	default:
		l.WakePlanOfSwitch(sw)
	}
	if l.Contacts.GetSilentSince(sw) == l.Now {
		l.restorer.NoteSwitch(sw)
		l.reviewer.NoteSilence(sw)
	}
}

func (l *Leader) finishCommands() {
	for _, outcome := range l.observer.Step() {
		l.releaser.HandleOutcome(outcome)
	}
}

// Step does the work that is due, and passes any resulting log entry to propose.
// With force it proposes an entry even if nothing changed.
func (l *Leader) Step(force bool, propose func(data []byte) error) error {
	l.finishOpensEarly()
	l.openBreakersEarly()
	l.reviewer.MeasureBackups()
	l.restorer.Step()
	l.finishCommands()
	l.reviewer.Step()
	l.releaser.Step()
	l.securer.secureEntries()
	l.reissueReusedGrants()
	l.ConfirmTags()
	l.blocker.Step()
	l.Contacts.Flush()
	if !force && !l.securer.needsEntry() && !l.sharedTerm.Draft.HasChanges() && l.Now < l.getProposalDeadline() {
		return nil
	}
	l.proposedAt = l.Now
	if err := l.sharedTerm.Draft.Propose(propose); err != nil {
		return err
	}
	return l.padLog(propose)
}

// NextDeadline returns when Step is next due.
func (l *Leader) NextDeadline() time.Duration {
	return min(l.Contacts.NextDeadline(), l.observer.NextDeadline(), l.restorer.NextDeadline(), l.reviewer.NextDeadline(),
		l.releaser.NextDeadline(), l.GetTagDeadline(), l.securer.getDeadline(), l.getProposalDeadline(),
		l.blocker.NextDeadline())
}

// Explain returns why a dead segment is dead.
func (l *Leader) Explain(segment grid.SegmentIndex) plan.Reason { return l.restorer.Explain(segment) }

// ExplainAreas is restore.Restorer.ExplainAreas.
func (l *Leader) ExplainAreas(segments []grid.SegmentIndex) int {
	return l.restorer.ExplainAreas(segments)
}

// FindExplanation is restore.Restorer.FindExplanation.
func (l *Leader) FindExplanation(segment grid.SegmentIndex, validAt time.Duration) (plan.Reason, bool) {
	return l.restorer.FindExplanation(segment, validAt)
}

// GetClearTime implements modelchange.EventReader.
func (l *Leader) GetClearTime(segment grid.SegmentIndex) uint64 {
	return l.observer.Judge.GetClearTime(segment)
}

// GetLogTimeMS implements modelchange.EventReader.
func (l *Leader) GetLogTimeMS() uint64 { return term.RoundUpMS(l.Draft().LogTime(l.Now)) }

// ListPendingPassages returns the switches whose events may yet show a lateral incident.
func (l *Leader) ListPendingPassages() []grid.SwitchIndex { return l.observer.ListPendingPassages() }
