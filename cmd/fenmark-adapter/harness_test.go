package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/adaptertest"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

const (
	recloserMapPath = "../../deploy/point-maps/recloser.json"
	// senseTime leaves room for a loaded machine.
	senseTime   = switchio.MaxSenseMS * time.Millisecond
	waitTimeout = time.Minute
	// runMainVariable makes the test binary act as the adapter.
	runMainVariable = "FENMARK_TEST_RUN_ADAPTER"
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout: expected %s", description)
		}
	}
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func createAdapterCommand(t *testing.T, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--sense-ms", fmt.Sprint(senseTime.Milliseconds()))
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

// runCheck repeats `check` while a busy host makes its round trips too long for senseTime.
func runCheck(t *testing.T, arguments ...string) (output []byte, err error) {
	waitUntil(t, "round trips that fit --sense-ms", func() bool {
		output, err = createAdapterCommand(t, append([]string{"check"}, arguments...)...).CombinedOutput()
		return !bytes.Contains(output, []byte("PROBLEM --sense-ms"))
	})
	return output, err
}

func startProcess(t *testing.T, command *exec.Cmd) {
	command.Stdout, command.Stderr = t.Output(), t.Output()
	checkError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

// chunk is one read or write of a device's stream.
type chunk struct {
	isFromMaster bool
	data         []byte
}

// deviceServer runs a simulated recloser on one stream at a time.
type deviceServer struct {
	mutex  sync.Mutex
	device *adaptertest.Device
	stream io.ReadWriteCloser
	chunks []chunk
}

func startDevice(t *testing.T) *deviceServer {
	points, err := pointmap.Load(recloserMapPath)
	checkError(t, err)
	s := &deviceServer{device: adaptertest.NewDevice(points)}
	go func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			s.updateDevice(func(time.Duration) {})
		}
	}(t.Context())
	return s
}

func (s *deviceServer) updateDevice(change func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := posix.ReadClock()
	change(now)
	if output := s.device.Flush(now); output != nil && s.stream != nil {
		s.chunks = append(s.chunks, chunk{false, output})
		_, _ = s.stream.Write(output)
	}
}

func (s *deviceServer) serveStream(stream io.ReadWriteCloser) {
	defer stream.Close()
	s.updateDevice(func(time.Duration) {
		s.stream = stream
		s.device.ResetStream()
	})
	for buffer := make([]byte, 1024); ; {
		size, err := stream.Read(buffer)
		if err != nil {
			return
		}
		s.updateDevice(func(now time.Duration) {
			s.chunks = append(s.chunks, chunk{true, bytes.Clone(buffer[:size])})
			s.device.Receive(now, buffer[:size])
		})
	}
}

func (s *deviceServer) serveListener(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		s.serveStream(connection)
	}
}

func (s *deviceServer) listOperations() (operations []adaptertest.Operation) {
	s.updateDevice(func(time.Duration) { operations = s.device.Operations })
	return operations
}

// cabinet is an adapter process, and the test's attachment to it as the controller.
type cabinet struct {
	t         *testing.T
	directory string
	arguments []string
	process   *exec.Cmd

	mutex   sync.Mutex
	socket  net.Conn
	reading switchio.Reading
}

func startCabinet(t *testing.T, arguments ...string) *cabinet {
	directory, err := os.MkdirTemp("", "adapter") // A socket's path is limited to 108 bytes.
	checkError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	c := &cabinet{t: t, directory: directory}
	c.arguments = append(arguments, "--switch", filepath.Join(directory, "switch"), "--state", directory)
	c.startAdapter()
	go func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			c.receiveReadings()
		}
	}(t.Context())
	c.waitForReading("an idle switch", func(r switchio.Reading) bool { return !r.Moving })
	return c
}

func (c *cabinet) startAdapter() {
	c.process = createAdapterCommand(c.t, c.arguments...)
	startProcess(c.t, c.process)
}

func (c *cabinet) receiveReadings() {
	socket, err := net.Dial("unix", filepath.Join(c.directory, "switch"))
	if err != nil {
		return
	}
	defer socket.Close()
	_ = switchio.WriteFrame(socket, switchio.ControllerFrame{Switch: 7, Attachment: 1, Attach: true})
	for buffer := make([]byte, switchio.GetFrameSize[switchio.SwitchFrame]()); ; {
		if _, err := io.ReadFull(socket, buffer); err != nil {
			return
		}
		frame, _ := switchio.DecodeFrame[switchio.SwitchFrame](buffer)
		if frame.Reading == switchio.ResetReading {
			return
		}
		if frame.Switch == 7 && !frame.Reading.IsReplay {
			c.mutex.Lock()
			c.socket, c.reading = socket, frame.Reading
			c.mutex.Unlock()
		}
	}
}

func (c *cabinet) getReading() switchio.Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reading
}

func (c *cabinet) waitForReading(description string, isMet func(switchio.Reading) bool) (reading switchio.Reading) {
	c.t.Helper()
	waitUntil(c.t, description, func() bool {
		reading = c.getReading()
		return posix.ReadClock() < reading.ValidUntil && isMet(reading)
	})
	return reading
}

// moveSwitch sends a request, and expects the contacts to follow it.
func (c *cabinet) moveSwitch(request switchio.Request) switchio.Reading {
	c.t.Helper()
	request.ID, request.Deadline, request.Cause = uint64(
		posix.ReadClock(),
	), posix.ReadClock()+10*time.Second, switchio.CauseCommand
	c.mutex.Lock()
	err := switchio.WriteFrame(c.socket, switchio.ControllerFrame{Switch: 7, Attachment: 1, Request: request})
	c.mutex.Unlock()
	checkError(c.t, err)
	r := c.waitForReading("an outcome", func(r switchio.Reading) bool { return r.RequestID == request.ID && !r.Moving })
	if r.Outcome != switchio.OutcomeDone || r.Event.Closed != request.Close || r.Event.Cause != switchio.CauseCommand {
		c.t.Fatalf("got %+v for %+v", r, request)
	}
	return r
}
