package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/replication"
)

// The log reuses the versions of lost entries, so a version alone names no entry. The skips of the log complete it.

const logIdentityPrefix = "1"

// ErrBehindCursor reports that the replica may still hold entries that the log of a Cursor has replaced.
var ErrBehindCursor = errors.New("this replica has not reached the log from which the stream resumes")

// Cursor is the position of a stream.
type Cursor struct {
	Version uint64
	skips   []replication.Skip
}

// GetLogIdentity returns the value with which OpenCursor resumes at c.
func (c *Cursor) GetLogIdentity() string {
	var identity strings.Builder
	identity.WriteString(logIdentityPrefix)
	for _, skip := range c.skips {
		fmt.Fprintf(&identity, "-%x.%x.%x", skip.LastIndex, skip.NextTerm, skip.History)
	}
	return identity.String()
}

// OpenOwnCursor returns the position after version in this replica's log.
func (r *Recorder) OpenOwnCursor(version uint64) *Cursor {
	return &Cursor{Version: version, skips: r.listStoredSkips()}
}

// OpenCursor returns the position after version in the log with logIdentity. If that is "", it assumes the earliest log
// that can have had version, so RewindCursor returns to the first entry that the caller may lack.
func (r *Recorder) OpenCursor(version uint64, logIdentity string) (*Cursor, error) {
	if logIdentity == "" {
		cursor := r.OpenOwnCursor(version)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if index := slices.IndexFunc(cursor.skips, func(skip replication.Skip) bool {
			return r.progress.Reuse.MayBeReused(version, skip.LastIndex)
		}); index >= 0 {
			cursor.skips = cursor.skips[:index]
		}
		return cursor, nil
	}
	cursor := &Cursor{Version: version}
	for _, field := range strings.SplitN(logIdentity, "-", replication.MaxSkipCount+1)[1:] {
		var skip replication.Skip
		// The comparison below covers any failure.
		_, _ = fmt.Sscanf(field, "%x.%x.%x", &skip.LastIndex, &skip.NextTerm, &skip.History)
		cursor.skips = append(cursor.skips, skip)
	}
	if cursor.GetLogIdentity() != logIdentity {
		return nil, fmt.Errorf("log_identity is %.80q; expected the value of an earlier response", logIdentity)
	}
	return cursor, nil
}

// listStoredSkips returns the skips of the log to which the readable events belong.
func (r *Recorder) listStoredSkips() []replication.Skip {
	d, _ := r.Store.getDatabase()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if d != nil {
		stored, isStored := d.listSkips(r.progress.Resumption)
		if _, isCut := findLastKept(stored, r.progress.Skips); isStored && !isCut {
			return stored // The applied entries lag the database after a restart.
		}
	}
	return r.progress.Skips
}

// RewindCursor moves cursor back to the last entry that this replica's log shares with its own.
func (r *Recorder) RewindCursor(cursor *Cursor) error {
	_, appliedTerm := r.getTerms()
	skips := r.listStoredSkips()
	r.mutex.Lock()
	cursor.skips = r.progress.Resumption.CompleteSkips(cursor.skips, cursor.Version)
	r.mutex.Unlock()
	if len(cursor.skips) > 0 {
		if last := cursor.skips[len(cursor.skips)-1]; appliedTerm < last.NextTerm &&
			!slices.ContainsFunc(skips, last.IsSameAs) {
			return ErrBehindCursor
		}
	}
	if lastKept, isCut := findLastKept(cursor.skips, skips); isCut {
		cursor.Version, cursor.skips = min(cursor.Version, lastKept), skips
	}
	return nil
}

// ReadAtCursor is ReadBatch for the entries after cursor. It finds none while RewindCursor is due.
func (r *Recorder) ReadAtCursor(cursor *Cursor, eventLimit int) (batch Batch, ok bool, err error) {
	batch, ok, err = r.ReadBatch(cursor.Version, math.MaxUint64, eventLimit)
	if _, isCut := findLastKept(cursor.skips, r.listStoredSkips()); isCut {
		return Batch{}, false, err
	}
	return batch, ok, err
}
