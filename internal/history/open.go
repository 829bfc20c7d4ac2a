package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
)

const lockTimeout = 5 * time.Second

var errDamaged = errors.New("the history file is damaged")

// OpenStore opens or creates the history file at path. It renames a damaged file
// and starts an empty one, since the other replicas hold the same events.
func OpenStore(path string, logger *slog.Logger) (*Store, error) {
	store, err := openFile(path, false)
	if isDamage(err) {
		damagedPath := fmt.Sprintf("%s.damaged-%d", path, time.Now().Unix())
		logger.Error("history is damaged; it is set aside, and copied again from the other replicas", "path", damagedPath, "error", err)
		if err = os.Rename(path, damagedPath); err == nil {
			store, err = openFile(path, false)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return store, nil
}

// isDamage separates a damaged file from errors of the environment, such as a held lock.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, bbolterrors.ErrInvalid) || errors.Is(err, bbolterrors.ErrChecksum) ||
		err != nil && strings.Contains(err.Error(), "file size too small") // bbolt has no error value for truncated metadata.
}

func openFile(path string, isReadOnly bool) (*Store, error) {
	s := &Store{}
	s.coverage.Store(&coverage{})
	if err := catchDamage(func() (err error) {
		s.database, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: isReadOnly})
		return err
	}); err != nil {
		return nil, err
	}
	var isNew bool
	err := runTransaction(s.database.View, func(tx *bbolt.Tx) error {
		if isNew = tx.Bucket(metaBucket) == nil; isNew {
			return nil
		}
		return s.loadMetadata(tx.Bucket(metaBucket))
	})
	if err == nil && isNew {
		err = runTransaction(s.database.Update, createBuckets)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func createBuckets(tx *bbolt.Tx) error {
	for _, name := range [][]byte{metaBucket, eventsBucket, topicsBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	meta := tx.Bucket(metaBucket)
	return errors.Join(meta.Put(formatKey, []byte(Format)), meta.Put(coverageKey, []byte("[]")))
}

func (s *Store) loadMetadata(meta *bbolt.Bucket) error {
	if format := meta.Get(formatKey); string(format) != Format {
		return fmt.Errorf("the format is %q; this release reads %q", format, Format)
	}
	if err := json.Unmarshal(meta.Get(coverageKey), s.coverage.Load()); err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

// runTransaction runs body in begin, which is the database's View or Update.
func runTransaction(begin func(func(*bbolt.Tx) error) error, body func(*bbolt.Tx) error) error {
	return catchDamage(func() error { return begin(body) })
}

// catchDamage turns the panic or memory fault with which bbolt meets a damaged page
// into an error, so that the history cannot stop the replica.
func catchDamage(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}
