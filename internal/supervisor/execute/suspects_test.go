package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func removeController(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Remote = new(false) })
}

// addLateral joins a new bus to parentBus through the switch "s-" + bus.
func addLateral(parentBus, bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 100, Customers: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-" + bus, From: parentBus, To: bus})
	}
}

func keepLineTests(ids ...string) func(*grid.Network) {
	return func(network *grid.Network) {
		removeLineTests(network)
		for _, id := range ids {
			changeSwitch(id, func(record *grid.SwitchRecord) { record.LineTest = nil })(network)
		}
	}
}

func (f *fixture) setClosingStopped(isStopped bool) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: isStopped, Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
}

// hideFault isolates a fault on a1, and then puts one on the dead bus, before anything closes.
func (f *fixture) hideFault(bus string) (removeFirstFault func()) {
	f.setClosingStopped(true)
	removeFirstFault = f.playFault("a1")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.setClosingStopped(false)
	return removeFirstFault
}

func TestReportForOneSegmentLeavesTheRestOfItsZone(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("a23")
	removeFault := f.playFault("a3")
	f.reportRepair("a2")
	f.expectTripsAndFailedTests(1, 0)
	removeFault()
	f.advanceTime(compactionTime)
	f.expectDead("a2 a3")
	f.reportRepair("a3")
	f.expectDead("")
}

func TestReportForOneSegmentLeavesTheRestOfItsFailedTest(t *testing.T) {
	f := startFixture(t, keepLineTests("ab", "ac"), removeController("a23"), removeController("a34"))
	removeFirstFault := f.hideFault("a3")
	f.advanceTime(settleTime)
	removeFirstFault()
	f.reportRepair("a1")
	f.reportRepair("a2")
	f.expectDead("a2 a3 a4")
	f.closeSwitch("a12", "line test")
	f.closeSwitch("ac", "line test")
	f.expectTripsAndFailedTests(1, 1)
}

func TestLaterFaultDoesNotExplainAFailedTest(t *testing.T) {
	f := startFixture(t, keepLineTests("ab", "ac"))
	f.hideFault("a2")
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2")
	failedTestCount := f.countRecords(isFailedTest)
	f.playFault("a3")()
	f.reportRepair("a3")
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2")
	f.expectTripsAndFailedTests(2, failedTestCount)
}

func TestSuspectOfAnUnansweredTestNeedsALineTest(t *testing.T) {
	f := startFixture(t, keepLineTests("ab"))
	f.openSwitch("a34")
	f.playFault("a4")
	f.closeSwitch("ab", "")
	f.advanceTime(300 * time.Millisecond)
	f.cutRadio("ab")
	f.advanceTime(settleTime)
	f.closeSwitch("ac", "may have failed")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.advanceTime(settleTime)
	f.expectTripsAndFailedTests(0, 1)
}

// With l1 out, a retest of l2 would reach fewer segments than the failed test, but no fewer suspects.
func TestLaterFaultStartsNoRetestOfTheLastSuspect(t *testing.T) {
	f := startFixture(t, addLateral("a4", "l2"), addLateral("a4", "l1"), keepLineTests("ab"), removeController("ac"))
	f.setClosingStopped(true)
	f.playFault("a3")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "l2"})
	f.setClosingStopped(false)
	f.advanceTime(3 * settleTime)
	f.expectDead("a3 l2")
	failedTestCount := f.countRecords(isFailedTest)
	f.playFault("l1")
	f.expectDead("a3 l1 l2")
	f.expectTripsAndFailedTests(2, failedTestCount)
}

func TestPickupPrefersALineTest(t *testing.T) {
	for _, tester := range []string{"ab", "ac"} {
		f := startFixture(t, keepLineTests(tester))
		f.hideFault("a4")
		f.advanceTime(settleTime)
		expectEqual(t, "the number of trips with a line test at "+tester, f.countMovesOf("b-cb")+f.countMovesOf("c-cb"), 0)
	}
}
