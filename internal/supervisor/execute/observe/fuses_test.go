package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestUnexplainedFaultCurrentListsTheFusesThatIndicatorsAllow(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "y"),
		leadertest.AddFusedLateral("a4", "z"))
	removeFault := f.PlayFault("x")
	f.ExpectOutages("x:possible_trip y:possible_trip")
	f.ExpectMatch(f.GetNextAction("y").Text, "^Have a crew inspect s-y")
	f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.RestartReplica()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("x:possible_trip y:possible_trip") // The mark may be that of a replacement.
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("x:faulted")
	removeFault()
	f.ReportRepair("x")
	f.MoveByHand("s-x", scenario.PositionClosed)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.ExpectOutages("")
}

func TestExplainedFaultCurrentListsNoFuse(t *testing.T) {
	for bus, expected := range map[string]string{"a4": "a4:faulted", "z": "z:faulted"} {
		f := leadertest.StartFixture(t, leadertest.AddRecloser, leadertest.AddFusedLateral("a2", "x"),
			leadertest.AddFusedLateral("a3", "z"))
		f.PlayFault(bus)
		f.ExpectOutages(expected)
	}
}

func TestMarkClosedDoesNotHideASecondTripOfAFuse(t *testing.T) {
	for _, delay := range []time.Duration{0, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"))
		f.PlayFault("x")
		f.ReportRepair("x")
		f.MoveByHand("s-x", scenario.PositionClosed)
		f.AdvanceTime(delay)
		f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectTripsAndFailedTests(2, 0)
		f.ExpectOutages("x:faulted")
	}
}

// The tie is closed onto a hidden fault, which trips its other feeder, and is marked only afterwards.
func TestMarkClosedExtendsAnEarlierFaultAcrossTheSwitch(t *testing.T) {
	for _, delay := range []time.Duration{0, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("ab"), leadertest.RemoveTieAC)
		removeFirstFault := f.PlayFault("a3")
		f.PlayFault("a4")
		f.MoveByHand("ab", scenario.PositionClosed)
		f.AdvanceTime(delay)
		f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.MoveByHand("ab", scenario.PositionOpen)
		f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
		removeFirstFault()
		f.ReportRepair("a3")
		f.ExpectTripsAndFailedTests(2, 0)
		f.ExpectOutages("b1:faulted a4:faulted")
	}
}

func TestFuseThatBlowsJustBeforeAnOutageIsListed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.AdvanceTime(400 * time.Millisecond)
	f.CycleByHand("a-cb", 1)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the fuse is taken as intact", f.GetSwitch("s-x").Closed &&
		!f.GetTerm().Draft.MayHaveTripped(f.Model.SwitchByID["s-x"]), false)
}
