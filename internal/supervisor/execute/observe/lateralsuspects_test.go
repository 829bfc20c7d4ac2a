package observe_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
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
