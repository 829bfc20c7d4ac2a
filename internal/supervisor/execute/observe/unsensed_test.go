package observe_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func convertToFuse(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) {
		record.Kind, record.Remote = "recloser", new(false)
	})
}

func TestReplacedFuseLeavesItsLateralLive(t *testing.T) {
	f := leadertest.StartFixture(t, convertToFuse("a12"), leadertest.RemoveController("a23"),
		leadertest.AddFusedLateral("a2", "x"))
	f.PlayFault("a4")
	leadertest.ExpectEqual(t, "the switch to inspect", f.GetNextAction("a2").Switch, "a12")
	f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReleaseHold("a2")
	leadertest.ExpectEqual(t, "the next action for a2", f.GetNextAction("a2").Kind, fenmarkv1.NextAction_KIND_MARK_CLOSED)
	f.MoveByHand("a12", scenario.PositionClosed)
	f.AdvanceTime(2 * time.Second)
	f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectTripsAndFailedTests(1, 0)
	for _, bus := range []string{"a2", "a3", "x"} {
		f.CheckError(f.CheckLoggedLive(bus))
		leadertest.ExpectEqual(t, "the condition of "+bus, f.GetSegment(bus).Condition, statepb.Condition_CONDITION_NONE)
	}
	leadertest.ExpectEqual(t, "the condition of a4", f.GetSegment("a4").Condition, statepb.Condition_CONDITION_SUSPECT)
}

func TestReplacedFuseLeavesItsLateralLiveBesideAMarkedSwitch(t *testing.T) {
	for _, isMarkedFirst := range []bool{false, true} {
		f := leadertest.StartFixture(t, convertToFuse("a12"), leadertest.RemoveController("a23"),
			leadertest.AddFusedLateral("a2", "x"))
		if !isMarkedFirst {
			f.PlayFault("a4")
		}
		f.MoveByHand("a23", scenario.PositionOpen)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.MoveByHand("a23", scenario.PositionClosed)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		if isMarkedFirst {
			f.PlayFault("a4")
		}
		f.MoveByHand("a12", scenario.PositionClosed)
		f.AdvanceTime(2 * time.Second)
		f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages("a4:faulted")
	}
}

// Only a34, behind the second fuse a23, measures the new supply of a2.
func TestReplacedFuseLeavesItsLateralLiveBesideASecondFuse(t *testing.T) {
	f := leadertest.StartFixture(t, convertToFuse("a12"), convertToFuse("a23"), leadertest.AddFusedLateral("a2", "x"),
		leadertest.AddLateral("a2", "w"), leadertest.RemoveController("s-w"), leadertest.AddLateral("w", "y"),
		leadertest.RemoveTieAC, leadertest.RemoveController("ab"))
	f.PlayFault("y")
	f.MoveByHand("s-w", scenario.PositionOpen)
	f.MarkPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.MoveByHand("a12", scenario.PositionClosed)
	f.AdvanceTime(2 * time.Second)
	f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("w y")
}

func TestFaultBehindAManualSwitchAndAFuseIsLocated(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"), leadertest.RemoveController("s-x"),
		leadertest.AddFusedLateral("x", "y"))
	f.PlayFault("y")
	f.ExpectDead("y")
	leadertest.ExpectEqual(t, "the condition of y", f.GetSegment("y").Condition, statepb.Condition_CONDITION_SUSPECT)
	leadertest.ExpectEqual(t, "the condition of x", f.GetSegment("x").Condition, statepb.Condition_CONDITION_NONE)
	f.CheckError(f.CheckLoggedLive("x"))
}

func TestSegmentBesideABlownFuseReturnsWithItsFeeder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"), leadertest.RemoveController("s-x"),
		leadertest.AddFusedLateral("x", "y"))
	f.PlayFault("y")
	f.PlayFault("a3")
	f.CheckError(f.CheckLoggedLive("a1"))
	f.CheckError(f.CheckLoggedLive("x"))
}

func TestOutageBehindTwoFusesDoesNotBlameTheRadio(t *testing.T) {
	f := leadertest.StartFixture(t, convertToFuse("a12"), convertToFuse("a23"))
	f.PlayFault("a3")
	action := f.GetNextAction("a3")
	if strings.Contains(action.Text, "radio") {
		t.Errorf("the next action is %q, although no controller is silent", action.Text)
	}
}

func TestUnprovedLateralIsAdvisedAPatrol(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"), leadertest.RemoveController("s-x"))
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	action := f.GetNextAction("x")
	if action.Kind == fenmarkv1.NextAction_KIND_UNSPECIFIED {
		t.Errorf("the next action is %q, expected one with a write", action.Text)
	}
}

func TestEarlierFuseTripDoesNotClearAnUnsensedFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("b1", "w"), leadertest.RemoveController("s-w"),
		leadertest.AddFusedLateral("w", "x"), leadertest.AddLateral("x", "y"))
	f.PlayFault("x")
	f.PlayFault("w")
	f.ReportRepair("b1")
	f.MoveByHand("s-w", scenario.PositionOpen)
	f.MarkPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ReleaseHold("b1")
	for _, delay := range []time.Duration{4 * time.Second, leadertest.CompactionTime} {
		f.AdvanceTime(delay)
		f.CheckError(f.CheckLoggedLive("b1"))
		leadertest.ExpectEqual(t, "whether a line test may reach w", f.GetVerdict("w").AllowsLineTest(), false)
	}
}

func TestFaultBehindABlownFuseCoversItsWholeZone(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("b1", "v"), leadertest.RemoveController("s-v"),
		leadertest.AddLateral("v", "w"), leadertest.RemoveController("s-w"),
		leadertest.AddFusedLateral("w", "x"), leadertest.AddLateral("x", "y"), leadertest.RemoveController("s-y"),
		leadertest.AddLateral("x", "z"))
	f.PlayFault("y")
	for _, bus := range []string{"x", "y"} {
		leadertest.ExpectEqual(t, "the condition of "+bus, f.GetSegment(bus).Condition, statepb.Condition_CONDITION_SUSPECT)
	}
	f.ExpectDead("x y z")
}
