package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

var administrator = replica.Caller{Name: "admin", Role: fenmarkv1.Role_ROLE_ADMINISTRATOR}

// openSwitch opens a switch as an operator, which holds what loses supply.
func (f *fixture) openSwitch(id string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.advanceTime(settleTime)
}

// closeSwitch returns as soon as the request is answered.
func (f *fixture) closeSwitch(id, expectedRefusal string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_CLOSED}, expectedRefusal)
}

func (f *fixture) placeTag(bus string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: bus, Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}}, "")
}

func TestTagWaitsForACloseInDoubt(t *testing.T) {
	f := startFixture(t)
	restoreRadio := f.leaveCloseInDoubt("a34", "ac")
	f.placeTag("a4")
	f.advanceTime(settleTime)
	expectEqual(t, "whether the tag is confirmed", f.getTerm().Draft.Tags()[0].Confirmed, false)
	restoreRadio()
	f.waitUntil(func() bool { return f.getTerm().Draft.Tags()[0].Confirmed })
}

func TestOneProbeIsAllowedInEachOutage(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
	f.expectTripsAndFailedTests(1, 1)
}

func TestRepairReportThatClearsNothingAllowsNoSecondProbe(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}}, "")
	options := &fenmarkv1.WriteOptions{CheckedLogTimeMs: f.response.Message.(*fenmarkv1.WriteResponse).LogTimeMs}
	f.advanceTime(time.Second)
	f.playFault("a2")
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Options: options}, "")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
}

func TestBriefSupplyAllowsNoSecondProbe(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
	f.advanceTime(settleTime)
	f.moveByHand("a12", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "already been tested")
}

// The record of a3 is that of a probe with no answer, which leaves no known fault.
func TestUnansweredProbeOutlastsABriefSupply(t *testing.T) {
	f := startFixture(t)
	f.moveByHand("a23", scenario.PositionOpen)
	f.playFault("a3")
	f.getTerm().Draft.UpdateSegment(f.model.GetSegmentOfBus("a3"), func(record *statepb.Segment) { record.Probed = true })
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a3"}, "already been tested")
}

func TestHoldLastsUntilItIsReleased(t *testing.T) {
	f := startFixture(t)
	f.moveByHand("a23", scenario.PositionOpen)
	f.restartReplica()
	f.advanceTime(time.Minute)
	f.expectDead("a3 a4")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "a4"}, "")
	f.advanceTime(settleTime)
	f.expectDead("")
}
