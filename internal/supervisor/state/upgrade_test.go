package state_test

import (
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestUpgradeClearsOnlyASegmentWithARepairReport(t *testing.T) {
	const repaired = statepb.Condition_CONDITION_REPAIRED
	for _, c := range []struct {
		format  uint32
		record  statepb.Segment
		isClear bool
	}{
		{1, statepb.Segment{Dead: true, Held: true}, false},
		{1, statepb.Segment{Dead: true, Held: true, Condition: repaired}, true},
		{2, statepb.Segment{Dead: true, Held: true, Carried: repaired}, false},
		{2, statepb.Segment{Dead: true, Carried: repaired}, false},
		{2, statepb.Segment{Dead: true, Held: true, Carried: repaired, Condition: repaired}, true},
	} {
		data, err := (&statepb.Entry{Format: c.format, Segments: []*statepb.Segment{&c.record}}).MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		entry, err := state.Decode(data)
		if err != nil {
			t.Fatal(err)
		}
		if finding := entry.Segments[0].Finding; (finding != nil && finding.Verdict == statepb.Finding_VERDICT_CLEAR) != c.isClear {
			t.Errorf("%+v of format %d has the finding %+v, expected clear=%t", c.record, c.format, finding, c.isClear)
		}
	}
}
