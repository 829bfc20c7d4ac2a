package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func removeIndicator(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Indicator = "none" })
}

func TestSagAndDropInCurrentListFuseThatNoIndicatorFlags(t *testing.T) {
	f := startFixture(t, addThreeLaterals, removeIndicator("a-cb"), removeIndicator("a12"))
	f.playFault("z")
	f.advanceTime(compactionTime)
	f.expectIncidents("s-z s-x s-y 10-90")
	f.expectOutages("x:possible_trip y:possible_trip z:possible_trip")
}

func TestExplainedSagOpensNoIncidentAtBreakerWithNoIndicator(t *testing.T) {
	for name, bus := range map[string]string{"fuse behind an indicator": "w", "trip of another feeder": "b1"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(
				t,
				addThreeLaterals,
				addFusedLateral("a3", "w"),
				removeIndicator("a-cb"),
				removeIndicator("a12"),
			)
			f.playFault(bus)
			f.advanceTime(compactionTime)
			f.expectIncidents("")
		})
	}
}

func TestMarkRestrictsLateralOnlyIfNoIndicatorCoversIt(t *testing.T) {
	for id, expected := range map[string]estimate.Verdict{"a-cb": estimate.Unproved, "a23": estimate.Clear} {
		f := startFixture(t, addThreeLaterals, removeIndicator("a12"), removeIndicator(id))
		f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.advanceTime(settleTime)
		expectEqual(t, "the verdict of y with no indicator at "+id, f.getVerdict("y"), expected)
		f.reportRepair("y")
		expectEqual(t, "the verdict of y after its report", f.getVerdict("y"), estimate.Clear)
	}
}
