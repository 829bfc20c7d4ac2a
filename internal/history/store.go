package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

const (
	// reserveBytes is the free space below which no event is stored. It is above the
	// Raft log's own limit, so the history never takes the space that the log needs.
	reserveBytes = 256 << 20
	// pruneReserveBytes is the free space that a deletion needs.
	pruneReserveBytes = 64 << 20
	// openTimeout is how long a read waits for the first opening of the database.
	openTimeout = time.Second
)

var errNotOpen = errors.New("the database is not open")

// newUnavailableError has the code on which a client tries another replica.
func newUnavailableError(cause error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("this replica's history is unavailable: %w", cause))
}

// StoreConfig configures a Store.
type StoreConfig struct {
	// Path is the directory of the database.
	Path string
	// FS defaults to the operating system's.
	FS     vfs.FS
	Logger *slog.Logger
}

// Store is a replica's history database, through its openings and failures.
// Recorder.Run opens and writes it. Its exported methods are safe for concurrent use.
type Store struct {
	path   string
	fs     *pebblefs.Paced
	logger *slog.Logger
	// firstOpening ends after the first attempt to open the database.
	firstOpening    context.Context
	endFirstOpening context.CancelFunc
	// failure ends with the error after which Pebble cannot be used or closed.
	failure    context.Context
	setFailure context.CancelCauseFunc
	nextOpenAt time.Time

	mutex    sync.Mutex
	database *database
	// openError says why database is nil.
	openError error
	problem   error
}

// NewStore returns a Store that is not yet open. It does no I/O, so that a slow
// or damaged history cannot delay the start of a replica.
func NewStore(config StoreConfig) *Store {
	s := &Store{path: config.Path, logger: config.Logger, openError: errNotOpen}
	s.fs = pebblefs.NewPaced(cmp.Or(config.FS, vfs.Default), s.handleFatal)
	s.firstOpening, s.endFirstOpening = context.WithCancel(context.Background())
	s.failure, s.setFailure = context.WithCancelCause(context.Background())
	return s
}

// GetProblem returns why events are not being stored, or nil.
func (s *Store) GetProblem() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.problem
}

// setProblem records the outcome of a write, and logs the first failure of a series.
func (s *Store) setProblem(problem error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if problem != nil && s.problem == nil {
		s.logger.Error("history cannot be written", "path", s.path, "error", problem.Error())
	}
	s.problem = cmp.Or(context.Cause(s.failure), problem)
}

// markFailed makes the Store unavailable until the process restarts.
func (s *Store) markFailed(cause error) {
	s.setFailure(fmt.Errorf("%w; repair the disk and restart the replica", cause))
	s.setProblem(context.Cause(s.failure))
	s.endFirstOpening()
}

// handleFatal marks the Store as failed, and blocks its caller for ever. Pebble must
// not continue, and a panic inside it would end the process.
func (s *Store) handleFatal(cause error) {
	s.markFailed(cause)
	select {}
}

func (s *Store) getDatabase() (*database, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.database, cmp.Or(context.Cause(s.failure), s.openError)
}

func (s *Store) waitForDatabase() (*database, error) {
	select {
	case <-s.firstOpening.Done():
	case <-time.After(openTimeout):
	}
	d, err := s.getDatabase()
	if err != nil {
		return nil, newUnavailableError(err)
	}
	return d, nil
}

// getWritable returns the database if its disk has requiredBytes free. Pebble cannot continue after a failed write.
func (s *Store) getWritable(requiredBytes uint64) (*database, error) {
	d, err := s.getDatabase()
	if err != nil {
		return nil, err
	}
	return d, s.checkSpace(requiredBytes)
}

func (s *Store) checkSpace(requiredBytes uint64) error {
	usage, err := s.fs.GetDiskUsage(s.path)
	if err == nil && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("%s has %d bytes free, and %d are required", s.path, usage.AvailBytes, requiredBytes)
	}
	return err
}

func (s *Store) appendBatches(batches ...Batch) error {
	d, err := s.getWritable(reserveBytes)
	if err != nil {
		return err
	}
	return d.appendBatches(batches...)
}

func (s *Store) getCoverage() coverage {
	if d, _ := s.getDatabase(); d != nil {
		return *d.coverage.Load()
	}
	return nil
}

// GetLastVersion returns the index of the newest log entry whose events are stored.
func (s *Store) GetLastVersion() uint64 { return s.getCoverage().getLastVersion() }

// CheckAvailable returns the error with which a read would fail.
func (s *Store) CheckAvailable() error {
	_, err := s.waitForDatabase()
	return err
}

// ListGaps returns the entries below the last version whose events are missing.
func (s *Store) ListGaps() []*fenmarkv1.HistoryGap { return s.getCoverage().listGaps() }
