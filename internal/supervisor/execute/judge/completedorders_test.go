package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// checkPickupAfterOrders transfers a3, which has no sensor, to feeder b and back under two switching orders.
// It returns an error unless a2, in the same zone, is restored after a later fault in a1.
func checkPickupAfterOrders(t *testing.T, marksEachMove bool) error {
	p := leadertest.StartAfterCrewSteps(t,
		"a1-a2:remote a2-a3:manual b1-b2:recloser a3-b2:manual-tie a2-b1:tie | false | wait - 1s")
	transferSegment := func(openedID, closedID string) {
		orderID := p.OpenOrder("open "+openedID, "close "+closedID)
		if p.MoveByHand(openedID, scenario.PositionOpen); marksEachMove {
			p.MarkPosition(openedID, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		}
		p.AdvanceTime(3 * time.Second)
		if p.MoveByHand(closedID, scenario.PositionClosed); marksEachMove {
			p.MarkPosition(closedID, fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
		}
		p.AdvanceTime(3 * time.Second)
		p.CompleteOrder(orderID)
	}
	transferSegment("a2-a3", "a3-b2")
	transferSegment("a3-b2", "a2-a3")
	return p.CheckRestoredAfterFault("a1", "a2")
}

func TestZoneIsRestoredAfterOrdersWhoseMovesWereMarked(t *testing.T) {
	if err := checkPickupAfterOrders(t, true); err != nil {
		t.Error(err)
	}
}

func TestZoneIsRestoredAfterOrdersThatWereOnlyCompleted(t *testing.T) {
	if err := checkPickupAfterOrders(t, false); err != nil {
		t.Error(err)
	}
}
