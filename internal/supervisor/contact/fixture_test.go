package contact

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/controller"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/sim/radio"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// The switches of the test network.
const (
	breaker       grid.SwitchIndex = 0
	sectionalizer grid.SwitchIndex = 2
	manualTie     grid.SwitchIndex = 3
)

const localClock = 1

type emptyStore struct{}

func (emptyStore) Load() ([]byte, error) { return nil, nil }
func (emptyStore) Save([]byte) error     { return nil }

// fixture runs a Manager against real controllers, the plant and the radio. It plays a leader that only logs events.
type fixture struct {
	*Manager
	t           *testing.T
	clock       time.Duration
	plant       *plant.Plant
	radio       *radio.Radio
	endpoint    *fieldlink.ReplicaEndpoint
	controllers []*controller.Controller
	// isDropped, if set, loses the datagrams of a link.
	isDropped    func(from, to fieldlink.Address) bool
	isLogStalled bool
	updateCount  int
	sent         []fieldlink.Downlink
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// startFixture returns a settled system on the reference radio without loss, as change alters it.
func startFixture(t *testing.T, change func(*scenario.Radio)) *fixture {
	f, played, keys := &fixture{t: t}, scenario.Default(), fieldlink.NewKeyring([]byte("secret"))
	model, err := grid.Load("../../grid/testdata/two_feeders.json")
	f.check(err)
	if played.Radio.Loss = 0; change != nil {
		change(&played.Radio)
	}
	f.plant, f.radio, f.endpoint = plant.New(model, played, 1), radio.New(radio.NewConfig(model, played, 1)), fieldlink.NewReplicaEndpoint(0, keys)
	for sw := range manualTie {
		address := fieldlink.ControllerAddress(int(sw))
		core, err := controller.New(controller.Config{
			Address: address, Key: keys.ControllerKey(address), ReplicaCount: 1, Boot: 1, Store: emptyStore{}, SenseTime: 40 * time.Millisecond,
		}, 0)
		f.check(err)
		f.controllers = append(f.controllers, core)
		f.plant.Attach(0, sw)
	}
	f.plant.SetTimeZero(0)
	f.Manager = NewManager(Config{
		Model: model, Committed: state.New(model, 0), Draft: state.New(model, 0), Links: telemetry.NewTable(model, localClock), Field: f,
		Settings: Settings{CollectorKbitS: 256, SenseTime: 40 * time.Millisecond, OpenTime: 100 * time.Millisecond, CloseTime: 400 * time.Millisecond},
		Counters: map[string]uint64{}, Logger: slog.New(slog.DiscardHandler), Term: 1,
	}, 0)
	f.advanceTime(10 * time.Second)
	f.updateCount, f.sent = 0, nil
	return f
}

func (f *fixture) Send(sw grid.SwitchIndex, message *fieldlink.Downlink, detours ...Detour) {
	message.Clock, message.Stamp = localClock, f.clock
	f.sent = append(f.sent, *message)
	data := f.endpoint.Seal(fieldlink.ControllerAddress(int(sw)), message).Data
	f.radio.Send(f.clock, data)
	for _, detour := range detours {
		inner := data
		for _, hop := range slices.Backward(detour) {
			inner = f.endpoint.SealForward(fieldlink.ControllerAddress(int(hop)), inner).Data
		}
		f.radio.Send(f.clock, inner)
	}
}

func (f *fixture) GetPeer(holder, peer grid.SwitchIndex) *fieldpb.Peer {
	address := fieldlink.ControllerAddress(int(peer))
	return &fieldpb.Peer{Address: uint32(address), WrappedKey: f.endpoint.WrapPeerKey(fieldlink.ControllerAddress(int(holder)), address)}
}

func (f *fixture) GetKeyringDigest() uint64 { return f.Committed.Policy().KeyringDigest }

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.clock + duration; f.clock < end; f.clock += 2 * time.Millisecond {
		f.runField()
		if f.NextDeadline() <= f.clock {
			f.runLeader()
		}
	}
}

