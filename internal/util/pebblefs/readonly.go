// Package pebblefs adapts the file system and the logger for the Pebble databases of a replica.
package pebblefs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ErrLocked reports that another process has the database open for writing.
var ErrLocked = errors.New("another process has the database open")

// ReadOnly is the file system for pebble.Options.ReadOnly. Pebble's own would
// create or truncate the lock file, which also fails on a read-only mount.
var ReadOnly vfs.FS = readOnlyFS{vfs.Default}

type readOnlyFS struct{ vfs.FS }

// Lock takes a shared lock, which excludes a writer. Without a lock file there is no writer.
func (readOnlyFS) Lock(name string) (io.Closer, error) {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	}
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: lock %s: %w", ErrLocked, name, err), file.Close())
	}
	return file, nil
}
