package device

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"fenmark.example/fenmark/internal/util/posix"
)

const (
	// maxBatchInputs bounds the inputs between two flushes, and the inputs that
	// wait. Past it, readers stop and the sockets' buffers fill.
	maxBatchInputs = 256
	statusFailure  = 3
)

// input runs on the loop's goroutine.
type input func(now time.Duration)

// Loop is the event loop of a device process.
type Loop struct {
	commands *gob.Decoder
	reports  *gob.Encoder
	inputs   chan input
	err      error
}

// RunMain is the main function of a device process. It returns when the
// launcher closes the control socket, or dies.
func RunMain(run func(*Loop) error) {
	control, err := posix.Inherit(0)
	if info, statErr := os.Stdin.Stat(); statErr != nil || info.Mode()&os.ModeSocket == 0 {
		err = errors.New("standard input is not a control socket; `fenmark run`, `up` and `demo` start this program")
	}
	if err == nil {
		err = run(&Loop{commands: gob.NewDecoder(control), reports: newEncoder(control), inputs: make(chan input, maxBatchInputs)})
	}
	if err != nil && !errors.Is(err, errControlClosed) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", os.Args[0], err)
		os.Exit(statusFailure)
	}
}

var errControlClosed = errors.New("the control socket is closed")

func newEncoder(w io.Writer) *gob.Encoder { return gob.NewEncoder(posix.NewQueuedWriter(w)) }

// sendValue writes to a lossless link. A link breaks only when the process at
// its other end has exited, which that process's launcher reports.
func (l *Loop) sendValue(link *gob.Encoder, value any) {
	if err := link.Encode(value); errors.Is(err, posix.ErrQueueFull) {
		l.err = err
	}
}

func (l *Loop) sendReport(report Report) { l.sendValue(l.reports, report) }

// stopLoop ends the loop from another goroutine.
func (l *Loop) stopLoop(err error) { l.inputs <- func(time.Duration) { l.err = err } }

// receiveValues hands each value on a link to the loop, until the link ends.
func receiveValues[T any](l *Loop, link *gob.Decoder, handle func(time.Duration, *T)) {
	for {
		value := new(T)
		if link.Decode(value) != nil {
			return
		}
		l.inputs <- func(now time.Duration) { handle(now, value) }
	}
}

// acceptConnections serves each connection on a goroutine of its own.
func (l *Loop) acceptConnections(listener *os.File, serve func(*os.File)) {
	for {
		connection, err := posix.Accept(listener)
		if err != nil {
			l.stopLoop(fmt.Errorf("accept: %w", err))
			return
		}
		go func() {
			defer connection.Close()
			serve(connection)
		}()
	}
}

// runMachine reports readiness, then calls flush after each batch of inputs and
// at the deadline that flush returns.
func (l *Loop) runMachine(handleCommand func(time.Duration, *Command), flush func(now time.Duration) time.Duration) error {
	go func() {
		receiveValues(l, l.commands, handleCommand)
		l.stopLoop(errControlClosed)
	}()
	l.sendReport(Report{})
	timer := time.NewTimer(0)
	for l.err == nil {
		select {
		case next := <-l.inputs:
			next(posix.ReadClock())
		case <-timer.C:
		}
		for range len(l.inputs) {
			(<-l.inputs)(posix.ReadClock())
		}
		posix.ResetTimer(timer, flush(posix.ReadClock()))
	}
	return l.err
}
