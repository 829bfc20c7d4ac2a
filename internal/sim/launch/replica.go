package launch

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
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

const logTailBytes = 2000

// replicaProcess runs one replica, and keeps its process in the state that the
// failures in force call for.
type replicaProcess struct {
	index     int
	directory string
	logPath   string
	arguments []string // the program, then its arguments
	// onExit is called, from another goroutine, if the process exits by itself.
	onExit func(error)

	killed, paused bool
	child          atomic.Pointer[child] // nil while no process runs
}

type child struct {
	process *os.Process
	exited  chan struct{}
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

func (r *replicaProcess) sendSignal(signal syscall.Signal) {
	if c := r.child.Load(); c != nil {
		_ = c.process.Signal(signal) // fails only after an exit, which onExit reports
	}
}

func (r *replicaProcess) startProcess() error {
	log, err := os.OpenFile(r.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(r.arguments[0], r.arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	// Its own session keeps the terminal's interrupt from the replica. Under Linux's autogroup
	// scheduling it also gives the replica a CPU share apart from the simulated devices.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the starting thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- err
			return
		}
		c := &child{process: command.Process, exited: make(chan struct{})}
		r.child.Store(c)
		started <- nil
		_ = command.Wait() // ProcessState holds the outcome
		close(c.exited)
		if r.child.CompareAndSwap(c, nil) {
			r.onExit(fmt.Errorf("replica %d exited (%s); %s ends with:\n%s", r.index, command.ProcessState, r.logPath, readTail(r.logPath)))
		}
	}()
	return <-started
}

func (r *replicaProcess) stopProcess() {
	if c := r.child.Swap(nil); c != nil {
		_ = c.process.Kill() // fails only after an exit
		<-c.exited
	}
}

// getPID returns 0 while no process runs.
func (r *replicaProcess) getPID() int {
	if c := r.child.Load(); c != nil {
		return c.process.Pid
	}
	return 0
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
	if disk != scenario.DiskEmpty && disk != scenario.DiskOld {
		return nil
	}
	data := filepath.Join(r.directory, dataDirectory)
	if err := os.RemoveAll(data); err != nil || disk == scenario.DiskEmpty {
		return err
	}
	return copyDurably(data, filepath.Join(r.directory, oldDataDirectory))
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

func readTail(path string) []byte {
	data, _ := os.ReadFile(path) // the tail only adds detail to another error
	return bytes.TrimSpace(data[max(0, len(data)-logTailBytes):])
}
