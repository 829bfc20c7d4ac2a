package judge_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestLateReportLocatesAFaultInOneSegment(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetClosingStopped(true)
	restoreRadio := f.CutRadio("a12")
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the verdict before the report", f.GetVerdict("a2"), estimate.InZone)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the verdict after the report", f.GetVerdict("a2"), estimate.Faulted)
}

func TestNoCloseByHandIsAdvisedOntoAFaultBehindASilentRecloser(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ab"), leadertest.RemoveController("ac"),
		leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.CutRadio("a34")
	f.AdvanceTime(500 * time.Millisecond)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(300 * time.Millisecond)
	f.PlayFault("a2")
	f.ExpectMatch(f.GetNextAction("a4").Text, "^Tag a4, then send a crew")
}
