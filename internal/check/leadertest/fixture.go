// Package leadertest runs one replica against real controllers and the plant, for the tests of the leader's stages.
package leadertest

import (
	"errors"
	"flag"
	"log/slog"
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
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

var printsLog = flag.Bool("log", false, "print the replica's debug log")

// Fixture runs one replica against real controllers, the plant and a lossless radio. Unlike a story,
// a test can stop at any state of the leader, read its records, and replace a switch's electronics.
type Fixture struct {
	// ResumedSkips is the field of replica.Config.
	ResumedSkips []replication.Skip

	T        *testing.T
	Model    *grid.Model
	Now      time.Duration
	Keys     *fieldlink.Keyring
	Plant    *plant.Plant
	Radio    *radio.Radio
	Store    *memstore.Store
	Replica  *replica.Replica
	Cabinets []cabinet
	// LastID numbers the requests and the boots.
	LastID   uint64
	Response replica.Response
	Records  []trace.Record
	// IsReplicaBusy makes RunTick skip the replica's Flush.
	IsReplicaBusy bool
	// DivertDatagram, if not nil, reports whether it has taken a datagram in place of the radio.
	DivertDatagram func(fieldlink.Datagram) bool
}

type cabinet struct {
	*controller.Controller
	store emptyStore
	// replacementCount is added to the plant's cabinet id and loss counts.
	replacementCount uint32
	// lastSequence is that of the latest event, and firstSequence that of the first which the present cabinet retains.
	firstSequence, lastSequence uint64
	// ClockStart is the time at which the cabinet clock read 0.
	ClockStart time.Duration
	// hidesFirstCause drops the cause of the position with which the present cabinet starts.
	hidesFirstCause bool
	Limitations     switchio.Limitations
	lastReading     switchio.Reading
	dipCount        uint32
}

// emptyStore is empty at each boot, unless isKept.
type emptyStore struct {
	hasFailed, isKept bool
	record            []byte
}

func (s *emptyStore) Load() ([]byte, error) {
	if !s.isKept {
		return nil, nil
	}
	return s.record, nil
}

func (s *emptyStore) Save(record []byte) error {
	if s.hasFailed {
		return errors.New("the disk has failed")
	}
	s.record = record
	return nil
}

func StartFixture(t *testing.T, changes ...func(*grid.Network)) *Fixture {
	network, played := buildNetwork(), scenario.Default()
	for _, change := range changes {
		change(network)
	}
	played.Radio.Loss, played.Radio.UplinkMS.P99, played.Radio.PeerMS.P99 = 0, 70, 40
	model, err := network.Build()
	f := &Fixture{T: t, Model: model, Keys: fieldlink.NewKeyring([]byte("secret")), Store: memstore.New(),
		Cabinets: make([]cabinet, len(network.Switches))}
	f.CheckError(err)
	f.CheckError(replication.Initialize(f.Store, 1))
	f.Plant, f.Radio = plant.New(model, played, 1), radio.New(radio.NewConfig(model, played, 1))
	f.Plant.SetTimeZero(0)
	f.RestartReplica()
	for sw := range model.Switches {
		f.StartController(grid.SwitchIndex(sw))
	}
	f.AdvanceTime(10 * time.Second)
	return f
}

func (f *Fixture) CheckError(err error) {
	f.T.Helper()
	if err != nil {
		f.T.Fatal(err)
	}
}

func (f *Fixture) RestartReplica() {
	f.LastID++
	logger := slog.New(slog.DiscardHandler)
	if *printsLog {
		logger = slog.New(slog.NewTextHandler(f.T.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	core, err := replica.New(replica.Config{Logger: logger, Count: 1, Model: f.Model, Keys: f.Keys, Store: f.Store,
		Seed: f.LastID, Settings: supervisor.DefaultSettings(), ResumedSkips: f.ResumedSkips}, f.Now)
	f.CheckError(err)
	f.Replica = core
	f.T.Cleanup(func() {
		if count := core.Counters()[term.CounterRefusedLowerings]; count > 0 {
			f.T.Errorf("%d verdicts were lowered with no proof", count)
		}
	})
}

func (f *Fixture) StartController(sw grid.SwitchIndex) {
	if !f.Model.Switches[sw].Remote {
		return
	}
	f.LastID++
	address := fieldlink.ControllerAddress(int(sw))
	core, err := controller.New(controller.Config{
		Address: address, Key: f.Keys.ControllerKey(address), ReplicaCount: 1, Boot: uint32(f.LastID),
		Store: &f.Cabinets[sw].store, SenseTime: supervisor.DefaultSettings().SenseTime,
	}, f.Now-f.Cabinets[sw].ClockStart)
	f.CheckError(err)
	f.Cabinets[sw].Controller = core
	f.Plant.Attach(f.Now, sw)
}

// ReplaceCabinets gives each switch a new cabinet id and unrelated loss counts, and drops its retained events, so that
// the leader can use none of its earlier events.
func (f *Fixture) ReplaceCabinets(ids ...string) {
	for _, id := range ids {
		c := &f.Cabinets[f.Model.SwitchByID[id]]
		c.replacementCount, c.firstSequence = c.replacementCount+7, c.lastSequence
		f.StartController(f.Model.SwitchByID[id])
	}
}

// ReplaceSwitchElectronics is ReplaceCabinets for switches whose controllers keep their disks. Without keepsCause,
// the new electronics do not know the cause of the last move.
func (f *Fixture) ReplaceSwitchElectronics(keepsCause bool, ids ...string) {
	for _, id := range ids {
		c := &f.Cabinets[f.Model.SwitchByID[id]]
		c.store.isKept, c.hidesFirstCause = true, !keepsCause
	}
	f.ReplaceCabinets(ids...)
}

func (f *Fixture) RunTick() {
	f.Now += 5 * time.Millisecond
	sensed := f.Plant.Flush(f.Now)
	f.Records = append(f.Records, sensed.Records...)
	for _, change := range sensed.Readings {
		if c, reading := &f.Cabinets[change.Switch], change.Reading; c.Controller != nil &&
			reading.Event.Sequence >= c.firstSequence {
			c.lastSequence = reading.Event.Sequence
			reading.Event.Sequence -= c.firstSequence
			reading.Cabinet, reading.Limitations = reading.Cabinet+c.replacementCount, c.Limitations
			reading.Event.LossCounts[grid.From] += c.replacementCount
			reading.Event.LossCounts[grid.To] += c.replacementCount
			reading.Event.Time = max(0, reading.Event.Time-c.ClockStart)
			if c.hidesFirstCause && reading.Event.Sequence == 0 {
				reading.Event.Cause, reading.Event.Epoch = switchio.CauseNone, 0
			}
			c.addDips(&reading)
			c.HandleReading(f.Now-c.ClockStart, reading)
		}
	}
	for _, datagram := range f.Radio.Flush(f.Now) {
		if datagram.To.IsReplica() {
			f.Replica.HandleDatagram(f.Now, datagram.Data)
		} else if c := f.Cabinets[datagram.To.Index()]; c.Controller != nil {
			c.HandleDatagram(f.Now-c.ClockStart, datagram.Data)
		}
	}
	for sw, c := range f.Cabinets {
		if c.Controller != nil {
			output := c.Flush(f.Now - c.ClockStart)
			f.sendDatagrams(output.Datagrams)
			for _, request := range output.Requests {
				request.Deadline += c.ClockStart
				f.Plant.Request(f.Now, grid.SwitchIndex(sw), request)
			}
		}
	}
	if f.IsReplicaBusy {
		return
	}
	output, err := f.Replica.Flush(f.Now, time.UnixMilli(f.Now.Milliseconds()))
	f.CheckError(err)
	f.sendDatagrams(output.Datagrams)
	for _, f.Response = range output.Responses {
		f.Response.CompleteMessage()
	}
}

func (f *Fixture) sendDatagrams(datagrams []fieldlink.Datagram) {
	for _, datagram := range datagrams {
		if f.DivertDatagram == nil || !f.DivertDatagram(datagram) {
			f.Radio.Send(f.Now, datagram.Data)
		}
	}
}

func (f *Fixture) AdvanceTime(duration time.Duration) {
	for end := f.Now + duration; f.Now < end; {
		f.RunTick()
	}
}

// SettleTime is enough for any restoration on the test network, and for a silence to be noticed.
const SettleTime = 12 * time.Second

func (f *Fixture) WaitUntil(isDone func() bool) {
	f.T.Helper()
	for deadline := f.Now + SettleTime; !isDone(); f.RunTick() {
		if f.Now > deadline {
			f.T.Fatalf("the condition does not hold after %v", SettleTime)
		}
	}
}

// BeginEvent starts an event of the plant or the radio, and returns the function that ends it.
func (f *Fixture) BeginEvent(event scenario.Event) (endEvent func()) {
	f.Plant.BeginEvent(f.Now, &event)
	f.Radio.BeginEvent(f.Model, &event)
	return func() {
		f.Plant.EndEvent(f.Now, &event)
		f.Radio.EndEvent(f.Model, &event)
	}
}

func (f *Fixture) CutRadio(ids ...string) (restoreRadio func()) {
	return f.BeginEvent(scenario.Event{Type: scenario.RadioDown, Switches: ids})
}

// PlayFault injects a fault, and waits for its restoration.
func (f *Fixture) PlayFault(bus string) (removeFault func()) {
	defer f.AdvanceTime(SettleTime)
	return f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
}

func (f *Fixture) MoveByHand(id, position string) {
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{id}, Position: position})
	f.AdvanceTime(time.Second)
}

// SendWrite requires the reason of the refusal to contain expectedRefusal or, if that is empty, no refusal.
func (f *Fixture) SendWrite(request proto.Message, expectedRefusal string) {
	f.T.Helper()
	f.LastID++
	id := f.LastID
	f.Replica.HandleRequest(f.Now, id, Administrator, request)
	f.WaitUntil(func() bool { return f.Response.ID == id })
	if reason := f.Response.Refusal.GetReason(); !strings.Contains(reason, expectedRefusal) ||
		(reason == "") != (expectedRefusal == "") {
		f.T.Fatalf("%T{%v}: the refusal is %q, expected %q", request, request, reason, expectedRefusal)
	}
}
