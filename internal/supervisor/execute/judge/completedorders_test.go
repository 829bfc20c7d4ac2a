package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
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

// A crew closes the silent tie ab under an order, so the shots of a34 also reach b1.
func TestCompletedOrderExtendsAnEarlierFailedTest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) {
		record.Kind, record.RecloseS = "recloser", []float64{12}
	}))
	f.OpenSwitch("b-cb")
	orderID := f.OpenOrder("close ab")
	f.CutRadio("ab")
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(time.Second)
	removeFault()
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "b1"})
	f.MoveByHand("ab", scenario.PositionClosed)
	f.WaitUntil(func() bool { return f.CountRecords(leadertest.IsFailedTest) > 0 })
	f.AdvanceTime(time.Second)
	f.CompleteOrder(orderID)
	isSuspect := f.GetTerm().NewEstimate().IsSuspect(f.Model.GetSegmentOfBus("b1"))
	leadertest.ExpectEqual(t, "whether b1 is a suspect", isSuspect, true)
}
