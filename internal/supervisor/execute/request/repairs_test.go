package request_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// submitRepair sends a report with an idempotency key, and returns the function that waits for its uncleared buses.
func submitRepair(f *leadertest.Fixture, bus, key string) (awaitUncleared func() string) {
	f.LastID++
	id := f.LastID
	f.Replica.HandleRequest(f.Now, id, leadertest.Administrator,
		&fenmarkv1.ReportRepairRequest{Bus: bus, Options: &fenmarkv1.WriteOptions{IdempotencyKey: key}})
	return func() string {
		f.T.Helper()
		f.WaitUntil(func() bool { return f.Response.ID == id })
		leadertest.ExpectEqual(f.T, "the refusal", f.Response.Refusal.GetReason(), "")
		return strings.Join(f.Response.Message.(*fenmarkv1.WriteResponse).UnclearedBuses, " ")
	}
}

// startTestOfHiddenFault returns once a close onto a4, which holds a fault that nothing has shown, has been released.
func startTestOfHiddenFault(f *leadertest.Fixture) (removeFault func()) {
	f.OpenSwitch("a34")
	removeFault = f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.WaitUntil(func() bool {
		return f.GetSwitch("a34").Pending.GetClose() || f.GetSwitch("ab").Pending.GetClose() ||
			f.GetSwitch("ac").Pending.GetClose()
	})
	return removeFault
}

func TestRepairReportDoesNotClearALaterFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "")
	f.PlayFault("a2")
	f.ExpectDead("a2")
	f.CloseSwitch("a12", "place a fault")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestRepairReportOfAnEarlierIncidentIsRefused(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.PlayFault("a2")()
	report := &fenmarkv1.ReportRepairRequest{Bus: "a2", Incident: f.GetSegment("a2").Incident}
	f.SendWrite(report, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	f.SendWrite(report, "")
	f.PlayFault("a2")
	f.SendWrite(report, "is dead in incident")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(2, 0)
}

func TestRepairReportClearsATripThatIsReportedLater(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.AdvanceTime(10 * time.Minute) // The clocks' first anchors are then too loose to order the two.
	restoreRadio := f.CutRadio("a-cb", "a12", "a23", "a34", "ab", "ac")
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(500 * time.Millisecond)
	removeFault()
	f.ReportRepair("a2")
	f.RestartReplica()
	restoreRadio()
	f.AdvanceTime(2 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of outages of a2 that have ended", f.GetSegment("a2").OutageCount, 1)
	f.ExpectDead("")
}

func TestRepairReportThatRacesALineTestIsNamedAsUncleared(t *testing.T) {
	f := leadertest.StartFixture(t)
	removeFault := startTestOfHiddenFault(f)
	f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) == 1 })
	removeFault()
	leadertest.ExpectEqual(t, "the list of uncleared buses", submitRepair(f, "a4", "")(), "a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
	leadertest.ExpectEqual(t, "the list of uncleared buses of the second report", submitRepair(f, "a4", "")(), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}

func TestRepairReportWaitsForALaterLineTestAndDoesNotClearIt(t *testing.T) {
	f := leadertest.StartFixture(t)
	startTestOfHiddenFault(f)
	submitRepair(f, "a4", "")()
	f.ExpectTripsAndFailedTests(0, 1)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
	f.ExpectTripsAndFailedTests(0, 1)
}

func TestWaitingRepairReportDoesNotClearAFaultThatBeginsMeanwhile(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	awaitUncleared := submitRepair(f, "a2", "first")
	f.RunTick()
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	leadertest.ExpectEqual(t, "the list of uncleared buses", awaitUncleared(), "a2")
	f.AdvanceTime(leadertest.SettleTime)
	removeFault()
	leadertest.ExpectEqual(t, "the list of uncleared buses of a repeat", submitRepair(f, "a2", "first")(), "a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	leadertest.ExpectEqual(t, "the list of uncleared buses of a new report", submitRepair(f, "a2", "second")(), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestRepairReportNamesASegmentWhoseControllersAreUnheard(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a12", "a23")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the list of uncleared buses", submitRepair(f, "a2", "")(), "a2")
	leadertest.ExpectEqual(t, "the list of uncleared buses", submitRepair(f, "a3", "")(), "")
}

func TestWaitingRepairReportCanBeCancelled(t *testing.T) {
	f := leadertest.StartFixture(t)
	submitRepair(f, "a2", "key")
	f.SendWrite(&fenmarkv1.CancelWriteRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "key"}}, "")
	leadertest.ExpectEqual(t, "whether the write is cancelled", f.Response.Message.(*fenmarkv1.WriteResponse).Cancelled,
		true)
	f.WaitUntil(func() bool { return strings.Contains(f.Response.Refusal.GetReason(), "was cancelled") })
	leadertest.ExpectEqual(t, "the time of the last repair", f.GetSegment("a2").RepairedMs, 0)
}

