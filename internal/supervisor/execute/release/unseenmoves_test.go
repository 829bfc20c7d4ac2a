package release_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestRecloserReplacedInItsDeadTimeMayHaveFailedAShot(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a-cb",
		func(record *grid.SwitchRecord) { record.RecloseS = []float64{2} }))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(2400 * time.Millisecond)
	restoreRadio := f.CutRadio("a-cb")
	f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) == 1 })
	f.AdvanceTime(100 * time.Millisecond)
	cabinet := f.GetSwitch("a-cb").Cabinet
	f.ReplaceCabinets("a-cb")
	restoreRadio()
	f.WaitUntil(func() bool { return f.GetSwitch("a-cb").Cabinet != cabinet })
	tests := f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus("a4"))
	leadertest.ExpectEqual(t, "whether a4 has an assumed test",
		slices.ContainsFunc(tests, (*statepb.FailedTest).GetAssumed), true)
}

func TestAdmissionAllowsForAGrantsOpenOnlyBesideASuspect(t *testing.T) {
	for expected, silent := range map[estimate.Verdict][]string{
		estimate.Clear: nil, estimate.Unproved: {"a-cb", "a12", "a23", "a34"},
	} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"))
		restoreRadio := f.CutRadio(silent...)
		f.PlayFault("a1")
		f.ReplaceCabinets(silent...)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "the verdict of a3", f.GetVerdict("a3"), expected)
		leadertest.ExpectEqual(t, "whether a34 is closed", f.GetSwitch("a34").Closed, true)
		mayBeOpen := f.GetTerm().NewLoadView(f.Now).MayBeOpen(f.Model.SwitchByID["a34"])
		leadertest.ExpectEqual(t, "whether a34 may be open", mayBeOpen, expected == estimate.Unproved)
	}
}
