package blocking_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func buildOpen(id string) *fenmarkv1.OperateSwitchRequest {
	return &fenmarkv1.OperateSwitchRequest{Switch: id, Position: fenmarkv1.Position_POSITION_OPEN}
}

func TestReclosingInSeriesIsBlockedWhileAStartSwitchOpensUnderLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb", "a34", "b-cb"), leadertest.AddMotorSwitch("a23"))
	f.SendWrite(buildOpen("a23"), "")
	f.WaitUntil(func() bool { return f.GetSwitch("a23").Pending != nil })
	f.ExpectBlocked("a-cb a34")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 0)
	f.ExpectBlocked("")
}

func TestStartSwitchStaysClosedWhileReclosingCannotBeBlocked(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.AddMotorSwitch("a23"))
	f.CutRadio("a-cb")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(buildOpen("a23"), "the reclosing of a-cb cannot be blocked")
}

func TestStartSwitchOpensOnlyAfterTheLockout(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.AddMotorSwitch("a23"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.AdvanceTime(time.Second)
	f.SendWrite(buildOpen("a23"), "a reclose may still")
	f.WaitForLockout()
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(buildOpen("a23"), "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, false)
}

func TestLockoutIsRelayedThroughEveryKindOfIndicator(t *testing.T) {
	for indicator, expected := range map[string]int{"undirected": 1, "none": 1, "directional": 3} {
		setIndicator := func(record *grid.SwitchRecord) { record.Indicator = indicator }
		f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), leadertest.ChangeSwitch("a12", setIndicator),
			leadertest.ChangeSwitch("a23", setIndicator))
		if f.IsReplicaBusy = true; indicator == "directional" { // The miss makes a2 look faulted too.
			f.BeginEvent(
				scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a23"}, Mode: scenario.ModeMiss},
			)
		}
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
		f.WaitForLockout()
		f.AdvanceTime(2 * time.Second)
		leadertest.ExpectEqual(t, "the number of opens with "+indicator, f.CountCause(trace.CauseGrant), expected)
	}
}

func TestUntestedCloseBlocksTheReclosersThatBackUpTheNearest(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("a-cb", "a12"))
	f.SendWrite(buildOpen("a34"), "")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_CLOSED}, "")
	f.WaitUntil(func() bool { return f.GetSwitch("a34").Pending != nil })
	f.ExpectBlocked("a-cb a12")
}

func TestPlanCutsOffARecloserThatCannotBeBlocked(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("a23"))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"a23"}})
	f.PlayFault("a1")
	f.ExpectOutages("a1:faulted a2:close_refused a3:close_refused")
}
