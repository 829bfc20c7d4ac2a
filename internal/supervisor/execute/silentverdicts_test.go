package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestLateReportLocatesAFaultInOneSegment(t *testing.T) {
	f := startFixture(t)
	f.setClosingStopped(true)
	restoreRadio := f.cutRadio("a12")
	f.playFault("a2")
	f.advanceTime(compactionTime)
	expectEqual(t, "the verdict before the report", f.getVerdict("a2"), estimate.InZone)
	restoreRadio()
	f.advanceTime(settleTime)
	expectEqual(t, "the verdict after the report", f.getVerdict("a2"), estimate.Faulted)
}

func TestNoCloseByHandIsAdvisedOntoAFaultBehindASilentRecloser(t *testing.T) {
	f := startFixture(t, removeController("ab"), removeController("ac"),
		changeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.cutRadio("a34")
	f.advanceTime(500 * time.Millisecond)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.advanceTime(300 * time.Millisecond)
	f.playFault("a2")
	f.expectMatch(f.getNextAction("a4").Text, "^Tag a4, then send a crew")
}
