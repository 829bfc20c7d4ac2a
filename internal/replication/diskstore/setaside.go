package diskstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/pebblefs"
)

// divergedPrefix starts the name of a data directory, inside the store's own, that holds a diverged log.
const divergedPrefix = "diverged-"

// partialCopyName is the data directory of a copy that is still being written.
const partialCopyName = "partial-copy"

// ListDivergedLogs returns the paths of the logs that the store in directory has set aside. OpenReadOnly opens each.
func ListDivergedLogs(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), divergedPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// setLogAside durably copies the present contents, which hold the entry lost. The copy gets its name only when it is
// complete, so an existing one is from an attempt whose update a crash or a full disk prevented.
func (s *Store) setLogAside(lost replication.StoredPosition) error {
	directory := s.fs.PathDir(s.path)
	path := s.fs.PathJoin(directory, fmt.Sprintf("%s%d-%d", divergedPrefix, lost.Term, lost.Index))
	if _, err := s.fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		partialPath := s.fs.PathJoin(directory, partialCopyName)
		if err := s.copyContents(partialPath); err != nil {
			return fmt.Errorf("copy the diverged log to %s: %w", partialPath, err)
		}
		if err := s.fs.Rename(partialPath, path); err != nil {
			return err
		}
		s.logger.Error("the diverged log is set aside", "path", path)
	} else if err != nil {
		return err
	}
	return pebblefs.SyncDirectory(s.fs, directory)
}

// rebuildDatabase replaces a database in which a compaction has met damage with a copy of its contents. Only a
// compaction reads the deleted entries, so Open would accept that database again. If the contents are damaged too,
// the copy fails, and the next Open sets the database aside. A crash between the renames leaves an empty store.
func (s *Store) rebuildDatabase() error {
	directory := s.fs.PathDir(s.path)
	partialPath, setAsidePath := s.fs.PathJoin(directory, partialCopyName), s.fs.PathJoin(directory, setAsideName)
	if err := s.copyContents(partialPath); err != nil {
		return fmt.Errorf("copy the damaged log to %s: %w", partialPath, err)
	}
	s.logger.Error("store is damaged outside its contents, and is rebuilt", "set_aside_path", setAsidePath)
	_ = s.database.Close() // It may report the damage.
	s.damage.Store(nil)
	for _, step := range []func() error{
		func() error { return s.fs.RemoveAll(setAsidePath) },
		func() error { return s.fs.Rename(s.path, setAsidePath) },
		func() error { return s.fs.Rename(s.fs.PathJoin(partialPath, databaseName), s.path) },
		func() error { return errors.Join(s.fs.RemoveAll(partialPath), pebblefs.SyncDirectory(s.fs, directory)) },
		s.openDatabase,
	} {
		if err := step(); err != nil {
			s.failure = errors.New("replace the damaged log: " + err.Error()) // Even ErrFull is fatal now.
			return s.failure
		}
	}
	return nil
}

func (s *Store) copyContents(directory string) error {
	if err := errors.Join(s.fs.RemoveAll(directory), s.checkSpace(reserveBytes)); err != nil {
		return err
	}
	contents, err := s.Load()
	if err != nil {
		return err
	}
	copied, err := OpenOnFS(s.fs, directory, s.logger)
	if err != nil {
		return err
	}
	return errors.Join(copied.Save(replication.Update{
		State: contents.State, Snapshot: &contents.Snapshot, Entries: contents.Entries, LastIndex: s.header.LastIndex,
		Sync: true,
	}), copied.Close())
}
