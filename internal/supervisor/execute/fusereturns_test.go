package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

// repairAndReturn removes the fault in bus, and reports that with a request for the normal configuration.
func (p *crewPlayer) repairAndReturn(bus string) {
	p.removeFaults[p.model.GetSegmentOfBus(bus)]()
	p.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, ReturnToNormal: true}, "")
}

func TestReturnSoonAfterAReplacedFuseRestoresItsLoad(t *testing.T) {
	for _, delay := range []string{"0s", "6s", "20s", "35s", "70s"} {
		t.Run(delay, func(t *testing.T) {
			t.Parallel()
			p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a2, fault a4, open a3-a4, repair a4, close a3-a4, wait - "+delay)
			p.repairAndReturn("a2")
			p.advanceTime(time.Minute)
			p.expectOutages("")
			expectEqual(t, "whether a2-a3 is closed", p.getSwitch("a2-a3").Closed, true)
		})
	}
}

func TestUpstreamTripSoonAfterAReplacedFuseRestoresItsLoad(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a4, open a3-a4, repair a4, close a3-a4, fault a1, wait - 15s")
	p.expectOutages("a1:faulted")
}

func TestReturnNamesAnUnprovedLateralUntilItsRepairReport(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-a5:fuse a3-b1:tie | false | fault a2, fault a4")
	p.markPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.repairAndReturn("a2")
	p.advanceTime(settleTime)
	p.expectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "No sensor rules out a fault in a4, ")
	p.repairBuses("a4")
	p.advanceTime(time.Minute)
	p.expectOutages("a5:possible_trip")
	expectEqual(t, "whether a2-a3 is closed", p.getSwitch("a2-a3").Closed, true)
}

func TestFuseThatIsFoundBlownReleasesAnInspectedOne(t *testing.T) {
	for _, marks := range []string{"open a3-a4, follow a5", "follow a5, open a3-a4"} {
		p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-a5:fuse a3-b1:tie | false | "+
			"fault a2, fault a4, "+
			marks+", repair a4, close a3-a4")
		p.repairAndReturn("a2")
		p.advanceTime(time.Minute)
		p.expectOutages("")
		expectEqual(t, "whether a2-a3 is closed", p.getSwitch("a2-a3").Closed, true)
	}
}

func TestFuseThatBlowsAfterItsRepairReportKeepsItsLateralSuspect(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a4, open a3-a4, repair a4, close a3-a4")
	p.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	p.advanceTime(500 * time.Millisecond)
	p.openSwitch("a2-a3")
	for range 20 {
		p.advanceTime(500 * time.Millisecond)
		expectEqual(t, "whether a4 is clear", p.getVerdict("a4") == estimate.Clear, false)
	}
}
