package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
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
