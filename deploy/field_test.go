package deploy_test

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

// field stands in for a utility's own equipment: switches that move at
// once and always see voltage. Its gateways and controllers are real.
type field struct {
	*deployment
	model       *grid.Model
	gatewayList string
	gateways    []*exec.Cmd
	controllers map[int]*exec.Cmd

	mutex    sync.Mutex
	readings []switchio.Reading
}

// startField starts a cluster and its controllers as the documentation does.
func startField(t *testing.T, preparations ...func(*deployment)) *field {
	return startFieldWithFlags(t, "", preparations...)
}

// startFieldWithFlags is startField with further flags for `init`.
func startFieldWithFlags(t *testing.T, initFlags string, preparations ...func(*deployment)) *field {
	gateways := clustertest.Reserve(t).Field + "," + clustertest.Reserve(t).Field
	d := startDeploymentWithFlags(t, gateways, initFlags, preparations...)
	f := &field{deployment: d, gatewayList: gateways, controllers: map[int]*exec.Cmd{}}
	f.startGateways()
	var err error
	f.model, err = grid.Load(f.joinPath("network.json"))
	check(t, err)
	for _, s := range f.model.Switches {
		f.readings = append(f.readings, switchio.Reading{Cabinet: 1, Event: switchio.Event{Closed: !s.NormallyOpen, Live: [2]bool{true, true}}})
	}
	listener, err := net.Listen("unix", f.joinPath("io"))
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go f.serveSwitch(connection)
		}
	}()
	f.runBlock("deployment.md", "Run the controllers", 0)
	f.installKeys("keys")
	f.runBlock("deployment.md", "Run the controllers", 1)
	return f
}

func (f *field) startGateways() {
	f.gateways = nil
	for address := range strings.SplitSeq(f.gatewayList, ",") {
		f.gateways = append(f.gateways, f.startProcess("fenmark-gateway", "--listen", address, "--replicas", f.run("fenmark admin field-addresses")))
	}
}

func (f *field) serveSwitch(connection net.Conn) {
	defer connection.Close()
	data := make([]byte, switchio.GetFrameSize[switchio.ControllerFrame]())
	for {
		if _, err := io.ReadFull(connection, data); err != nil {
			return
		}
		frame, err := switchio.DecodeFrame[switchio.ControllerFrame](data)
		if err != nil || switchio.WriteFrame(connection, f.handleFrame(frame)) != nil {
			return
		}
	}
}

func (f *field) handleFrame(frame switchio.ControllerFrame) switchio.SwitchFrame {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reading := &f.readings[frame.Switch]
	reading.Number++
	switch {
	case frame.Attach:
	case frame.Request.WritesInhibit:
		reading.InhibitVersion = frame.Request.InhibitVersion
	default:
		reading.Event = switchio.Event{
			Sequence: reading.Event.Sequence + 1, Time: posix.ReadClock(), Live: reading.Event.Live,
			Closed: frame.Request.Close, Cause: frame.Request.Cause, Epoch: frame.Request.Epoch,
		}
		reading.RequestID, reading.Outcome = frame.Request.ID, switchio.OutcomeDone
	}
	return switchio.SwitchFrame{Switch: frame.Switch, Attachment: frame.Attachment, Reading: *reading}
}

// installKeys restarts each controller that has a key file in keyDirectory.
func (f *field) installKeys(keyDirectory string) {
	for index := range f.model.Switches {
		machine := fmt.Sprintf("controller-%d", index)
		if _, status := f.tryScript(fmt.Sprintf("mkdir -p %s; mv %s/%d.key %[1]s/key", machine, keyDirectory, index)); status != 0 {
			continue
		}
		if running := f.controllers[index]; running != nil {
			killProcess(running)
		}
		f.controllers[index] = f.startProcess("fenmark-controller",
			"--keys", machine+"/key", "--state", machine, "--gateway", f.gatewayList, "--switch", "io", "--replicas", "3")
	}
}

// expectCommandIsObeyed opens a normally closed switch through the whole system.
func (f *field) expectCommandIsObeyed(index grid.SwitchIndex) {
	f.t.Helper()
	id := f.model.Switches[index].ID
	f.waitForOutput("fenmark switches open --dry-run "+id, "would be accepted")
	f.run("fenmark switches open "+id, "committed")
	f.waitForOutput("fenmark plans", id+" open (done)")
	f.waitForOutput("fenmark switches --json --switch "+id+" | jq -r '.switches[0].position'", "POSITION_OPEN")
}
