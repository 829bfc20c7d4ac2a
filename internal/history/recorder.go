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
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	writeInterval = 200 * time.Millisecond
	// maxUnsavedEvents bounds the memory used while writes fail or hang. Dropped events become a gap.
	maxUnsavedEvents = 500_000
)

// Config configures a Recorder.
type Config struct {
	Store *Store
	Model *grid.Model
	// Index and Count identify this replica in its group.
	Index, Count int
	// Retention is the age at which events are deleted. 0 keeps them all.
	Retention time.Duration
	Counters  *expvar.Map
	Logger    *slog.Logger
}

// observation is a log entry or a snapshot.
type observation struct {
	model      *grid.Model
	index      uint64
	data       []byte
	isSnapshot bool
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
	wallMS int64
	trend  trend
	// unsaved holds the batches that are not yet in the Store.
	unsaved []Batch

	inbox chan peerMessage
	// isSyncDue is set from RequestSync until the Store has been synced.
	isSyncDue atomic.Bool
}

// NewRecorder returns a Recorder at the start of the log.
func NewRecorder(config Config) *Recorder {
	return &Recorder{Config: config, mirror: state.New(config.Model, 0), inbox: make(chan peerMessage, inboxCapacity)}
}

// ObserveEntry implements replica.Observer.
func (r *Recorder) ObserveEntry(model *grid.Model, index uint64, data []byte) {
	r.enqueueObservation(observation{model, index, data, false})
}

// ObserveSnapshot implements replica.Observer.
func (r *Recorder) ObserveSnapshot(model *grid.Model, index uint64, data []byte) {
	r.enqueueObservation(observation{model, index, data, true})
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
	r.queueMutex.Lock()
	queue := r.queue
	r.queue = nil
	r.queueMutex.Unlock()
	for _, observed := range queue {
		r.applyObservation(observed)
	}
	read(r.mirror)
}

func (r *Recorder) applyObservation(observed observation) {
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
		return
	}
	batch := Batch{Range: Range{After: r.mirror.Version, Through: observed.index, AfterMS: r.wallMS}}
	switch {
	case entry.Model != nil: // The entry holds the whole state, converted to a new model.
		receipts := slices.DeleteFunc(slices.Clone(entry.Receipts), func(receipt *statepb.Receipt) bool { return receipt.Version != observed.index })
		batch.Events = deriveEvents(r.mirror, observed.index, &statepb.Entry{WallMs: entry.WallMs, Receipts: receipts})
		r.replaceMirror(observed, entry)
	case len(observed.data) > 0:
		batch.Events = deriveEvents(r.mirror, observed.index, entry)
		r.mirror.Apply(0, entry)
		r.wallMS = entry.WallMs
		r.trend.addEvents(batch.Events)
	}
	r.mirror.Version, batch.ThroughMS = observed.index, r.wallMS
	if last := len(r.unsaved) - 1; last >= 0 && r.unsaved[last].Through == batch.After {
		joined := &r.unsaved[last]
		joined.Through, joined.ThroughMS, joined.Events = batch.Through, batch.ThroughMS, append(joined.Events, batch.Events...)
	} else {
		r.unsaved = append(r.unsaved, batch)
	}
}

func (r *Recorder) replaceMirror(observed observation, whole *statepb.Entry) {
	r.mirror, r.wallMS = state.Restore(observed.model, 0, observed.index, whole), whole.WallMs
	r.trend.recountCustomers(r.wallMS, r.mirror)
}
