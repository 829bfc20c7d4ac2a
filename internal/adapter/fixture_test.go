package adapter

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/adapter/adaptertest"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	ms            = time.Millisecond
	testSenseTime = 200 * ms
	lifetime      = 2 * time.Second
)

// packet is a chunk of one stream. It arrives even after that stream was closed, as through a terminal server.
type packet struct {
	at   time.Duration
	data []byte
}

type levelChange struct {
	at    time.Duration
	state pointmap.State
}

// fixture runs an adapter and a device in virtual time, plays the controller, and checks every step against the truth.
type fixture struct {
	*Adapter
	t      *testing.T
	config Config
	device *adaptertest.Device
	now    time.Duration

	toDevice, toAdapter []packet
	delay               time.Duration
	isLinkDown          bool
	isPaused            bool
	// onDeviceBytes, if set, is called before the adapter's output enters the link.
	onDeviceBytes func()

	reading      switchio.Reading
	events       []switchio.Event
	cabinetCount int
	requests     []switchio.Request
	checkedCount int
	history      map[pointmap.SignalName][]levelChange
}

func createFixture(t *testing.T, mapName string, isReadOnly bool) *fixture {
	points, err := pointmap.Load("../../deploy/point-maps/" + mapName + ".json")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{
		t: t, now: time.Hour, delay: 2 * ms, device: adaptertest.NewDevice(points),
		config:  Config{Map: points, SenseTime: testSenseTime, ClockID: "first boot", IsReadOnly: isReadOnly},
		history: map[pointmap.SignalName][]levelChange{},
	}
	f.device.OnChange = func(now time.Duration, name pointmap.SignalName, state pointmap.State) {
		f.history[name] = append(f.history[name], levelChange{now, state})
	}
	for _, name := range levelSignals {
		f.device.OnChange(0, name, f.device.GetState(name))
	}
	f.restartAdapter()
	f.advanceTime(7 * time.Second)
	if !f.isKnown() || f.reading.Moving {
		t.Fatalf("the adapter has not started: %q, %+v", f.GetProblem(f.now), f.reading)
	}
	return f
}

func (f *fixture) restartAdapter() {
	var err error
	f.config.Seed++
	if f.Adapter, err = New(f.config, f.now); err != nil {
		f.t.Fatal(err)
	}
	f.toAdapter, f.reading = nil, switchio.Reading{Cabinet: f.reading.Cabinet}
	f.SetConnected(true)
	f.Attach()
}

func (f *fixture) isKnown() bool { return f.now < f.reading.ValidUntil }

func (f *fixture) sendPacket(queue *[]packet, data []byte) {
	if len(data) > 0 && !f.isLinkDown {
		*queue = append(*queue, packet{f.now + f.delay, data})
	}
}

func (f *fixture) deliverPackets(queue *[]packet, receive func(time.Duration, []byte)) {
	for len(*queue) > 0 && (*queue)[0].at <= f.now {
		receive(f.now, (*queue)[0].data)
		*queue = (*queue)[1:]
	}
}

func (f *fixture) advanceTime(interval time.Duration) {
	f.t.Helper()
	for end := f.now + interval; f.now < end; {
		f.now += ms
		f.deliverPackets(&f.toDevice, f.device.Receive)
		f.sendPacket(&f.toAdapter, f.device.Flush(f.now))
		if !f.isPaused {
			f.deliverPackets(&f.toAdapter, f.HandleDeviceBytes)
			f.flushAdapter()
		}
		f.checkTruth()
	}
}

func (f *fixture) flushAdapter() {
	output := f.Flush(f.now)
	if output.State != nil {
		f.config.SavedState = output.State
	}
	if len(output.DeviceBytes) > 0 && f.onDeviceBytes != nil {
		f.onDeviceBytes()
	}
	f.sendPacket(&f.toDevice, output.DeviceBytes)
	for _, reading := range output.Readings {
		if reading != switchio.ResetReading {
			f.receiveReading(reading)
			continue
		}
		f.reading = switchio.Reading{Cabinet: f.reading.Cabinet}
		f.Attach()
	}
	if output.ClosesDevice {
		f.SetConnected(true)
	} else if f.NextDeadline() <= f.now {
		f.t.Fatalf("NextDeadline is %v after a Flush at %v", f.NextDeadline(), f.now)
	}
}

func (f *fixture) receiveReading(reading switchio.Reading) {
	if reading.Cabinet != f.reading.Cabinet {
		f.cabinetCount, f.events, f.reading.Cabinet = f.cabinetCount+1, nil, reading.Cabinet
	}
	index := slices.IndexFunc(f.events, func(e switchio.Event) bool { return e.Sequence == reading.Event.Sequence })
	if index < 0 {
		f.events = append(f.events, reading.Event)
	} else if f.events[index] != reading.Event {
		f.t.Fatalf("event %+v has become %+v", f.events[index], reading.Event)
	}
	if !reading.IsReplay {
		f.reading = reading
	}
}

