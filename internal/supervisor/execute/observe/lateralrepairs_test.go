package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestReportOfAnEarlierIncidentIsRefusedForASuspectOfALaterOne(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.PlayFault("y")()
	report := &fenmarkv1.ReportRepairRequest{Bus: "y", Finding: leadertest.Found,
		Incident: f.GetTerm().Draft.ListLateralIncidents()[0].Id}
	f.SendWrite(report, "")
	f.ReplaceFuse("s-y")
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("y")
	f.SendWrite(report, "later incident")
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Incident: report.Incident,
		Extent: fenmarkv1.ReportRepairRequest_EXTENT_ZONE}, "later incident")
	expectIncidents(f, "s-y s-z s-x 10-90")
	report.Incident = f.GetTerm().Draft.ListLateralIncidents()[0].Id
	f.SendWrite(report, "")
}

func TestRepairReportCountsForAPassageThatIsReportedAfterIt(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddLateralOfKindFuse("a1", "x"))
	f.AdvanceTime(time.Hour) // The drift since the record's first anchor exceeds the time of the repair.
	restoreRadio := f.CutRadio(leadertest.FeederASwitches...)
	removeFault := f.PlayFault("x")
	removeFault()
	f.ReplaceFuse("s-x")
	f.ReportWithFinding(leadertest.Found, "x")
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("a2")
	f.ExpectDead("a2")
}

// Log time stands still while no replica runs, so the age of the passage at its arrival does not date it.
func TestRepairReportClearsNoPassageOfALaterDowntime(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a1", "x"))
	f.ReportWithFinding(leadertest.NothingFound, "x")
	restoreRadio := f.CutRadio(leadertest.FeederASwitches...)
	f.IsReplicaBusy = true
	f.PlayFault("x")
	f.AdvanceTime(time.Minute)
	f.IsReplicaBusy = false
	f.RestartReplica()
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("x:faulted")
}
