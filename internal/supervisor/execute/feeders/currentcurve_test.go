package feeders_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestLoadOnAPointOfTheCurrentCurveConfirmsNoForecast(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateFeederA(3050))
	f.ScaleLoads(0.75, "a1", "a2", "a3", "a4")
	repairWithColdLoad(f, "a2")
	f.ExpectDead("a4")
}