// wasTrue reports whether a level had the given state at some time within the sense time.
func (f *fixture) wasTrue(name pointmap.SignalName, isOn bool) bool {
	for _, c := range slices.Backward(f.history[name]) {
		if c.state != pointmap.Undetermined && (c.state == pointmap.On) == isOn {
			return true
		} else if c.at < f.now-f.config.SenseTime {
			break
		}
	}
	return false
}

func (f *fixture) countLosses(name pointmap.SignalName, after, until time.Duration) (count uint32) {
	for _, c := range f.history[name] {
		if c.state == pointmap.Off && c.at > after && c.at <= until {
			count++
		}
	}
	return count
}

// countSupplySigns returns how often, since about the time after, the switch has closed or set a flag while the side
// name had no voltage.
func (f *fixture) countSupplySigns(name pointmap.SignalName, after time.Duration) (count uint32) {
	for _, sign := range append([]pointmap.SignalName{pointmap.Closed}, flagSignals...) {
		for _, c := range f.history[sign] {
			index := slices.IndexFunc(f.history[name], func(level levelChange) bool { return level.at > c.at })
			if index < 0 {
				index = len(f.history[name])
			}
			if c.state == pointmap.On && c.at > after-f.config.SenseTime && f.history[name][index-1].state != pointmap.On {
				count++
			}
		}
	}
	return count
}

// checkTruth asserts that a valid reading is true and counts every loss, and that no move is late or repeated.
func (f *fixture) checkTruth() {
	f.t.Helper()
	if r := &f.reading; f.isKnown() {
		if !r.Moving && !f.wasTrue(pointmap.Closed, r.Event.Closed) {
			f.t.Fatalf("at %v the position of %+v is wrong: %v", f.now, r, f.history[pointmap.Closed])
		}
		for side, name := range levelSignals[1:] {
			first := f.events[0]
			count := r.Event.LossCounts[side] - first.LossCounts[side]
			if !f.wasTrue(name, r.Event.Live[side]) || count < f.countLosses(name, first.Time, f.now-f.config.SenseTime) ||
				count > f.countLosses(name, first.Time-f.config.SenseTime, f.now)+f.countSupplySigns(name, first.Time) {
				f.t.Fatalf("at %v the %s of %+v is wrong, with %d losses: %v", f.now, name, r, count, f.history[name])
			}
		}
	}
	for _, o := range f.device.Operations[f.checkedCount:] {
		if f.checkedCount++; o.Control != pointmap.OpenControl && o.Control != pointmap.CloseControl {
			continue
		}
		index := slices.IndexFunc(f.requests, func(r switchio.Request) bool {
			return r.Close == (o.Control == pointmap.CloseControl) && o.At <= r.Deadline
		})
		if index < 0 || f.isKnown() && !f.reading.Moving {
			f.t.Fatalf("%+v is late or repeated, or follows its outcome: %+v", o, f.reading)
		}
		f.requests = slices.Delete(f.requests, index, index+1)
	}
}

func (f *fixture) sendRequest(request switchio.Request) {
	request.ID, request.Epoch, request.Cause = uint64(f.now), uint64(f.now), switchio.CauseCommand
	request.Deadline = f.now + lifetime
	f.requests = append(f.requests, request)
	f.HandleRequest(f.now, request)
	f.flushAdapter()
}

// sendOperate starts a close, and calls interfere just before its operate enters the link.
func (f *fixture) sendOperate(interfere func()) {
	isSent := false
	f.onDeviceBytes = func() {
		if move := f.durable.Move; move != nil && move.IsOperated && !isSent {
			isSent = true
			interfere()
		}
	}
	for f.sendRequest(switchio.Request{Close: true}); !isSent; f.advanceTime(ms) {
		if f.durable.Move == nil {
			f.t.Fatalf("the close ended with no operate: %+v", f.reading)
		}
	}
}

func (f *fixture) setSignal(name pointmap.SignalName, state pointmap.State) {
	f.device.SetSignal(f.now, name, state)
}

// closeAndSupply closes the switch by hand, with both sides live.
func (f *fixture) closeAndSupply() {
	f.device.SetPosition(f.now, pointmap.On)
	f.setSignal(pointmap.ToVoltage, pointmap.On)
	f.advanceTime(time.Second)
}

func (f *fixture) expectOutcome(outcome switchio.Outcome, isClosed bool, operationCount int) {
	f.t.Helper()
	if r := &f.reading; !f.isKnown() || r.Moving || r.Outcome != outcome || r.Event.Closed != isClosed ||
		len(f.device.Operations) != operationCount {
		f.t.Fatalf("got %+v after %+v, expected the outcome %d, closed %t and %d operations",
			r, f.device.Operations, outcome, isClosed, operationCount)
	}
}

func (f *fixture) expectCabinetCount(expected int) {
	f.t.Helper()
	if !f.isKnown() || f.cabinetCount != expected {
		f.t.Fatalf("%d cabinets (%q) and the problem %q, expected %d cabinets",
			f.cabinetCount, f.evidence.lossReason, f.GetProblem(f.now), expected)
	}
}

func runOnEachMap(t *testing.T, test func(f *fixture)) {
	for _, name := range []string{"recloser", "motor-switch"} {
		t.Run(name, func(t *testing.T) { test(createFixture(t, name, false)) })
	}
}
