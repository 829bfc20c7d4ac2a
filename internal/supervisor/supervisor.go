// Package supervisor is one replica's share of the supervisor: the committed
// state, the controllers' newest statuses, the operator API on top of both, and,
// while the replica leads, the decisions of package execute.
package supervisor

import (
	"fmt"
	"log/slog"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
	"fenmark.example/fenmark/internal/util/memory"
	"fenmark.example/fenmark/internal/util/workers"
	"fenmark.example/fenmark/internal/witnessset"
)

// Settings describes the utility's equipment and load behaviour.
type Settings = execute.Settings

// ColdLoad models the extra demand after an outage.
type ColdLoad = execute.ColdLoad

// NewCommandLifetimes converts a configuration's lifetimes, which are in seconds, for Settings.
func NewCommandLifetimes(defaultS float64, bySubstationS map[string]float64) *term.CommandLifetimes {
	return term.NewCommandLifetimes(defaultS, bySubstationS)
}

// DefaultSettings returns the settings of the reference conditions.
func DefaultSettings() Settings {
	return Settings{
		CloseTime: 400 * time.Millisecond, SenseTime: 40 * time.Millisecond, TripTime: 20 * time.Millisecond, PeakScale: 1, CollectorKbitS: 256,
		ColdLoad:        ColdLoad{Factor: 1.5, Ramp: 1200 * time.Second, Hold: 900 * time.Second},
		SourceLossDelay: 5 * time.Second,
	}
}

// Config configures a Supervisor.
type Config struct {
	Model    *grid.Model
	Settings Settings
	// Clock identifies this boot's monotonic clock; it is random and nonzero.
	Clock   uint32
	Field   contact.Field
	Logger  *slog.Logger
	Workers workers.Pool
	// Thresholds is zero, except in tests.
	Thresholds execute.Thresholds
	// MinRecoveryTime is the least time from a replica's restart to an unproved vote of it.
	MinRecoveryTime time.Duration
	// IsEntryLost reports that the log lacks a committed entry. Concurrent calls of it are safe.
	IsEntryLost func(term, index, history uint64) bool
	// IsRevoked is advice.Advisor.IsRevoked.
	IsRevoked func(grid.SwitchIndex) bool
}

// Supervisor holds one replica's state.
type Supervisor struct {
	config Config
	tools  []*term.Tools
	// termTables keeps the largest slices of a leader for the next one.
	termTables *memory.Recycler
	grants     grantCount
	// tracker follows Committed.
	tracker *changes.Tracker
	// projections belongs to the present Leader.
	projections map[grid.SourceIndex]projectedLoads
	// ReadCost sums the work of the reads so far, in the unit of EstimateRowCount.
	ReadCost int
	// settings combines config.Settings with the committed ones.
	settings Settings
	// initialWitnesses is the set of witnesses of config.Model.
	initialWitnesses []uint32
	// startedAt is the local time of this boot.
	startedAt  time.Duration
	leaderless leaderlessHistory
	decoder    entryDecoder
	// proposedModel saves the leader from parsing the model that it has just proposed.
	proposedModel modelchange.Version
	// lastChangeIndex is the index of the last entry with records, or 0 if a snapshot hides it.
	lastChangeIndex        uint64
	isLastEntryReplaceable bool
	// confirmedAt holds, for a tagged segment, a local time at or after the last confirmation of a tag on it.
	confirmedAt map[grid.SegmentIndex]time.Duration
	// supersededPlans is ascending by appliedVersion, and includes every one above SecuredVersion that no snapshot hides.
	supersededPlans []supersededPlan
	// Committed is replaced when a snapshot is installed, and Links too when the model changes.
	Committed *state.State
	Links     *telemetry.Table
	// Leader is nil unless this replica leads.
	Leader *execute.Leader
	// ClockCheckedSince is the local time before which the age of a status is not proved, since the clock may have stopped.
	ClockCheckedSince time.Duration
	// SecuredVersion is the highest index that no loss of a minority of the replicas' disks can remove from the log.
	SecuredVersion uint64
	// History is the id of the history of the last applied entry, or 0.
	History uint64
	// Counters counts rare events by name.
	Counters map[string]uint64
}

// From minPreparedSwitchCount on, allocating the tables of a term would noticeably delay a failover.
const minPreparedSwitchCount = 50_000

