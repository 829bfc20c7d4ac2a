package execute_test

import (
	"errors"
	"flag"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

var printsLog = flag.Bool("log", false, "print the replica's debug log")

// buildNetwork returns the feeder a1 to a4, with ties from a4 to the feeders b1 and c1. Each bus draws 1,000 kW.
func buildNetwork() *grid.Network {
	network := &grid.Network{}
	for _, name := range []string{"a", "b", "c"} {
		network.Sources = append(network.Sources, grid.SourceRecord{ID: name, Bus: name + "0", KV: 12.47})
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: name, Breaker: name + "-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: name + "0"}, grid.BusRecord{ID: name + "1", KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: name + "-cb", Kind: "breaker", From: name + "0", To: name + "1"})
	}
	for _, id := range []string{"a12", "a23", "a34"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "a" + id[2:], KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: id, From: id[:2], To: "a" + id[2:]})
	}
	network.Switches = append(network.Switches,
		grid.SwitchRecord{ID: "ab", From: "a4", To: "b1", NormallyOpen: true}, grid.SwitchRecord{ID: "ac", From: "a4", To: "c1", NormallyOpen: true})
	return network
}

func changeSwitch(id string, change func(*grid.SwitchRecord)) func(*grid.Network) {
	return func(network *grid.Network) {
		change(&network.Switches[slices.IndexFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == id })])
	}
}

func removeLineTests(network *grid.Network) {
	for i := range network.Switches {
		network.Switches[i].LineTest = new(false)
	}
}

// fixture runs one replica against real controllers, the plant and a lossless radio. Unlike a story,
// a test can stop at any state of the leader, read its records, and replace a switch's electronics.
type fixture struct {
	// resumedSkips is the field of replica.Config.
	resumedSkips []replication.Skip

	t        *testing.T
	model    *grid.Model
	now      time.Duration
	keys     *fieldlink.Keyring
	plant    *plant.Plant
	radio    *radio.Radio
	store    *memstore.Store
	replica  *replica.Replica
	cabinets []cabinet
	// lastID numbers the requests and the boots.
	lastID   uint64
	response replica.Response
	records  []trace.Record
	// isReplicaBusy makes runTick skip the replica's Flush.
	isReplicaBusy bool
	// divertDatagram, if not nil, reports whether it has taken a datagram in place of the radio.
	divertDatagram func(fieldlink.Datagram) bool
}

type cabinet struct {
	*controller.Controller
	store emptyStore
	// replacementCount is added to the plant's cabinet id and loss counts.
	replacementCount uint32
	// lastSequence is that of the latest event, and firstSequence that of the first which the present cabinet retains.
	firstSequence, lastSequence uint64
	// clockStart is the time at which the cabinet clock read 0.
	clockStart  time.Duration
	limitations switchio.Limitations
}

type emptyStore struct{ hasFailed bool }

func (*emptyStore) Load() ([]byte, error) { return nil, nil }

func (s *emptyStore) Save([]byte) error {
	if s.hasFailed {
		return errors.New("the disk has failed")
	}
	return nil
}

func startFixture(t *testing.T, changes ...func(*grid.Network)) *fixture {
	network, played := buildNetwork(), scenario.Default()
	for _, change := range changes {
		change(network)
	}
	played.Radio.Loss, played.Radio.UplinkMS.P99, played.Radio.PeerMS.P99 = 0, 70, 40
	model, err := network.Build()
	f := &fixture{t: t, model: model, keys: fieldlink.NewKeyring([]byte("secret")), store: memstore.New(), cabinets: make([]cabinet, len(network.Switches))}
	f.checkError(err)
	f.checkError(replication.Initialize(f.store, 1))
	f.plant, f.radio = plant.New(model, played, 1), radio.New(radio.NewConfig(model, played, 1))
	f.plant.SetTimeZero(0)
	f.restartReplica()
	for sw := range model.Switches {
		f.startController(grid.SwitchIndex(sw))
	}
	f.advanceTime(10 * time.Second)
	return f
}

