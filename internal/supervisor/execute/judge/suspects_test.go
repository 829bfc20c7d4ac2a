package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// hideFault isolates a fault on a1, and then puts one on the dead bus, before anything closes.
func hideFault(f *leadertest.Fixture, bus string) (removeFirstFault func()) {
	f.SetClosingStopped(true)
	removeFirstFault = f.PlayFault("a1")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.SetClosingStopped(false)
	return removeFirstFault
}

func TestReportForOneSegmentLeavesTheRestOfItsZone(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a23")
	removeFault := f.PlayFault("a3")
	f.ReportRepair("a2")
	f.ExpectTripsAndFailedTests(1, 0)
	removeFault()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectDead("a2 a3")
	f.ReportRepair("a3")
	f.ExpectDead("")
}

func TestReportForOneSegmentLeavesTheRestOfItsFailedTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.KeepLineTests("ab", "ac"), leadertest.RemoveController("a23"),
		leadertest.RemoveController("a34"))
	removeFirstFault := hideFault(f, "a3")
	f.AdvanceTime(leadertest.SettleTime)
	removeFirstFault()
	f.ReportRepair("a1")
	f.ReportRepair("a2")
	f.ExpectDead("a2 a3 a4")
	f.CloseSwitch("a12", "line test")
	f.CloseSwitch("ac", "line test")
	f.ExpectTripsAndFailedTests(1, 1)
}

func TestLaterFaultDoesNotExplainAFailedTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.KeepLineTests("ab", "ac"))
	hideFault(f, "a2")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2")
	failedTestCount := f.CountRecords(leadertest.IsFailedTest)
	f.PlayFault("a3")()
	f.ReportRepair("a3")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2")
	f.ExpectTripsAndFailedTests(2, failedTestCount)
}

func TestSuspectOfAnUnansweredTestNeedsALineTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.KeepLineTests("ab"))
	f.OpenSwitch("a34")
	f.PlayFault("a4")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(300 * time.Millisecond)
	f.CutRadio("ab")
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("ac", "may have failed")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(0, 1)
}

// With l1 out, a retest of l2 would reach fewer segments than the failed test, but no fewer suspects.
func TestLaterFaultStartsNoRetestOfTheLastSuspect(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a4", "l2"), leadertest.AddLateral("a4", "l1"),
		leadertest.KeepLineTests("ab"), leadertest.RemoveController("ac"))
	f.SetClosingStopped(true)
	f.PlayFault("a3")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "l2"})
	f.SetClosingStopped(false)
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a3 l2")
	failedTestCount := f.CountRecords(leadertest.IsFailedTest)
	f.PlayFault("l1")
	f.ExpectDead("a3 l1 l2")
	f.ExpectTripsAndFailedTests(2, failedTestCount)
}

func TestPickupPrefersALineTest(t *testing.T) {
	for _, tester := range []string{"ab", "ac"} {
		f := leadertest.StartFixture(t, leadertest.KeepLineTests(tester))
		hideFault(f, "a4")
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "the number of trips with a line test at "+tester,
			f.CountMovesOf("b-cb")+f.CountMovesOf("c-cb"), 0)
	}
}

func TestLastingSuppliesOfATiedLateralCountAsNoTrips(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, addTiedLateral)
	for range 4 {
		f.OpenSwitch("a12")
		f.CloseAndSettle("a12", "")
		f.AdvanceTime(leadertest.CompactionTime)
	}
	f.PlayFault("a1")
	f.ExpectDead("a1")
}