func TestRepairReportThatWaitedThroughAStallIsRefused(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.Now += time.Second
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "stall")
	leadertest.ExpectEqual(t, "the time of the last repair", f.GetSegment("a2").RepairedMs, 0)
	f.AdvanceTime(time.Second)
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "")
}

func TestRepairReportBehindSilentSwitchesWaitsForTheirNeighbours(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.CutRadio("a12", "a23")
	f.AdvanceTime(leadertest.SettleTime)
	awaitUncleared := submitRepair(f, "a2", "")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	leadertest.ExpectEqual(t, "the list of uncleared buses", awaitUncleared(), "a2")
}

func TestDelayedRepairReportClearsNoFaultThatFollowsItsDryRun(t *testing.T) {
	for _, restartsReplica := range []bool{false, true} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
		f.PlayFault("a2")()
		f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}}, "")
		report := &fenmarkv1.ReportRepairRequest{Bus: "a2",
			Options: &fenmarkv1.WriteOptions{CheckedLogTimeMs: f.Response.Message.(*fenmarkv1.WriteResponse).LogTimeMs}}
		if restartsReplica {
			f.RestartReplica()
		}
		f.AdvanceTime(leadertest.CompactionTime)
		f.SendWrite(report, "")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("")
		f.PlayFault("a2")
		f.SendWrite(report, "")
		leadertest.ExpectEqual(t, "the list of uncleared buses",
			strings.Join(f.Response.Message.(*fenmarkv1.WriteResponse).UnclearedBuses, " "), "a2")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages("a2:faulted")
		f.ExpectTripsAndFailedTests(2, 0)
	}
}

// No status relates the trip of the fuse to the report, and the next leader may be unable to order them.
func TestRepairReportNamesASegmentWhoseSupplyNoStatusConfirms(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"))
	f.CutRadio(leadertest.FeederASwitches...)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the list of uncleared buses", submitRepair(f, "x", "")(), "x")
}

func TestRestoredRepairDoesNotClearALaterFault(t *testing.T) {
	for name, replacedIDs := range map[string][]string{"same cabinets": nil, "new cabinets": leadertest.FeederASwitches} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
			f.PlayFault("a2")()
			f.SetClosingStopped(true)
			f.ReportRepair("a2")
			backup := f.TakeBackup()
			f.SetClosingStopped(false)
			f.AdvanceTime(leadertest.SettleTime)
			removeFault := f.PlayFault("a2")
			f.ReplaceCabinets(replacedIDs...)
			f.RestoreBackup(backup)
			f.SetClosingStopped(false)
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectTripsAndFailedTests(2, 0)
			leadertest.ExpectEqual(t, "whether a2 is shown as repaired",
				f.GetSegment("a2").Condition == statepb.Condition_CONDITION_REPAIRED, false)
			removeFault()
			f.ReportRepair("a2")
			f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a2"}, "")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("")
		})
	}
}