func (f *fixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) restartReplica() {
	f.lastID++
	logger := slog.New(slog.DiscardHandler)
	if *printsLog {
		logger = slog.New(slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	core, err := replica.New(replica.Config{Logger: logger, Count: 1, Model: f.model, Keys: f.keys, Store: f.store, Seed: f.lastID, Settings: supervisor.DefaultSettings(), ResumedSkips: f.resumedSkips}, f.now)
	f.checkError(err)
	f.replica = core
}

func (f *fixture) startController(sw grid.SwitchIndex) {
	if !f.model.Switches[sw].Remote {
		return
	}
	f.lastID++
	address := fieldlink.ControllerAddress(int(sw))
	core, err := controller.New(controller.Config{
		Address: address, Key: f.keys.ControllerKey(address), ReplicaCount: 1, Boot: uint32(f.lastID), Store: &f.cabinets[sw].store, SenseTime: supervisor.DefaultSettings().SenseTime,
	}, f.now-f.cabinets[sw].clockStart)
	f.checkError(err)
	f.cabinets[sw].Controller = core
	f.plant.Attach(f.now, sw)
}

// replaceCabinets gives each switch a new cabinet id and unrelated loss counts, and drops its retained events, so that the leader can use none of its earlier events.
func (f *fixture) replaceCabinets(ids ...string) {
	for _, id := range ids {
		c := &f.cabinets[f.model.SwitchByID[id]]
		c.replacementCount, c.firstSequence = c.replacementCount+7, c.lastSequence
		f.startController(f.model.SwitchByID[id])
	}
}

func (f *fixture) runTick() {
	f.now += 5 * time.Millisecond
	sensed := f.plant.Flush(f.now)
	f.records = append(f.records, sensed.Records...)
	for _, change := range sensed.Readings {
		if c, reading := &f.cabinets[change.Switch], change.Reading; c.Controller != nil && reading.Event.Sequence >= c.firstSequence {
			c.lastSequence = reading.Event.Sequence
			reading.Event.Sequence -= c.firstSequence
			reading.Cabinet, reading.Limitations = reading.Cabinet+c.replacementCount, c.limitations
			reading.Event.LossCounts[grid.From] += c.replacementCount
			reading.Event.LossCounts[grid.To] += c.replacementCount
			reading.Event.Time = max(0, reading.Event.Time-c.clockStart)
			c.HandleReading(f.now-c.clockStart, reading)
		}
	}
	for _, datagram := range f.radio.Flush(f.now) {
		if datagram.To.IsReplica() {
			f.replica.HandleDatagram(f.now, datagram.Data)
		} else if c := f.cabinets[datagram.To.Index()]; c.Controller != nil {
			c.HandleDatagram(f.now-c.clockStart, datagram.Data)
		}
	}
	for sw, c := range f.cabinets {
		if c.Controller != nil {
			output := c.Flush(f.now - c.clockStart)
			f.sendDatagrams(output.Datagrams)
			for _, request := range output.Requests {
				request.Deadline += c.clockStart
				f.plant.Request(f.now, grid.SwitchIndex(sw), request)
			}
		}
	}
	if f.isReplicaBusy {
		return
	}
	output, err := f.replica.Flush(f.now, time.UnixMilli(f.now.Milliseconds()))
	f.checkError(err)
	f.sendDatagrams(output.Datagrams)
	for _, f.response = range output.Responses {
		f.response.CompleteMessage()
	}
}

func (f *fixture) sendDatagrams(datagrams []fieldlink.Datagram) {
	for _, datagram := range datagrams {
		if f.divertDatagram == nil || !f.divertDatagram(datagram) {
			f.radio.Send(f.now, datagram.Data)
		}
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.runTick()
	}
}

// settleTime is enough for any restoration on the test network, and for a silence to be noticed.
const settleTime = 12 * time.Second

func (f *fixture) waitUntil(isDone func() bool) {
	f.t.Helper()
	for deadline := f.now + settleTime; !isDone(); f.runTick() {
		if f.now > deadline {
			f.t.Fatalf("the condition does not hold after %v", settleTime)
		}
	}
}

// beginEvent starts an event of the plant or the radio, and returns the function that ends it.
func (f *fixture) beginEvent(event scenario.Event) (endEvent func()) {
	f.plant.BeginEvent(f.now, &event)
	f.radio.BeginEvent(f.model, &event)
	return func() {
		f.plant.EndEvent(f.now, &event)
		f.radio.EndEvent(f.model, &event)
	}
}

func (f *fixture) cutRadio(ids ...string) (restoreRadio func()) {
	return f.beginEvent(scenario.Event{Type: scenario.RadioDown, Switches: ids})
}

// playFault injects a fault, and waits for its restoration.
func (f *fixture) playFault(bus string) (removeFault func()) {
	defer f.advanceTime(settleTime)
	return f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
}

func (f *fixture) moveByHand(id, position string) {
	f.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{id}, Position: position})
	f.advanceTime(time.Second)
}

