package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fenmark.example/fenmark/internal/adapter/adaptertest"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

func serveTCP(t *testing.T, server *deviceServer) []string {
	listener := listenOnLoopback(t)
	go server.serveListener(listener)
	return []string{"--map", recloserMapPath, "--device", "tcp://" + listener.Addr().String()}
}

// writeCertificate returns the path of a key with its self-signed certificate.
func writeCertificate(t *testing.T) string {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	checkError(t, err)
	encodedKey, _ := x509.MarshalPKCS8PrivateKey(key)
	path := filepath.Join(t.TempDir(), "identity.pem")
	checkError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), 0o600))
	return path
}

func serveTLS(t *testing.T, server *deviceServer) []string {
	devicePath, adapterPath := writeCertificate(t), writeCertificate(t)
	certificate, err := tls.LoadX509KeyPair(devicePath, devicePath)
	checkError(t, err)
	listener := tls.NewListener(listenOnLoopback(t),
		&tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert})
	go server.serveListener(listener)
	return []string{"--map", recloserMapPath, "--device", "tls://" + listener.Addr().String(),
		"--tls-cert", adapterPath, "--tls-key", adapterPath, "--tls-ca", devicePath}
}

func serveSerial(t *testing.T, server *deviceServer) []string {
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	checkError(t, err)
	checkError(t, unix.IoctlSetPointerInt(int(terminal.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPTN)
	checkError(t, err)
	go server.serveStream(terminal)
	return []string{"--map", recloserMapPath, "--device", fmt.Sprintf("serial:/dev/pts/%d?baud=115200", number)}
}

func TestSwitchMovesOverEachTransport(t *testing.T) {
	for name, serve := range map[string]func(*testing.T, *deviceServer) []string{
		"tcp": serveTCP, "tls": serveTLS, "serial": serveSerial,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startDevice(t)
			c := startCabinet(t, serve(t, server)...)
			c.moveSwitch(switchio.Request{Close: true})
			c.moveSwitch(switchio.Request{})
			if operations := server.listOperations(); len(operations) != 2 {
				t.Fatalf("the device carried out %+v", operations)
			}
		})
	}
}

func TestKilledAndPausedProcess(t *testing.T) {
	t.Parallel()
	server := startDevice(t)
	c := startCabinet(t, serveTCP(t, server)...)
	before := c.moveSwitch(switchio.Request{Close: true})
	if output, err := createAdapterCommand(
		t,
		c.arguments...).CombinedOutput(); !strings.Contains(
		string(output),
		"only one adapter",
	) {
		t.Fatalf("a second adapter ended with %v: %s", err, output)
	}

	checkError(t, c.process.Process.Kill())
	_ = c.process.Wait()
	c.startAdapter()
	after := c.waitForReading("a new attachment", func(r switchio.Reading) bool { return r.Number > before.Number })
	if after.Cabinet != before.Cabinet || after.Event != before.Event {
		t.Fatalf("the reading %+v has become %+v", before, after)
	}

	checkError(t, c.process.Process.Signal(syscall.SIGSTOP))
	waitUntil(t, "the lease to end", func() bool { return posix.ReadClock() > c.getReading().ValidUntil })
	server.updateDevice(func(now time.Duration) { server.device.SetPosition(now, pointmap.Off) })
	checkError(t, c.process.Process.Signal(syscall.SIGCONT))
	if r := c.waitForReading(
		"a lease",
		func(switchio.Reading) bool { return true },
	); r.Event.Closed ||
		r.Cabinet == before.Cabinet {
		t.Fatalf("got %+v, expected an open switch in a new cabinet", r)
	}
}

