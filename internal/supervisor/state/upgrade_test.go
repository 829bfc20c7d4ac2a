package state_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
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

func TestUpgradeKeepsOnlyARealRelease(t *testing.T) {
	model, err := (&grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "a0", KV: 10}}, Feeders: []grid.FeederRecord{{ID: "a", Breaker: "cb"}},
		Buses: []grid.BusRecord{{ID: "a0"}, {ID: "a1"}}, Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "a0", To: "a1"}},
	}).Build()
	if err != nil {
		t.Fatal(err)
	}
	current, segment := state.New(model, 0), model.GetSegmentOfBus("a1")
	for index, step := range []struct {
		record     statepb.Segment
		isReleased bool
	}{
		{statepb.Segment{Dead: true}, false},
		{statepb.Segment{Dead: true, HeldByOpen: true, Held: true}, false},
		{statepb.Segment{Dead: true}, false}, // Format 2 also ended holds by inference.
		{statepb.Segment{Dead: true, HeldByOpen: true}, true},
		{statepb.Segment{Dead: true}, true},
		{statepb.Segment{Dead: true, OutageCount: 1}, false},
	} {
		step.record.Index = int32(segment)
		data, err := (&statepb.Entry{Format: 2, LogTimeMs: 5000, Segments: []*statepb.Segment{&step.record}}).MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		entry, err := state.Decode(data)
		if err != nil {
			t.Fatal(err)
		}
		current.Apply(0, entry)
		if record := current.Segment(segment); (record.Origin == statepb.Origin_ORIGIN_RELEASED && record.HeldMs > 5000) != step.isReleased || record.Held != step.record.Held {
			t.Errorf("record %d is upgraded to %+v", index, record)
		}
	}
}

// The outage began at the log time 10 s, and two of its three segments were reported at 20 s and 30 s.
func TestUpgradeDatesAnOutageBeforeEachOfItsRepairReports(t *testing.T) {
	const repaired, deadSinceMS = statepb.Condition_CONDITION_REPAIRED, 1_700_000_000_000
	data, err := (&statepb.Entry{
		Format: 5, LogTimeMs: 60_000, WallMs: deadSinceMS + 50_000, Segments: []*statepb.Segment{
			{Index: 1, Dead: true, DeadSinceWallMs: deadSinceMS},
			{Index: 2, Dead: true, DeadSinceWallMs: deadSinceMS, Condition: repaired, RepairedMs: 20_000},
			{Index: 3, Dead: true, DeadSinceWallMs: deadSinceMS, Condition: repaired, RepairedMs: 30_000},
		},
	}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	entry, err := state.Decode(data)
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range entry.Segments {
		if record.DeadBeforeMs != 10_001 {
			t.Errorf("segment %d has DeadBeforeMs %d, expected 10001", record.Index, record.DeadBeforeMs)
		}
	}
}
