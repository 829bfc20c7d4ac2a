package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func rateFeederA(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) { network.Feeders[0].RatingKVA = ratingKVA }
}

// rateLastSwitch rates a34, which carries 46.3 A at scale 1, at 42 A.
var rateLastSwitch = changeSwitch("a34", func(record *grid.SwitchRecord) { record.RatingA = 42 })

// repairWithColdLoad repairs a fault in bus once the cold load exceeds 7%, which is above the tolerance of measured load.
func (f *fixture) repairWithColdLoad(bus string) {
	f.advanceTime(settleTime)
	removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.advanceTime(3 * time.Minute)
	removeFault()
	f.repairAndReturn(bus)
}

func TestColdLoadIsExcusedOnlyWhereTrueLoadBreaksTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		setRating            func(*grid.Network)
		headScale, lastScale float64
		expectedDead         string
	}{
		"exact forecast":                {rateFeederA(3970), 1, 1, ""},
		"forecast 1.5% too high":        {rateFeederA(3970), 0.985, 0.985, "a4"},
		"exact forecast for the branch": {rateLastSwitch, 1, 1, ""},
		"one branch below the forecast": {rateLastSwitch, 1, 0.9, "a4"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, rateBackup(1050), test.setRating)
			f.scaleLoads(test.headScale, "a1", "a2", "a3")
			f.scaleLoads(test.lastScale, "a4")
			f.repairWithColdLoad("a2")
			f.expectDead(test.expectedDead)
		})
	}
}

func TestLaterExceptedStepExcusesNoColdLoadOnMeasuredLoad(t *testing.T) {
	f := startFixture(t, rateBackup(1050), rateFeederA(4050))
	f.setForecast(0, 0.5, (12 * time.Hour).Seconds(), 1.3)
	f.repairWithColdLoad("a2")
	f.expectDead("a4")
}

func TestUnconfirmedStepCountsIfColdLoadMayReachIt(t *testing.T) {
	for name, test := range map[string]struct {
		stepAfter, logTimeLag time.Duration
		expectedDead          string
	}{
		"during cold load":         {10 * time.Minute, 0, "a4"},
		"after cold load":          {time.Hour, 0, ""},
		"only log time has lagged": {time.Hour, 50 * time.Minute, "a4"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, rateBackup(1050), rateFeederA(5000))
			f.scaleLoads(0.46, "a1", "a2", "a3", "a4")
			f.setForecast(0, 0.5, test.stepAfter.Seconds(), 1.3)
			f.getTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.ForecastWallMs -= test.logTimeLag.Milliseconds() })
			f.repairWithColdLoad("a1")
			f.expectDead(test.expectedDead)
		})
	}
}

func TestNewLeaderKeepsTheLowLoadOfADeadBranch(t *testing.T) {
	f := startFixture(t, rateBackup(1050), rateLastSwitch)
	f.scaleLoads(0.9, "a4")
	f.advanceTime(settleTime)
	f.playFault("a2")()
	f.restartReplica()
	f.advanceTime(3 * time.Minute)
	f.repairAndReturn("a2")
	f.expectDead("a4")
}

func TestLivePartConfirmsNoForecastForADeadBranch(t *testing.T) {
	raiseForecast := func(f *fixture) { f.setForecast(0, 1) }
	for name, test := range map[string]struct {
		forecast     []float64
		duringOutage func(*fixture)
	}{
		"new forecast":                  {[]float64{0, 0.9}, raiseForecast},
		"scheduled step":                {[]float64{0, 0.9, (2 * settleTime).Seconds(), 1}, func(*fixture) {}},
		"new forecast after a failover": {[]float64{0, 0.9}, func(f *fixture) { f.restartReplica(); f.advanceTime(settleTime); raiseForecast(f) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, rateBackup(500), rateLastSwitch)
			f.setForecast(test.forecast...)
			f.scaleLoads(0.9, "a1", "a2", "a3", "a4")
			f.advanceTime(settleTime)
			f.playFault("a2")()
			test.duringOutage(f)
			f.scaleLoads(1.25, "a1")
			f.advanceTime(3 * time.Minute)
			f.repairAndReturn("a2")
			f.expectDead("a4")
		})
	}
}

func TestUnmeasuredOutageConfirmsNoLaterStep(t *testing.T) {
	for name, stepAfter := range map[string]time.Duration{"step before the trip": settleTime * 3 / 2, "step after the trip": settleTime * 5 / 2} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, rateBackup(500), rateLastSwitch)
			f.setForecast(0, 0.9, stepAfter.Seconds(), 1)
			f.scaleLoads(0.9, "a1", "a2", "a3", "a4")
			f.advanceTime(settleTime)
			f.isReplicaBusy = true
			f.advanceTime(settleTime)
			f.playFault("a2")()
			f.isReplicaBusy = false
			f.restartReplica()
			f.scaleLoads(1.25, "a1")
			f.advanceTime(3 * time.Minute)
			f.repairAndReturn("a2")
			f.expectDead("a4")
		})
	}
}

func TestPastPeakLeavesADeadBranchConfirmed(t *testing.T) {
	f := startFixture(t, rateBackup(500), rateLastSwitch)
	f.setForecast(0, 1, 60, 1.2, 90, 1)
	f.repairWithColdLoad("a2")
	f.expectDead("")
}
