package plant

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

const seedCount = 400

// sensedParts holds the latest event of each kind, or a zero event.
type sensedParts struct {
	passage, move switchio.Event
	losses        [2]switchio.Event
}

func (f *fixture) getSensedParts(id string) (parts sensedParts) {
	for index, r := range f.readings[id][1:] {
		previous := f.readings[id][index].Event
		if r.Event.Passage != switchio.NoPassage {
			parts.passage = r.Event
		}
		if r.Event.Closed != previous.Closed {
			parts.move = r.Event
		}
		for side := range parts.losses {
			if r.Event.LossCounts[side] != previous.LossCounts[side] {
				parts.losses[side] = r.Event
			}
		}
	}
	return parts
}

func TestTripIsSensedInSeparateReadings(t *testing.T) {
	const tripAt, senseTime = 80 * time.Millisecond, 40 * time.Millisecond
	var moveDelay, lossDelay time.Duration
	moveFirstCount := 0
	for seed := range uint64(seedCount) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		f.injectFaults("a4")
		for _, id := range []string{"rec", "sw2"} {
			r := f.getSensedParts(id)
			loss := r.losses[grid.To]
			if !r.passage.HasSag || r.passage.Sequence >= loss.Sequence ||
				r.move.Sequence == loss.Sequence || r.move.Sequence == r.passage.Sequence || r.losses[grid.From].Sequence == loss.Sequence {
				t.Fatalf("seed %d: switch %s reads %+v, expected separate readings, and the passage and the sag before the loss", seed, id, r)
			}
			if r.passage.Time < tripAt || r.passage.Time > loss.Time || max(loss.Time, r.move.Time) > tripAt+senseTime+clockStep {
				t.Fatalf("seed %d: switch %s reads %+v, expected every change within %v of the trip", seed, id, r, senseTime)
			}
		}
		r := f.getSensedParts("rec")
		moveDelay, lossDelay = moveDelay+r.move.Time-tripAt, lossDelay+r.losses[grid.To].Time-tripAt
		if r.move.Sequence < r.losses[grid.To].Sequence {
			moveFirstCount++
		}
	}
	for name, total := range map[string]time.Duration{"contacts": moveDelay, "voltage": lossDelay} {
		if mean := total / seedCount; (mean - senseTime/2).Abs() > 2*time.Millisecond {
			t.Errorf("the mean delay of the %s is %v, expected %v", name, mean, senseTime/2)
		}
	}
	if moveFirstCount < seedCount*4/10 || moveFirstCount > seedCount*6/10 {
		t.Errorf("the move preceded the loss in %d of %d seeds, expected about half", moveFirstCount, seedCount)
	}
}

func TestChangesOfOneQuantityStayInOrder(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		for _, position := range []string{scenario.PositionOpen, scenario.PositionClosed, scenario.PositionOpen} {
			f.moveByHand("sw1", position)
			f.advanceTime(time.Millisecond)
		}
		f.advanceTime(40 * time.Millisecond)
		readings, moveCount, voltageChangeCount := f.readings["sw1"], 0, 0
		for index, r := range readings[1:] {
			if r.Event.Closed != readings[index].Event.Closed {
				moveCount++
			}
			if r.Event.Live[grid.To] != readings[index].Event.Live[grid.To] {
				voltageChangeCount++
			}
		}
		if moveCount != 3 || voltageChangeCount != 3 {
			t.Fatalf("seed %d: sensed %d moves and %d changes of voltage, expected 3 of each", seed, moveCount, voltageChangeCount)
		}
	}
}

func TestPassagePrecedesLossFromAnotherCause(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		f.advanceTime(81 * time.Millisecond)
		f.moveByHand("cb1", scenario.PositionOpen)
		f.advanceTime(time.Second)
		if r := f.getSensedParts("sw1"); r.passage.Sequence == 0 || r.passage.Sequence >= min(r.losses[grid.From].Sequence, r.losses[grid.To].Sequence) {
			t.Fatalf("seed %d: reading is %+v, expected the passage before both losses", seed, r)
		}
	}
}

func TestCurrentAndRefusalRevealNoUnsensedChange(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		f.advanceTime(time.Second)
		clear(f.readings)
		f.moveByHand("cb1", scenario.PositionOpen)
		f.expectOutcome("loop", switchio.Request{Close: true}, switchio.OutcomeDead)
		f.expectCurrent("cb1", 0)
		for _, r := range f.readings["cb1"] {
			if r.CurrentA == 0 && (r.Event.Closed || r.Event.Live[grid.To]) {
				t.Fatalf("seed %d: reading is %+v, expected the current to fall after the move and the loss", seed, r)
			}
		}
		for _, r := range f.readings["loop"] {
			if r.Outcome == switchio.OutcomeDead && (r.Event.Live[grid.From] || r.Event.Live[grid.To]) {
				t.Fatalf("seed %d: reading is %+v, expected the refusal after both losses", seed, r)
			}
		}
	}
}

func TestSwitchesDrawIndependently(t *testing.T) {
	plain, changed := newSeededFixture(t, testNetwork, scenario.Default(), 1), newSeededFixture(t, testNetwork, scenario.Default(), 1)
	changed.moveByHand("cb3", scenario.PositionOpen)
	plain.injectFaults("a4")
	changed.injectFaults("a4")
	if plain.getSensedParts("rec") != changed.getSensedParts("rec") {
		t.Errorf("a move on another feeder changes the reading %+v to %+v", plain.getSensedParts("rec"), changed.getSensedParts("rec"))
	}
	if first, second := plain.getSensedParts("cb1"), plain.getSensedParts("sw1"); first.passage.Time == second.passage.Time {
		t.Errorf("two switches both sense the passage at %v, expected different times", first.passage.Time)
	}
}
