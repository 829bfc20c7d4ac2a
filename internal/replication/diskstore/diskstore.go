// Package diskstore is a replication.Store on Pebble. Each update is one batch
// and one fsync.
package diskstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

const (
	// Subdirectories of the data directory.
	databaseName = "log"
	setAsideName = "log.corrupt"
	// reserveBytes is the free space below which Save reports a full disk. Pebble
	// cannot continue after a failed write, and its flushes and compactions need space.
	reserveBytes = 128 << 20
	// openReserveBytes covers the small files that Open writes.
	openReserveBytes = 1 << 20
)

// Store is an open data directory. It is not safe for concurrent use.
type Store struct {
	fs       vfs.FS
	path     string
	logger   *slog.Logger
	database *pebble.DB
	header   header // as last written
	sums     checksumSums
	// wasCorrupt means that Open set damaged data aside, and nothing was saved since.
	wasCorrupt bool
	// failure is the write error that made the database unusable.
	failure error
	// damage is the corruption that a background task has met.
	damage atomic.Pointer[error]
}

// Open opens the store in directory, and creates an empty one if there is none.
// It verifies every record. A corrupt database is renamed to log.corrupt, which
// replaces an earlier one, and the store starts empty. An unknown format version
// is an error. A nil logger discards.
func Open(directory string, logger *slog.Logger) (*Store, error) {
	return OpenOnFS(vfs.Default, directory, logger)
}

// OpenOnFS is Open on another file system.
func OpenOnFS(fs vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{fs: fs, path: fs.PathJoin(directory, databaseName), logger: logger}
	err := s.openDatabase()
	if isCorruption(err) {
		setAsidePath := fs.PathJoin(directory, setAsideName)
		logger.Error("store is corrupt and is set aside", "path", setAsidePath, "error", err.Error())
		s.wasCorrupt = true
		s.damage.Store(nil)
		if err = errors.Join(fs.RemoveAll(setAsidePath), fs.Rename(s.path, setAsidePath)); err == nil {
			err = s.openDatabase()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, err)
	}
	return s, nil
}

func isCorruption(err error) bool { return errors.Is(err, errCorrupt) || pebblefs.IsDamage(err) }

func (s *Store) openDatabase() error {
	options := &pebble.Options{
		FS: pebblefs.Checked{FS: pebblefs.Ordered{FS: s.fs}},
		// This format tells a damaged write-ahead log from one with a torn tail.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		Logger:             pebblefs.Logger{Logger: s.logger},
		CacheSize:          1 << 20, // The store is read only at startup.
		MemTableSize:       8 << 20,
		EventListener: &pebble.EventListener{
			// The default handler is fatal. The read that found the damage fails too.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.logger.Error("store has a corrupt file", "path", info.Path)
			},
			// A failed rotation ends the process with a runtime error that omits the cause.
			WALCreated: func(info pebble.WALCreateInfo) {
				if info.Err != nil {
					s.logger.Error("store cannot create a write-ahead log", "path", info.Path, "error", info.Err.Error())
				} else if err := writeWALMarker(s.fs, s.path, uint64(info.FileNum)); err != nil {
					s.logger.Error("store cannot record its write-ahead log", "path", info.Path, "error", err.Error())
				}
			},
			BackgroundError: s.handleBackgroundError,
		},
	}
	walBytes, err := checkNewestWAL(s.fs, s.path)
	if err == nil && walBytes > 0 {
		err = s.checkSpace(uint64(walBytes) + openReserveBytes) // pebble.Open flushes the log to a table.
	}
	if err == nil {
		err = removeWALMarker(s.fs, s.path)
	}
	if err != nil {
		return err
	}
	if s.database, err = pebble.Open(s.path, options); err != nil {
		return err
	}
	if _, err = s.Load(); err != nil {
		_ = s.database.Close() // The error from Load is the cause.
		return err
	}
	return s.rewriteHeader()
}

// handleBackgroundError takes the failure of a flush or a compaction, which Pebble would retry at once and without end.
// It ends the process. Damage is left to the next Save, so that an Open in progress can set the store aside.
func (s *Store) handleBackgroundError(err error) {
	if !isCorruption(err) {
		pebblefs.Logger{Logger: s.logger}.Fatalf("store %s cannot write a table: %v", s.path, err)
	}
	s.damage.Store(&err)
}

