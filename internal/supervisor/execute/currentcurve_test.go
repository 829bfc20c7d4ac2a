package execute_test

import "testing"

func TestLoadOnAPointOfTheCurrentCurveConfirmsNoForecast(t *testing.T) {
	f := startFixture(t, rateBackup(1050), rateFeederA(3050))
	f.scaleLoads(0.75, "a1", "a2", "a3", "a4")
	f.repairWithColdLoad("a2")
	f.expectDead("a4")
}
