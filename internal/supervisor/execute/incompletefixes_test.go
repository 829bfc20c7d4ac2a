package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func (f *fixture) checkLoggedDead(bus string) error {
	if !f.getSegment(bus).Dead {
		return fmt.Errorf("%s is logged as live, expected dead", bus)
	}
	return nil
}

func TestCompactionOfAClosedMarkKeepsALocatedFault(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-a4:manual | false | fault a4, open a2-a3, repair a2, wait - 5s")
	p.reportRepair("a3")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(3 * time.Second)
	p.expectOutages("a4:faulted")
	p.advanceTime(time.Minute)
	p.checkError(p.checkLoggedDead("a4"))
}

func TestClosedMarkKeepsAFailedTest(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual | true | open a1-a2")
	p.playFault("a3")
	p.completeClose("a1-a2")
	p.expectOutages("a2:faulted a3:faulted")
	p.openUnderOrder("a2-a3")
	p.releaseHold("a2")
	p.advanceTime(settleTime)
	p.expectDead("a3")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(3 * time.Second)
	p.checkError(p.checkLoggedDead("a3"))
}

func TestNewLeaderKeepsTheSharedExcessOfSilentMeters(t *testing.T) {
	f := startFixture(t)
	checkScaleSum := func() error {
		f.advanceTime(2 * settleTime)
		if sum := f.getSegment("a1").MeasuredScale + max(1, f.getSegment("a2").MeasuredScale); sum < 2.9 {
			return fmt.Errorf("the sum of the load scales of a1 and a2 is %g, expected 3", sum)
		}
		return nil
	}
	restoreSectionalizer := f.cutRadio("a12")
	f.advanceTime(2 * settleTime)
	f.scaleLoads(2, "a1")
	f.checkError(checkScaleSum())
	f.cutRadio("a-cb")
	f.checkError(checkScaleSum())
	f.restartReplica()
	f.checkError(checkScaleSum())
	restoreSectionalizer()
	f.checkError(checkScaleSum())
}

func TestRetryOfAStuckTieKeepsTheApprovedPlan(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.playFault("a1")
	f.advanceTime(settleTime)
	f.approvePlan(f.getOnlyActivePlan(), "")
	f.advanceTime(settleTime)
	expectEqual(t, "whether ab is closed after the approval", f.getSwitch("ab").Closed, true)
}

func TestFeederIsMeasuredBesideATieWithAFailedDisk(t *testing.T) {
	const maxMeasurementDelay = 6 * time.Second
	f := startFixture(t, removeTieAC)
	f.failControllerDisk("ab")
	f.playFault("a1")
	expectEqual(t, "whether the disk is flagged", f.getSwitch("ab").DiskFailed, true)
	for scale := 1.2; scale < 3; scale *= 1.2 {
		f.scaleLoads(1.2, "b1")
		f.advanceTime(maxMeasurementDelay)
		if measured := f.getSegment("b1").MeasuredScale; measured < 0.95*scale {
			t.Fatalf("the measured scale of b1 is %g after %v, expected %g", measured, maxMeasurementDelay, scale)
		}
	}
}

func TestLightlyLoadedFeederIsRestoredLongBeforeAnExceptedPeak(t *testing.T) {
	f := startFixture(t, rateBackup(1050), func(network *grid.Network) { network.Feeders[0].RatingKVA = 5000 })
	f.scaleLoads(0.46, "a1", "a2", "a3", "a4")
	f.setForecast(0, 0.5, (12 * time.Hour).Seconds(), 1.3)
	f.advanceTime(settleTime)
	f.playFault("a1")()
	f.repairAndReturn("a1")
	f.advanceTime(2 * time.Minute)
	f.checkError(f.checkLoggedLive("a3"))
	f.checkError(f.checkLoggedLive("a4"))
}
