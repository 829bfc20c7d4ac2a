package execute_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func (f *fixture) reportRepair(bus string, moreBuses ...string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, MoreBuses: moreBuses}, "")
	f.advanceTime(settleTime)
}

// submitRepair sends a report with an idempotency key, and returns the function that waits for its uncleared buses.
func (f *fixture) submitRepair(bus, key string) (awaitUncleared func() string) {
	f.lastID++
	id := f.lastID
	f.replica.HandleRequest(f.now, id, administrator, &fenmarkv1.ReportRepairRequest{Bus: bus, Options: &fenmarkv1.WriteOptions{IdempotencyKey: key}})
	return func() string {
		f.t.Helper()
		f.waitUntil(func() bool { return f.response.ID == id })
		expectEqual(f.t, "the refusal", f.response.Refusal.GetReason(), "")
		return strings.Join(f.response.Message.(*fenmarkv1.WriteResponse).UnclearedBuses, " ")
	}
}

// startTestOfHiddenFault returns once a close onto a4, which holds a fault that nothing has shown, has been released.
func (f *fixture) startTestOfHiddenFault() (removeFault func()) {
	f.openSwitch("a34")
	removeFault = f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.waitUntil(func() bool {
		return f.getSwitch("a34").Pending.GetClose() || f.getSwitch("ab").Pending.GetClose() || f.getSwitch("ac").Pending.GetClose()
	})
	return removeFault
}

func TestRepairReportDoesNotClearALaterFault(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "")
	f.playFault("a2")
	f.expectDead("a2")
	f.closeSwitch("a12", "place a fault")
	f.expectTripsAndFailedTests(1, 0)
}

func TestRepairReportOfAnEarlierIncidentIsRefused(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.playFault("a2")()
	report := &fenmarkv1.ReportRepairRequest{Bus: "a2", Incident: f.getSegment("a2").Incident}
	f.sendWrite(report, "")
	f.advanceTime(settleTime)
	f.expectDead("")
	f.sendWrite(report, "")
	f.playFault("a2")
	f.sendWrite(report, "is dead in incident")
	f.advanceTime(settleTime)
	f.expectTripsAndFailedTests(2, 0)
}

func TestRepairReportClearsATripThatIsReportedLater(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.advanceTime(10 * time.Minute) // The clocks' first anchors are then too loose to order the two.
	restoreRadio := f.cutRadio("a-cb", "a12", "a23", "a34", "ab", "ac")
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.advanceTime(500 * time.Millisecond)
	removeFault()
	f.reportRepair("a2")
	f.restartReplica()
	restoreRadio()
	f.advanceTime(2 * settleTime)
	expectEqual(t, "the number of outages of a2 that have ended", f.getSegment("a2").OutageCount, 1)
	f.expectDead("")
}

func TestRepairReportThatRacesALineTestIsNamedAsUncleared(t *testing.T) {
	f := startFixture(t)
	removeFault := f.startTestOfHiddenFault()
	f.waitUntil(func() bool { return f.countRecords(isFailedTest) == 1 })
	removeFault()
	expectEqual(t, "the list of uncleared buses", f.submitRepair("a4", "")(), "a4")
	f.advanceTime(settleTime)
	f.expectDead("a4")
	expectEqual(t, "the list of uncleared buses of the second report", f.submitRepair("a4", "")(), "")
	f.advanceTime(settleTime)
	f.expectDead("")
}

func TestRepairReportWaitsForALaterLineTestAndDoesNotClearIt(t *testing.T) {
	f := startFixture(t)
	f.startTestOfHiddenFault()
	f.submitRepair("a4", "")()
	f.expectTripsAndFailedTests(0, 1)
	f.advanceTime(settleTime)
	f.expectDead("a4")
	f.expectTripsAndFailedTests(0, 1)
}

func TestWaitingRepairReportDoesNotClearAFaultThatBeginsMeanwhile(t *testing.T) {
	f := startFixture(t, removeLineTests)
	awaitUncleared := f.submitRepair("a2", "first")
	f.runTick()
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	expectEqual(t, "the list of uncleared buses", awaitUncleared(), "a2")
	f.advanceTime(settleTime)
	removeFault()
	expectEqual(t, "the list of uncleared buses of a repeat", f.submitRepair("a2", "first")(), "a2")
	f.advanceTime(settleTime)
	f.expectDead("a2")
	expectEqual(t, "the list of uncleared buses of a new report", f.submitRepair("a2", "second")(), "")
	f.advanceTime(settleTime)
	f.expectDead("")
	f.expectTripsAndFailedTests(1, 0)
}

