package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startBadIndicatorFixture has no line tests, and a lateral x of a1 whose indicator misses and is marked bad.
func startBadIndicatorFixture(t *testing.T) *fixture {
	f := startFixture(t, addLateral("a1", "x"), removeLineTests)
	f.beginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"s-x"}, Mode: scenario.ModeMiss})
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.advanceTime(settleTime)
	return f
}

func TestLateralWithBadIndicatorIsRestoredIfCurrentLeftItsZone(t *testing.T) {
	f := startBadIndicatorFixture(t)
	f.playFault("a2")
	f.expectDead("a2")
	f.expectTripsAndFailedTests(1, 0)
}

func TestLateralWithBadIndicatorStaysDeadIfCurrentEndedInItsZone(t *testing.T) {
	f := startBadIndicatorFixture(t)
	f.playFault("x")
	f.reportRepair("a1")
	f.advanceTime(compactionTime)
	f.expectDead("x")
	f.expectTripsAndFailedTests(1, 0)
}
