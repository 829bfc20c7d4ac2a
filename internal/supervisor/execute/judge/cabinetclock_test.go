package judge_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestRepairReportClearsNoLaterFaultOfCabinetsThatStartAtZero(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	restoreRadio := f.CutRadio("a12", "a23")
	f.AdvanceTime(time.Second)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	for range 2 {
		f.ReportRepair("a2")
		f.AdvanceTime(3 * leadertest.SettleTime)
	}
	for _, id := range []string{"a12", "a23"} {
		f.Cabinets[f.Model.SwitchByID[id]].ClockStart = f.Now
		f.ReplaceCabinets(id)
	}
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	f.ExpectTripsAndFailedTests(1, 0)
	f.ExpectDead("a2")
}
