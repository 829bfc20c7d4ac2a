package plant

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

const seedCount = 400

func TestTripIsSensedInSeparateReadings(t *testing.T) {
	const tripAt, senseTime = 80 * time.Millisecond, 40 * time.Millisecond
	var moveDelay, lossDelay time.Duration
	moveFirstCount := 0
	for seed := range uint64(seedCount) {
		f := newSeededFixture(t, testNetwork, scenario.Default(), seed)
		f.injectFaults("a4")
		for _, id := range []string{"rec", "sw2"} {
			r := f.getReading(id)
			loss := r.Terminals[grid.To]
			if r.PassageNumber == 0 || r.PassageNumber >= loss.LossNumber || r.SagNumber != r.PassageNumber ||
				r.MoveNumber == loss.LossNumber || r.MoveNumber == r.PassageNumber || r.Terminals[grid.From].LossNumber == loss.LossNumber {
				t.Fatalf("seed %d: switch %s reads %+v, expected separate readings, and the passage and the sag before the loss", seed, id, r)
			}
			if r.PassageTime < tripAt || r.PassageTime > loss.LossTime || max(loss.LossTime, r.MoveTime) > tripAt+senseTime+clockStep {
				t.Fatalf("seed %d: switch %s reads %+v, expected every change within %v of the trip", seed, id, r, senseTime)
			}
		}
		r := f.getReading("rec")
		moveDelay, lossDelay = moveDelay+r.MoveTime-tripAt, lossDelay+r.Terminals[grid.To].LossTime-tripAt
		if r.MoveNumber < r.Terminals[grid.To].LossNumber {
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
			if r.Closed != readings[index].Closed {
				moveCount++
			}
			if r.Terminals[grid.To].Live != readings[index].Terminals[grid.To].Live {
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
		if r := f.getReading("sw1"); r.PassageNumber == 0 || r.PassageNumber >= min(r.Terminals[grid.From].LossNumber, r.Terminals[grid.To].LossNumber) {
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
			if r.CurrentA == 0 && (r.Closed || r.Terminals[grid.To].Live) {
				t.Fatalf("seed %d: reading is %+v, expected the current to fall after the move and the loss", seed, r)
			}
		}
		for _, r := range f.readings["loop"] {
			if r.Outcome == switchio.OutcomeDead && (r.Terminals[grid.From].Live || r.Terminals[grid.To].Live) {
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
	if plain.getReading("rec") != changed.getReading("rec") {
		t.Errorf("a move on another feeder changes the reading %+v to %+v", plain.getReading("rec"), changed.getReading("rec"))
	}
	if first, second := plain.getReading("cb1"), plain.getReading("sw1"); first.PassageTime == second.PassageTime {
		t.Errorf("two switches both sense the passage at %v, expected different times", first.PassageTime)
	}
}
