package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkKeepsAFaultBeforeASilentSectionalizer(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:remote | false | wait - 1s")
	p.cutRadio("a3-a4")
	p.checkError(p.playSteps("fault a3", "open a2-a3", "repair a2"))
	p.advanceTime(3 * time.Second)
	p.checkError(p.checkListedCause("a3", "faulted"))
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(time.Minute)
	p.checkError(p.checkLoggedDead("a3"))
}

func TestLateOpenMarkReinstatesAFaultBesideASilentSensor(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | false | wait - 1s")
	p.cutRadio("a3-b1")
	p.playFault("a3")
	p.checkError(p.checkListedCause("a3", "faulted"))
	p.moveByHand("a2-a3", scenario.PositionOpen)
	p.moveByHand("a1-a2", scenario.PositionClosed)
	p.advanceTime(time.Minute)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.advanceTime(3 * time.Second)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(3 * time.Second)
	p.checkError(p.checkLoggedDead("a3"))
}

func TestTieMarkKeepsTheSuspectOfAReplacedFuse(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, open a3-a4")
	p.markPosition("a4-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.moveByHand("a2-a3", scenario.PositionClosed)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(settleTime)
	p.checkError(p.checkLoggedDead("a4"))
}
