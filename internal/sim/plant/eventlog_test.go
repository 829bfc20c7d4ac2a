package plant

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

// replayEvents attaches a new controller to a switch, and returns the events that it gets.
func (f *fixture) replayEvents(id string) (events []switchio.Event) {
	f.readings[id] = nil
	f.plant.Attach(f.now, f.model.SwitchByID[id])
	f.advanceTime(0)
	for _, reading := range f.readings[id] {
		events = append(events, reading.Event)
	}
	return events
}

func TestEventsOfATripGroupInEveryOrder(t *testing.T) {
	expected := switchio.Loss{Passage: switchio.Forward, HasSag: true, WasClosed: true, HasTripped: true, HasOpened: true, FarIndex: -1}
	for seed := range uint64(50) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		f.injectFaults("a4")
		events, index := f.replayEvents("rec"), 0
		for !switchio.IsLoss(events, index, 1) {
			index++
		}
		actual := switchio.GroupLoss(events, index, 1, 40*time.Millisecond)
		if len(events) != 4 || actual != expected || events[3].LossCounts != [2]uint32{events[0].LossCounts[0], events[0].LossCounts[1] + 1} {
			t.Fatalf("seed %d: the events %+v give %+v, expected a baseline, 3 events with one loss, and %+v", seed, events, actual, expected)
		}
		if events := f.replayEvents("cb3"); len(events) != 1 || f.getReading("cb3").SagCount != 1 {
			t.Fatalf("seed %d: another feeder has the events %+v, expected a sag and no event", seed, events)
		}
	}
}

func TestSwitchRetainsItsLatestEvents(t *testing.T) {
	f := newFixture(t)
	f.injectFaults("a4")
	for epoch := range uint64(40) {
		f.expectOutcome("rec", switchio.Request{Close: true, Epoch: epoch + 1}, switchio.OutcomeLineTestFailed)
	}
	events := f.replayEvents("rec")
	if first := events[0]; len(events) != switchio.RetainedEventCount || first.Sequence != 10 || first.Epoch != 9 || !first.TestFailed {
		t.Errorf("%d events begin with %+v, expected 32 from event 10, the failed test of epoch 9", len(events), first)
	}
}

func TestCloseWaitsForItsSupplySide(t *testing.T) {
	supply := func(f *fixture) { f.moveByHand("cb1", scenario.PositionClosed) }
	for name, c := range map[string]struct {
		play     func(*fixture)
		expected switchio.Outcome
	}{
		"supply arrives":       {supply, switchio.OutcomeDone},
		"supply arrives late":  {func(f *fixture) { f.advanceTime(time.Second); supply(f) }, switchio.OutcomeExpired},
		"other side supplied":  {func(f *fixture) { f.moveByHand("tie", scenario.PositionClosed) }, switchio.OutcomeExpired},
		"both sides supplied":  {func(f *fixture) { f.moveByHand("tie", scenario.PositionClosed); supply(f) }, switchio.OutcomeLive},
		"cancelled":            {func(f *fixture) { f.sendRequest("sw1", switchio.Request{ID: 1, Cancel: true}); supply(f) }, switchio.OutcomeCancelled},
		"another id cancelled": {func(f *fixture) { f.sendRequest("sw1", switchio.Request{ID: 2, Cancel: true}); supply(f) }, switchio.OutcomeDone},
		"cancelled too late":   {func(f *fixture) { supply(f); f.sendRequest("sw1", switchio.Request{ID: 1, Cancel: true}) }, switchio.OutcomeDone},
		"controller rebooted":  {func(f *fixture) { f.replayEvents("sw1"); supply(f) }, switchio.OutcomeCancelled},
		"selector on local": {func(f *fixture) {
			f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"sw1"}})
			supply(f)
		}, switchio.OutcomeLocal},
	} {
		f := newFixture(t)
		f.moveByHand("sw1", scenario.PositionOpen)
		f.moveByHand("cb1", scenario.PositionOpen)
		f.sendRequest("sw1", switchio.Request{ID: 1, Close: true, AwaitSupply: true, Deadline: time.Second})
		if f.advanceTime(500 * time.Millisecond); !f.getReading("sw1").Moving {
			t.Fatalf("%s: the waiting switch does not read as moving", name)
		}
		c.play(f)
		f.advanceTime(time.Second)
		if r := f.getReading("sw1"); r.Outcome != c.expected || r.Moving || r.Event.Closed != (c.expected == switchio.OutcomeDone) {
			t.Errorf("%s: the reading is %+v, expected outcome %d", name, r, c.expected)
		}
	}
}

func TestCloseIsRefusedWithSupplyOnTheOtherSide(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.expectOutcome("sw1", switchio.Request{Close: true, SupplySide: 1}, switchio.OutcomeDead)
}
