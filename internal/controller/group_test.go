package controller

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// A poll between the readings of one trip must not get a status that shows only a part of it.
func TestTripIsReportedWholeInAnyOrderOfReadings(t *testing.T) {
	const (
		senseMs      = 40
		trippedFlags = fieldpb.Flag_FLAG_FROM_LIVE | fieldpb.Flag_FLAG_TO_IN | fieldpb.Flag_FLAG_TRIPPED
		passedFlags  = fieldpb.Flag_FLAG_CLOSED | fieldpb.Flag_FLAG_FROM_OUT | fieldpb.Flag_FLAG_TO_IN | fieldpb.Flag_FLAG_LOST_BOTH_SIDES
		initialFlags = fieldpb.Flag_FLAG_CLOSED | fieldpb.Flag_FLAG_FROM_LIVE | fieldpb.Flag_FLAG_TO_LIVE
		ignoredFlags = fieldpb.Flag_FLAG_EVENT | fieldpb.Flag_FLAG_REPLY | fieldpb.Flag_FLAG_SAG | fieldpb.Flag_FLAG_WITNESS_SAVED
	)
	rapid.Check(t, func(r *rapid.T) {
		f := createFixture(t, 1, true)
		f.senseTime = senseMs * ms
		f.rebootController()
		expected, changes := passedFlags, []func(){
			func() { f.loseVoltage(switchio.NoPassage, fromSide) },
			func() { f.loseVoltage(switchio.NoPassage, toSide) },
		}
		if rapid.Bool().Draw(r, "isTripped") {
			expected, changes[0] = trippedFlags, func() {
				f.changeReading(func(r *switchio.Reading) {
					r.Closed, r.Cause, r.MoveNumber, r.MoveTime = false, switchio.CauseProtection, r.Number, f.now
				})
			}
		}
		changes = slices.Insert(rapid.Permutation(changes).Draw(r, "order"), 0, func() {
			f.changeReading(func(r *switchio.Reading) {
				r.Passage, r.PassageNumber, r.PassageTime = switchio.Forward, r.Number, f.now
				r.SagCount, r.SagNumber, r.SagTime = 1, r.Number, f.now
			})
		})
		trippedAt := f.now
		for index, delayMs := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.IntRange(0, senseMs), 3, 3).Draw(r, "delaysMs"))) {
			f.advanceTime(trippedAt + time.Duration(delayMs)*ms - f.now)
			changes[index]()
			f.sendDownlink(&fieldpb.Downlink{Poll: true})
		}
		f.advanceTime(2 * senseMs * ms)
		for index, status := range f.statuses {
			flags := fieldpb.Flag(status.Flags) &^ ignoredFlags
			if flags != expected && (flags != initialFlags || index == len(f.statuses)-1) || status.ToPassageMs != 0 {
				r.Fatalf("status %d has flags %b and to_passage_ms %d, expected %b and 0", index, flags, status.ToPassageMs, expected)
			}
		}
		if count := f.Counters()["reports"]; count != 1 || len(f.statuses) == 0 {
			r.Fatalf("%d statuses carried %d reports, expected 1 report", len(f.statuses), count)
		}
	})
}
