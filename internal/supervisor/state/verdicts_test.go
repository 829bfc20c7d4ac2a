package state

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestOnlyAProofThatCoversTheSegmentAndItsOutageLowersAVerdict(t *testing.T) {
	const (
		own, other                 = grid.SegmentIndex(1), grid.SegmentIndex(2)
		unproved, pending, faulted = statepb.Restriction_VERDICT_UNPROVED, statepb.Restriction_VERDICT_PENDING,
			statepb.Restriction_VERDICT_FAULTED
	)
	count := func(verdict statepb.Restriction_Verdict) statepb.Segment {
		return statepb.Segment{SettledOutage: 1,
			Restriction: &statepb.Restriction{Counted: verdict, OpenedMs: 100, RaisedMs: 200, LastOutage: 3}}
	}
	imposed := statepb.Segment{Restriction: &statepb.Restriction{Imposed: faulted, ImposedMs: 200}}
	unpatrolled, free := statepb.Segment{Unpatrolled: true, DeadBeforeMs: 200}, statepb.Segment{}
	held := statepb.Segment{Held: true, HeldMs: 200}
	for name, c := range map[string]struct {
		before, after statepb.Segment
		proofs        []Proof
		isAccepted    bool
	}{
		"hold with no proof":       {held, free, nil, false},
		"hold and a report":        {held, free, []Proof{{RepairReport, own, 300, 0}}, false},
		"release":                  {held, free, []Proof{{HoldRelease, own, 200, 0}}, true},
		"release of another":       {held, free, []Proof{{HoldRelease, other, 300, 0}}, false},
		"supply before hold":       {held, free, []Proof{{HoldSupply, own, 199, 0}}, false},
		"release of a fault":       {count(faulted), free, []Proof{{HoldRelease, own, 300, 3}}, false},
		"raise":                    {count(unproved), count(faulted), nil, true},
		"no proof":                 {count(unproved), free, nil, false},
		"later report":             {count(faulted), free, []Proof{{RepairReport, own, 200, 0}}, true},
		"earlier report":           {count(faulted), free, []Proof{{RepairReport, own, 199, 0}}, false},
		"report of another":        {count(faulted), free, []Proof{{RepairReport, other, 300, 0}}, false},
		"supply of another zone":   {count(faulted), free, []Proof{{LastingSupply, other, 300, 0}}, false},
		"numbered supply":          {count(faulted), count(pending), []Proof{{LastingSupply, own, 0, 3}}, true},
		"numbered supply, no wait": {count(faulted), free, []Proof{{LastingSupply, own, 0, 3}}, false},
		"counts":                   {count(faulted), free, []Proof{{BalancedCounts, own, 300, 3}}, true},
		"counts of an older loss":  {count(faulted), free, []Proof{{BalancedCounts, own, 300, 2}}, false},
		"end of a wait":            {count(pending), count(unproved), []Proof{{IncompleteCounts, own, 300, 3}}, true},
		"lost evidence":            {count(faulted), count(unproved), []Proof{{IncompleteCounts, own, 300, 3}}, false},
		"refutation":               {count(faulted), count(unproved), []Proof{{RefutingCounts, own, 300, 3}}, true},
		"refutation as a proof":    {count(faulted), free, []Proof{{RefutingCounts, own, 300, 3}}, false},
		"imposed, counts":          {imposed, free, []Proof{{BalancedCounts, own, 300, 3}}, false},
		"imposed, trunk":           {imposed, free, []Proof{{TrunkSupply, own, 300, 0}}, false},
		"imposed, earlier test":    {imposed, free, []Proof{{PassedLineTest, own, 199, 0}}, false},
		"imposed, later test":      {imposed, free, []Proof{{PassedLineTest, own, 200, 0}}, true},
		"lateral, earlier report":  {unpatrolled, free, []Proof{{RepairReport, own, 199, 0}}, false},
		"lateral, later report":    {unpatrolled, free, []Proof{{RepairReport, own, 200, 0}}, true},
	} {
		draft, refusalCount := NewDraft(New(testModel, 0), nil), 0
		draft.OnRefusedLowering = func(grid.SegmentIndex) { refusalCount++ }
		c.before.Index = int32(own)
		draft.UpdateSegment(own, func(record *statepb.Segment) { *record = c.before })
		draft.LowerVerdict(own, c.proofs, func(record *statepb.Segment) {
			record.Restriction, record.Unpatrolled, record.Probed = c.after.Restriction, c.after.Unpatrolled, true
			record.Held = c.after.Held
		})
		expected, actual := c.before, draft.Segment(own)
		if c.isAccepted {
			expected = c.after
		}
		if actual.Restriction != expected.Restriction || actual.Unpatrolled != expected.Unpatrolled || !actual.Probed ||
			actual.Held != expected.Held ||
			(refusalCount == 0) != c.isAccepted {
			t.Errorf("%s: the record is %+v after %d refusals, expected isAccepted=%t", name, actual, refusalCount, c.isAccepted)
		}
	}
}
