package plant

import (
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

func TestCloseNeedsItsSupplyThroughout(t *testing.T) {
	for name, c := range map[string]struct {
		moved, first, second string
		expectedOutcome      switchio.Outcome
		expectedRecord       string
	}{
		"the live side loses supply": {"cb2", scenario.PositionOpen, scenario.PositionClosed, switchio.OutcomeDead, "400ms close_refused tiedead"},
		"the dead side gains supply": {"sw1", scenario.PositionClosed, scenario.PositionOpen, switchio.OutcomeLive, "400ms close_refused tielive"},
	} {
		f := newFixture(t)
		f.moveByHand("sw1", scenario.PositionOpen)
		f.sendRequest("tie", switchio.Request{Close: true})
		f.advanceTime(100 * time.Millisecond)
		f.moveByHand(c.moved, c.first)
		f.advanceTime(time.Millisecond)
		f.moveByHand(c.moved, c.second)
		f.advanceTime(time.Second)
		if r := f.getReading("tie"); r.Event.Closed || r.Outcome != c.expectedOutcome || f.records[len(f.records)-1] != c.expectedRecord {
			t.Errorf("%s: reading is %+v and records are %q, expected %q", name, r, f.records, c.expectedRecord)
		}
	}
}

func TestRefusedCloseDoesNotShortenTheNext(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("cb1", scenario.PositionOpen)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.sendRequest("cb1", switchio.Request{Close: true})
	f.advanceTime(10 * time.Millisecond)
	f.sendRequest("sw1", switchio.Request{Close: true})
	f.advanceTime(395 * time.Millisecond)
	f.expectOutcome("sw1", switchio.Request{Close: true}, switchio.OutcomeDone)
	f.expectRecords("0s switch cb1openmanual", "0s switch sw1openmanual", "10ms close_refused sw1dead",
		"400ms switch cb1closedcommand", "805ms switch sw1closedcommand")
	if f.lastRecord.CommandT != 405*time.Millisecond || f.lastRecord.Dead {
		t.Errorf("record is %+v, expected a live close that started at 405 ms", f.lastRecord)
	}
}

func TestDeadCloseTestsNothingAndCompletes(t *testing.T) {
	f := newFixture(t)
	deadClose := switchio.Request{Close: true, DeadClose: true}
	f.moveByHand("sw1", scenario.PositionOpen)
	f.expectOutcome("sw1", deadClose, switchio.OutcomeLive)
	f.moveByHand("cb1", scenario.PositionOpen)
	f.injectFaults("a2")
	f.sendRequest("sw1", deadClose)
	f.advanceTime(100 * time.Millisecond)
	f.moveByHand("cb1", scenario.PositionClosed)
	f.advanceTime(300 * time.Millisecond)
	f.expectRecords("0s switch sw1openmanual", "0s close_refused sw1live", "1s switch cb1openmanual", "1s fault a2",
		"2.1s switch cb1closedmanual", "2.4s switch sw1closedcommand")
	if !f.lastRecord.Dead {
		t.Errorf("record is %+v, expected a dead close", f.lastRecord)
	}
}

func TestTravelTakesTheSwitchsOwnTime(t *testing.T) {
	network := strings.Replace(testNetwork, `{"id": "sw1",`, `{"id": "sw1", "open_ms": 0, "close_ms": 4000,`, 1)
	s := scenario.Default()
	s.Switching.TravelSpread = 0.3
	shortest, longest := time.Hour, time.Duration(0)
	for seed := range uint64(100) {
		f := newSeededFixture(t, network, s, seed)
		f.expectOutcome("sw1", switchio.Request{}, switchio.OutcomeDone)
		f.expectRecords("0s switch sw1opencommand")
		f.sendRequest("sw1", switchio.Request{Close: true})
		f.advanceTime(5 * time.Second)
		travelTime := f.lastRecord.T - f.lastRecord.CommandT
		shortest, longest = min(shortest, travelTime), max(longest, travelTime)
	}
	if shortest.Truncate(100*time.Millisecond) != 2800*time.Millisecond || longest.Truncate(100*time.Millisecond) != 3900*time.Millisecond {
		t.Errorf("closes took %v to %v, expected 2.8 s to 4 s", shortest, longest)
	}
}

func TestLineTestMismatch(t *testing.T) {
	s := scenario.Default()
	s.LineTestMismatch = []string{"loop", "tie"}
	f := newSeededFixture(t, testNetwork, s, 1)
	for id, expected := range map[string]bool{"loop": true, "tie": false, "rec": true} {
		if actual := f.getReading(id).LineTest; actual != expected {
			t.Errorf("switch %s: LineTest is %t, expected %t", id, actual, expected)
		}
	}
	f.injectFaults("a4")
	f.expectOutcome("loop", switchio.Request{Close: true}, switchio.OutcomeLineTestFailed)
	f.expectOutcome("tie", switchio.Request{Close: true}, switchio.OutcomeDone)
}

func TestLateStartOperationDoesNotShortenRecordedClose(t *testing.T) {
	f := newFixture(t)
	f.moveByHand("sw1", scenario.PositionOpen)
	f.advanceTime(time.Second)
	sentAt := f.now
	f.sendRequest("tie", switchio.Request{Close: true})
	f.now += 3 * time.Millisecond // The feeder learns of the start only now.
	f.advanceTime(time.Second)
	if r := f.lastRecord; r.Switch != "tie" || r.CommandT != sentAt || r.T != sentAt+400*time.Millisecond {
		t.Errorf("record is %+v, expected a close of 400 ms from %v", r, sentAt)
	}
}