// sendWrite requires the reason of the refusal to contain expectedRefusal or, if that is empty, no refusal.
func (f *fixture) sendWrite(request proto.Message, expectedRefusal string) {
	f.t.Helper()
	f.lastID++
	id := f.lastID
	f.replica.HandleRequest(f.now, id, administrator, request)
	f.waitUntil(func() bool { return f.response.ID == id })
	if reason := f.response.Refusal.GetReason(); !strings.Contains(reason, expectedRefusal) || (reason == "") != (expectedRefusal == "") {
		f.t.Fatalf("%T{%v}: the refusal is %q, expected %q", request, request, reason, expectedRefusal)
	}
}

func (f *fixture) getTerm() *term.Term { return f.replica.GetActiveLeader().GetTerm() }

func (f *fixture) getSwitch(id string) *statepb.Switch {
	return f.getTerm().Draft.Switch(f.model.SwitchByID[id])
}

func (f *fixture) getSegment(bus string) *statepb.Segment {
	return f.getTerm().Draft.Segment(f.model.GetSegmentOfBus(bus))
}

func (f *fixture) getVerdict(bus string) estimate.Verdict {
	return f.getTerm().NewEstimate().GetVerdict(f.model.GetSegmentOfBus(bus))
}

func (f *fixture) listEvents(id string) []switchio.Event {
	return f.getTerm().Draft.Observation(f.model.SwitchByID[id]).Events
}

// expectDead compares the segments that are logged as dead, separated by spaces.
func (f *fixture) expectDead(expected string) {
	f.t.Helper()
	var ids []string
	for _, segment := range f.getTerm().Draft.DeadSegments() {
		ids = append(ids, f.model.SegmentID(segment))
	}
	slices.Sort(ids)
	expectEqual(f.t, "the list of dead segments", strings.Join(ids, " "), expected)
}

func (f *fixture) countRecords(isMatch func(trace.Record) bool) int {
	return len(f.records) - len(slices.DeleteFunc(slices.Clone(f.records), isMatch))
}

// expectTripsAndFailedTests compares the numbers of trips and of failed line tests in the plant so far.
func (f *fixture) expectTripsAndFailedTests(tripCount, failedTestCount int) {
	f.t.Helper()
	expectEqual(f.t, "the number of trips", f.countRecords(func(r trace.Record) bool { return r.Cause == trace.CauseProtection }), tripCount)
	expectEqual(f.t, "the number of failed line tests", f.countRecords(isFailedTest), failedTestCount)
}

func isFailedTest(record trace.Record) bool { return record.Type == trace.TypeLineTestFailed }

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %#v, expected %#v", name, actual, expected)
	}
}
