package diskstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// orderedFS makes each new file's directory entry durable at once. Pebble creates
// a manifest and then a marker that names it, with one directory sync after both.
// A power loss that kept only the marker would leave the database unreadable.
type orderedFS struct{ vfs.FS }

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	directory, err := fs.OpenDir(fs.PathDir(name))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
