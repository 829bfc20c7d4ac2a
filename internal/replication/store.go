package replication

import (
	"errors"
	"fmt"
)

// MaxReplicas is the largest supported group.
const MaxReplicas = 9

// ErrFull is returned by Store.Save when the disk has no space. Nothing was
// written, and a later Save may succeed.
var ErrFull = errors.New("disk is full")

// ErrInitialized is returned when a store that is to be initialized holds data.
var ErrInitialized = errors.New("store is already initialized")

// Store is one replica's durable storage. Its methods are synchronous, and never run concurrently.
type Store interface {
	// Load returns everything stored. An empty store returns zero Contents.
	Load() (Contents, error)
	// Save applies update atomically. It may retain the slices in update. Any
	// error other than ErrFull leaves the outcome unknown and is fatal.
	Save(update Update) error
}

// State is the small record that every write replaces.
type State struct {
	Term   uint64 `json:"term"`
	Vote   uint64 `json:"vote"` // replica index plus 1, or 0
	Commit uint64 `json:"commit"`
	// FirstStart is set from initialization until the replica joins the group.
	FirstStart bool `json:"first_start"`
	// Lost is set from the detection of a data loss until the log has caught up.
	Lost bool `json:"lost"`
	// DiscardedIndex is Status.DiscardedIndex.
	DiscardedIndex uint64 `json:"discarded_index,omitempty"`
	// Skips lists where the log, compacted entries included, skips terms.
	Skips []Skip `json:"skips,omitempty"`
	// Irreplaceable is at or after every compacted entry that must not be lost. If it is nil, any of them may be one.
	Irreplaceable *StoredPosition `json:"irreplaceable,omitempty"`
	// LostEntries has the last irreplaceable entry of each log that was set aside, until the group has logged its loss.
	LostEntries []StoredPosition `json:"lost_entries,omitempty"`
	// WrittenFormat is the highest Config.Format with which a replica is known to have led.
	WrittenFormat uint32 `json:"written_format,omitempty"`
	// ReplacedBy, if not nil, has shown that a later group commands the field.
	ReplacedBy *Witness `json:"replaced_by,omitempty"`
	// Memberships lists the changes of the group. The Entry of each has no Data.
	Memberships []Membership `json:"memberships,omitempty"`
	// Incarnations has, per replica, the highest one seen. So a later boot, even on an old disk, gets a higher one.
	Incarnations []uint64 `json:"incarnations,omitempty"`
	// WriteCounts has, per replica, the highest count of durable writes seen.
	// Its length is Config.Count, and 0 in an empty store.
	WriteCounts []uint64 `json:"write_counts"`
}

// StoredPosition identifies a log entry in a State.
type StoredPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// History is Skip.History of the last skip before a lost entry, or 0.
	History uint64 `json:"history,omitempty"`
}

// Entry is one log entry.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Snapshot is the Machine's state after the entry with this Index and Term.
type Snapshot struct {
	Index, Term uint64
	Data        []byte
}

// Contents is everything in a Store. Entries are consecutive from Snapshot.Index+1.
type Contents struct {
	State    State
	Snapshot Snapshot
	Entries  []Entry
	// WasCorrupt reports that the store is empty because damaged data was set aside.
	WasCorrupt bool
}

// Update is one atomic write.
type Update struct {
	State State
	// SetAside, if not nil, is a lost entry of the stored log. The store first copies that log for an administrator.
	SetAside *StoredPosition
	// Snapshot, if not nil, replaces the stored one and the entries up to its Index. After a divergence,
	// that may be lower.
	Snapshot *Snapshot
	// IsCompaction means that CompactedEntries, which precede Entries, may be stored in place of Snapshot.
	IsCompaction     bool
	CompactedEntries []Entry
	// Entries are consecutive and overwrite stored entries with the same indexes.
	Entries []Entry
	// LastIndex is the end of the log after this update. Later entries are removed.
	LastIndex uint64
	// Sync requires the update to be durable when Save returns.
	Sync bool
}

// Initialize prepares an empty store for the first start of a group of
// replicaCount replicas. A replica that starts on an empty store without it
// assumes that it lost its data, which is also how a replica is replaced.
func Initialize(store Store, replicaCount int) error {
	return initializeStore(store, replicaCount, Snapshot{})
}

func initializeStore(store Store, replicaCount int, snapshot Snapshot) error {
	if replicaCount < 1 || replicaCount > MaxReplicas {
		return fmt.Errorf("replica count %d is outside 1 to %d", replicaCount, MaxReplicas)
	}
	contents, err := store.Load()
	if err != nil {
		return fmt.Errorf("load store: %w", err)
	}
	if len(contents.State.WriteCounts) > 0 {
		return ErrInitialized
	}
	return saveFirstState(store, replicaCount, snapshot, nil)
}

// saveFirstState replaces all that store holds, in one write.
func saveFirstState(store Store, replicaCount int, snapshot Snapshot, skips []Skip) error {
	state := State{Term: snapshot.Term, Commit: snapshot.Index, FirstStart: true, Skips: skips}
	// After a restore the counts start at the jumped index, so that a store left
	// over from before the restore is detected as rolled back.
	for range replicaCount {
		state.WriteCounts = append(state.WriteCounts, snapshot.Index)
	}
	return store.Save(Update{State: state, Snapshot: &snapshot, LastIndex: snapshot.Index, Sync: true})
}
