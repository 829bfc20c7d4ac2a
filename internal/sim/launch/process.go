package launch

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

const logTailBytes = 2000

// process is a replica or a gateway, which can be killed and started again.
type process struct {
	name      string
	logPath   string
	arguments []string // the program, then its arguments
	// onExit is called, from another goroutine, if the process exits by itself.
	onExit func(error)

	child atomic.Pointer[child] // nil while no process runs
}

type child struct {
	process *os.Process
	exited  chan struct{}
}

func (p *process) sendSignal(signal syscall.Signal) {
	if c := p.child.Load(); c != nil {
		_ = c.process.Signal(signal) // fails only after an exit, which onExit reports
	}
}

func (p *process) startProcess() error {
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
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
		p.child.Store(c)
		started <- nil
		_ = command.Wait() // ProcessState holds the outcome
		close(c.exited)
		if p.child.CompareAndSwap(c, nil) {
			p.onExit(fmt.Errorf("%s exited (%s); %s ends with:\n%s", p.name, command.ProcessState, p.logPath, readTail(p.logPath)))
		}
	}()
	return <-started
}

func (p *process) stopProcess() {
	if c := p.child.Swap(nil); c != nil {
		_ = c.process.Kill() // fails only after an exit
		<-c.exited
	}
}

// getPID returns 0 while no process runs.
func (p *process) getPID() int {
	if c := p.child.Load(); c != nil {
		return c.process.Pid
	}
	return 0
}

func readTail(path string) []byte {
	data, _ := os.ReadFile(path) // the tail only adds detail to another error
	return bytes.TrimSpace(data[max(0, len(data)-logTailBytes):])
}
