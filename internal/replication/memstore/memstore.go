// Package memstore is an in-memory replication.Store with injectable disk faults,
// for simulation and tests.
package memstore

import (
	"errors"
	"slices"

	"fenmark.example/fenmark/internal/replication"
)

// ErrCrashed is returned by the Save that CrashDuringSave interrupts.
var ErrCrashed = errors.New("simulated crash during a write")

// Store is a simulated disk. It outlives the Nodes that use it. The zero value is empty.
type Store struct {
	// The slices in both are never modified below their length, so copies share them.
	current, synced replication.Contents
	isFull          bool
	crash           *pendingCrash
	// DivergedLogs holds the contents that updates have set aside.
	DivergedLogs []replication.Contents
}

type pendingCrash struct{ isWritten bool }

// New returns an empty store.
func New() *Store { return &Store{} }

// Load implements replication.Store.
func (s *Store) Load() (replication.Contents, error) { return s.current, nil }

// Save implements replication.Store.
func (s *Store) Save(update replication.Update) error {
	if s.isFull {
		return replication.ErrFull
	}
	if update.IsCompaction && !s.isValidCompaction(update) {
		return errors.New("the entries of a compaction do not lead from the stored log to its snapshot")
	}
	crash := s.crash
	s.crash = nil
	if crash == nil || crash.isWritten {
		s.applyUpdate(update)
	}
	if crash != nil {
		return ErrCrashed
	}
	return nil
}

func (s *Store) isValidCompaction(update replication.Update) bool {
	entries := s.current.Entries
	if len(update.CompactedEntries) > 0 {
		if update.CompactedEntries[0].Index > s.current.Snapshot.Index+uint64(len(entries))+1 {
			return false
		}
		entries = update.CompactedEntries
	}
	return slices.ContainsFunc(entries, func(entry replication.Entry) bool {
		return entry.Index == update.Snapshot.Index && entry.Term == update.Snapshot.Term
	})
}

func (s *Store) applyUpdate(update replication.Update) {
	c := &s.current
	if update.SetAside != nil {
		s.DivergedLogs = append(s.DivergedLogs, *c)
	}
	c.State, c.WasCorrupt = update.State, false
	if update.Snapshot != nil {
		compactedCount := min(update.Snapshot.Index-c.Snapshot.Index, uint64(len(c.Entries)))
		c.Snapshot, c.Entries = *update.Snapshot, slices.Clone(c.Entries[compactedCount:])
	}
	if keptCount := int(update.LastIndex-c.Snapshot.Index) - len(update.Entries); keptCount < len(c.Entries) {
		c.Entries = slices.Clip(c.Entries[:keptCount])
	}
	c.Entries = append(c.Entries, update.Entries...)
	if update.Sync {
		s.synced = *c
	}
}

// Crash drops every write that was not synced, as a power loss does. Since writes
// are atomic, a torn write is one that is dropped.
func (s *Store) Crash() {
	s.synced.Entries = slices.Clip(s.synced.Entries)
	s.current, s.crash = s.synced, nil
}

// CrashDuringSave makes the next Save return ErrCrashed, after the write has
// reached the disk if isWritten, and otherwise with the write torn and so dropped.
func (s *Store) CrashDuringSave(isWritten bool) { s.crash = &pendingCrash{isWritten} }

// Corrupt damages the store, so that the next Load finds its data set aside.
func (s *Store) Corrupt() {
	s.synced = replication.Contents{WasCorrupt: true}
	s.Crash()
}

// SetFull selects whether Save fails with replication.ErrFull.
func (s *Store) SetFull(isFull bool) { s.isFull = isFull }

// Clone returns an independent copy of the contents, with no fault injected.
func (s *Store) Clone() *Store {
	clone := &Store{synced: s.current}
	clone.Crash()
	return clone
}
