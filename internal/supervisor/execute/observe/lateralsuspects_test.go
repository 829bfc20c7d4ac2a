package observe_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func TestSupplyEndsTheSuspicionOfALateralWhoseFuseMayHaveBlown(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.KeepLineTests("a-cb", "ab"), leadertest.AddLateralOfKindFuse("a4", "x"),
		leadertest.AddLateralOfKindFuse("a4", "y"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1} }))
	f.PlayFault("x")
	f.PlayFault("a1")
	f.ExpectTripsAndFailedTests(2, 1)
	f.ExpectDead("a1")
	f.PlayFault("b1")
	f.ExpectDead("a1 b1")
}

// The recloser a23 has no controller. An unmarked open of a34 has cut the only sensors behind it off.
func TestLossWithNoSagClearsNoUnsensedSuspect(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a23", "recloser"), leadertest.RemoveController("a34"),
		leadertest.AddLateral("a1", "x"), leadertest.AddLateral("a4", "y"),
		leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorNone.String() }))
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(300 * time.Millisecond)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.AdvanceTime(135 * time.Millisecond)
	f.PlayFault("x")
	if verdict := f.GetVerdict("a3"); verdict == estimate.Clear {
		t.Errorf("the verdict of a3 is %v, expected a restriction", verdict)
	}
}
