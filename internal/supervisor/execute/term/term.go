// Package term holds what the parts of the leader share during one Raft term: the draft of
// the log, the clocks, the radio contact, and the work that is due. It makes no decision.
package term

import (
	"context"
	"log/slog"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/supervisor/topology"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/util/workers"
)

// Config connects a term to its replica.
type Config struct {
	Settings  Settings
	Committed *state.State
	Links     *telemetry.Table
	Workers   workers.Pool
	// Thresholds is zero, except in tests.
	Thresholds Thresholds
	// Tables supplies the slices that have an element for each switch or segment. The previous term has returned them.
	Tables *memory.Recycler
	// WorkerTools has the Tools of each worker. The first are also those of the leader's own goroutine.
	WorkerTools []*Tools
	Field       contact.Field
	// Counters counts rare events by name.
	Counters map[string]uint64
	Logger   *slog.Logger
	// Number is the Raft term.
	Number uint64
	// UnprovedElection means that committed entries may be missing from the log.
	UnprovedElection bool
	// InitialWitnesses is the set of witnesses of the model with which the log began.
	InitialWitnesses []uint32
	// History is the id of the history to which this term belongs, or 0.
	History uint64
	// MinRecoveryTime is the least time from a replica's restart to an unproved vote of it.
	MinRecoveryTime time.Duration
	// IsEntryLost reports that the log lacks a committed entry. Concurrent calls of it are safe.
	IsEntryLost func(term, index, history uint64) bool
	// LastChangeIndex is a lower bound on the index of the last inherited entry that holds records.
	LastChangeIndex uint64
}

// Progress is the replication layer's view at the start of a step.
type Progress struct {
	// NextIndex is the log index of the next entry, and so the epoch of its commands.
	NextIndex uint64
	// MinMatch is the highest index that every replica holds.
	MinMatch uint64
	// DiscardedIndex is the highest index at which a replica discarded an entry that may have been committed.
	DiscardedIndex uint64
	// SecuredIndex is the highest index that no loss of a minority of the replicas' disks can remove from the log.
	SecuredIndex uint64
	// SkipIndex is the first entry after the latest skip of terms, or 0.
	SkipIndex uint64
	// DivergedIndex is the highest index that a follower has committed in a lost history.
	DivergedIndex uint64
	// Conflicts holds the signs that committed entries were lost.
	Conflicts []replication.Conflict
	// ReplicaSettings holds each replica's configured settings, by index, or nil if it is out of contact.
	ReplicaSettings []*statepb.Settings
	// ManifestDigests identifies this replica's manifest, and then its ancestors. It may be empty.
	ManifestDigests []string
	// LacksManifest means that this manifest does not include the one in force, and IsManifestOnMajority that a majority has stored it.
	LacksManifest, IsManifestOnMajority bool
	// CommitLatency is the longest recent time from a proposal to its commit.
	CommitLatency time.Duration
	// InputDelay is how long urgent statuses have lately waited in the replica's own queues.
	InputDelay time.Duration
	// IsDeferred is nil unless the replica passes on the breakers' statuses before the turn of their region. It reports
	// that the region of such a breaker has yet to have that turn.
	IsDeferred func(grid.SwitchIndex) bool
}

// Tools holds the model-sized work areas of one goroutine. They outlive a term, so that a failover allocates little.
type Tools struct {
	// WorkerIndex is their index in Config.WorkerTools.
	WorkerIndex int
	Walker      *topology.Walker
	Limits      *limits.Checker
	Admission   *admit.Checker
	Planner     *plan.Planner
	Solver      *powerflow.Solver

	readTracker    state.ReadTracker
	timelineWork   int
	convertedTests map[*statepb.FailedTest]estimate.Test
	// areEstimatesVoid means that convertedTests is from an earlier step.
	areEstimatesVoid bool
}

// NewTools returns the work areas of each worker of pool.
func NewTools(model *grid.Model, pool workers.Pool) (tools []*Tools) {
	for index := range max(1, int(pool)) {
		checker := limits.NewChecker(model)
		tools = append(tools, &Tools{
			WorkerIndex: index,
			Walker:      topology.NewWalker(model), Limits: checker, Admission: admit.NewChecker(model, checker),
			Planner: plan.NewPlanner(model),
			Solver:  powerflow.NewSolver(model), convertedTests: map[*statepb.FailedTest]estimate.Test{},
		})
	}
	return tools
}

// Term is the state that the leader's stages share, with the methods that query and change it.
// Each stage holds its Data, and an interface of only the methods that it calls.
type Term Data

