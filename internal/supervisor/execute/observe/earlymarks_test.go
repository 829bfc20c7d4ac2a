package observe_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No controller borders a3, but those of a4 sense its supply.
func TestEarlyClosedMarkEndsNoHoldThatAJoinedSensorCovers(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveController("a34"))
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a3 is held", f.GetSegment("a3").Held, true)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	leadertest.ExpectEqual(t, "whether the hold of a3 lasts", f.GetSegment("a3").Held ||
		f.GetSegment("a3").Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED, true)
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a1")
}