func (f *fixture) runField() {
	for _, change := range f.plant.Flush(f.clock).Readings {
		if change.Switch != manualTie {
			f.controllers[change.Switch].HandleReading(f.clock, change.Reading)
		}
	}
	for _, datagram := range f.radio.Flush(f.clock) {
		switch from, to, _ := fieldlink.ParseHeader(datagram.Data); {
		case f.isDropped != nil && f.isDropped(from, to):
		case to.IsReplica():
			f.receiveDatagram(fieldlink.UnpackDatagram(datagram.Data))
		default:
			f.controllers[to.Index()].HandleDatagram(f.clock, datagram.Data)
		}
	}
	for index, core := range f.controllers {
		output := core.Flush(f.clock)
		for _, datagram := range output.Datagrams {
			f.radio.Send(f.clock, datagram.Data)
		}
		for _, request := range output.Requests {
			f.plant.Request(f.clock, grid.SwitchIndex(index), request)
		}
	}
}

func (f *fixture) receiveDatagram(data []byte) {
	from, payload, err := f.endpoint.Open(data)
	f.check(err)
	if sw := grid.SwitchIndex(from.Index()); f.Links.Record(f.clock, sw, payload) == nil || f.Links.Link(sw).NeedsFull {
		f.HandleStatus(sw)
	}
}

func (f *fixture) runLeader() {
	for _, sw := range f.Begin(f.clock, f.Committed.Version) {
		f.updateCount++
		link, record := f.Links.Link(sw), f.Draft.Switch(sw)
		if link.IsHeard() && record.Cabinet != link.Status.Cabinet {
			record.Cabinet, record.Sequence = link.Status.Cabinet, link.Status.Sequence
		}
		for _, event := range link.Events {
			if event.Sequence == record.Sequence+1 {
				record.Sequence++
			}
		}
		if record.Pending.GetEpoch() == link.Status.Epoch && !link.Status.Moving {
			record.Pending = nil
		}
		if !f.isLogStalled {
			f.commitSwitch(sw)
		}
	}
	if f.Flush(); f.NextDeadline() <= f.clock {
		f.t.Fatalf("NextDeadline is %v after a Flush at %v", f.NextDeadline(), f.clock)
	}
}

func (f *fixture) commitSwitch(sw grid.SwitchIndex) {
	record := f.Draft.Switch(sw)
	*f.Committed.Switch(sw) = *record
	f.Committed.Version++
	f.Links.DiscardEvents(sw, record.Sequence)
	f.HandleCommit(&statepb.Entry{Switches: []*statepb.Switch{record}})
}

// releaseCommand completes command, and puts it in the draft.
func (f *fixture) releaseCommand(sw grid.SwitchIndex, command *statepb.Command) {
	link := f.Links.Link(sw)
	command.Epoch, command.Boot, command.TimeMs = f.Committed.Version+1, link.Status.Boot, fieldlink.ToMilliseconds(link.GetClockBound(f.clock))
	f.Draft.Switch(sw).Pending = command
	f.HandleRelease(sw)
}

func (f *fixture) runCommand(sw grid.SwitchIndex, command *statepb.Command, expected fieldlink.Result) {
	f.t.Helper()
	f.releaseCommand(sw, command)
	f.commitSwitch(sw)
	f.advanceTime(time.Second)
	f.expectResult(sw, expected)
}

func (f *fixture) expectResult(sw grid.SwitchIndex, expected fieldlink.Result) {
	f.t.Helper()
	if actual := f.Links.Link(sw).Status.Result; actual != expected {
		f.t.Fatalf("switch %d has the result %v, expected %v", sw, actual, expected)
	}
}

func (f *fixture) expectSilence(sw grid.SwitchIndex, expected bool) {
	f.t.Helper()
	if f.IsSilent(sw) != expected {
		f.t.Fatalf("at %v, IsSilent of switch %d is %t, expected %t", f.clock, sw, !expected, expected)
	}
}

func (f *fixture) injectFault() {
	f.plant.BeginEvent(f.clock, &scenario.Event{Type: scenario.Fault, Bus: "b2"})
	f.advanceTime(2 * time.Second)
}
