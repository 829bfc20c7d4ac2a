package execute_test

import (
	"testing"
	"time"
)

func TestRepairReportClearsNoLaterFaultOfCabinetsThatStartAtZero(t *testing.T) {
	f := startFixture(t, removeLineTests)
	restoreRadio := f.cutRadio("a12", "a23")
	f.advanceTime(time.Second)
	f.restartReplica()
	f.advanceTime(settleTime)
	for range 2 {
		f.reportRepair("a2")
		f.advanceTime(3 * settleTime)
	}
	for _, id := range []string{"a12", "a23"} {
		f.cabinets[f.model.SwitchByID[id]].clockStart = f.now
		f.replaceCabinets(id)
	}
	restoreRadio()
	f.advanceTime(settleTime)
	f.playFault("a2")
	f.expectTripsAndFailedTests(1, 0)
	f.expectDead("a2")
}