// Data has the fields of a Term, and none of its methods.
type Data struct {
	Config
	*Tools
	Agenda
	Model    *grid.Model
	Draft    *state.Draft
	Contacts *contact.Manager
	Progress Progress
	// Now is the local time of the present step, Wall its wall time, and Since the start of the term.
	Now, Since time.Duration
	Wall       time.Time
	// Times holds local time bounds for each segment.
	Times []SegmentTimes
	// Shots holds the last reclose of each switch that recloses.
	Shots map[grid.SwitchIndex]Shot
	// UtilityLoad is as of the last RefreshUtilityLoad.
	UtilityLoad UtilityLoad

	// AwaitedReports holds, for a restricted segment, the switches in contact whose next status may change its verdict.
	AwaitedReports map[grid.SegmentIndex][]grid.SwitchIndex

	forecast forecastCache
	// loadSamples holds the last measurement of each feeder in this term.
	loadSamples []loadSample
	// branchSamples holds that of each segment.
	branchSamples []loadSample
	// configuredSettings are this replica's own. Settings combines them with the logged ones.
	configuredSettings Settings
	// steadySince is the local time from which log time has run without a jump.
	steadySince time.Duration
	// lastLossReadings is the last result of readLossClocks.
	lastLossReadings lossReadings
	forecastLag      forecastLag
	// closeDelay is the result of GetCloseDelay.
	closeDelay time.Duration
}

// SegmentTimes bounds a segment's changes on the local clock.
type SegmentTimes struct {
	// LostAfter precedes the start of the present outage. It is state.Never if nothing bounds that.
	LostAfter time.Duration
	// boundedAt is the time of the last SetLossTime.
	boundedAt time.Duration
	// ChangedBefore follows every change of the segment's voltage and of its switches.
	ChangedBefore time.Duration
	// AssignedAt is when the present outage got its incident, or 0 if that was in an earlier term.
	AssignedAt time.Duration
}

// CounterRefusedLowerings names the count of the updates that Draft.LowerVerdict has refused. Each is a defect.
const CounterRefusedLowerings = "verdict_lowering_refused"

// New starts a term. config.Committed must include an entry of that term.
func New(config Config, now time.Duration) *Term {
	model, tables := config.Committed.Model, config.Tables
	t := &Term{
		Config: config, Tools: config.WorkerTools[0], Model: model, Draft: state.NewDraft(config.Committed, tables),
		Now: now, Since: now, steadySince: now, configuredSettings: config.Settings,
		Times: memory.RepeatValue(tables, SegmentTimes{LostAfter: state.Never, ChangedBefore: now},
			len(model.Segments)),
		loadSamples:   make([]loadSample, len(model.Feeders)),
		branchSamples: memory.MakeSlice[loadSample](tables, len(model.Segments)),
		Agenda: Agenda{
			DueAreas: NewDenseTimers[grid.SegmentIndex](tables, len(model.Segments)),
			areas:    memory.MakeSlice[areaPace](tables, len(model.Segments)),
		},
	}
	t.Draft.OnRefusedLowering = func(segment grid.SegmentIndex) {
		t.Counters[CounterRefusedLowerings]++
		t.Logger.Error("a verdict or a hold was kept, since no proof covers its end", "segment", model.SegmentID(segment))
	}
	t.Shots = map[grid.SwitchIndex]Shot{}
	t.AwaitedReports = map[grid.SegmentIndex][]grid.SwitchIndex{}
	// Records round their times up, and those of this term must be later. An election takes longer than that.
	t.Draft.Begin(now, time.UnixMilli(t.Draft.WallMS()), t.Draft.Version)
	t.Draft.AdvanceLogTime(t.Draft.LogTime(now) + 2*time.Millisecond)
	t.Contacts = contact.NewManager(contact.Config{
		Model: model, Committed: config.Committed, Draft: t.Draft.State, Links: config.Links, Field: config.Field,
		Settings: t.combineSettings(), Tables: tables,
		Counters: config.Counters, Logger: config.Logger, Term: config.Number, MinRecoveryTime: config.MinRecoveryTime, Workers: config.Workers,
		History: config.History, InitialWitnesses: config.InitialWitnesses, IsEntryLost: config.IsEntryLost,
	}, now)
	t.RefreshForecast()
	return t
}

// SetClocks starts a step.
func (t *Term) SetClocks(now time.Duration, wall time.Time, progress Progress) {
	t.Now, t.Wall, t.Progress, t.areaEstimates = now, wall, progress, nil
	for _, tools := range t.WorkerTools {
		tools.areEstimatesVoid = true
	}
	t.Draft.Begin(now, wall, progress.NextIndex)
	t.Contacts.SetWallTime(wall)
	t.catchUpLogTime()
	t.catchUpForecast()
	t.RefreshForecast()
}

// IsDebugging reports whether the logger takes debug records.
func (t *Term) IsDebugging() bool { return t.Logger.Enabled(context.Background(), slog.LevelDebug) }
