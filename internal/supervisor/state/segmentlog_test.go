package state

import (
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestEntryKeepsOnlyTheSegmentRecordsThatTheHistoryLists(t *testing.T) {
	draft := NewDraft(New(testModel, 0), nil)
	for _, c := range []struct {
		name          string
		update        func(*statepb.Segment)
		expectedCount int
	}{
		{"the loss", func(record *statepb.Segment) { record.Dead, record.Incident = true, 1 }, 1},
		{"its incident", func(record *statepb.Segment) { record.Incident = 2 }, 1},
		{"its start", func(record *statepb.Segment) { record.OutageOffsetMs = -5 }, 1},
		{"a hold", func(record *statepb.Segment) { record.Held = true }, 2},
		{"the incident of a hold", func(record *statepb.Segment) { record.Incident = 3 }, 3},
		{"a condition", func(record *statepb.Segment) { record.Condition = statepb.Condition_CONDITION_SUSPECT }, 4},
		{"the supply", func(record *statepb.Segment) { record.Dead = false }, 5},
	} {
		draft.UpdateSegment(1, c.update)
		records := draft.entry.Segments
		if len(records) != c.expectedCount || records[len(records)-1].SizeVT() != draft.Segment(1).SizeVT() {
			t.Fatalf("after %s the entry has %v, expected %d records that end with %v",
				c.name, records, c.expectedCount, draft.Segment(1))
		}
	}
	if first := draft.entry.Segments[0]; first.Incident != 2 || first.OutageOffsetMs != -5 || first.Held {
		t.Errorf("the first record is %v, expected the loss with incident 2 and offset -5", first)
	}
}
