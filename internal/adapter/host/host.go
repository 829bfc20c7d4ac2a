// Package host runs an adapter on real streams, a real clock and a state file.
package host

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	redialDelay   = 250 * time.Millisecond
	stateFileName = "adapter.state"
	// digestSuffix follows the socket's path in that of the file with the digest of the latest state. A socket lies in
	// volatile storage, which an old copy of the disk does not replace.
	digestSuffix = ".state-digest"
	// bootIDPath changes its content whenever CLOCK_MONOTONIC restarts.
	bootIDPath = "/proc/sys/kernel/random/boot_id"
)

// Config describes an adapter process. Run sets the ClockID, the Seed and the saved state of its adapter.Config.
type Config struct {
	adapter.Config
	Dial                         Dialer
	SwitchSocket, StateDirectory string
	Logger                       *slog.Logger
}

// stream has a writer that never blocks the event loop.
type stream struct {
	io.Closer
	*posix.QueuedWriter
}

func newStream(connection io.ReadWriteCloser) *stream {
	return &stream{connection, posix.NewQueuedWriter(connection)}
}

type host struct {
	Config
	machine   *adapter.Adapter
	directory *os.File
	// inputs run on the event loop, which owns the fields below.
	inputs             chan func(now time.Duration)
	device, controller *stream
	// attachment identifies the controller in the frames that it gets.
	attachment    switchio.SwitchFrame
	loggedProblem string
	streamError   error
	hasSaveFailed bool
}

// Run serves the switch until an error makes that unsafe.
func Run(config Config) error {
	h := &host{Config: config, inputs: make(chan func(time.Duration))}
	if err := h.startMachine(); err != nil {
		return err
	}
	listener, err := posix.ListenUnix(config.SwitchSocket)
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	go h.connectDevice()
	go func() { failed <- h.acceptControllers(listener) }()
	for timer := time.NewTimer(0); ; posix.ResetTimer(timer, h.machine.NextDeadline()) {
		select {
		case err := <-failed:
			return err
		case handleInput := <-h.inputs:
			handleInput(posix.ReadClock())
		case <-timer.C:
		}
		if err := h.flushMachine(); err != nil {
			return err
		}
	}
}

func (h *host) getStatePath() string { return filepath.Join(h.StateDirectory, stateFileName) }

