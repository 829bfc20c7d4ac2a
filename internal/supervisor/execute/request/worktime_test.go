package request_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const entryDelay = 45 * time.Second

// moveAndWait moves the fuse s-x by hand, lets entryDelay pass, and returns the wall time of the move.
func moveAndWait(f *leadertest.Fixture, position string) (movedMS int64) {
	movedMS = f.GetTerm().Draft.WallMS()
	f.MoveByHand("s-x", position)
	f.AdvanceTime(entryDelay)
	return movedMS
}

func TestMarksDateAnUnsensedInterruptionByTheirStatedTimes(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	openedMS := moveAndWait(f, scenario.PositionOpen)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{
		Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN, OccurredUnixMs: openedMS,
	}, "")
	leadertest.ExpectEqual(t, "the start of the outage", state.GetOutageStartMS(f.GetSegment("x")), openedMS)
	closedMS := moveAndWait(f, scenario.PositionClosed)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{
		Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED, OccurredUnixMs: closedMS,
	}, "")
	last := f.GetSegment("x").LastInterruption
	leadertest.ExpectEqual(t, "the interruption", [2]int64{last.GetStartWallMs(), last.GetEndWallMs()},
		[2]int64{openedMS, closedMS})
	leadertest.ExpectEqual(t, "HasStatedEnd", last.GetHasStatedEnd(), true)
}

func TestCompletionDatesAnUnsensedInterruptionByItsStatedTime(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	id := f.OpenOrder("open s-x")
	openedMS := moveAndWait(f, scenario.PositionOpen)
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: id, OccurredUnixMs: openedMS}, "")
	leadertest.ExpectEqual(t, "the start of the outage", state.GetOutageStartMS(f.GetSegment("x")), openedMS)
}

func TestStatedTimeEndsNoInterruptionBeforeItsStart(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	earlierMS := moveAndWait(f, scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	moveAndWait(f, scenario.PositionClosed)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{
		Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED, OccurredUnixMs: earlierMS,
	}, "")
	last := f.GetSegment("x").LastInterruption
	leadertest.ExpectEqual(t, "the end of the interruption", last.GetEndWallMs(), last.GetStartWallMs())
}

func TestPatrolOfAHealthySegmentRecordsNoFault(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, "a1")
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "a2", "a3")
	for bus, expected := range map[string]bool{"a1": false, "a2": true, "a3": false} {
		leadertest.ExpectEqual(t, "HasHeldFault of "+bus, state.HasHeldFault(f.GetSegment(bus)), expected)
	}
}
