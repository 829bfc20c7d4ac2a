package fuzz

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// A crew closes a45 70 ms before the line test of ab fails. Both switches had sensed the trip.
func TestReadingsRefuteAReorderedMoveUnlessTheirDelaysHideItsOrder(t *testing.T) {
	c, _, _ := runTwoFeeders(t, "")
	records := []trace.Record{
		{T: time.Second, Type: trace.TypeFault, Bus: "a4"},
		{T: 1200 * time.Millisecond, Type: trace.TypeSwitch, Switch: "a45", Position: trace.Open, Cause: trace.CauseManual},
		{T: 1930 * time.Millisecond, Type: trace.TypeSwitch, Switch: "a45", Position: trace.Closed, Cause: trace.CauseManual},
		{T: 2 * time.Second, Type: trace.TypeLineTestFailed, Switch: "ab"},
		{T: time.Minute, Type: trace.TypeEnd},
	}
	summary := &audit.Summary{
		Undecidable:     []audit.UndecidableSegment{{Segment: "a5", UndecidableS: 58, Counterexamples: []int{0}}},
		Counterexamples: []audit.Counterexample{{T: 60, SwitchFacts: []audit.SwitchFact{{Switch: "a45", T: 2.0002, Fact: audit.FactMoveTime}}}},
	}
	for late, isProved := range map[string]bool{"failed line test": true, "contacts closed": false} {
		actual, err := c.newPlantReplay(records)
		if err != nil {
			t.Fatal(err)
		}
		actual.playUntil(time.Minute)
		for change, times := range actual.sensed {
			if change.description == late {
				times[0] += 40 * time.Millisecond
			}
		}
		if failure := c.findProvedOrder(summary, records, actual.sensingLog); (failure != nil) != isProved {
			t.Errorf("with %q sensed late: failure = %v, expected one to be %t", late, failure, isProved)
		}
	}
}
