package request_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startFusedZone returns a fixture whose zone has the trunk a2 and a3, and the fused laterals x and y.
func startFusedZone(t *testing.T, changes ...func(*grid.Network)) *leadertest.Fixture {
	return leadertest.StartFixture(t, append(changes, leadertest.RemoveController("a23"),
		leadertest.AddFusedLateral("a2", "x"),
		leadertest.AddFusedLateral("a3", "y"), leadertest.ConvertToFuses)...)
}

func TestLateralsStaySuspectUnlessAFaultWasFound(t *testing.T) {
	for _, finding := range []fenmarkv1.ReportRepairRequest_Finding{0, leadertest.NothingFound} {
		for _, change := range []func(*grid.Network){leadertest.RemoveLineTests, func(*grid.Network) {}} {
			f := startFusedZone(t, change)
			f.BeginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"s-y"}})
			removeFault := f.PlayFault("y")
			f.ReportFinding("a2", finding)
			f.RestartReplica()
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectOutages("a2:inseparable a3:inseparable x:faulted y:faulted")
			f.CloseSwitch("a12", "behind a fuse")
			f.ReportFinding("x", leadertest.NothingFound)
			f.ExpectDead("a2 a3 x y")
			removeFault()
			f.ReportFinding("y", leadertest.Found)
			f.ExpectDead("")
			f.ExpectTripsAndFailedTests(1, 0)
		}
	}
}

func TestFoundFaultClearsNothingBehindAManualRecloser(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.ConvertToFuses,
		leadertest.AddFusedLateral("a2", "y"))
	f.PlayFault("a2")()
	f.ReportFinding("a2", leadertest.Found)
	f.ExpectOutages("a2:inseparable x:inseparable y:faulted")
	f.ReportFinding("y", leadertest.NothingFound)
	f.ExpectOutages("")
}

func TestFoundFaultClearsTheLateralsOnceTheTrunkIsReported(t *testing.T) {
	type report = *fenmarkv1.ReportRepairRequest
	for name, reports := range map[string][]report{
		"one report":   {{Bus: "a3", Finding: leadertest.Found, Extent: leadertest.ToFuses}},
		"found first":  {{Bus: "a3", Finding: leadertest.Found}, {Bus: "a2", Finding: leadertest.NothingFound}},
		"found last":   {{Bus: "a2", Finding: leadertest.NothingFound}, {Bus: "a3", Finding: leadertest.Found}},
		"found, twice": {{Bus: "a3", Finding: leadertest.Found}, {Bus: "a3"}, {Bus: "a2"}},
		"on a lateral": {{Bus: "x", Finding: leadertest.Found, Extent: leadertest.ToFuses},
			{Bus: "a2", Extent: leadertest.ToFuses}},
		"all patrolled":  {{Bus: "a2", Finding: leadertest.NothingFound, Extent: fenmarkv1.ReportRepairRequest_EXTENT_ZONE}},
		"laterals first": {{Bus: "x", MoreBuses: []string{"y"}}, {Bus: "a2", MoreBuses: []string{"a3"}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFusedZone(t, leadertest.RemoveLineTests)
			f.PlayFault("a3")()
			for _, request := range reports {
				f.ExpectDead("a2 a3 x y")
				f.SendWrite(request, "")
				f.AdvanceTime(leadertest.SettleTime)
			}
			f.ExpectOutages("")
		})
	}
}

func TestFoundFaultExplainsOnlyItsOwnOutage(t *testing.T) {
	f := startFusedZone(t, leadertest.RemoveLineTests)
	f.PlayFault("a3")()
	f.ReportFinding("a3", leadertest.Found)
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("a3")()
	f.ReportFinding("a2", leadertest.NothingFound)
	f.ExpectDead("a2 a3 x y")
}

func TestSupplyEndsTheSuspicionOfALateral(t *testing.T) {
	f := startFusedZone(t, leadertest.RemoveLineTests)
	f.PlayFault("a3")()
	f.ReportFinding("a2", leadertest.NothingFound)
	f.MoveByHand("a12", scenario.PositionClosed)
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("")
	f.PlayFault("a1")
	f.ExpectDead("a1")
}

func TestOpenFusesFreeTheTrunkOfSuspectLaterals(t *testing.T) {
	f := startFusedZone(t, leadertest.RemoveLineTests)
	f.PlayFault("a3")()
	f.ReportFinding("a2", leadertest.NothingFound)
	for _, id := range []string{"s-x", "s-y"} {
		f.MoveByHand(id, scenario.PositionOpen)
		f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	}
	for range 2 {
		f.AdvanceTime(leadertest.SettleTime)
		f.ReleaseHold(f.GetNextAction("a2").Bus)
	}
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("x:faulted y:faulted")
}

func TestDelayedReportClearsNoLaterFaultOfALateral(t *testing.T) {
	for _, finding := range []fenmarkv1.ReportRepairRequest_Finding{leadertest.Found, leadertest.NothingFound} {
		for _, precedesTrunkReport := range []bool{false, true} {
			f := startFusedZone(t, leadertest.RemoveLineTests)
			delayed := &fenmarkv1.ReportRepairRequest{Bus: "y", Finding: finding,
				Options: &fenmarkv1.WriteOptions{DryRun: true}}
			f.SendWrite(delayed, "")
			delayed.Options = &fenmarkv1.WriteOptions{
				CheckedLogTimeMs: f.Response.Message.(*fenmarkv1.WriteResponse).LogTimeMs,
			}
			f.AdvanceTime(time.Second)
			f.BeginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"s-y"}})
			f.PlayFault("y")
			if precedesTrunkReport {
				f.ReplaceCabinets(leadertest.FeederASwitches...) // No record dates the outage after this.
				f.RestartReplica()
				f.AdvanceTime(leadertest.SettleTime)
				f.SendWrite(delayed, "")
			}
			f.ReportFinding("a2", leadertest.NothingFound)
			f.SendWrite(delayed, "")
			leadertest.ExpectEqual(t, "the list of uncleared buses",
				strings.Join(f.Response.Message.(*fenmarkv1.WriteResponse).UnclearedBuses, " "), "y")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectOutages("a2:inseparable a3:inseparable x:faulted y:faulted")
			f.ExpectTripsAndFailedTests(1, 0)
		}
	}
}