func (h *host) startMachine() (err error) {
	if err := os.MkdirAll(h.StateDirectory, 0o700); err != nil {
		return err
	}
	if h.directory, err = os.Open(h.StateDirectory); err != nil {
		return err
	}
	if err := unix.Flock(int(h.directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s, which only one adapter may use: %w", h.StateDirectory, err)
	}
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	h.ClockID, h.Seed = string(bootID), rand.Uint64()
	if h.SavedState, err = os.ReadFile(h.getStatePath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	h.MayBeOutdated = h.SavedState != nil && !h.isLatestState(h.SavedState)
	if h.machine, err = adapter.New(h.Config.Config, posix.ReadClock()); err != nil {
		return fmt.Errorf("%s: %w", h.getStatePath(), err)
	}
	return nil
}

func (h *host) getDigestPath() string { return h.SwitchSocket + digestSuffix }

// isLatestState reports that state is the last one that an adapter has saved since the boot.
func (h *host) isLatestState(state []byte) bool {
	latest, err := os.ReadFile(h.getDigestPath())
	digest := sha256.Sum256(state)
	return err == nil && bytes.Equal(latest, digest[:])
}

func (h *host) flushMachine() error {
	now := posix.ReadClock()
	output := h.machine.Flush(now)
	if output.State != nil {
		if err := h.saveState(output.State); err != nil {
			return err
		}
	}
	if output.Warning != nil {
		h.Logger.Warn(output.Warning.Error(), "path", h.getStatePath())
	}
	// A write fails only on a broken stream, whose reader then reports its end.
	if output.ClosesDevice {
		closeStream(&h.device)
	} else if h.device != nil && len(output.DeviceBytes) > 0 {
		_, _ = h.device.Write(output.DeviceBytes)
	}
	for _, reading := range output.Readings {
		frame := h.attachment
		frame.Reading = reading
		_ = switchio.WriteFrame(h.controller, frame)
	}
	if output.NewCabinetReason != "" {
		h.Logger.Warn("a new event history begins", "reason", output.NewCabinetReason)
	}
	h.logProblem(h.machine.GetProblem(now))
	return nil
}

// saveState replaces the state file. If that fails, as on a full disk, it removes the file instead: a later process is
// safe with no state, but not with an outdated one.
func (h *host) saveState(state []byte) error {
	digest := sha256.Sum256(state)
	saveErr := errors.Join(os.WriteFile(h.getDigestPath(), digest[:], 0o600),
		renameio.WriteFile(h.getStatePath(), state, 0o600, renameio.WithTempDir(h.StateDirectory)))
	if saveErr != nil {
		if err := os.Remove(h.getStatePath()); err != nil && !errors.Is(err, os.ErrNotExist) {
			return errors.Join(saveErr, err)
		}
		if !h.hasSaveFailed {
			h.Logger.Warn("the state is not saved, so a restart will begin a new event history", "error", saveErr)
		}
	}
	h.hasSaveFailed = saveErr != nil
	return h.directory.Sync()
}

func closeStream(s **stream) {
	if *s != nil {
		_ = (*s).Close()
		*s = nil
	}
}

func (h *host) logProblem(problem string) {
	if problem != "" && h.device == nil && h.streamError != nil {
		problem = "there is no link to the device: " + h.streamError.Error()
	}
	switch problem {
	case h.loggedProblem:
	case "":
		h.Logger.Info("the switch's state is known")
	default:
		h.Logger.Warn("the switch's state is unknown", "reason", problem)
	}
	h.loggedProblem = problem
}

func (h *host) connectDevice() {
	for ; ; time.Sleep(redialDelay) {
		connection, err := h.Dial()
		if err != nil {
			h.inputs <- func(time.Duration) { h.streamError = err }
			continue
		}
		device := newStream(connection)
		h.inputs <- func(time.Duration) {
			h.device, h.streamError = device, nil
			h.machine.SetConnected(true)
		}
		_ = readStream(connection, func(data []byte) {
			h.inputs <- func(now time.Duration) {
				if h.device == device {
					h.machine.HandleDeviceBytes(now, data)
				}
			}
		})
		h.inputs <- func(time.Duration) {
			if h.device == device {
				closeStream(&h.device)
				h.machine.SetConnected(false)
			}
		}
	}
}

func (h *host) acceptControllers(listener *os.File) error {
	for {
		connection, err := posix.Accept(listener)
		if err != nil {
			return err
		}
		go h.serveController(connection)
	}
}

func (h *host) serveController(connection *os.File) {
	defer connection.Close()
	controller := newStream(connection)
	buffer := make([]byte, switchio.GetFrameSize[switchio.ControllerFrame]())
	for {
		if _, err := io.ReadFull(connection, buffer); err != nil {
			break
		}
		frame, err := switchio.DecodeFrame[switchio.ControllerFrame](buffer)
		if err != nil {
			h.Logger.Error("the controller is of another release", "error", err)
			break
		}
		h.inputs <- func(now time.Duration) { h.handleFrame(now, controller, frame) }
	}
	h.inputs <- func(time.Duration) {
		if h.controller == controller {
			h.controller = nil
			h.machine.Detach()
		}
	}
}

func (h *host) handleFrame(now time.Duration, sender *stream, frame switchio.ControllerFrame) {
	attachment := switchio.SwitchFrame{Switch: frame.Switch, Attachment: frame.Attachment}
	isCurrent := sender == h.controller && attachment == h.attachment
	switch {
	case frame.Attach:
		if h.controller != nil && !isCurrent {
			_ = switchio.WriteFrame(h.controller, h.attachment) // A frame with no reading is a detachment.
		}
		h.controller, h.attachment = sender, attachment
		h.machine.Attach()
	case isCurrent:
		h.machine.HandleRequest(now, frame.Request)
	}
}