func TestRepairReportNamesASegmentWhoseControllersAreUnheard(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("a12", "a23")
	f.restartReplica()
	f.advanceTime(settleTime)
	expectEqual(t, "the list of uncleared buses", f.submitRepair("a2", "")(), "a2")
	expectEqual(t, "the list of uncleared buses", f.submitRepair("a3", "")(), "")
}

func TestWaitingRepairReportCanBeCancelled(t *testing.T) {
	f := startFixture(t)
	f.submitRepair("a2", "key")
	f.sendWrite(&fenmarkv1.CancelWriteRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "key"}}, "")
	expectEqual(t, "whether the write is cancelled", f.response.Message.(*fenmarkv1.WriteResponse).Cancelled, true)
	f.waitUntil(func() bool { return strings.Contains(f.response.Refusal.GetReason(), "was cancelled") })
	expectEqual(t, "the time of the last repair", f.getSegment("a2").RepairedMs, 0)
}

func TestRepairReportThatWaitedThroughAStallIsRefused(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.now += time.Second
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "stall")
	expectEqual(t, "the time of the last repair", f.getSegment("a2").RepairedMs, 0)
	f.advanceTime(time.Second)
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2"}, "")
}

func TestRepairReportBehindSilentSwitchesWaitsForTheirNeighbours(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.cutRadio("a12", "a23")
	f.advanceTime(settleTime)
	awaitUncleared := f.submitRepair("a2", "")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	expectEqual(t, "the list of uncleared buses", awaitUncleared(), "a2")
}

func TestDelayedRepairReportClearsNoFaultThatFollowsItsDryRun(t *testing.T) {
	for _, restartsReplica := range []bool{false, true} {
		f := startFixture(t, removeLineTests)
		f.playFault("a2")()
		f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}}, "")
		report := &fenmarkv1.ReportRepairRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{CheckedLogTimeMs: f.response.Message.(*fenmarkv1.WriteResponse).LogTimeMs}}
		if restartsReplica {
			f.restartReplica()
		}
		f.advanceTime(compactionTime)
		f.sendWrite(report, "")
		f.advanceTime(settleTime)
		f.expectDead("")
		f.playFault("a2")
		f.sendWrite(report, "")
		expectEqual(t, "the list of uncleared buses", strings.Join(f.response.Message.(*fenmarkv1.WriteResponse).UnclearedBuses, " "), "a2")
		f.advanceTime(settleTime)
		f.expectOutages("a2:faulted")
		f.expectTripsAndFailedTests(2, 0)
	}
}

// No status relates the trip of the fuse to the report, and the next leader may be unable to order them.
func TestRepairReportNamesASegmentWhoseSupplyNoStatusConfirms(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"))
	f.cutRadio(feederASwitches...)
	f.restartReplica()
	f.advanceTime(settleTime)
	expectEqual(t, "the list of uncleared buses", f.submitRepair("x", "")(), "x")
}

func TestRestoredRepairDoesNotClearALaterFault(t *testing.T) {
	for name, replacedIDs := range map[string][]string{"same cabinets": nil, "new cabinets": feederASwitches} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, removeLineTests)
			f.playFault("a2")()
			f.setClosingStopped(true)
			f.reportRepair("a2")
			backup := f.takeBackup()
			f.setClosingStopped(false)
			f.advanceTime(settleTime)
			removeFault := f.playFault("a2")
			f.replaceCabinets(replacedIDs...)
			f.restoreBackup(backup)
			f.setClosingStopped(false)
			f.advanceTime(settleTime)
			f.expectTripsAndFailedTests(2, 0)
			expectEqual(t, "whether a2 is shown as repaired", f.getSegment("a2").Condition == statepb.Condition_CONDITION_REPAIRED, false)
			removeFault()
			f.reportRepair("a2")
			f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a2"}, "")
			f.advanceTime(settleTime)
			f.expectDead("")
		})
	}
}
