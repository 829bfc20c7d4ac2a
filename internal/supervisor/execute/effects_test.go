package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestGoodMarkSaysThatUnprovedSegmentsRemain(t *testing.T) {
	f := startFixture(t, removeLineTests)
	f.setClosingStopped(true)
	f.playFault("a1")
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.advanceTime(settleTime)
	f.expectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD}, "still needs a line test or a repair report")
	f.setClosingStopped(false)
	f.advanceTime(settleTime)
	f.expectDead("a1 a2")
	expectEqual(t, "the next action", f.getNextAction("a2").GetKind(), fenmarkv1.NextAction_KIND_PLACE_TAG) // A crew tags a suspect before its patrol.
	f.reportRepair("a2")
	f.expectDead("a1")
}

func TestReleaseAnnouncesNoCloseOfAManualSwitch(t *testing.T) {
	f := startFixture(t, makeManual("a34", ""))
	f.moveByHand("a34", scenario.PositionOpen)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.expectEffects(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, `at once\. \(false\) This ends the hold on a34, which only a crew can close\.$`)
}
