package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestReturnSoonAfterAReplacedFuseRestoresItsLoad(t *testing.T) {
	for _, delay := range []string{"0s", "6s", "20s", "35s", "70s"} {
		t.Run(delay, func(t *testing.T) {
			t.Parallel()
			p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a2, fault a4, open a3-a4, repair a4, close a3-a4, wait - "+delay)
			p.RepairAndReturn("a2")
			p.AdvanceTime(time.Minute)
			p.ExpectOutages("")
			leadertest.ExpectEqual(t, "whether a2-a3 is closed", p.GetSwitch("a2-a3").Closed, true)
		})
	}
}

func TestUpstreamTripSoonAfterAReplacedFuseRestoresItsLoad(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a4, open a3-a4, repair a4, close a3-a4, fault a1, wait - 15s")
	p.ExpectOutages("a1:faulted")
}

func TestReturnNamesAnUnprovedLateralUntilItsRepairReport(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-a5:fuse a3-b1:tie | false | fault a2, fault a4")
	p.MarkPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.RepairAndReturn("a2")
	p.AdvanceTime(leadertest.SettleTime)
	p.ExpectEffects(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "No sensor rules out a fault in a4, ")
	p.RepairBuses("a4")
	p.AdvanceTime(time.Minute)
	p.ExpectOutages("a5:possible_trip")
	leadertest.ExpectEqual(t, "whether a2-a3 is closed", p.GetSwitch("a2-a3").Closed, true)
}

func TestFuseThatIsFoundBlownReleasesAnInspectedOne(t *testing.T) {
	for _, marks := range []string{"open a3-a4, follow a5", "follow a5, open a3-a4"} {
		p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-a5:fuse a3-b1:tie | false | "+
			"fault a2, fault a4, "+
			marks+", repair a4, close a3-a4")
		p.RepairAndReturn("a2")
		p.AdvanceTime(time.Minute)
		p.ExpectOutages("")
		leadertest.ExpectEqual(t, "whether a2-a3 is closed", p.GetSwitch("a2-a3").Closed, true)
	}
}

func TestFuseThatBlowsAfterItsRepairReportKeepsItsLateralSuspect(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:remote a3-a4:fuse a3-b1:tie | false | fault a4, open a3-a4, repair a4, close a3-a4")
	p.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	p.AdvanceTime(500 * time.Millisecond)
	p.OpenSwitch("a2-a3")
	for range 20 {
		p.AdvanceTime(500 * time.Millisecond)
		leadertest.ExpectEqual(t, "whether a4 is clear", p.GetVerdict("a4") == estimate.Clear, false)
	}
}
