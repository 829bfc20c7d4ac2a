package fleet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

const conditionTimeout = 3 * time.Minute

var (
	binaryDirectory string
	testKeys        = fieldlink.NewKeyring([]byte("0123456789abcdef0123456789abcdef"))
)

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "fenmark-fleet"); err != nil {
		panic(err)
	}
	build := exec.Command("go", "build", "-o", binaryDirectory)
	for _, program := range []string{controllerProgram, switchProgram, feederProgram, radioProgram} {
		build.Args = append(build.Args, "fenmark.example/fenmark/cmd/"+program)
	}
	status := 1
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Printf("go build: %v\n%s", err, output)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(binaryDirectory)
	os.Exit(status)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func generateModel(feederCount, switchCount int) *grid.Model {
	return must(must(generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: switchCount, Seed: 1})).Build())
}

// mockReplica answers every status with a request for full ones, grants nothing but a version, and
// keeps each controller's newest status.
type mockReplica struct {
	socket   *net.UDPConn
	model    *grid.Model
	gateways []netip.AddrPort
	started  time.Time

	mutex       sync.Mutex
	endpoint    *fieldlink.ReplicaEndpoint
	statuses    map[grid.SwitchIndex]*fieldlink.Status
	statusCount int
}

func (r *mockReplica) serveStatuses() {
	buffer := make([]byte, udpbatch.MaxBundleBytes)
	endpoint := fieldlink.NewReplicaEndpoint(0, testKeys)
	for {
		size, err := r.socket.Read(buffer)
		if err != nil {
			return
		}
		for data := range udpbatch.SplitPacket(buffer[:size]) {
			r.handleStatus(endpoint, data)
		}
	}
}

func (r *mockReplica) handleStatus(endpoint *fieldlink.ReplicaEndpoint, data []byte) {
	from, payload, err := endpoint.Open(data)
	var report fieldlink.Report
	if err != nil || report.Decode(payload, &fieldlink.Status{}) != nil {
		return
	}
	index, status := grid.SwitchIndex(from.Index()), &report.Status
	r.mutex.Lock()
	r.statusCount++
	if r.statuses[index] == nil || status.IsAfter(r.statuses[index]) {
		r.statuses[index] = status
	}
	r.mutex.Unlock()
	downlink := &fieldlink.Downlink{}
	if status.GrantVersion == 0 {
		downlink.Grant = &fieldpb.Grant{Version: 1}
	}
	r.sendDownlink(endpoint, index, downlink)
}

func (r *mockReplica) sendDownlink(endpoint *fieldlink.ReplicaEndpoint, index grid.SwitchIndex, downlink *fieldlink.Downlink) {
	downlink.Clock, downlink.Stamp = 1, time.Since(r.started)
	downlink.WitnessTerm, downlink.WitnessIndex = 1, fieldlink.ToMilliseconds(downlink.Stamp)
	data := endpoint.Seal(fieldlink.ControllerAddress(int(index)), downlink).Data
	_, _ = r.socket.WriteToUDPAddrPort(data, r.gateways[r.model.Switches[index].Substation])
}

func (r *mockReplica) getStatus(index grid.SwitchIndex) *fieldlink.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statuses[index]
}

// testbed is the fleets of all hosts with one mock replica.
type testbed struct {
	*mockReplica
	t       testing.TB
	fleets  []*Fleet
	records []trace.Record // guarded by the replica's mutex
}

func newTestConfig(t testing.TB, model *grid.Model, packed bool) Config {
	s := scenario.Default()
	s.Replicas, s.Radio.Loss = 1, 0
	s.Radio.UplinkMS, s.Switching.CloseMS = scenario.Delay{Median: 2, P99: 5}, 50
	return Config{Model: model, Scenario: s, Keys: testKeys, Directory: t.TempDir(), BinaryDirectory: binaryDirectory, Packed: packed}
}

func startTestbed(t testing.TB, configs ...Config) *testbed {
	socket := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	_ = socket.SetReadBuffer(4 << 20)
	t.Cleanup(func() { _ = socket.Close() })
	b := &testbed{t: t, mockReplica: &mockReplica{
		socket: socket, model: configs[0].Model, started: time.Now(),
		endpoint: fieldlink.NewReplicaEndpoint(0, testKeys), statuses: map[grid.SwitchIndex]*fieldlink.Status{},
	}}
	for _, config := range configs {
		config.OnRecord = func(record trace.Record) {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.records = append(b.records, record)
		}
		f := must(Listen(config))
		t.Cleanup(func() { _, _ = f.Stop() })
		b.fleets, b.gateways = append(b.fleets, f), f.Gateways()
	}
	for range 1 + len(b.model.Switches)/30000 {
		go b.serveStatuses()
	}
	for _, f := range b.fleets {
		b.check(f.Start(t.Context(), []netip.AddrPort{socket.LocalAddr().(*net.UDPAddr).AddrPort()}))
	}
	granted := grid.SwitchIndex(0)
	b.waitUntil("every controller holds its grant", func() bool {
		for int(granted) < len(b.model.Switches) && b.getStatus(granted) != nil && b.getStatus(granted).GrantVersion > 0 {
			granted++
		}
		return int(granted) == len(b.model.Switches)
	})
	timeZero := time.Now()
	for _, f := range b.fleets {
		b.check(f.SetTimeZero(timeZero))
	}
	return b
}

func (b *testbed) check(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *testbed) waitUntil(description string, condition func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		for _, f := range b.fleets {
			select {
			case err := <-f.Failed():
				b.t.Fatal(err)
			default:
			}
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (b *testbed) applyAction(action driver.Action) {
	b.t.Helper()
	for _, f := range b.fleets {
		b.check(f.ApplyAction(action))
	}
}

func (b *testbed) waitForRecord(recordType trace.Type, switchID string) (found trace.Record) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("the trace has a %s record for switch %q", recordType, switchID), func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		index := slices.IndexFunc(b.records, func(r trace.Record) bool { return r.Type == recordType && r.Switch == switchID })
		if index >= 0 {
			found = b.records[index]
		}
		return index >= 0
	})
	return found
}

// pollStatus polls a controller until its status meets the condition.
func (b *testbed) pollStatus(index grid.SwitchIndex, description string, condition func(*fieldlink.Status) bool) *fieldlink.Status {
	b.t.Helper()
	b.waitUntil(description, func() bool {
		b.sendDownlink(b.endpoint, index, &fieldlink.Downlink{Poll: true})
		return condition(b.getStatus(index))
	})
	return b.getStatus(index)
}

// runCommand sends a command, with a new epoch whenever it has expired, and returns its final status.
func (b *testbed) runCommand(index grid.SwitchIndex, closed bool) *fieldlink.Status {
	b.t.Helper()
	for {
		last := b.getStatus(index)
		command := fieldlink.Command{Epoch: last.Epoch + 1, Boot: last.Boot, Time: last.Time, Close: closed, Plan: 7}
		status := b.pollStatus(index, "the command ends", func(s *fieldlink.Status) bool {
			b.sendDownlink(b.endpoint, index, &fieldlink.Downlink{Command: command})
			return s.Epoch == command.Epoch && s.Result != fieldlink.ResultRunning
		})
		if status.Result != fieldlink.ResultExpired {
			return status
		}
	}
}
