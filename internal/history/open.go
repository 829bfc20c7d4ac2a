package history

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"fenmark.example/fenmark/internal/util/pebblefs"
)

const openRetryDelay = 10 * time.Second

// openIfDue opens the database if it is not open, and replaces it if it was found damaged.
func (s *Store) openIfDue() {
	d, _ := s.getDatabase()
	var err error
	switch {
	case s.failure.Err() != nil:
		return
	case d != nil && d.isDamaged.Load():
		s.close()
		err = errDamaged
	case d == nil && time.Now().After(s.nextOpenAt):
		d, err = s.openAndMigrate()
	default:
		return
	}
	if isDamage(err) {
		if d, err = nil, s.setAside(s.path, err); err == nil {
			d, err = s.openAndMigrate()
		}
	}
	s.setDatabase(d, err)
	s.setProblem(err)
	s.nextOpenAt = time.Now().Add(openRetryDelay)
	s.endFirstOpening()
}

func (s *Store) setDatabase(d *database, openError error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database, s.openError = d, openError
}

// setAside renames a damaged file or directory. The other replicas hold the same events.
func (s *Store) setAside(path string, damage error) error {
	damagedPath := fmt.Sprintf("%s.damaged-%d", path, time.Now().UnixMilli())
	s.logger.Error("history is damaged; it is set aside, and copied again from the other replicas", "path", damagedPath, "error", damage.Error())
	return s.fs.Rename(path, damagedPath)
}

func (s *Store) openAndMigrate() (*database, error) {
	if err := s.fs.MkdirAll(s.path, 0o700); err != nil {
		return nil, err
	}
	if err := s.checkSpace(pruneReserveBytes); err != nil {
		return nil, err
	}
	d, err := openDatabase(s.path, &pebble.Options{FS: s.fs, Logger: pebblefs.Logger{Logger: s.logger.With("store", "history"), HandleFatal: s.handleFatal}})
	if err != nil {
		return nil, err
	}
	if err := s.migrateLegacyFile(d); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// close syncs and closes the database, if it is open.
func (s *Store) close() {
	d, err := s.getDatabase()
	if err != nil {
		return
	}
	s.setDatabase(nil, errNotOpen)
	s.setProblem(d.close())
}
