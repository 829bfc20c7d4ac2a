package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func TestSupplyEndsTheSuspicionOfALateralWhoseFuseMayHaveBlown(t *testing.T) {
	f := startFixture(t, keepLineTests("a-cb", "ab"), addLateralOfKindFuse("a4", "x"), addLateralOfKindFuse("a4", "y"),
		changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1} }))
	f.playFault("x")
	f.playFault("a1")
	f.expectTripsAndFailedTests(2, 1)
	f.expectDead("a1")
	f.playFault("b1")
	f.expectDead("a1 b1")
}
