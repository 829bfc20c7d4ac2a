package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The log of an open that is marked after a failed test is the same whether it preceded the test or followed it.
func TestLateOpenMarkRepeatsNoFailedTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.MoveByHand("a2-a3", scenario.PositionOpen)
	removeFault := p.PlayFault("a2")
	p.CompleteClose("a1-a2")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.ReleaseHold("a2")
	p.AdvanceTime(leadertest.SettleTime)
	p.ExpectTripsAndFailedTests(0, 1)
	removeFault()
	p.ReportRepair("a2")
	p.ExpectDead("a3")
}

func TestOtherFuseLeavesAReclosedLateralClear(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a4:fuse a2-a5:fuse a2-b1:tie | false | open a2-a4, wait - 5s, "+
		"fault a5, wait - 30s, open a2-a5, repair a5, close a2-a5, close a2-a4, wait - 30s")
	p.CheckError(p.CheckRestoredAfterFault("a1", "a2"))
}

func TestTransferByHandDuringARadioOutageLeavesTheLateralClear(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t,
		"a1-a2:remote a2-a3:remote a2-a4:manual b1-b2:remote a4-b2:manual-tie a3-b2:tie | false | wait - 1s")
	restoreRadio := p.CutRadio("a2-a3")
	p.CheckError(p.PlaySteps("wait - 10s", "open a2-a4 3s", "close a4-b2 3s"))
	restoreRadio()
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckRestoredAfterFault("b1", "b2"))
}
