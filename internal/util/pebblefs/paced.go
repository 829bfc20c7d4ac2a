package pebblefs

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The part of a sync that exceeds fastSyncTime is followed by a pause of pauseRatio times
	// its length. On a slow disk, the database then syncs about a tenth of the time.
	fastSyncTime = 20 * time.Millisecond
	pauseRatio   = 10
)

// Paced is the file system of a database that shares its disk with the Raft log.
// It runs one sync at a time, with a pause after each slow one, so a sync of the
// log waits for at most one of them. A synchronous commit reaches the kernel, and
// so survives a crash of the process, but is synced only within RunDurably.
//
// It never returns the error of a write to Pebble, which would end the process.
type Paced struct {
	vfs.FS
	// StopPausing ends the pauses for good, for a shutdown.
	StopPausing func()

	handleFailure func(error)
	pausesEnded   <-chan struct{}
	syncsWAL      atomic.Bool
	syncMutex     sync.Mutex
	nextSyncAt    time.Time
}

// NewPaced wraps base. handleFailure gets the error of a failed write, and must not return.
func NewPaced(base vfs.FS, handleFailure func(error)) *Paced {
	ctx, cancel := context.WithCancel(context.Background())
	return &Paced{FS: base, StopPausing: cancel, handleFailure: handleFailure, pausesEnded: ctx.Done()}
}

// RunDurably calls commit, whose synchronous commit also makes all earlier ones durable.
func (fs *Paced) RunDurably(commit func() error) error {
	fs.syncsWAL.Store(true)
	defer fs.syncsWAL.Store(false)
	return commit()
}

func (fs *Paced) runSync(syncFile func() error) error {
	fs.syncMutex.Lock()
	defer fs.syncMutex.Unlock()
	select {
	case <-time.After(time.Until(fs.nextSyncAt)):
	case <-fs.pausesEnded:
	}
	start := time.Now()
	err := syncFile()
	fs.nextSyncAt = time.Now().Add(pauseRatio * (time.Since(start) - fastSyncTime))
	return fs.checkWrite(err)
}

// checkWrite returns only if err is nil.
func (fs *Paced) checkWrite(err error) error {
	if err != nil {
		fs.handleFailure(err)
	}
	return err
}

func (fs *Paced) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file, fs: fs, isWAL: strings.HasSuffix(name, ".log")}, nil
}

// Create implements vfs.FS. It makes a manifest's directory entry durable at once,
// since a power loss could otherwise keep only the marker that names it.
func (fs *Paced) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if fs.checkWrite(err) == nil && strings.HasPrefix(fs.PathBase(name), "MANIFEST") {
		if err := SyncDirectory(fs, fs.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return fs.wrapFile(name, file, err)
}

// ReuseForWrite implements vfs.FS.
func (fs *Paced) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	return fs.wrapFile(newName, file, fs.checkWrite(err))
}

// OpenDir implements vfs.FS.
func (fs *Paced) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return fs.wrapFile("", file, err)
}

type pacedFile struct {
	vfs.File
	fs    *Paced
	isWAL bool
}

func (f *pacedFile) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	return size, f.fs.checkWrite(err)
}

func (f *pacedFile) Sync() error { return f.fs.runSync(f.File.Sync) }

func (f *pacedFile) SyncData() error {
	if f.isWAL && !f.fs.syncsWAL.Load() {
		return nil
	}
	return f.fs.runSync(f.File.SyncData)
}

// SyncTo does nothing. It promises no durability, and would use the disk outside the pacing.
func (*pacedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Close syncs a write-ahead log, because Pebble tolerates a torn tail only in the newest.
func (f *pacedFile) Close() (err error) {
	if f.isWAL {
		err = f.fs.runSync(f.File.SyncData)
	}
	return f.fs.checkWrite(errors.Join(err, f.File.Close()))
}
