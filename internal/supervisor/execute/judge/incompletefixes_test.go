package judge_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestCompactionOfAClosedMarkKeepsALocatedFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | false | "+
		"fault a4, open a2-a3, repair a2, release a2, wait - 5s")
	p.ReportRepair("a3")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(3 * time.Second)
	p.ExpectOutages("a4:faulted")
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckLoggedDead("a4"))
}

func TestClosedMarkKeepsAFailedTest(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.PlayFault("a3")
	p.CompleteClose("a1-a2")
	p.ExpectOutages("a2:faulted a3:faulted")
	p.OpenUnderOrder("a2-a3")
	p.ReleaseHold("a2")
	p.AdvanceTime(leadertest.SettleTime)
	p.ExpectDead("a3")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(3 * time.Second)
	p.CheckError(p.CheckLoggedDead("a3"))
}

func TestNewLeaderKeepsTheSharedExcessOfSilentMeters(t *testing.T) {
	f := leadertest.StartFixture(t)
	checkScaleSum := func() error {
		f.AdvanceTime(2 * leadertest.SettleTime)
		if sum := f.GetSegment("a1").MeasuredScale + max(1, f.GetSegment("a2").MeasuredScale); sum < 2.9 {
			return fmt.Errorf("the sum of the load scales of a1 and a2 is %g, expected 3", sum)
		}
		return nil
	}
	restoreSectionalizer := f.CutRadio("a12")
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ScaleLoads(2, "a1")
	f.CheckError(checkScaleSum())
	f.CutRadio("a-cb")
	f.CheckError(checkScaleSum())
	f.RestartReplica()
	f.CheckError(checkScaleSum())
	restoreSectionalizer()
	f.CheckError(checkScaleSum())
}

func TestRetryOfAStuckTieKeepsTheApprovedPlan(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ApprovePlan(f.GetOnlyActivePlan(), "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether ab is closed after the approval", f.GetSwitch("ab").Closed, true)
}

func TestFeederIsMeasuredBesideATieWithAFailedDisk(t *testing.T) {
	const maxMeasurementDelay = 6 * time.Second
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC)
	f.FailControllerDisk("ab")
	f.PlayFault("a1")
	leadertest.ExpectEqual(t, "whether the disk is flagged", f.GetSwitch("ab").DiskFailed, true)
	for scale := 1.2; scale < 3; scale *= 1.2 {
		f.ScaleLoads(1.2, "b1")
		f.AdvanceTime(maxMeasurementDelay)
		if measured := f.GetSegment("b1").MeasuredScale; measured < 0.95*scale {
			t.Fatalf("the measured scale of b1 is %g after %v, expected %g", measured, maxMeasurementDelay, scale)
		}
	}
}

func TestLightlyLoadedFeederIsRestoredLongBeforeAnExceptedPeak(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050),
		func(network *grid.Network) { network.Feeders[0].RatingKVA = 5000 })
	f.ScaleLoads(0.46, "a1", "a2", "a3", "a4")
	f.SetForecast(0, 0.5, (12 * time.Hour).Seconds(), 1.3)
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a1")()
	f.RepairAndReturn("a1")
	f.AdvanceTime(2 * time.Minute)
	f.CheckError(f.CheckLoggedLive("a3"))
	f.CheckError(f.CheckLoggedLive("a4"))
}
