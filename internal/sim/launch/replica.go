package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
)

// The names that the launcher uses in a replica's directory.
const (
	replicaConfigFile = "config.json"
	dataDirectory     = "data"
	oldDataDirectory  = "data-at-time-0"
	diskFullFile      = "disk-full"
)

// replicaProcess runs one replica, and keeps its process in the state that the
// failures in force call for.
type replicaProcess struct {
	process
	index          int
	directory      string
	killed, paused bool
}

// applyAction records the start or end of a replica event. reconcile then acts on the process.
func (r *replicaProcess) applyAction(action driver.Action, disk string) error {
	switch action.Event.Type {
	case scenario.ReplicaKill:
		r.killed = !action.End
		return r.replaceDisk(disk)
	case scenario.ReplicaPause:
		r.paused = !action.End
	case scenario.ReplicaDiskFull:
		if action.End {
			return os.Remove(filepath.Join(r.directory, diskFullFile))
		}
		return os.WriteFile(filepath.Join(r.directory, diskFullFile), nil, 0o600)
	}
	return nil
}

func (r *replicaProcess) reconcile() error {
	if r.killed {
		r.stopProcess()
		return nil
	}
	if r.child.Load() == nil {
		if err := r.startProcess(); err != nil {
			return fmt.Errorf("start replica %d: %w", r.index, err)
		}
	}
	if r.paused {
		r.sendSignal(syscall.SIGSTOP)
	} else {
		r.sendSignal(syscall.SIGCONT)
	}
	return nil
}

// saveOldDisk copies the data directory with the process stopped, so that the copy is of one moment.
func (r *replicaProcess) saveOldDisk() error {
	r.sendSignal(syscall.SIGSTOP)
	defer r.sendSignal(syscall.SIGCONT)
	for {
		if stat, err := readProcessStat(r.getPID()); err != nil || stat.isStopped {
			break
		}
		time.Sleep(100 * time.Microsecond)
	}
	return copyDurably(filepath.Join(r.directory, oldDataDirectory), filepath.Join(r.directory, dataDirectory))
}

func (r *replicaProcess) replaceDisk(disk string) error {
	if disk == scenario.DiskCorrupt {
		return r.corruptWriteAheadLogs()
	}
	if disk != scenario.DiskEmpty && disk != scenario.DiskOld {
		return nil
	}
	data := filepath.Join(r.directory, dataDirectory)
	if err := os.RemoveAll(data); err != nil || disk == scenario.DiskEmpty {
		return err
	}
	return copyDurably(data, filepath.Join(r.directory, oldDataDirectory))
}

// corruptWriteAheadLogs changes one byte near the start of each write-ahead log of the replicated log's store.
func (r *replicaProcess) corruptWriteAheadLogs() error {
	const corruptOffset = 24
	directory := filepath.Join(r.directory, dataDirectory, "log")
	names, err := fs.Glob(os.DirFS(directory), "*.log")
	for _, name := range names {
		path := filepath.Join(directory, name)
		data, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); len(data) > corruptOffset {
			data[corruptOffset]++
			err = errors.Join(err, os.WriteFile(path, data, 0o600))
		}
	}
	return err
}

// copyDurably copies a directory tree that only the owner can enter, and syncs the copy,
// so that a power cut does not damage it.
func copyDurably(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	err := filepath.WalkDir(destination, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, syncPath(path))
	})
	return errors.Join(err, syncPath(filepath.Dir(destination)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
