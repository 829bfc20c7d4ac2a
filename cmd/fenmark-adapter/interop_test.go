package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
)

// createPeerCommand skips the test if an independent implementation is not installed. .ci/run installs all.
func createPeerCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	return exec.CommandContext(t.Context(), program, arguments...)
}

// independentMap uses the first feeder breaker of dnp3-outstation's default plant.
// The positions of its other switches stand in for the voltages and the local selector.
const independentMap = `{"format": "fenmark-point-map/1", "switch": "s", "master_address": 1, "outstation_address": 10,
	"report_ms": 100, "select_timeout_ms": 1000, "travel_ms": 2000, "unsolicited": %t,
	"inputs": {
		"closed": {"type": "binary", "indexes": [0]}, "open": {"type": "binary_output", "indexes": [0], "inverted": true},
		"from_voltage": {"type": "binary", "indexes": [1]}, "to_voltage": {"type": "binary", "indexes": [2]},
		"local": {"type": "binary", "indexes": [3]}, "current": {"type": "analog", "indexes": [1]}},
	"controls": {"open": {"index": 0, "code": "trip"}, "close": {"index": 0, "code": "close"}}}`

func TestAdapterDrivesIndependentOutstation(t *testing.T) {
	for _, isUnsolicited := range []bool{false, true} {
		t.Run(fmt.Sprint("unsolicited ", isUnsolicited), func(t *testing.T) {
			t.Parallel()
			listener := listenOnLoopback(t)
			address := listener.Addr().String()
			listener.Close()
			startProcess(t, createPeerCommand(t, "dnp3-outstation", "-listen", address, "-no-files", "-q",
				fmt.Sprint("-unsolicited=", isUnsolicited)))
			waitUntil(t, "the outstation to listen", func() bool {
				connection, err := net.Dial("tcp", address)
				return err == nil && connection.Close() == nil
			})
			mapPath := filepath.Join(t.TempDir(), "map.json")
			checkError(t, os.WriteFile(mapPath, fmt.Appendf(nil, independentMap, isUnsolicited), 0o600))
			arguments := []string{"--map", mapPath, "--device", "tcp://" + address}
			if output, err := runCheck(t, arguments...); err != nil {
				t.Fatalf("check ended with %v: %s", err, output)
			}
			c := startCabinet(t, arguments...)
			if opened, closed := c.moveSwitch(
				switchio.Request{},
			), c.moveSwitch(
				switchio.Request{Close: true},
			); opened.Cabinet != closed.Cabinet {
				t.Fatalf("the cabinet changed from %+v to %+v", opened, closed)
			}
		})
	}
}

func TestIndependentMasterDrivesOutstation(t *testing.T) {
	t.Parallel()
	server, listener, directory := startDevice(t), listenOnLoopback(t), t.TempDir()
	go server.serveListener(listener)
	address := listener.Addr().String()
	if output, err := createPeerCommand(
		t,
		"dnp3-master",
		"-host",
		address,
		"operate",
		"close",
		"0",
	).CombinedOutput(); err != nil {
		t.Fatalf("the control ended with %v: %s", err, output)
	}
	if operations := server.listOperations(); len(operations) != 1 || operations[0].Control != pointmap.CloseControl {
		t.Fatalf("the device carried out %+v", operations)
	}
	startProcess(
		t,
		createPeerCommand(
			t,
			"dnp3-master",
			"-host",
			address,
			"-unsolicited",
			"-poll",
			"100ms",
			"-q",
			"-record",
			directory,
		),
	)
	server.updateDevice(func(now time.Duration) { server.device.SetSignal(now, pointmap.OnBattery, pointmap.On) })
	waitUntil(t, "the event of binary 12 in events.csv", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "events.csv"))
		return strings.Contains(string(content), ",12,")
	})
}

func TestIndependentDecoderFindsNoMalformedFrame(t *testing.T) {
	t.Parallel()
	capturePath := filepath.Join(t.TempDir(), "capture.pcap")
	convert := createPeerCommand(t, "text2pcap", "-q", "-D", "-T", "20000,40000", "-", capturePath)
	server := startDevice(t)
	c := startCabinet(t, serveTCP(t, server)...)
	c.moveSwitch(switchio.Request{Close: true})
	var dump strings.Builder
	server.updateDevice(func(time.Duration) {
		for _, c := range server.chunks {
			fmt.Fprintf(&dump, "%s\n000000 % x\n", map[bool]string{false: "I", true: "O"}[c.isFromMaster], c.data)
		}
	})
	convert.Stdin = strings.NewReader(dump.String())
	checkError(t, convert.Run())
	countPackets := func(filter string) int {
		output, err := createPeerCommand(t, "tshark", "-n", "-r", capturePath, "-Y", filter).Output()
		checkError(t, err)
		return strings.Count(string(output), "\n")
	}
	if count := countPackets(`_ws.malformed || _ws.expert.severity >= "warning" || !dnp3`); count > 0 {
		t.Errorf("%d packets are malformed", count)
	}
	// Confirm, read, write, select, operate, enable unsolicited, response and unsolicited response.
	for _, function := range []int{0, 1, 2, 3, 4, 20, 129, 130} {
		if countPackets(fmt.Sprint("dnp3.al.func == ", function)) == 0 {
			t.Errorf("no packet has the function %d", function)
		}
	}
}
