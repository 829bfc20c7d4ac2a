package request_test

import (
	"errors"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// A crew moves a3 and a4 onto b1, which an operator has de-energized. No fault occurs.
func TestAdvisedPatrolCoversTheLateralsOfAJoinedOutage(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("b1", "x"), leadertest.AddLateralOfKindFuse("a3", "y"),
		leadertest.RemoveController("a23"), leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a3" }),
		leadertest.RemoveController("a34"), leadertest.RemoveController("ab"), leadertest.RemoveLineTests)
	f.OpenSwitch("b-cb")
	order := f.OpenOrder("open a23", "close ab")
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MoveByHand("ab", scenario.PositionClosed)
	f.CompleteOrder(order)
	f.AdvanceTime(leadertest.SettleTime)
	f.ReleaseHold("a3")
	f.ReleaseHold("b1")
	f.AdvanceTime(leadertest.SettleTime)
	action := f.GetNextAction("a3")
	leadertest.ExpectEqual(t, "the next action", action.Kind, fenmarkv1.NextAction_KIND_REPORT_REPAIR)
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, append(action.MoreBuses, action.Bus)...)
	f.AdvanceTime(leadertest.SettleTime)
	knownbug.ExpectFailure(t, "advised-patrol-omits-joined-laterals", func() error {
		if f.GetSegment("x").Dead && f.GetVerdict("x") != estimate.Clear {
			return errors.New("the healthy lateral x is dead and restricted after the advised report")
		}
		return nil
	})
}
