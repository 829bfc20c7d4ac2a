package fleet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"fenmark.example/fenmark/internal/util/posix"
)

// process is a child process. It holds one descriptor and no thread of the
// launcher: the end of its control socket tells that it has exited.
type process struct {
	name    string
	pid     int
	control *os.File
	// replies receives once when the process is ready, and once for each later acknowledgement.
	replies chan struct{}
	exited  chan struct{}

	mutex sync.Mutex
	// ending is set when the pid must no longer be signalled.
	ending bool
}

// runOnSpawnThread runs a function on a thread that lasts as long as the
// launcher, because Linux sends the parent-death signal when the thread that
// forked exits.
var runOnSpawnThread = sync.OnceValue(func() chan<- func() {
	functions := make(chan func())
	go func() {
		runtime.LockOSThread()
		for function := range functions {
			function()
		}
	}()
	return functions
})

// spawnProcess starts a program, which inherits the sockets, and closes them.
// readControl must return when the control socket ends.
func (f *Fleet) spawnProcess(name string, arguments []string, sockets []*os.File, readControl func(*process)) (*process, error) {
	defer closeFiles(sockets)
	control, inherited, err := posix.NewPair()
	if err != nil {
		return nil, err
	}
	defer inherited.Close()
	attributes := &syscall.ProcAttr{
		Dir: f.directory, Env: f.getEnvironment(arguments[0]), Files: []uintptr{inherited.Fd(), f.log.Fd(), f.log.Fd()},
		// Its own process group keeps a terminal's interrupt for the launcher to handle.
		Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	}
	for _, socket := range sockets {
		attributes.Files = append(attributes.Files, socket.Fd())
	}
	p := &process{name: name, control: control, replies: make(chan struct{}, 2), exited: make(chan struct{})}
	path, spawned := filepath.Join(f.binaryDirectory, arguments[0]), make(chan error)
	runOnSpawnThread() <- func() {
		var err error
		p.pid, err = syscall.ForkExec(path, arguments, attributes)
		spawned <- err
	}
	if err := <-spawned; err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", path, err), control.Close())
	}
	go f.watchProcess(p, readControl)
	return p, nil
}

// getEnvironment keeps a process that hosts one device to few threads and a small heap.
func (f *Fleet) getEnvironment(program string) []string {
	switch {
	case f.config.Packed && program == controllerProgram:
		return []string{"GOMAXPROCS=2"}
	case f.config.Packed && program == feederProgram: // decoding and garbage collection must not delay a trip
		return []string{"GOMAXPROCS=2", "GOGC=300"}
	case f.config.Packed || program == radioProgram:
		return []string{"GOMAXPROCS=1"}
	}
	return []string{"GOMAXPROCS=1", "GOGC=25"}
}

func (f *Fleet) watchProcess(p *process, readControl func(*process)) {
	readControl(p)
	isUnexpected := p.kill()
	var status syscall.WaitStatus
	for {
		if _, err := syscall.Wait4(p.pid, &status, 0, nil); !errors.Is(err, syscall.EINTR) {
			break
		}
	}
	_ = p.control.Close()
	if isUnexpected {
		cause := fmt.Sprintf("exited with status %d", status.ExitStatus())
		if status.Signaled() {
			cause = "ended by signal: " + status.Signal().String()
		}
		f.reportFailure(fmt.Errorf("%s %s%s", p.name, cause, f.quoteLog()))
	}
	close(p.exited)
}

// kill sends SIGKILL, and reports whether it is the first call.
func (p *process) kill() bool { return p.sendSignal(syscall.SIGKILL) }

func (p *process) sendSignal(signal syscall.Signal) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ending {
		return false
	}
	p.ending = signal == syscall.SIGKILL
	_ = syscall.Kill(p.pid, signal) // the pid is that of a child that has not been reaped
	return true
}

// killProcesses returns when all have exited.
func killProcesses(processes []*process) {
	for _, p := range processes {
		p.kill()
	}
	for _, p := range processes {
		<-p.exited
	}
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}
