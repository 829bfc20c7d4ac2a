package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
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
