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

// mockReplica acknowledges every status, grants nothing but a version, and
// keeps each controller's newest status.
type mockReplica struct {
	socket   *net.UDPConn
	model    *grid.Model
	gateways []netip.AddrPort
	started  time.Time

	mutex       sync.Mutex
	endpoint    *fieldlink.ReplicaEndpoint
	statuses    map[grid.SwitchIndex]*fieldpb.Status
	statusCount int
}

func (r *mockReplica) serveStatuses() {
	buffer := make([]byte, fieldlink.MaxDatagramBytes)
	endpoint := fieldlink.NewReplicaEndpoint(0, testKeys)
	for {
		size, err := r.socket.Read(buffer)
		if err != nil {
			return
		}
		from, payload, err := endpoint.Open(buffer[:size])
		status := new(fieldpb.Status)
		if err != nil || status.UnmarshalVT(payload) != nil {
			continue
		}
		index := grid.SwitchIndex(from.Index())
		r.mutex.Lock()
		r.statusCount++
		if status.Reading >= r.statuses[index].GetReading() {
			r.statuses[index] = status
		}
		r.mutex.Unlock()
		downlink := &fieldpb.Downlink{AcknowledgedReading: status.Reading}
		if status.GrantVersion == 0 {
			downlink.Grant = &fieldpb.Grant{Version: 1, HeartbeatMs: 2000}
		}
		r.sendDownlink(endpoint, index, downlink)
	}
}

func (r *mockReplica) sendDownlink(endpoint *fieldlink.ReplicaEndpoint, index grid.SwitchIndex, downlink *fieldpb.Downlink) {
	downlink.Clock, downlink.StampMs = 1, uint64(time.Since(r.started).Milliseconds())+1
	downlink.WitnessTerm, downlink.WitnessIndex, downlink.ReachableReplicas = 1, downlink.StampMs, 1
	data := endpoint.Seal(fieldlink.ControllerAddress(int(index)), downlink).Data
	_, _ = r.socket.WriteToUDPAddrPort(data, r.gateways[r.model.Switches[index].Substation])
}

func (r *mockReplica) getStatus(index grid.SwitchIndex) *fieldpb.Status {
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
		endpoint: fieldlink.NewReplicaEndpoint(0, testKeys), statuses: map[grid.SwitchIndex]*fieldpb.Status{},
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
		for int(granted) < len(b.model.Switches) && b.getStatus(granted).GetGrantVersion() > 0 {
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
func (b *testbed) pollStatus(index grid.SwitchIndex, description string, condition func(*fieldpb.Status) bool) *fieldpb.Status {
	b.t.Helper()
	b.waitUntil(description, func() bool {
		b.sendDownlink(b.endpoint, index, &fieldpb.Downlink{Poll: true})
		return condition(b.getStatus(index))
	})
	return b.getStatus(index)
}

// runCommand sends a command, with a new epoch whenever it has expired, and returns its final status.
func (b *testbed) runCommand(index grid.SwitchIndex, closed bool) *fieldpb.Status {
	b.t.Helper()
	for {
		last := b.getStatus(index)
		command := &fieldpb.Command{Epoch: last.Epoch + 1, Boot: last.Boot, TimeMs: last.TimeMs, Close: closed, Plan: 7}
		status := b.pollStatus(index, "the command ends", func(s *fieldpb.Status) bool {
			b.sendDownlink(b.endpoint, index, &fieldpb.Downlink{Command: command})
			return s.Epoch == command.Epoch && s.Result != fieldpb.Result_RESULT_RUNNING
		})
		if status.Result != fieldpb.Result_RESULT_EXPIRED {
			return status
		}
	}
}