// rewriteHeader puts the header in the new write-ahead log, so that it outlives
// the loss of the table into which Pebble has just moved the previous one.
func (s *Store) rewriteHeader() error {
	if s.header.Version == 0 {
		return nil
	}
	batch := s.database.NewBatch()
	if err := putHeader(batch, s.header, s.sums); err != nil {
		return err
	}
	return commitBatch(batch, true)
}

func putHeader(batch *pebble.Batch, h header, sums checksumSums) error {
	h.EntrySum = new(sums.getTotal())
	encoded, err := json.Marshal(h)
	return errors.Join(err, batch.Set([]byte(headerKey), encodeValue([]byte(headerKey), encoded), nil))
}

// Load implements replication.Store.
func (s *Store) Load() (replication.Contents, error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return replication.Contents{}, err
	}
	d := decoder{sums: checksumSums{0}, contents: replication.Contents{WasCorrupt: s.wasCorrupt}}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = d.decodeRecord(iterator.Key(), slices.Clone(iterator.Value()))
	}
	if closeError := iterator.Close(); closeError != nil {
		err = closeError
	}
	if err == nil {
		err = d.checkComplete()
	}
	if err != nil {
		return replication.Contents{}, err
	}
	s.header, s.sums = d.header, d.sums
	return d.contents, nil
}

// Save implements replication.Store.
func (s *Store) Save(update replication.Update) error {
	if s.failure != nil {
		return s.failure
	} else if damage := s.damage.Load(); damage != nil {
		if err := s.rebuildDatabase(); err != nil {
			return fmt.Errorf("%w, after %w", err, *damage)
		}
	}
	if update.SetAside != nil {
		if err := s.setLogAside(*update.SetAside); err != nil {
			return err
		}
	}
	batch := s.database.NewBatch()
	next, sums, err := s.fillBatch(batch, update)
	if err == nil {
		// A batch is written to the write-ahead log, and again when it is flushed.
		err = s.checkSpace(reserveBytes + 2*uint64(batch.Len()))
	}
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	if s.failure = commitBatch(batch, update.Sync); s.failure != nil {
		return s.failure
	}
	s.header, s.sums, s.wasCorrupt = next, sums, false
	return batch.Close()
}

func (s *Store) fillBatch(batch *pebble.Batch, update replication.Update) (header, checksumSums, error) {
	next := header{Version: formatVersion, State: update.State, SnapshotIndex: s.header.SnapshotIndex, LastIndex: update.LastIndex}
	var err error
	set := func(key, data []byte, numbers ...uint64) (value []byte) {
		value = encodeValue(key, data, numbers...)
		err = errors.Join(err, batch.Set(key, value, nil))
		return value
	}
	deleteEntries := func(after, last uint64) {
		if after < last {
			err = errors.Join(err, batch.DeleteRange(encodeEntryKey(after+1), encodeEntryKey(last+1), nil))
		}
	}
	deleteEntries(update.LastIndex, s.header.LastIndex)
	if snapshot := update.Snapshot; snapshot != nil {
		deleteEntries(s.header.SnapshotIndex, snapshot.Index)
		set([]byte(snapshotKey), snapshot.Data, snapshot.Index, snapshot.Term)
		next.SnapshotIndex = snapshot.Index
	}
	sums := s.sums.selectKept(&s.header, &update)
	for _, entry := range update.Entries {
		sums = sums.appendValue(set(encodeEntryKey(entry.Index), entry.Data, entry.Term))
	}
	return next, sums, errors.Join(err, putHeader(batch, next, sums))
}

func (s *Store) checkSpace(required uint64) error {
	usage, err := s.fs.GetDiskUsage(s.path)
	if err != nil {
		return fmt.Errorf("read free space of %s: %w", s.path, err)
	}
	if usage.AvailBytes < required {
		return fmt.Errorf("%w: %s has %d bytes free, and %d are required", replication.ErrFull, s.path, usage.AvailBytes, required)
	}
	return nil
}

// commitBatch converts the panic with which Pebble reports a failed write to an error.
func commitBatch(batch *pebble.Batch, sync bool) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("write failed: %v", cause)
		}
	}()
	return batch.Commit(&pebble.WriteOptions{Sync: sync})
}

// Close releases the directory. After a failed write Pebble cannot be closed, so
// Close returns that failure and the process must exit.
func (s *Store) Close() error {
	if s.failure != nil {
		return s.failure
	}
	return s.database.Close()
}
