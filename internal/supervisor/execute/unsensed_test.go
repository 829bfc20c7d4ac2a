package execute_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func convertToFuse(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) })
}

func (f *fixture) checkLoggedLive(bus string) error {
	if record := f.getSegment(bus); record.Dead {
		return fmt.Errorf("segment %s is logged as dead with %v, expected live", bus, record.Condition)
	}
	return nil
}

func TestReplacedFuseLeavesItsLateralLive(t *testing.T) {
	f := startFixture(t, convertToFuse("a12"), removeController("a23"), addFusedLateral("a2", "x"))
	f.playFault("a4")
	expectEqual(t, "the switch to inspect", f.getNextAction("a2").Switch, "a12")
	f.markPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.releaseHold("a2")
	expectEqual(t, "the next action for a2", f.getNextAction("a2").Kind, fenmarkv1.NextAction_KIND_MARK_CLOSED)
	f.moveByHand("a12", scenario.PositionClosed)
	f.advanceTime(2 * time.Second)
	f.markPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.advanceTime(settleTime)
	f.expectTripsAndFailedTests(1, 0)
	for _, bus := range []string{"a2", "a3", "x"} {
		f.checkError(f.checkLoggedLive(bus))
		expectEqual(t, "the condition of "+bus, f.getSegment(bus).Condition, statepb.Condition_CONDITION_NONE)
	}
	expectEqual(t, "the condition of a4", f.getSegment("a4").Condition, statepb.Condition_CONDITION_SUSPECT)
}

func TestReplacedFuseLeavesItsLateralLiveBesideAMarkedSwitch(t *testing.T) {
	for _, isMarkedFirst := range []bool{false, true} {
		f := startFixture(t, convertToFuse("a12"), removeController("a23"), addFusedLateral("a2", "x"))
		if !isMarkedFirst {
			f.playFault("a4")
		}
		f.moveByHand("a23", scenario.PositionOpen)
		f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.moveByHand("a23", scenario.PositionClosed)
		f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		if isMarkedFirst {
			f.playFault("a4")
		}
		f.moveByHand("a12", scenario.PositionClosed)
		f.advanceTime(2 * time.Second)
		f.markPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		f.advanceTime(settleTime)
		f.expectOutages("a4:faulted")
	}
}

// Only a34, behind the second fuse a23, measures the new supply of a2.
func TestReplacedFuseLeavesItsLateralLiveBesideASecondFuse(t *testing.T) {
	f := startFixture(t, convertToFuse("a12"), convertToFuse("a23"), addFusedLateral("a2", "x"),
		addLateral("a2", "w"), removeController("s-w"), addLateral("w", "y"), removeTieAC, removeController("ab"))
	f.playFault("y")
	f.moveByHand("s-w", scenario.PositionOpen)
	f.markPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.moveByHand("a12", scenario.PositionClosed)
	f.advanceTime(2 * time.Second)
	f.markPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.advanceTime(settleTime)
	f.expectDead("w y")
}

func TestFaultBehindAManualSwitchAndAFuseIsLocated(t *testing.T) {
	f := startFixture(t, addLateral("a1", "x"), removeController("s-x"), addFusedLateral("x", "y"))
	f.playFault("y")
	f.expectDead("y")
	expectEqual(t, "the condition of y", f.getSegment("y").Condition, statepb.Condition_CONDITION_SUSPECT)
	expectEqual(t, "the condition of x", f.getSegment("x").Condition, statepb.Condition_CONDITION_NONE)
	f.checkError(f.checkLoggedLive("x"))
}

func TestSegmentBesideABlownFuseReturnsWithItsFeeder(t *testing.T) {
	f := startFixture(t, addLateral("a1", "x"), removeController("s-x"), addFusedLateral("x", "y"))
	f.playFault("y")
	f.playFault("a3")
	f.checkError(f.checkLoggedLive("a1"))
	f.checkError(f.checkLoggedLive("x"))
}

func TestOutageBehindTwoFusesDoesNotBlameTheRadio(t *testing.T) {
	f := startFixture(t, convertToFuse("a12"), convertToFuse("a23"))
	f.playFault("a3")
	action := f.getNextAction("a3")
	if strings.Contains(action.Text, "radio") {
		t.Errorf("the next action is %q, although no controller is silent", action.Text)
	}
}

func TestUnprovedLateralIsAdvisedAPatrol(t *testing.T) {
	f := startFixture(t, addLateral("a1", "x"), removeController("s-x"))
	f.moveByHand("s-x", scenario.PositionOpen)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.advanceTime(settleTime)
	action := f.getNextAction("x")
	if action.Kind == fenmarkv1.NextAction_KIND_UNSPECIFIED {
		t.Errorf("the next action is %q, expected one with a write", action.Text)
	}
}

func TestEarlierFuseTripDoesNotClearAnUnsensedFault(t *testing.T) {
	f := startFixture(t, addLateral("b1", "w"), removeController("s-w"), addFusedLateral("w", "x"), addLateral("x", "y"))
	f.playFault("x")
	f.playFault("w")
	f.reportRepair("b1")
	f.moveByHand("s-w", scenario.PositionOpen)
	f.markPosition("s-w", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	for _, delay := range []time.Duration{4 * time.Second, compactionTime} {
		f.advanceTime(delay)
		f.checkError(f.checkLoggedLive("b1"))
		expectEqual(t, "whether a line test may reach w", f.getVerdict("w").AllowsLineTest(), false)
	}
}

func TestFaultBehindABlownFuseCoversItsWholeZone(t *testing.T) {
	f := startFixture(t, addLateral("b1", "v"), removeController("s-v"), addLateral("v", "w"), removeController("s-w"),
		addFusedLateral("w", "x"), addLateral("x", "y"), removeController("s-y"), addLateral("x", "z"))
	f.playFault("y")
	for _, bus := range []string{"x", "y"} {
		expectEqual(t, "the condition of "+bus, f.getSegment(bus).Condition, statepb.Condition_CONDITION_SUSPECT)
	}
	f.expectDead("x y z")
}
