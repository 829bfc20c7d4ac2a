package pebblefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Ordered makes each new file's directory entry durable at once. Pebble creates
// a manifest and then a marker that names it, with one directory sync after both.
// A power loss that kept only the marker would leave the database unreadable.
type Ordered struct{ vfs.FS }

// Create implements vfs.FS.
func (fs Ordered) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := SyncDirectory(fs, fs.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// SyncDirectory makes the entries of the directory name durable.
func SyncDirectory(fs vfs.FS, name string) error {
	directory, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
