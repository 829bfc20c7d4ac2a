package request_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestGoodMarkSaysThatUnprovedSegmentsRemain(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.SetClosingStopped(true)
	f.PlayFault("a1")
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD},
		"still needs a line test or a repair report")
	f.SetClosingStopped(false)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1 a2")
	leadertest.ExpectEqual(t, "the next action", f.GetNextAction("a2").GetKind(),
		fenmarkv1.NextAction_KIND_PLACE_TAG) // A crew tags a suspect before its patrol.
	f.ReportRepair("a2")
	f.ExpectDead("a1")
}

func TestReleaseAnnouncesNoCloseOfAManualSwitch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a34", ""))
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ExpectEffects(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"},
		`at once\. \(false\) This ends the hold on a34, which only a crew can close\.$`)
}
