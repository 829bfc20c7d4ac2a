package plant

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
)

// s1 -cb1- a1 -sw1- a2 -rec- a3 -sw2- a4 -tie- b1 -cb2- s2, and s1 -cb3- c1.
// sw2 is listed in reverse, and `loop` joins a1 to a4 with no line test.
const testNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}, {"id": "f3", "breaker": "cb3"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1"}, {"id": "a2"}, {"id": "a3"}, {"id": "a4", "kw": 1732.0508},
  {"id": "b1"}, {"id": "c1"}, {"id": "c2", "kw": 1732.0508}],
 "lines": [{"id": "l1", "from": "c1", "to": "c2", "r_ohm": 5, "x_ohm": 0}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1"}, {"id": "sw1", "from": "a1", "to": "a2"},
  {"id": "rec", "kind": "recloser", "from": "a2", "to": "a3"}, {"id": "sw2", "from": "a4", "to": "a3"},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1"}, {"id": "tie", "from": "b1", "to": "a4", "normally_open": true},
  {"id": "loop", "from": "a1", "to": "a4", "normally_open": true, "line_test": false},
  {"id": "cb3", "kind": "breaker", "from": "s1", "to": "c1"}]}`

type fixture struct {
	t          *testing.T
	model      *grid.Model
	plant      *Plant
	now        time.Duration
	readings   map[string][]switchio.Reading
	records    []string
	lastRecord trace.Record
	trace      []trace.Record
}

// newFixture returns a plant that senses at once.
func newFixture(t *testing.T, profile ...scenario.ProfilePoint) *fixture {
	s := scenario.Default()
	s.Switching.SenseMS, s.Load.Profile = 0, append(s.Load.Profile, profile...)
	return newSeededFixture(t, testNetwork, s, 1)
}

func newSeededFixture(t *testing.T, network string, s *scenario.Scenario, seed uint64) *fixture {
	model, err := grid.Parse("test", []byte(network))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, model: model, plant: New(model, s, seed), readings: map[string][]switchio.Reading{}}
	for index := range model.Switches {
		f.plant.Attach(0, grid.SwitchIndex(index))
	}
	f.advanceTime(0)
	f.plant.SetTimeZero(0)
	return f
}

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; ; {
		output := f.plant.Flush(f.now)
		for _, r := range output.Readings {
			id := f.model.Switches[r.Switch].ID
			f.readings[id] = append(f.readings[id], r.Reading)
		}
		for _, r := range output.Records {
			f.records = append(f.records, fmt.Sprint(r.T.Round(time.Millisecond), " ", r.Type, " ", r.Bus+r.Switch, r.Position, r.Cause, r.Reason))
			f.lastRecord, f.trace = r, append(f.trace, r)
		}
		if f.now == end {
			return
		}
		f.now = min(f.plant.NextDeadline(), end)
	}
}

func (f *fixture) beginEvent(e scenario.Event) *scenario.Event {
	f.plant.BeginEvent(f.now, &e)
	f.advanceTime(0)
	return &e
}

func (f *fixture) injectFaults(buses ...string) {
	for _, bus := range buses {
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	}
	f.advanceTime(time.Second)
}

func (f *fixture) moveByHand(id, position string) {
	f.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{id}, Position: position})
}

func (f *fixture) getReading(id string) switchio.Reading {
	return f.readings[id][len(f.readings[id])-1]
}

func (f *fixture) sendRequest(id string, request switchio.Request) {
	if request.Deadline == 0 {
		request.Deadline = schedule.Never
	}
	request.Cause = switchio.CauseCommand
	f.plant.Request(f.now, f.model.SwitchByID[id], request)
}

func (f *fixture) expectOutcome(id string, request switchio.Request, expected switchio.Outcome) {
	f.t.Helper()
	f.sendRequest(id, request)
	f.advanceTime(time.Second)
	if r := f.getReading(id); r.Outcome != expected || r.Moving {
		f.t.Fatalf("switch %s: reading is %+v, expected outcome %d", id, r, expected)
	}
}

func (f *fixture) expectRecords(expected ...string) {
	f.t.Helper()
	if !slices.Equal(f.records, expected) {
		f.t.Fatalf("records are %q, expected %q", f.records, expected)
	}
}

func (f *fixture) expectPassages(expected map[string]switchio.Direction) {
	f.t.Helper()
	for id := range f.readings {
		if actual := f.getSensedParts(id).passage.Passage; actual != expected[id] {
			f.t.Errorf("switch %s: passage is %d, expected %d", id, actual, expected[id])
		}
	}
}

func (f *fixture) expectCurrent(id string, expected float64) {
	f.t.Helper()
	if actual := float64(f.getReading(id).CurrentA); math.Abs(actual-expected) > 0.2 {
		f.t.Fatalf("switch %s at %v: current is %.1f A, expected %.1f A", id, f.now, actual, expected)
	}
}

func TestRecloserTripsInOneReading(t *testing.T) {
	f := newFixture(t)
	before := f.getReading("rec").Number
	f.injectFaults("a4")
	f.expectRecords("0s fault a4", "80ms switch recopenprotection")
	f.expectPassages(map[string]switchio.Direction{"cb1": switchio.Forward, "sw1": switchio.Forward, "rec": switchio.Forward, "sw2": switchio.Reverse})
	r := f.getReading("rec")
	if n := before + 1; r.Number != n || r.Event.Closed || r.Event.Passage != switchio.Forward || r.Event.Live != [2]bool{true, false} {
		t.Errorf("the recloser's reading is %+v, expected the move, the passage and the loss in reading %d", r, n)
	}
	if tie := f.getReading("tie"); tie.Event.Live[grid.To] || !tie.Event.Live[grid.From] {
		t.Errorf("the other feeder's tie reads %+v, expected only its `to` side dead", tie)
	}
	for id, expected := range map[string]uint32{"cb3": 1, "sw1": 1, "cb2": 0, "sw2": 1} {
		if actual := f.getReading(id).SagCount; actual != expected {
			t.Errorf("switch %s: sag count is %d, expected %d", id, actual, expected)
		}
	}
}

func TestFaultMasksAnotherOnItsPath(t *testing.T) {
	f := newFixture(t)
	f.injectFaults("a1", "a2")
	f.injectFaults("a4") // on a dead bus
	f.expectRecords("0s fault a1", "0s fault a2", "80ms switch cb1openprotection", "1s fault a4")
	f.expectPassages(map[string]switchio.Direction{"cb1": switchio.Forward, "sw1": switchio.Forward})
}

func TestFaultHolds(t *testing.T) {
	f := newFixture(t)
	first := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.beginEvent(scenario.Event{Type: scenario.Repair, Bus: "a1"})
	f.advanceTime(time.Second)
	second := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.plant.EndEvent(f.now, first) // its hold ended with the repair
	f.advanceTime(time.Second)
	f.plant.EndEvent(f.now, second)
	f.advanceTime(0)
	f.expectRecords("0s fault a1", "0s fault_cleared a1", "1s fault a1", "1.08s switch cb1openprotection", "2s fault_cleared a1")
}

func TestLineTestSeesFaultThatAppearsDuringTravel(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.sendRequest("tie", switchio.Request{Close: true})
	f.advanceTime(399 * time.Millisecond)
	f.injectFaults("a2")
	f.expectRecords("0s switch sw1openmanual", "399ms fault a2", "400ms line_test_failed tie")
}

func TestCloseWithoutLineTestTripsAgain(t *testing.T) {
	f := newFixture(t)
	f.injectFaults("a4")
	f.expectOutcome("loop", switchio.Request{Close: true}, switchio.OutcomeDone)
	f.expectRecords("0s fault a4", "80ms switch recopenprotection", "1.4s switch loopclosedcommand", "1.48s switch cb1openprotection")
}

func TestBackfedFaultTripsBackup(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("rec", scenario.PositionOpen)
	f.expectOutcome("tie", switchio.Request{Close: true}, switchio.OutcomeDone)
	f.expectCurrent("cb2", 100)
	f.injectFaults("a3")
	f.expectPassages(map[string]switchio.Direction{"cb2": switchio.Forward, "tie": switchio.Forward, "sw2": switchio.Forward})
	if f.getReading("cb2").Event.Closed || !f.getReading("cb1").Event.Closed {
		t.Fatalf("records are %q, expected cb2 alone to trip", f.records)
	}
}

func TestEveryPathOfJoinedSourcesTrips(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("tie", scenario.PositionClosed)
	f.moveByHand("loop", scenario.PositionClosed)
	f.injectFaults("a1")
	if r := f.getReading("sw1"); r.Event.Live[grid.From] {
		t.Fatalf("the fault is live after %q", f.records)
	}
}

func TestInterlocks(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(time.Second)
	f.expectOutcome("tie", switchio.Request{Close: true}, switchio.OutcomeLive)
	f.expectOutcome("tie", switchio.Request{}, switchio.OutcomeDone)
	f.expectOutcome("sw1", switchio.Request{OnlyIfDead: true}, switchio.OutcomeLive)
	f.expectOutcome("sw1", switchio.Request{Deadline: f.now - 1}, switchio.OutcomeExpired)
	local := f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"sw1"}})
	f.expectOutcome("sw1", switchio.Request{}, switchio.OutcomeLocal)
	f.plant.EndEvent(f.now, local)
	stuck := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"sw1"}})
	f.beginEvent(*stuck)
	f.plant.EndEvent(f.now, stuck)
	f.expectOutcome("sw1", switchio.Request{}, switchio.OutcomeNoMotion)
	f.expectRecords("1s close_refused tielive")
}

func TestCloseBetweenDeadSidesStaysOpen(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("cb1", scenario.PositionOpen)
	f.expectOutcome("loop", switchio.Request{Close: true}, switchio.OutcomeDead)
	f.expectRecords("0s switch cb1openmanual", "0s close_refused loopdead")
}

func TestIsolatingOpenAbortsWhenVoltageReturns(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("cb1", scenario.PositionOpen)
	f.sendRequest("sw1", switchio.Request{ID: 1, OnlyIfDead: true})
	f.advanceTime(99 * time.Millisecond)
	f.moveByHand("cb1", scenario.PositionClosed)
	f.expectOutcome("sw1", switchio.Request{ID: 2}, switchio.OutcomeLive) // refused as busy
	if r := f.getReading("sw1"); !r.Event.Closed || r.RequestID != 1 {
		t.Fatalf("reading is %+v, expected a closed switch and request 1", r)
	}
}

func TestDefectiveIndicators(t *testing.T) {
	f := newFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"sw1"}, Mode: scenario.ModeMiss})
	f.beginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"sw2", "cb3"}, Mode: scenario.ModeFalse})
	f.injectFaults("a2")
	f.expectPassages(map[string]switchio.Direction{"cb1": switchio.Forward, "sw2": switchio.Reverse})
}

func TestColdLoadAndProfile(t *testing.T) {
	f := newFixture(t, scenario.ProfilePoint{AtS: 2000, Scale: 0.5})
	f.expectCurrent("cb1", 100)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.advanceTime(600 * time.Second)
	f.expectCurrent("cb1", 0)
	f.moveByHand("sw1", scenario.PositionClosed)
	f.expectCurrent("cb1", 125)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.advanceTime(240 * time.Second)
	f.moveByHand("sw1", scenario.PositionClosed)
	f.expectCurrent("cb1", 125) // the earlier, larger multiplier
	f.advanceTime(700 * time.Second)
	f.expectCurrent("cb1", 110)
	f.advanceTime(500 * time.Second)
	f.expectCurrent("cb1", 50)
}

func TestLoadChangeAndVoltageCollapse(t *testing.T) {
	f := newFixture(t)
	f.expectCurrent("cb3", 110.6) // the line's voltage drop raises it from 100 A
	change := f.beginEvent(scenario.Event{Type: scenario.LoadChange, Feeder: "f3", Factor: 10})
	f.expectCurrent("cb3", 1000)
	f.plant.EndEvent(f.now, change)
	f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a4", Factor: 2})
	f.expectCurrent("cb3", 110.6)
	f.expectCurrent("sw2", 200)
}
