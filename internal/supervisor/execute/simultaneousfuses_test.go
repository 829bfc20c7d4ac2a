package execute_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/knownbug"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// checkOtherLateralStaysListed repairs y and replaces its fuse, and requires the list of outages to keep x.
func (f *fixture) checkOtherLateralStaysListed(removeFaultOfY func()) error {
	f.t.Helper()
	isListed := func() bool {
		f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
		return slices.ContainsFunc(f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments,
			func(row *fenmarkv1.DeadSegment) bool { return row.Id == "x" })
	}
	expectEqual(f.t, "whether x is listed before the repair of y", isListed(), true)
	removeFaultOfY()
	f.reportWithFinding(fenmarkv1.ReportRepairRequest_FINDING_FOUND, "y")
	f.replaceFuse("s-y")
	if f.advanceTime(compactionTime); !isListed() {
		return errors.New("the dead lateral x is not listed after the repair of y")
	}
	return nil
}

func TestSimultaneousFusesWithTwoPassagesStayListed(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.checkError(f.checkOtherLateralStaysListed(f.playFault("y")))
}

func TestSimultaneousFusesWithOnePassageStayListed(t *testing.T) {
	f := startFixture(t, addThreeLaterals)
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "y"})
	f.advanceTime(2 * time.Millisecond)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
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
	expectEqual(t, "the number of incidents", len(f.getTerm().Draft.ListLateralIncidents()), 1)
	knownbug.ExpectFailure(t, "shared-passage-unlists-second-fuse", func() error {
		return f.checkOtherLateralStaysListed(removeFault)
	})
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
			f := startFixture(t, addThreeLaterals)
			removeFaultOfX, removeTrunkFault := f.playFault("x"), f.playFault("a2")
			c.repairLateral(f, removeFaultOfX)
			removeTrunkFault()
			f.reportWithFinding(found, "a2")
			f.advanceTime(settleTime)
			f.expectOutages(c.expected)
		})
	}
}
