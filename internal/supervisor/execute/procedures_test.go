package execute_test

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/knownbug"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// expectPositionBug requires that the bug bugName keeps the switch id from having the position isClosedExpected.
func (f *fixture) expectPositionBug(bugName, id string, isClosedExpected bool) {
	f.t.Helper()
	knownbug.ExpectFailure(f.t, bugName, func() error {
		if isClosed := f.getSwitch(id).Closed; isClosed != isClosedExpected {
			return fmt.Errorf("whether %s is closed is %v, expected %v", id, isClosed, isClosedExpected)
		}
		return nil
	})
}

func TestEarlyClosedMarkProtectsALaterTag(t *testing.T) {
	f := startFixture(t, removeController("a23"))
	f.moveByHand("a23", scenario.PositionOpen)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(newClosedMark("a23"), "")
	f.advanceTime(2 * time.Second)
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.expectDead("")
	f.openSwitch("a12")
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a3"})
	f.releaseHold("a2")
	f.expectPositionBug("early-closed-mark-defeats-tag", "a12", false)
}

func TestFailedOpenDoesNotHoldALaterTrip(t *testing.T) {
	f := startFixture(t, chainFeeders)
	restoreRadio := f.cutRadio("a-cb")
	f.openSwitch("a-cb")
	f.advanceTime(10 * time.Second)
	f.expectDead("")
	f.playFault("a2")
	restoreRadio()
	f.advanceTime(30 * time.Second)
	f.expectPositionBug("failed-open-holds-later-trip", "ab", true)
}

func TestManualOpenLeavesUpstreamRestorable(t *testing.T) {
	f := startFixture(t, removeController("a12"), removeController("a23"), addTap("a1"))
	f.moveByHand("a23", scenario.PositionOpen)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(settleTime)
	f.playFault("lateral")
	f.advanceTime(30 * time.Second)
	f.expectPositionBug("manual-open-blocks-upstream-restoration", "a-cb", true)
}

func TestTripDuringAnOpenHoldsTheDroppedLoad(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.expectEffects(&fenmarkv1.OperateSwitchRequest{Switch: "a23", Position: fenmarkv1.Position_POSITION_OPEN}, "a3 and a4")
	f.playFault("a1")
	f.expectPositionBug("trip-during-open-drops-hold", "ab", false)
}

func TestWithdrawnReturnKeepsOrNamesTheHold(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.openSwitch("a-cb")
	f.openSwitch("a23")
	f.completeClose("a-cb")
	f.completeClose("ab")
	expectEqual(t, "whether a23 is held", f.getSwitch("a23").Held, true)
	f.setClosingStopped(true)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	namesRelease := regexp.MustCompile("releas|hold on").MatchString(fmt.Sprint(f.response.Message))
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	knownbug.ExpectFailure(t, "return-releases-hold-silently", func() error {
		if !namesRelease && !f.getSwitch("a23").Held {
			return errors.New("the hold on a23 has ended, and no effect says so")
		}
		return nil
	})
}

func TestRestorationCompletesAPendingReturn(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.setClosingStopped(true)
	f.playFault("a2")()
	f.repairAndReturn("a2")
	f.setClosingStopped(false)
	f.advanceTime(30 * time.Second)
	f.expectPositionBug("restoration-defeats-pending-return", "ab", false)
}

func TestReturnAddsNoLoadToAnAdvisoryBackup(t *testing.T) {
	f := startFixture(t, chainFeeders)
	f.playFault("a2")()
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Switch: "a12"})
	f.expectOffNormal("a12 a23 ab")
	f.repairAndReturn("a2")
	f.expectPositionBug("return-loads-advisory-backup", "a23", false)
}

func TestWithdrawalKeepsTheBackupsOwnReturn(t *testing.T) {
	f := startFixture(t, chainFeeders, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	f.transferByOperator("b12", "bc")
	f.transferByOperator("a34", "ab")
	f.setClosingStopped(true)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "b"}, "")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a", Withdraw: true}, "")
	f.setClosingStopped(false)
	f.advanceTime(3 * settleTime)
	f.expectPositionBug("withdrawal-ends-backup-return", "b12", true)
}

func TestFailedCloseWithdrawsTheReturn(t *testing.T) {
	f := startFixture(t, addTap("a2"), changeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "lateral" }))
	f.transferByOperator("a23", "ab")
	f.transferByOperator("tap", "ac")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a23"}})
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.waitUntil(func() bool { return f.getSwitch("a23").Stuck })
	expectEqual(t, "whether tap is closed at the failure", f.getSwitch("tap").Closed, false)
	f.advanceTime(3 * settleTime)
	f.expectPositionBug("failed-close-keeps-return", "tap", false)
}
