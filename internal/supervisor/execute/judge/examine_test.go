package judge

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// newFaultedExamination has outages 2 and 3 open since 1,000 and 2,000 ms, and a verdict imposed at 3,000 ms.
func newFaultedExamination() *examination {
	return &examination{next: statepb.Segment{SettledOutage: 1, Restriction: &statepb.Restriction{
		Counted: faulted, OpenedMs: 1000, RaisedMs: 2000, LastOutage: 3, Imposed: unproved, ImposedMs: 3000,
	}}}
}

func TestProofEndsOnlyWhatPrecedesIt(t *testing.T) {
	for _, c := range []struct {
		provedMS         uint64
		counted, imposed statepb.Restriction_Verdict
		settledOutage    uint32
	}{{1999, faulted, unproved, 1}, {2000, cleared, unproved, 3}, {3000, cleared, cleared, 3}} {
		x := newFaultedExamination()
		x.applyProof(state.RepairReport, 0, c.provedMS)
		if r := x.next.Restriction; r.Counted != c.counted || r.Imposed != c.imposed ||
			x.next.SettledOutage != c.settledOutage {
			t.Errorf("the restriction is %v with outage %d settled, expected %+v", r, x.next.SettledOutage, c)
		}
	}
}

func TestVerdictStandsUntilItsLastOutageIsSettled(t *testing.T) {
	for number, expected := range []statepb.Restriction_Verdict{faulted, faulted, faulted, pending} {
		x := newFaultedExamination()
		if x.settleOutages(state.LastingSupply, uint32(number)); x.next.Restriction.Counted != expected || !x.isOpen() {
			t.Errorf(
				"after outage %d the restriction is %v, expected it open and %v",
				number,
				x.next.Restriction,
				expected,
			)
		}
	}
}

func TestOnlyAContradictionLowersALocatedFault(t *testing.T) {
	for _, c := range []struct {
		result           count
		isRaised, isKept bool
		termStart        time.Duration
	}{
		{count{verdict: unproved, reason: evidence.SwitchSilent}, false, true, 0},
		{count{verdict: pending, reason: evidence.ReportMissing}, false, true, 0},
		{count{verdict: doubtful, reason: evidence.Contradiction}, true, true, 0},
		{count{verdict: doubtful, reason: evidence.Contradiction}, false, false, 0},
		{count{verdict: doubtful, reason: evidence.Contradiction}, false, false, 3 * time.Second},
		{count{verdict: doubtful, reason: evidence.Contradiction, hasWrongFlag: true}, false, false, 0},
		{count{verdict: doubtful, reason: evidence.Contradiction, hasWrongFlag: true}, false, true, 3 * time.Second},
	} {
		x := newFaultedExamination()
		x.termView = newTermView(&term.Term{Draft: &state.Draft{State: &state.State{}}, Since: c.termStart})
		if x.isRaised = c.isRaised; x.keepsVerdict(c.result) != c.isKept {
			t.Errorf("%+v: keepsVerdict returns %v", c, !c.isKept)
		}
	}
}
