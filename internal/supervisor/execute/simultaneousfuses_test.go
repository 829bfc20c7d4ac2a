package execute_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// checkOtherLateralStaysListed repairs one lateral and replaces its fuse, and requires the outages to keep the other.
func (f *fixture) checkOtherLateralStaysListed(repaired, other string, removeFault func()) error {
	f.t.Helper()
	isListed := func() bool {
		f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
		return slices.ContainsFunc(f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments,
			func(row *fenmarkv1.DeadSegment) bool { return row.Id == other })
	}
	expectEqual(f.t, "whether "+other+" is listed before the repair", isListed(), true)
	removeFault()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, repaired)
	f.replaceFuse("s-" + repaired)
	if f.advanceTime(compactionTime); !isListed() {
		return fmt.Errorf("the dead lateral %s is not listed after the repair of %s", other, repaired)
	}
	return nil
}

func TestSimultaneousFusesWithTwoPassagesStayListed(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.checkError(f.checkOtherLateralStaysListed("y", "x", f.playFault("y")))
}

// blowTwoFuses blows the fuses of x (100 kW) and y (900 kW) with one passage, and returns the removal of each fault.
func (f *fixture) blowTwoFuses() (removeFaultOfX, removeFaultOfY func()) {
	removeFaultOfY = f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
	f.advanceTime(2 * time.Millisecond)
	removeFaultOfX = f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	// The plant latches a passage for each fuse. A real indicator latches one, so every indicator misses the second.
	f.advanceTime(time.Duration(scenario.Default().Switching.TripMS-1) * time.Millisecond)
	miss := scenario.Event{Type: scenario.IndicatorFail, Mode: scenario.ModeMiss}
	for _, device := range f.model.Switches {
		if device.Remote {
			miss.Switches = append(miss.Switches, device.ID)
		}
	}
	endMiss := f.beginEvent(miss)
	f.advanceTime(settleTime)
	endMiss()
	expectEqual(f.t, "the number of incidents", len(f.getTerm().Draft.ListLateralIncidents()), 1)
	return removeFaultOfX, removeFaultOfY
}

func TestSearchContinuesIfTheFoundLateralCannotExplainTheDropInLoad(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	removeFaultOfX, removeFaultOfY := f.blowTwoFuses()
	f.checkError(f.checkOtherLateralStaysListed("x", "y", removeFaultOfX))
	f.expectIncidents("s-y s-z 40-90")
	removeFaultOfY()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.replaceFuse("s-y")
	f.advanceTime(settleTime)
	f.expectOutages("")
}

// The drop in load is that of y alone, at 11% above its nominal load.
func TestSmallLateralWithASharedPassageStaysListed(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	_, removeFaultOfY := f.blowTwoFuses()
	knownbug.ExpectFailure(t, "shared-passage-unlists-second-fuse", func() error {
		return f.checkOtherLateralStaysListed("y", "x", removeFaultOfY)
	})
}

func TestLateReportEndsTheSearchOnlyIfTheTrunkHasStayedLive(t *testing.T) {
	const found = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	reportLate := func(f *fixture, bus string, occurredMS int64) {
		f.advanceTime(settleTime)
		f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: bus, Finding: found, OccurredUnixMs: occurredMS}, "")
		f.advanceTime(settleTime)
	}
	f := startFixture(t, addThreeLaterals, convertToFuses)
	f.playFault("x")
	removeTrunkFault := f.playFault("a2")
	f.playFault("y")()
	repairedMS := f.getTerm().Draft.WallMS()
	removeTrunkFault()
	f.reportWithFinding(found, "a2")
	reportLate(f, "y", repairedMS)
	f.expectOutages("x:possible_trip y:possible_trip z:possible_trip")

	f = startFixture(t, addThreeLaterals)
	f.playFault("x")()
	reportLate(f, "x", f.getTerm().Draft.WallMS())
	f.replaceFuse("s-x")
	f.advanceTime(settleTime)
	f.expectOutages("")
}

func TestFaultFoundInADeadZoneEndsTheSearchOnlyBehindAnOpenFuse(t *testing.T) {
	const found = fenmarkv1.ReportRepairRequest_FINDING_FOUND
	for name, c := range map[string]struct {
		repairLateral func(f *fixture, removeFaultOfX func())
		expected      string
	}{
		"fault that began in the outage": {func(f *fixture, _ func()) {
			f.playFault("y")()
			f.reportWithFinding(found, "y")
		}, "x:possible_trip y:possible_trip z:possible_trip"},
		"fuse that was found open": {func(f *fixture, removeFaultOfX func()) {
			f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
			removeFaultOfX()
			f.reportWithFinding(found, "x")
			f.replaceFuse("s-x")
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, addThreeLaterals, convertToFuses)
			removeFaultOfX, removeTrunkFault := f.playFault("x"), f.playFault("a2")
			c.repairLateral(f, removeFaultOfX)
			removeTrunkFault()
			f.reportWithFinding(found, "a2")
			f.advanceTime(settleTime)
			f.expectOutages(c.expected)
		})
	}
}
