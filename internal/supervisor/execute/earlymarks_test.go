package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// No controller borders a3, but those of a4 sense its supply.
func TestEarlyClosedMarkEndsNoHoldThatAJoinedSensorCovers(t *testing.T) {
	f := startFixture(t, removeController("a23"), removeController("a34"))
	f.moveByHand("a23", scenario.PositionOpen)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(settleTime)
	expectEqual(t, "whether a3 is held", f.getSegment("a3").Held, true)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	expectEqual(t, "whether the hold of a3 lasts", f.getSegment("a3").Held || f.getSegment("a3").Origin == statepb.Origin_ORIGIN_HOLD_SUSPENDED, true)
	f.moveByHand("a23", scenario.PositionClosed)
	f.advanceTime(settleTime)
	f.playFault("a1")
	f.advanceTime(settleTime)
	f.expectDead("a1")
}