func TestCheckPrintsEachPointWithItsQuality(t *testing.T) {
	t.Parallel()
	server := startDevice(t)
	arguments := serveTCP(t, server)
	expectOutput := func(expectsSuccess bool, pattern string) {
		t.Helper()
		output, err := runCheck(t, arguments...)
		if (err == nil) != expectsSuccess || !regexp.MustCompile(pattern).Match(output) {
			t.Fatalf("ended with %v, expected %q in:\n%s", err, pattern, output)
		}
	}
	expectOutput(true, `(?s)open +binary 1 +1 +on +good.*100\.0 A.*sense_ms must be at least \d+`)
	server.updateDevice(func(now time.Duration) {
		server.device.SetQuality(now, pointmap.ToVoltage, application.CommunicationLost)
	})
	expectOutput(false, `PROBLEM to_voltage: binary 3 is offline, communication lost`)
	server.updateDevice(func(time.Duration) { server.device.SetSignal(0, pointmap.Tripped, pointmap.On) })
	expectOutput(false, `PROBLEM tripped: an event has no time`)
	if operations := server.listOperations(); operations != nil {
		t.Fatalf("the device carried out %+v", operations)
	}
}

func TestDeviceWithAnotherAuthorityIsRefused(t *testing.T) {
	arguments := append(append([]string{"check"}, serveTLS(t, startDevice(t))...), "--tls-ca", writeCertificate(t))
	if output, err := createAdapterCommand(
		t,
		arguments...).CombinedOutput(); err == nil ||
		!strings.Contains(string(output), "x509") {
		t.Fatalf("ended with %v: %s", err, output)
	}
}

func TestCheckRefusesASelectTimeoutLongerThanMapped(t *testing.T) {
	t.Parallel()
	server := startDevice(t)
	arguments := append(serveTCP(t, server), "--test-select")
	if output, err := runCheck(t, arguments...); err != nil || server.listOperations() != nil {
		t.Fatalf("ended with %v after the operations %+v: %s", err, server.listOperations(), output)
	}
	points, err := pointmap.Load(recloserMapPath)
	checkError(t, err)
	points.SelectTimeout = time.Hour
	server.updateDevice(func(time.Duration) { server.device = adaptertest.NewDevice(points) })
	if output, err := runCheck(t, arguments...); err == nil || !bytes.Contains(output, []byte("expected a timeout")) {
		t.Fatalf("ended with %v, expected a refusal: %s", err, output)
	}
}

func TestCheckRefusesASenseTimeThatTheControllerRefuses(t *testing.T) {
	command := createAdapterCommand(t, append([]string{"check"}, serveTCP(t, startDevice(t))...)...)
	command.Args = append(command.Args, "--sense-ms", "1501")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "to 1500") {
		t.Fatalf("ended with %v: %s", err, output)
	}
}

func TestSwitchMovesWhileItsStateCannotBeSaved(t *testing.T) {
	t.Parallel()
	c := startCabinet(t, serveTCP(t, startDevice(t))...)
	statePath := filepath.Join(c.directory, "adapter.state")
	checkError(t, unix.Prlimit(c.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.moveSwitch(switchio.Request{Close: true})
	if _, err := os.Stat(statePath); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the outdated %s gives %v, expected no such file", statePath, err)
	}
}

func TestOldCopyOfTheStateBeginsANewHistory(t *testing.T) {
	t.Parallel()
	c := startCabinet(t, serveTCP(t, startDevice(t))...)
	statePath := filepath.Join(c.directory, "adapter.state")
	oldState, err := os.ReadFile(statePath)
	checkError(t, err)
	c.moveSwitch(switchio.Request{Close: true})
	before := c.moveSwitch(switchio.Request{}) // The device now agrees with oldState again.
	checkError(t, c.process.Process.Kill())
	_ = c.process.Wait()
	checkError(t, os.WriteFile(statePath, oldState, 0o600))
	c.startAdapter()
	after := c.waitForReading("another event", func(r switchio.Reading) bool { return r.Event != before.Event })
	if after.Cabinet == before.Cabinet {
		t.Fatalf("the reading %+v has become %+v, expected a new cabinet", before, after)
	}
}
