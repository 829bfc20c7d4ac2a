package execute_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestRecloserReplacedInItsDeadTimeMayHaveFailedAShot(t *testing.T) {
	f := startFixture(t, changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{2} }))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.advanceTime(2400 * time.Millisecond)
	restoreRadio := f.cutRadio("a-cb")
	f.waitUntil(func() bool { return f.countRecords(isFailedTest) == 1 })
	f.advanceTime(100 * time.Millisecond)
	cabinet := f.getSwitch("a-cb").Cabinet
	f.replaceCabinets("a-cb")
	restoreRadio()
	f.waitUntil(func() bool { return f.getSwitch("a-cb").Cabinet != cabinet })
	tests := f.getTerm().Draft.FailedTestsOf(f.model.GetSegmentOfBus("a4"))
	expectEqual(t, "whether a4 has an assumed test", slices.ContainsFunc(tests, (*statepb.FailedTest).GetAssumed), true)
}

func TestAdmissionAllowsForAGrantsOpenOnlyBesideASuspect(t *testing.T) {
	for expected, silent := range map[estimate.Verdict][]string{
		estimate.Clear: nil, estimate.Unproved: {"a-cb", "a12", "a23", "a34"},
	} {
		f := startFixture(t, removeController("ab"), removeController("ac"))
		restoreRadio := f.cutRadio(silent...)
		f.playFault("a1")
		f.replaceCabinets(silent...)
		restoreRadio()
		f.advanceTime(settleTime)
		expectEqual(t, "the verdict of a3", f.getVerdict("a3"), expected)
		expectEqual(t, "whether a34 is closed", f.getSwitch("a34").Closed, true)
		mayBeOpen := f.getTerm().NewLoadView(f.now).MayBeOpen(f.model.SwitchByID["a34"])
		expectEqual(t, "whether a34 may be open", mayBeOpen, expected == estimate.Unproved)
	}
}
