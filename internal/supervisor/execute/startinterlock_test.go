package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// addMotorSwitch gives the switch a start interlock, and an open of 3 s.
func addMotorSwitch(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) {
		record.Interlock, record.LineTest, record.OpenMS = grid.InterlockStart.String(), new(false), new(3000.0)
	})
}

func buildOpen(id string) *fenmarkv1.OperateSwitchRequest {
	return &fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}
}

func TestReclosingInSeriesIsBlockedWhileAStartSwitchOpensUnderLoad(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb", "a34", "b-cb"), addMotorSwitch("a23"))
	f.sendWrite(buildOpen("a23"), "")
	f.waitUntil(func() bool { return f.getSwitch("a23").Pending != nil })
	f.expectBlocked("a-cb a34")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.advanceTime(settleTime)
	expectEqual(t, "the number of recloses", f.countCause(trace.CauseReclose), 0)
	f.expectBlocked("")
}

func TestStartSwitchStaysClosedWhileReclosingCannotBeBlocked(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"), addMotorSwitch("a23"))
	f.cutRadio("a-cb")
	f.advanceTime(settleTime)
	f.sendWrite(buildOpen("a23"), "the reclosing of a-cb cannot be blocked")
}

func TestStartSwitchOpensOnlyAfterTheLockout(t *testing.T) {
	f := startFixture(t, addReclosing("a-cb"), addMotorSwitch("a23"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.advanceTime(time.Second)
	f.sendWrite(buildOpen("a23"), "a reclose may still")
	f.waitForLockout()
	f.advanceTime(settleTime)
	f.sendWrite(buildOpen("a23"), "")
	f.advanceTime(settleTime)
	expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, false)
}

func TestLockoutIsRelayedThroughEveryKindOfIndicator(t *testing.T) {
	for indicator, expected := range map[string]int{"undirected": 1, "none": 1, "directional": 3} {
		setIndicator := func(record *grid.SwitchRecord) { record.Indicator = indicator }
		f := startFixture(t, addReclosing("a-cb"), changeSwitch("a12", setIndicator), changeSwitch("a23", setIndicator))
		if f.isReplicaBusy = true; indicator == "directional" { // The miss makes a2 look faulted too.
			f.beginEvent(
				scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a23"}, Mode: scenario.ModeMiss},
			)
		}
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		f.waitForLockout()
		f.advanceTime(2 * time.Second)
		expectEqual(t, "the number of opens with "+indicator, f.countCause(trace.CauseGrant), expected)
	}
}

func TestUntestedCloseBlocksTheReclosersThatBackUpTheNearest(t *testing.T) {
	f := startFixture(t, removeLineTests, addReclosing("a-cb", "a12"))
	f.sendWrite(buildOpen("a34"), "")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.waitUntil(func() bool { return f.getSwitch("a34").Pending != nil })
	f.expectBlocked("a-cb a12")
}

func TestPlanCutsOffARecloserThatCannotBeBlocked(t *testing.T) {
	f := startFixture(t, removeLineTests, addReclosing("a23"))
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"a23"}})
	f.playFault("a1")
	f.expectOutages("a1:faulted a2:close_refused a3:close_refused")
}
