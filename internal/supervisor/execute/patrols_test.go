package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

const (
	found        = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	nothingFound = fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
	toFuses      = fenmarkv1.ReportRepairRequest_EXTENT_TO_FUSES
)

// startFusedZone returns a fixture whose zone has the trunk a2 and a3, and the fused laterals x and y.
func startFusedZone(t *testing.T, changes ...func(*grid.Network)) *fixture {
	return startFixture(t, append(changes, removeController("a23"), addFusedLateral("a2", "x"),
		addFusedLateral("a3", "y"), convertToFuses)...)
}

// convertToFuses gives each recloser with no controller the kind "fuse".
func convertToFuses(network *grid.Network) {
	for index := range network.Switches {
		if record := &network.Switches[index]; record.Kind == "recloser" && record.Remote != nil && !*record.Remote {
			record.Kind, record.Remote, record.LineTest = "fuse", nil, nil
		}
	}
}

func (f *fixture) reportFinding(bus string, finding fenmarkv1.ReportRepairRequest_Finding) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, Finding: finding, Extent: toFuses}, "")
	f.advanceTime(settleTime)
}

func TestLateralsStaySuspectUnlessAFaultWasFound(t *testing.T) {
	for _, finding := range []fenmarkv1.ReportRepairRequest_Finding{0, nothingFound} {
		for _, change := range []func(*grid.Network){removeLineTests, func(*grid.Network) {}} {
			f := startFusedZone(t, change)
			f.beginEvent(scenario.Event{Type: scenario.ProtectionFail, Switches: []string{"s-y"}})
			removeFault := f.playFault("y")
			f.reportFinding("a2", finding)
			f.restartReplica()
			f.advanceTime(settleTime)
			f.expectOutages("a2:inseparable a3:inseparable x:faulted y:faulted")
			f.closeSwitch("a12", "behind a fuse")
			f.reportFinding("x", nothingFound)
			f.expectDead("a2 a3 x y")
			removeFault()
			f.reportFinding("y", found)
			f.expectDead("")
			f.expectTripsAndFailedTests(1, 0)
		}
	}
}

func TestFoundFaultClearsNothingBehindAManualRecloser(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"), convertToFuses, addFusedLateral("a2", "y"))
	f.playFault("a2")()
	f.reportFinding("a2", found)
	f.expectOutages("a2:inseparable x:inseparable y:faulted")
	f.reportFinding("y", nothingFound)
	f.expectOutages("")
}

func TestFoundFaultClearsTheLateralsOnceTheTrunkIsReported(t *testing.T) {
	type report = *fenmarkv1.ReportRepairRequest
	for name, reports := range map[string][]report{
		"one report":     {{Bus: "a3", Finding: found, Extent: toFuses}},
		"found first":    {{Bus: "a3", Finding: found}, {Bus: "a2", Finding: nothingFound}},
		"found last":     {{Bus: "a2", Finding: nothingFound}, {Bus: "a3", Finding: found}},
		"found, twice":   {{Bus: "a3", Finding: found}, {Bus: "a3"}, {Bus: "a2"}},
		"on a lateral":   {{Bus: "x", Finding: found, Extent: toFuses}, {Bus: "a2", Extent: toFuses}},
		"all patrolled":  {{Bus: "a2", Finding: nothingFound, Extent: fenmarkv1.ReportRepairRequest_EXTENT_ZONE}},
		"laterals first": {{Bus: "x", MoreBuses: []string{"y"}}, {Bus: "a2", MoreBuses: []string{"a3"}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFusedZone(t, removeLineTests)
			f.playFault("a3")()
			for _, request := range reports {
				f.expectDead("a2 a3 x y")
				f.sendWrite(request, "")
				f.advanceTime(settleTime)
			}
			f.expectOutages("")
		})
	}
}

func TestFoundFaultExplainsOnlyItsOwnOutage(t *testing.T) {
	f := startFusedZone(t, removeLineTests)
	f.playFault("a3")()
	f.reportFinding("a3", found)
	f.advanceTime(compactionTime)
	f.playFault("a3")()
	f.reportFinding("a2", nothingFound)
	f.expectDead("a2 a3 x y")
}

func TestSupplyEndsTheSuspicionOfALateral(t *testing.T) {
	f := startFusedZone(t, removeLineTests)
	f.playFault("a3")()
	f.reportFinding("a2", nothingFound)
	f.moveByHand("a12", scenario.PositionClosed)
	f.advanceTime(compactionTime)
	f.expectOutages("")
	f.playFault("a1")
	f.expectDead("a1")
}

func TestOpenFusesFreeTheTrunkOfSuspectLaterals(t *testing.T) {
	f := startFusedZone(t, removeLineTests)
	f.playFault("a3")()
	f.reportFinding("a2", nothingFound)
	for _, id := range []string{"s-x", "s-y"} {
		f.moveByHand(id, scenario.PositionOpen)
		f.markPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	}
	f.advanceTime(settleTime)
	f.expectOutages("x:faulted y:faulted")
}