// New returns a Supervisor with an empty log.
func New(config Config, now time.Duration) *Supervisor {
	defer config.Model.GetDigest() // Computed now, so that the first entry does not wait for it.
	committed := state.New(config.Model, now)
	s := &Supervisor{
		termTables: memory.NewRecycler(config.Workers),
		config:     config, settings: config.Settings, tools: term.NewTools(config.Model, config.Workers),
		Counters: map[string]uint64{}, startedAt: now,
		confirmedAt: map[grid.SegmentIndex]time.Duration{}, initialWitnesses: witnessset.ChooseInitial(config.Model),
		Committed: committed, tracker: changes.NewTracker(committed), Links: telemetry.NewTable(config.Model, config.Clock),
	}
	if len(config.Model.Switches) >= minPreparedSwitchCount { // A leader that never runs makes its tables resident.
		s.Lead(now, 0, false)
		s.Leader = nil
	}
	return s
}

// Apply records the committed entry at index, and returns it. data is empty, and
// the result nil, for a new leader's first entry.
func (s *Supervisor) Apply(now time.Duration, index uint64, data []byte) (*statepb.Entry, error) {
	s.Committed.Version = index
	if len(data) == 0 {
		return nil, nil
	}
	s.lastChangeIndex = index
	entry, err := s.decoder.decodeEntry(data)
	if err == nil {
		s.retainSupersededPlans(entry)
	}
	switch {
	case err != nil:
	case entry.Model != nil:
		err = s.replaceState(now, index, entry)
	default:
		if err = checkDigest(entry.ModelDigest, s.Committed.ModelDigest()); err == nil {
			s.tracker.NoteEntry(entry)
			s.Committed.Apply(now, entry)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("log entry %d: %w", index, err)
	}
	s.isLastEntryReplaceable = entry.Model == nil && len(entry.Receipts) == 0 && !entry.Policy.GetEntriesLost()
	s.dateConfirmations(now, entry)
	s.adoptSettings()
	if s.Leader != nil {
		s.Leader.HandleCommit(entry)
	}
	return entry, nil
}

// IsReplaceable reports that the entry that Apply last returned holds no operator's write, so that a leader
// that lacks it can derive the same from the controllers' statuses.
func (s *Supervisor) IsReplaceable() bool { return s.isLastEntryReplaceable }

// ListWitnesses returns the addresses of the committed set of witnesses.
func (s *Supervisor) ListWitnesses() []uint32 { return s.Committed.ListWitnesses(s.initialWitnesses) }

// Snapshot encodes the committed state.
func (s *Supervisor) Snapshot() ([]byte, error) { return s.Committed.EncodeSnapshot(s.config.Workers) }

// Restore replaces the committed state with a snapshot taken at index.
func (s *Supervisor) Restore(now time.Duration, index uint64, data []byte) error {
	s.lastChangeIndex, s.supersededPlans = 0, nil
	snapshot, err := state.Decode(data)
	if err == nil {
		err = s.replaceState(now, index, snapshot)
	}
	if err != nil {
		return fmt.Errorf("snapshot %d: %w", index, err)
	}
	s.dateConfirmations(now, snapshot)
	s.adoptSettings()
	return nil
}

// Lead starts a term as leader.
func (s *Supervisor) Lead(now time.Duration, term uint64, unprovedElection bool) {
	s.projections = map[grid.SourceIndex]projectedLoads{}
	s.termTables.Reclaim()
	s.Leader = execute.NewLeader(execute.Config{
		Settings: s.config.Settings, Committed: s.Committed, Links: s.Links, Workers: s.config.Workers, WorkerTools: s.tools, Field: s.config.Field,
		Counters: s.Counters, Logger: s.config.Logger, Number: term, UnprovedElection: unprovedElection,
		LastChangeIndex: s.lastChangeIndex, MinRecoveryTime: s.config.MinRecoveryTime, InitialWitnesses: s.initialWitnesses,
		Tables: s.termTables, History: s.History, Thresholds: s.config.Thresholds, IsEntryLost: s.config.IsEntryLost,
	}, now)
}

// GetHeartbeat returns the heartbeat period that the controller of sw probably has.
func (s *Supervisor) GetHeartbeat(sw grid.SwitchIndex) time.Duration {
	return s.Links.GetProbableHeartbeat(sw, s.config.Settings.CollectorKbitS)
}

// GetLinkAges returns the time since the last status of sw, and the age of the newest
// message that its controller has received. Neither counts time with no leader, or exceeds this replica's uptime.
func (s *Supervisor) GetLinkAges(now time.Duration, sw grid.SwitchIndex) (uplinkAge, downlinkAge time.Duration) {
	link := s.Links.Link(sw)
	return s.leaderless.getAge(now, max(link.ReceivedAt, s.startedAt)), s.leaderless.getAge(now, max(link.ContactAt, s.startedAt))
}
