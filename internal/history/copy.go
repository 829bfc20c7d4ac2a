package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// copyEventLimit is the number of events in one transaction of a copy.
const copyEventLimit = 10_000

// BatchSource returns the first stored entries above after, as ReadBatch does. ok is false at the end.
type BatchSource func(after uint64) (batch Batch, ok bool, err error)

// WriteCopy atomically replaces the file at path with a history of the entries of
// source up to the version through. It returns the copy's gaps.
func WriteCopy(path string, source BatchSource, through uint64) ([]*fenmarkv1.HistoryGap, error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Cleanup() }()
	store, err := openFile(file.Name(), false)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(store.copyBatches(source, through), store.Close()); err != nil {
		return nil, err
	}
	return store.ListGaps(), file.CloseAtomicallyReplace()
}

func (s *Store) copyBatches(source BatchSource, through uint64) error {
	var unsaved []Batch
	eventCount := 0
	for version := uint64(0); version < through; {
		batch, ok, err := source(version)
		if err != nil {
			return err
		}
		if !ok || batch.After >= through {
			break
		}
		if batch.Through > through {
			batch.Through, batch.ThroughMS = through, 0
			batch.Events = slices.DeleteFunc(batch.Events, func(event *fenmarkv1.Event) bool { return event.Version > through })
		}
		unsaved, version = append(unsaved, batch), batch.Through
		if eventCount += len(batch.Events); eventCount >= copyEventLimit {
			if err := s.appendBatches(unsaved...); err != nil {
				return err
			}
			unsaved, eventCount = nil, 0
		}
	}
	return s.appendBatches(unsaved...)
}

// CopyFile is WriteCopy from the history file at sourcePath, which no replica may
// have open. It verifies every event. If there is no such file, the error is fs.ErrNotExist.
func CopyFile(path, sourcePath string, through uint64) ([]*fenmarkv1.HistoryGap, error) {
	source, err := openFile(sourcePath, true)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", sourcePath, err)
	}
	defer source.Close()
	return WriteCopy(path, func(after uint64) (Batch, bool, error) { return source.ReadBatch(after, through, copyEventLimit) }, through)
}
