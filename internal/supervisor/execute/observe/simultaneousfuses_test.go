package observe_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// checkOtherLateralStaysListed repairs one lateral and replaces its fuse, and requires the outages to keep the other.
func checkOtherLateralStaysListed(f *leadertest.Fixture, repaired, other string, removeFault func()) error {
	f.T.Helper()
	isListed := func() bool {
		f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
		return slices.ContainsFunc(f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments,
			func(row *fenmarkv1.DeadSegment) bool { return row.Id == other })
	}
	leadertest.ExpectEqual(f.T, "whether "+other+" is listed before the repair", isListed(), true)
	removeFault()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, repaired)
	f.ReplaceFuse("s-" + repaired)
	if f.AdvanceTime(leadertest.CompactionTime); !isListed() {
		return fmt.Errorf("the dead lateral %s is not listed after the repair of %s", other, repaired)
	}
	return nil
}

func TestSimultaneousFusesWithTwoPassagesStayListed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.CheckError(checkOtherLateralStaysListed(f, "y", "x", f.PlayFault("y")))
}

// blowTwoFuses blows the fuses of x (100 kW) and y (900 kW) with one passage, and returns the removal of each fault.
func blowTwoFuses(f *leadertest.Fixture) (removeFaultOfX, removeFaultOfY func()) {
	removeFaultOfY = f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
	f.AdvanceTime(2 * time.Millisecond)
	removeFaultOfX = f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	// The plant latches a passage for each fuse. A real indicator latches one, so every indicator misses the second.
	f.AdvanceTime(time.Duration(scenario.Default().Switching.TripMS-1) * time.Millisecond)
	miss := scenario.Event{Type: scenario.IndicatorFail, Mode: scenario.ModeMiss}
	for _, device := range f.Model.Switches {
		if device.Remote {
			miss.Switches = append(miss.Switches, device.ID)
		}
	}
	endMiss := f.BeginEvent(miss)
	f.AdvanceTime(leadertest.SettleTime)
	endMiss()
	leadertest.ExpectEqual(f.T, "the number of incidents", len(f.GetTerm().Draft.ListLateralIncidents()), 1)
	return removeFaultOfX, removeFaultOfY
}

func TestSearchContinuesIfTheFoundLateralCannotExplainTheDropInLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	removeFaultOfX, removeFaultOfY := blowTwoFuses(f)
	f.CheckError(checkOtherLateralStaysListed(f, "x", "y", removeFaultOfX))
	expectIncidents(f, "s-y s-z 40-90")
	removeFaultOfY()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.ReplaceFuse("s-y")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("")
}

// The drop in load is that of y alone, at 11% above its nominal load.
func TestSmallLateralWithASharedPassageStaysListed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	_, removeFaultOfY := blowTwoFuses(f)
	knownbug.ExpectFailure(t, "shared-passage-unlists-second-fuse", func() error {
		return checkOtherLateralStaysListed(f, "y", "x", removeFaultOfY)
	})
}

func TestLateReportEndsTheSearchOnlyIfTheTrunkHasStayedLive(t *testing.T) {
	const found = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	reportLate := func(f *leadertest.Fixture, bus string, occurredMS int64) {
		f.AdvanceTime(leadertest.SettleTime)
		f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, Finding: found, OccurredUnixMs: occurredMS}, "")
		f.AdvanceTime(leadertest.SettleTime)
	}
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.ConvertToFuses)
	f.PlayFault("x")
	removeTrunkFault := f.PlayFault("a2")
	f.PlayFault("y")()
	repairedMS := f.GetTerm().Draft.WallMS()
	removeTrunkFault()
	f.ReportWithFinding(found, "a2")
	reportLate(f, "y", repairedMS)
	f.ExpectOutages("x:possible_trip y:possible_trip z:possible_trip")

	f = leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	f.PlayFault("x")()
	reportLate(f, "x", f.GetTerm().Draft.WallMS())
	f.ReplaceFuse("s-x")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("")
}

func TestFaultFoundInADeadZoneEndsTheSearchOnlyBehindAnOpenFuse(t *testing.T) {
	const found = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	for name, c := range map[string]struct {
		repairLateral func(f *leadertest.Fixture, removeFaultOfX func())
		expected      string
	}{
		"fault that began in the outage": {func(f *leadertest.Fixture, _ func()) {
			f.PlayFault("y")()
			f.ReportWithFinding(found, "y")
		}, "x:possible_trip y:possible_trip z:possible_trip"},
		"fuse that was found open": {func(f *leadertest.Fixture, removeFaultOfX func()) {
			f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			removeFaultOfX()
			f.ReportWithFinding(found, "x")
			f.ReplaceFuse("s-x")
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, leadertest.ConvertToFuses)
			removeFaultOfX, removeTrunkFault := f.PlayFault("x"), f.PlayFault("a2")
			c.repairLateral(f, removeFaultOfX)
			removeTrunkFault()
			f.ReportWithFinding(found, "a2")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectOutages(c.expected)
		})
	}
}

// The search for y keeps s-x as found open. The load of x is closer to that of z, which blows after s-x is replaced.
func TestPatrolOfAReplacedFuseEndsNoLaterSearch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	removeFaultOfX := f.PlayFault("x")
	f.PlayFault("y")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	removeFaultOfX()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "x")
	f.ReplaceFuse("s-x")
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("z")
	f.AdvanceTime(leadertest.SettleTime)
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, "x")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether x is logged as dead", f.GetSegment("x").Dead, false)
	leadertest.ExpectEqual(t, "the number of searches that include s-z",
		len(f.GetTerm().Draft.ListIncidentsOfSwitch(f.Model.SwitchByID["s-z"])), 2)
}

func TestRepeatedReportOfOneFuseEndsNoSecondSearch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddThreeLaterals)
	removeFaultOfY := f.PlayFault("y")
	f.PlayFault("x")
	f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	removeFaultOfY()
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.ReplaceFuse("s-y")
	f.AdvanceTime(leadertest.SettleTime)
	f.ReportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND, "y")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("x:possible_trip z:possible_trip")
}
