package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// A poll between the readings of one trip must not get a status that shows only a part of it.
func TestTripIsReportedWholeInAnyOrderOfReadings(t *testing.T) {
	for _, delaysMs := range [][]int{{0, 0, 0}, {0, 0, 40}, {0, 1, 2}, {0, 25, 40}, {0, 40, 40}, {10, 15, 39}, {40, 40, 40}} {
		for variant := range 4 {
			isTripped, isReversed := variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprint(delaysMs, isTripped, isReversed), func(t *testing.T) { checkTripReports(t, delaysMs, isTripped, isReversed) })
		}
	}
}

// checkTripReports senses the passage, and then the two other effects of a trip of this switch or of one upstream, after delaysMs.
func checkTripReports(t *testing.T, delaysMs []int, isTripped, isReversed bool) {
	const (
		senseMs      = 40
		trippedFlags = fieldpb.Flag_FLAG_FROM_LIVE | fieldpb.Flag_FLAG_TO_IN | fieldpb.Flag_FLAG_TRIPPED
		passedFlags  = fieldpb.Flag_FLAG_CLOSED | fieldpb.Flag_FLAG_FROM_OUT | fieldpb.Flag_FLAG_TO_IN | fieldpb.Flag_FLAG_LOST_BOTH_SIDES
		initialFlags = fieldpb.Flag_FLAG_CLOSED | fieldpb.Flag_FLAG_FROM_LIVE | fieldpb.Flag_FLAG_TO_LIVE
		ignoredFlags = fieldpb.Flag_FLAG_EVENT | fieldpb.Flag_FLAG_REPLY | fieldpb.Flag_FLAG_SAG | fieldpb.Flag_FLAG_WITNESS_SAVED
	)
	f := createFixture(t, 1, true)
	f.senseTime = senseMs * ms
	f.rebootController()
	expected, changes := passedFlags, []func(){
		func() { f.loseVoltage(switchio.NoPassage, fromSide) },
		func() { f.loseVoltage(switchio.NoPassage, toSide) },
	}
	if isTripped {
		expected, changes[0] = trippedFlags, func() {
			f.changeReading(func(r *switchio.Reading) {
				r.Closed, r.Cause, r.MoveNumber, r.MoveTime = false, switchio.CauseProtection, r.Number, f.now
			})
		}
	}
	if isReversed {
		slices.Reverse(changes)
	}
	changes = slices.Insert(changes, 0, func() {
		f.changeReading(func(r *switchio.Reading) {
			r.Passage, r.PassageNumber, r.PassageTime = switchio.Forward, r.Number, f.now
			r.SagCount, r.SagNumber, r.SagTime = 1, r.Number, f.now
		})
	})
	trippedAt := f.now
	for index, delayMs := range delaysMs {
		f.advanceTime(trippedAt + time.Duration(delayMs)*ms - f.now)
		changes[index]()
		f.sendDownlink(&fieldpb.Downlink{Poll: true})
	}
	f.advanceTime(2 * senseMs * ms)
	for index, status := range f.statuses {
		flags := fieldpb.Flag(status.Flags) &^ ignoredFlags
		if flags != expected && (flags != initialFlags || index == len(f.statuses)-1) || status.ToPassageMs != 0 {
			t.Fatalf("status %d has flags %b and to_passage_ms %d, expected %b and 0", index, flags, status.ToPassageMs, expected)
		}
	}
	if count := f.Counters()["reports"]; count != 1 || len(f.statuses) == 0 {
		t.Fatalf("%d statuses carried %d reports, expected 1 report", len(f.statuses), count)
	}
}
