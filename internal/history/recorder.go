// Package history keeps what the Raft log forgets: each incident's timeline, the
// audit log, and the interruptions behind the storm report.
//
// A Recorder applies the committed entries to its own copy of the replicated
// state, off the replica's event loop, and derives events from each change. The
// console reads that copy too. Events are keyed by log index, so a replay stores
// nothing twice, and the entries that a snapshot skips are a known gap, which the
// Recorder fills from the other replicas.
package history

import (
	"expvar"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	writeInterval = 200 * time.Millisecond
	// These bound the events in memory while writes fail or hang. Dropped events become a gap. One entry, such as a change
	// of the model in a lost grid, can have events for every segment, and every replica would drop the same ones.
	minUnsavedLimit         = 500_000
	unsavedEventsPerSegment = 4
)

// Config configures a Recorder.
type Config struct {
	Store *Store
	Model *grid.Model
	// ListPeers returns the indexes of the other replicas.
	ListPeers func() []int
	// Retention is the age at which events are deleted. 0 keeps them all.
	Retention time.Duration
	Counters  *expvar.Map
	Logger    *slog.Logger
}

// observation is a log entry, a snapshot or the progress.
type observation struct {
	model      *grid.Model
	index      uint64
	data       []byte
	isSnapshot bool
	progress   *replica.Progress
	at         time.Time
}

// Recorder implements replica.Observer. It is safe for concurrent use.
type Recorder struct {
	Config
	// queueMutex is the only lock that the event loop takes. The queue needs no
	// bound: it is drained at every writeInterval, and its data belongs to the log.
	queueMutex sync.Mutex
	queue      []observation

	mutex  sync.Mutex
	mirror *state.State
	// tracker follows mirror.
	tracker *changes.Tracker
	// wallMS is the wall time of the last entry, which was observed at wallObservedAt.
	wallMS         int64
	wallObservedAt time.Time
	trend          trend
	// restoredVersion is the index of a restored backup that no dated entry follows yet, or 0.
	restoredVersion uint64
	progress        replica.Progress
	// unpublished holds a batch for each entry above progress.PublishableIndex, and unsaved the earlier ones that are not yet in the Store.
	unpublished, unsaved []Batch
	// published is the empty range at the last entry that has left unpublished.
	published Range
	// syncVersion is the version at which the Store must be synced, or 0. It belongs to the writer.
	syncVersion   uint64
	syncedVersion atomic.Uint64

	inbox chan peerMessage
	// isSyncDue is set from RequestSync until the writer has noticed.
	isSyncDue atomic.Bool
}

// NewRecorder returns a Recorder at the start of the log.
func NewRecorder(config Config) *Recorder {
	return &Recorder{Config: config, inbox: make(chan peerMessage, inboxCapacity)}
}

// ObserveEntry implements replica.Observer.
func (r *Recorder) ObserveEntry(model *grid.Model, index uint64, data []byte) {
	r.enqueueObservation(observation{model, index, data, false, nil, time.Now()})
}

// ObserveSnapshot implements replica.Observer.
func (r *Recorder) ObserveSnapshot(model *grid.Model, index uint64, data []byte) {
	r.enqueueObservation(observation{model, index, data, true, nil, time.Now()})
}

// ObserveProgress implements replica.Observer.
func (r *Recorder) ObserveProgress(progress replica.Progress) {
	r.enqueueObservation(observation{progress: &progress})
}

func (r *Recorder) enqueueObservation(observed observation) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	r.queue = append(r.queue, observed)
}

// ReadState calls read with the state after every entry observed so far. read must not retain it.
func (r *Recorder) ReadState(read func(*state.State)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mirror == nil { // Building it takes a second at 200,000 controllers, for which the replica's start need not wait.
		r.mirror = state.New(r.Model, 0)
		r.tracker = changes.NewTracker(r.mirror)
	}
	r.queueMutex.Lock()
	queue := r.queue
	r.queue = nil
	r.queueMutex.Unlock()
	for _, observed := range queue {
		r.applyObservation(observed)
	}
	read(r.mirror)
}

// ReadChanges is ReadState with the state's Tracker, which read may retain for use in a later call.
func (r *Recorder) ReadChanges(read func(*state.State, *changes.Tracker)) {
	r.ReadState(func(current *state.State) { read(current, r.tracker) })
}

func (r *Recorder) applyObservation(observed observation) {
	if observed.progress != nil {
		r.applyProgress(*observed.progress)
		return
	}
	entry := &statepb.Entry{}
	if len(observed.data) > 0 {
		var err error
		if entry, err = state.Decode(observed.data); err != nil {
			return // The replica stops at the same error.
		}
	}
	if observed.isSnapshot {
		r.trend = trend{} // What came before a snapshot is unknown.
		r.replaceMirror(observed, entry)
		r.unpublished, r.restoredVersion = nil, 0 // The snapshot's log may lack those entries.
		if r.endGapAt(observed.index); entry.Policy.GetRestored() {
			r.restoredVersion = observed.index
		}
		return
	}
	batch := Batch{Range: Range{After: r.mirror.Version, Through: observed.index, AfterMS: r.wallMS}}
	isDerived := true
	switch {
	case entry.Model != nil: // The entry holds the whole state, converted to a new model.
		before := r.mirror
		r.replaceMirror(observed, entry)
		isDerived = r.tryDerivation(func() { batch.Events = deriveModelEvents(before, r.mirror, observed.index, entry) })
	case len(observed.data) > 0:
		isDerived = r.tryDerivation(func() { batch.Events = deriveEvents(r.mirror, observed.index, entry) })
		r.tracker.NoteEntry(entry)
		r.mirror.Apply(0, entry)
		r.wallMS, r.wallObservedAt = entry.WallMs, observed.at
		r.trend.addEvents(batch.Events)
	}
	r.mirror.Version, batch.ThroughMS = observed.index, r.wallMS
	if r.restoredVersion != 0 && len(observed.data) > 0 { // A backup has the time at which it was taken, but all until now is lost.
		r.endGapAt(r.restoredVersion)
		r.restoredVersion = 0
	}
	if isDerived {
		r.unpublished = append(r.unpublished, batch)
	} else {
		r.endGapAt(observed.index)
	}
}

// tryDerivation reports whether derive returned. Every replica derives from the same entry, so a panic would end them all.
func (r *Recorder) tryDerivation(derive func()) (isDerived bool) {
	defer func() {
		if cause := recover(); cause != nil {
			r.Counters.Add("history_derivation_failed", 1)
			r.Logger.Error("the events of a log entry cannot be derived", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	derive()
	return true
}

// endGapAt records that the entries up to version, if they are missing, precede the present wall time of the log.
func (r *Recorder) endGapAt(version uint64) {
	r.unpublished = append(r.unpublished, Batch{Range: Range{After: version, Through: version, AfterMS: r.wallMS, ThroughMS: r.wallMS}})
}

func (r *Recorder) replaceMirror(observed observation, whole *statepb.Entry) {
	r.mirror, r.wallMS = state.Restore(observed.model, 0, observed.index, whole), whole.WallMs
	r.wallObservedAt, r.tracker = observed.at, changes.NewTracker(r.mirror)
	r.trend.recountCustomers(r.wallMS, r.mirror)
}
