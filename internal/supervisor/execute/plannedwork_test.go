package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The log of an open that is marked after a failed test is the same whether it preceded the test or followed it.
func TestLateOpenMarkRepeatsNoFailedTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.moveByHand("a2-a3", scenario.PositionOpen)
	removeFault := p.playFault("a2")
	p.completeClose("a1-a2")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.releaseHold("a2")
	p.advanceTime(settleTime)
	p.expectTripsAndFailedTests(0, 1)
	removeFault()
	p.reportRepair("a2")
	p.expectDead("a3")
}

// openUnderOrder has a crew open the manual switch id under a switching order.
func (f *fixture) openUnderOrder(id string) {
	f.t.Helper()
	orderID := f.openOrder("open " + id)
	f.moveByHand(id, scenario.PositionOpen)
	f.completeOrder(orderID)
}

func (p *crewPlayer) checkRestoredAfterFault(faultBus, bus string) error {
	p.playFault(faultBus)
	if p.advanceTime(time.Minute); p.getSegment(bus).Dead {
		return fmt.Errorf("%s is dead after the fault in %s, expected restored", bus, faultBus)
	}
	return nil
}

func TestOtherFuseLeavesAReclosedLateralClear(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a4:fuse a2-a5:fuse a2-b1:tie | false | open a2-a4, wait - 5s, "+
		"fault a5, wait - 30s, open a2-a5, repair a5, close a2-a5, close a2-a4, wait - 30s")
	p.checkError(p.checkRestoredAfterFault("a1", "a2"))
}

func TestTransferByHandDuringARadioOutageLeavesTheLateralClear(t *testing.T) {
	p := startAfterCrewSteps(t,
		"a1-a2:remote a2-a3:remote a2-a4:manual b1-b2:remote a4-b2:manual-tie a3-b2:tie | false | wait - 1s")
	restoreRadio := p.cutRadio("a2-a3")
	p.checkError(p.playSteps("wait - 10s", "open a2-a4 3s", "close a4-b2 3s"))
	restoreRadio()
	p.advanceTime(time.Minute)
	p.checkError(p.checkRestoredAfterFault("b1", "b2"))
}
