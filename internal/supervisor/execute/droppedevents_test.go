package execute_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

var feederASwitches = []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}

func (f *fixture) cutUplinks(ids ...string) (restoreUplinks func()) {
	return f.beginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: ids, Direction: scenario.DirectionBoth})
}

// The uplink of one switch returns later than the others.
func TestRetainedEventsOfNewCabinetsLocateAFault(t *testing.T) {
	for _, lateID := range feederASwitches {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(lateID, "/", delay), func(t *testing.T) {
				f := startFixture(t)
				restoreUplinks, restoreLateUplink := f.cutUplinks(feederASwitches...), f.cutUplinks(lateID)
				f.replaceCabinets(feederASwitches...)
				f.advanceTime(5 * time.Second)
				f.playFault("a2")
				restoreUplinks()
				f.advanceTime(delay)
				restoreLateUplink()
				f.advanceTime(settleTime)
				f.expectTripsAndFailedTests(1, 0)
				f.expectDead("a2")
			})
		}
	}
}

// a23 is silent at the trip, and reports only after the other cabinets and the leader have been replaced.
func TestLateReportDividesAZoneWithNewCabinets(t *testing.T) {
	for _, faultedBus := range []string{"a2", "a3"} {
		f := startFixture(t, removeLineTests)
		restoreRadio := f.beginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a23"}})
		f.playFault(faultedBus)
		f.replaceCabinets("a-cb", "a12", "a34", "ab", "ac")
		f.advanceTime(compactionTime)
		f.restartReplica()
		f.advanceTime(settleTime)
		f.expectDead("a2 a3")
		restoreRadio()
		f.advanceTime(compactionTime)
		f.expectDead(faultedBus)
		f.expectTripsAndFailedTests(1, 0)
	}
}

func TestNewCabinetOfTheSilentSwitchKeepsTheWholeZone(t *testing.T) {
	for _, faultedBus := range []string{"a2", "a3"} {
		f := startFixture(t, removeLineTests)
		restoreRadio := f.beginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a23"}})
		f.playFault(faultedBus)
		f.replaceCabinets(feederASwitches...)
		f.advanceTime(settleTime)
		restoreRadio()
		f.advanceTime(compactionTime)
		f.expectDead("a2 a3")
		f.expectTripsAndFailedTests(1, 0)
	}
}

func TestNewCabinetsKeepEveryVerdict(t *testing.T) {
	for _, delay := range []time.Duration{0, compactionTime} {
		f := startFixture(t, removeLineTests)
		f.setClosingStopped(true)
		f.playFault("a2")
		f.advanceTime(delay)
		f.replaceCabinets(feederASwitches...)
		f.restartReplica()
		f.advanceTime(settleTime)
		f.setClosingStopped(false)
		f.advanceTime(settleTime)
		f.expectDead("a2")
		f.closeSwitch("a12", "place a fault")
	}
}

func TestIndicatorMarkKeepsALocatedFault(t *testing.T) {
	for _, delay := range []time.Duration{0, compactionTime} {
		f := startFixture(t)
		f.playFault("a2")
		f.advanceTime(delay)
		f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
		f.advanceTime(compactionTime)
		f.closeSwitch("a12", "place a fault")
		f.expectTripsAndFailedTests(1, 0)
	}
}

func TestRepeatedOutagesBesideALocatedFaultKeepIt(t *testing.T) {
	f := startFixture(t, removeController("a23"))
	f.playFault("a3")
	f.cycleByHand("a-cb", 150)
	f.cycleByHand("b-cb", 60)
	f.cycleByHand("c-cb", 60)
	f.advanceTime(compactionTime)
	f.closeSwitch("a12", "place a fault")
	f.closeSwitch("a34", "place a fault")
	f.expectTripsAndFailedTests(1, 0)
}

// The grants isolate a2, and its passage is overwritten before the uplinks return.
func TestOverflowKeepsAFaultThatGrantsIsolated(t *testing.T) {
	f := startFixture(t)
	restoreUplinks := f.cutUplinks(feederASwitches...)
	f.playFault("a2")
	f.cycleByHand("a-cb", 20)
	restoreUplinks()
	f.advanceTime(compactionTime)
	f.expectTripsAndFailedTests(1, 0)
	f.expectDead("a2")
}

func TestLineTestRestoresASuspectThatOnlyAMarkAdds(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.playFault("a2")
	f.expectDead("a2")
	f.expectTripsAndFailedTests(1, 0)
}

func TestCompactionBoundsTheEventsOfABusySwitch(t *testing.T) {
	f := startFixture(t)
	for range 40 {
		f.cycleByHand("a-cb", 1)
		if count := len(f.listEvents("a23")); count > 64 {
			t.Fatalf("a23 has %d events, expected at most 64", count)
		}
	}
}

// A lost entry has acknowledged the events of the new cabinets, so their first statuses hold none.
func TestRestoreReadsTheRetainedEventsOfNewCabinets(t *testing.T) {
	for _, id := range []string{"ab", "a23"} {
		f := startFixture(t, removeController(id))
		backup := f.takeBackup()
		f.replaceCabinets(feederASwitches...)
		f.advanceTime(settleTime)
		f.playFault("a2")
		f.restoreBackup(backup)
		f.setClosingStopped(false)
		f.advanceTime(settleTime)
		f.closeSwitch("a12", "place a fault")
		f.expectTripsAndFailedTests(1, 0)
	}
}

// No controller witnesses the lost entries. The fixture has one replica, so the test logs the unproved election itself.
func TestUnprovedElectionForgetsNoFailedTestOfAReplacedCabinet(t *testing.T) {
	f := startFixture(t, removeLineTestOfAB, removeTieAC)
	f.openSwitch("a34")
	f.playFault("a4")
	oldStore, restoreOthers := f.store.Clone(), f.cutRadio("a-cb", "a12", "a23", "ab", "b-cb", "c-cb")
	f.lastID++
	f.replica.HandleRequest(f.now, f.lastID, administrator, &fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED})
	f.waitUntil(func() bool { return f.countRecords(isFailedTest) > 0 })
	restoreTester := f.cutRadio("a34")
	f.advanceTime(time.Second)
	f.replaceCabinets("a34")
	f.store = oldStore
	f.restartReplica()
	restoreOthers()
	f.waitUntil(func() bool { return f.replica.GetActiveLeader() != nil })
	f.getTerm().Draft.UpdateSwitch(f.model.SwitchByID["a34"], func(record *statepb.Switch) { record.Unverified = true })
	f.getTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.UnprovedFrom, policy.UnprovedVersion = 1, math.MaxUint32 })
	restoreTester()
	f.advanceTime(settleTime)
	f.closeAndSettle("ab", "line test")
	f.expectTripsAndFailedTests(0, 1)
}
