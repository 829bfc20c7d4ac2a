package request_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestTagWaitsForACloseInDoubt(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.LeaveCloseInDoubt("a34", "ac")
	f.PlaceTag("a4")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the tag is confirmed", f.GetTerm().Draft.Tags()[0].Confirmed, false)
	restoreRadio()
	f.WaitUntil(func() bool { return f.GetTerm().Draft.Tags()[0].Confirmed })
}

func TestOneProbeIsAllowedInEachOutage(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
	f.ExpectTripsAndFailedTests(1, 1)
}

func TestRepairReportThatClearsNothingAllowsNoSecondProbe(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}}, "")
	options := &fenmarkv1.WriteOptions{CheckedLogTimeMs: f.Response.Message.(*fenmarkv1.WriteResponse).LogTimeMs}
	f.AdvanceTime(time.Second)
	f.PlayFault("a2")
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: options}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
}

func TestBriefSupplyAllowsNoSecondProbe(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a12", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
}

// The record of a3 is that of a probe with no answer, which leaves no known fault.
func TestUnansweredProbeOutlastsABriefSupply(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.PlayFault("a3")
	f.GetTerm().Draft.UpdateSegment(f.Model.GetSegmentOfBus("a3"), func(record *statepb.Segment) { record.Probed = true })
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a3"}, "already been tested")
}

func TestHoldLastsUntilItIsReleased(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.RestartReplica()
	f.AdvanceTime(time.Minute)
	f.ExpectDead("a3 a4")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
}
