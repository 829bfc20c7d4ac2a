package judge_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func cutUplinks(f *leadertest.Fixture, ids ...string) (restoreUplinks func()) {
	return f.BeginEvent(scenario.Event{Type: scenario.UplinkDown, Switches: ids, Direction: scenario.DirectionBoth})
}

// The uplink of one switch returns later than the others.
func TestRetainedEventsOfNewCabinetsLocateAFault(t *testing.T) {
	for _, lateID := range leadertest.FeederASwitches {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(lateID, "/", delay), func(t *testing.T) {
				f := leadertest.StartFixture(t)
				restoreUplinks, restoreLateUplink := cutUplinks(f, leadertest.FeederASwitches...), cutUplinks(f, lateID)
				f.ReplaceCabinets(leadertest.FeederASwitches...)
				f.AdvanceTime(5 * time.Second)
				f.PlayFault("a2")
				restoreUplinks()
				f.AdvanceTime(delay)
				restoreLateUplink()
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectTripsAndFailedTests(1, 0)
				f.ExpectDead("a2")
			})
		}
	}
}

// a23 is silent at the trip, and reports only after the other cabinets and the leader have been replaced.
func TestLateReportDividesAZoneWithNewCabinets(t *testing.T) {
	for _, faultedBus := range []string{"a2", "a3"} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
		restoreRadio := f.BeginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a23"}})
		f.PlayFault(faultedBus)
		f.ReplaceCabinets("a-cb", "a12", "a34", "ab", "ac")
		f.AdvanceTime(leadertest.CompactionTime)
		f.RestartReplica()
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a2 a3")
		restoreRadio()
		f.AdvanceTime(leadertest.CompactionTime)
		f.ExpectDead(faultedBus)
		f.ExpectTripsAndFailedTests(1, 0)
	}
}

func TestNewCabinetOfTheSilentSwitchKeepsTheWholeZone(t *testing.T) {
	for _, faultedBus := range []string{"a2", "a3"} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
		restoreRadio := f.BeginEvent(scenario.Event{Type: scenario.RadioDown, Switches: []string{"a23"}})
		f.PlayFault(faultedBus)
		f.ReplaceCabinets(leadertest.FeederASwitches...)
		f.AdvanceTime(leadertest.SettleTime)
		restoreRadio()
		f.AdvanceTime(leadertest.CompactionTime)
		f.ExpectDead("a2 a3")
		f.ExpectTripsAndFailedTests(1, 0)
	}
}

func TestNewCabinetsKeepEveryVerdict(t *testing.T) {
	for _, delay := range []time.Duration{0, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
		f.SetClosingStopped(true)
		f.PlayFault("a2")
		f.AdvanceTime(delay)
		f.ReplaceCabinets(leadertest.FeederASwitches...)
		f.RestartReplica()
		f.AdvanceTime(leadertest.SettleTime)
		f.SetClosingStopped(false)
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a2")
		f.CloseSwitch("a12", "place a fault")
	}
}

func TestIndicatorMarkKeepsALocatedFault(t *testing.T) {
	for _, delay := range []time.Duration{0, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t)
		f.PlayFault("a2")
		f.AdvanceTime(delay)
		f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
		f.AdvanceTime(leadertest.CompactionTime)
		f.CloseSwitch("a12", "place a fault")
		f.ExpectTripsAndFailedTests(1, 0)
	}
}

func TestRepeatedOutagesBesideALocatedFaultKeepIt(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"))
	f.PlayFault("a3")
	f.CycleByHand("a-cb", 150)
	f.CycleByHand("b-cb", 60)
	f.CycleByHand("c-cb", 60)
	f.AdvanceTime(leadertest.CompactionTime)
	f.CloseSwitch("a12", "place a fault")
	f.CloseSwitch("a34", "place a fault")
	f.ExpectTripsAndFailedTests(1, 0)
}

// The grants isolate a2, and its passage is overwritten before the uplinks return.
func TestOverflowKeepsAFaultThatGrantsIsolated(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreUplinks := cutUplinks(f, leadertest.FeederASwitches...)
	f.PlayFault("a2")
	f.CycleByHand("a-cb", 20)
	restoreUplinks()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectTripsAndFailedTests(1, 0)
	f.ExpectDead("a2")
}

func TestLineTestRestoresASuspectThatOnlyAMarkAdds(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.PlayFault("a2")
	f.ExpectDead("a2")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestCompactionBoundsTheEventsOfABusySwitch(t *testing.T) {
	f := leadertest.StartFixture(t)
	for range 40 {
		f.CycleByHand("a-cb", 1)
		if count := len(f.ListEvents("a23")); count > 64 {
			t.Fatalf("a23 has %d events, expected at most 64", count)
		}
	}
}

// A lost entry has acknowledged the events of the new cabinets, so their first statuses hold none.
func TestRestoreReadsTheRetainedEventsOfNewCabinets(t *testing.T) {
	for _, id := range []string{"ab", "a23"} {
		f := leadertest.StartFixture(t, leadertest.RemoveController(id))
		backup := f.TakeBackup()
		f.ReplaceCabinets(leadertest.FeederASwitches...)
		f.AdvanceTime(leadertest.SettleTime)
		f.PlayFault("a2")
		f.RestoreBackup(backup)
		f.SetClosingStopped(false)
		f.AdvanceTime(leadertest.SettleTime)
		f.CloseSwitch("a12", "place a fault")
		f.ExpectTripsAndFailedTests(1, 0)
	}
}

// No controller witnesses the lost entries. The fixture has one replica, so the test logs the unproved election itself.
func TestUnprovedElectionForgetsNoFailedTestOfAReplacedCabinet(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTestOfAB, leadertest.RemoveTieAC)
	f.OpenSwitch("a34")
	f.PlayFault("a4")
	oldStore, restoreOthers := f.Store.Clone(), f.CutRadio("a-cb", "a12", "a23", "ab", "b-cb", "c-cb")
	f.LastID++
	f.Replica.HandleRequest(f.Now, f.LastID, leadertest.Administrator,
		&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED})
	f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) > 0 })
	restoreTester := f.CutRadio("a34")
	f.AdvanceTime(time.Second)
	f.ReplaceCabinets("a34")
	f.Store = oldStore
	f.RestartReplica()
	restoreOthers()
	f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil })
	f.GetTerm().Draft.UpdateSwitch(f.Model.SwitchByID["a34"], func(record *statepb.Switch) { record.Unverified = true })
	f.GetTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.UnprovedFrom, policy.UnprovedVersion = 1, math.MaxUint32
	})
	restoreTester()
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseAndSettle("ab", "line test")
	f.ExpectTripsAndFailedTests(0, 1)
}
