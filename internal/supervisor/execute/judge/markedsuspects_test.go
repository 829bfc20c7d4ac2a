package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkKeepsAFaultBeforeASilentSectionalizer(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:remote | false | wait - 1s")
	p.CutRadio("a3-a4")
	p.CheckError(p.PlaySteps("fault a3", "open a2-a3", "repair a2"))
	p.AdvanceTime(3 * time.Second)
	p.CheckError(p.CheckListedCause("a3", "faulted"))
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckLoggedDead("a3"))
}

func TestLateOpenMarkReinstatesAFaultBesideASilentSensor(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | false | wait - 1s")
	p.CutRadio("a3-b1")
	p.PlayFault("a3")
	p.CheckError(p.CheckListedCause("a3", "faulted"))
	p.MoveByHand("a2-a3", scenario.PositionOpen)
	p.MoveByHand("a1-a2", scenario.PositionClosed)
	p.AdvanceTime(time.Minute)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.AdvanceTime(3 * time.Second)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(3 * time.Second)
	p.CheckError(p.CheckLoggedDead("a3"))
}

func TestTieMarkKeepsTheSuspectOfAReplacedFuse(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, open a3-a4")
	p.MarkPosition("a4-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.MoveByHand("a2-a3", scenario.PositionClosed)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(leadertest.SettleTime)
	p.CheckError(p.CheckLoggedDead("a4"))
}
