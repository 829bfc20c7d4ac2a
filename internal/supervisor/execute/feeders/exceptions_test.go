package feeders_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func rateFeederA(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) { network.Feeders[0].RatingKVA = ratingKVA }
}

// rateLastSwitch rates a34, which carries 46.3 A at scale 1, at 42 A.
var rateLastSwitch = leadertest.ChangeSwitch("a34", func(record *grid.SwitchRecord) { record.RatingA = 42 })

// repairWithColdLoad repairs a fault in bus once the cold load exceeds 7%, which is above the tolerance of measured load.
func repairWithColdLoad(f *leadertest.Fixture, bus string) {
	f.AdvanceTime(leadertest.SettleTime)
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.AdvanceTime(3 * time.Minute)
	removeFault()
	f.RepairAndReturn(bus)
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
			f := leadertest.StartFixture(t, leadertest.RateBackup(1050), test.setRating)
			f.ScaleLoads(test.headScale, "a1", "a2", "a3")
			f.ScaleLoads(test.lastScale, "a4")
			repairWithColdLoad(f, "a2")
			f.ExpectDead(test.expectedDead)
		})
	}
}

func TestLaterExceptedStepExcusesNoColdLoadOnMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateFeederA(4050))
	f.SetForecast(0, 0.5, (12 * time.Hour).Seconds(), 1.3)
	repairWithColdLoad(f, "a2")
	f.ExpectDead("a4")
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
			f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateFeederA(5000))
			f.ScaleLoads(0.46, "a1", "a2", "a3", "a4")
			f.SetForecast(0, 0.5, test.stepAfter.Seconds(), 1.3)
			f.GetTerm().Draft.UpdatePolicy(func(policy *statepb.Policy) {
				policy.ForecastWallMs -= test.logTimeLag.Milliseconds()
			})
			repairWithColdLoad(f, "a1")
			f.ExpectDead(test.expectedDead)
		})
	}
}

func TestNewLeaderKeepsTheLowLoadOfADeadBranch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), rateLastSwitch)
	f.ScaleLoads(0.9, "a4")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")()
	f.RestartReplica()
	f.AdvanceTime(3 * time.Minute)
	f.RepairAndReturn("a2")
	f.ExpectDead("a4")
}

func TestLivePartConfirmsNoForecastForADeadBranch(t *testing.T) {
	raiseForecast := func(f *leadertest.Fixture) { f.SetForecast(0, 1) }
	for name, test := range map[string]struct {
		forecast     []float64
		duringOutage func(*leadertest.Fixture)
	}{
		"new forecast":   {[]float64{0, 0.9}, raiseForecast},
		"scheduled step": {[]float64{0, 0.9, (2 * leadertest.SettleTime).Seconds(), 1}, func(*leadertest.Fixture) {}},
		"new forecast after a failover": {[]float64{0, 0.9}, func(f *leadertest.Fixture) {
			f.RestartReplica()
			f.AdvanceTime(leadertest.SettleTime)
			raiseForecast(f)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(500), rateLastSwitch)
			f.SetForecast(test.forecast...)
			f.ScaleLoads(0.9, "a1", "a2", "a3", "a4")
			f.AdvanceTime(leadertest.SettleTime)
			f.PlayFault("a2")()
			test.duringOutage(f)
			f.ScaleLoads(1.25, "a1")
			f.AdvanceTime(3 * time.Minute)
			f.RepairAndReturn("a2")
			f.ExpectDead("a4")
		})
	}
}

func TestUnmeasuredOutageConfirmsNoLaterStep(t *testing.T) {
	for name, stepAfter := range map[string]time.Duration{"step before the trip": leadertest.SettleTime * 3 / 2,
		"step after the trip": leadertest.SettleTime * 5 / 2} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(500), rateLastSwitch)
			f.SetForecast(0, 0.9, stepAfter.Seconds(), 1)
			f.ScaleLoads(0.9, "a1", "a2", "a3", "a4")
			f.AdvanceTime(leadertest.SettleTime)
			f.IsReplicaBusy = true
			f.AdvanceTime(leadertest.SettleTime)
			f.PlayFault("a2")()
			f.IsReplicaBusy = false
			f.RestartReplica()
			f.ScaleLoads(1.25, "a1")
			f.AdvanceTime(3 * time.Minute)
			f.RepairAndReturn("a2")
			f.ExpectDead("a4")
		})
	}
}

func TestPastPeakLeavesADeadBranchConfirmed(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(500), rateLastSwitch)
	f.SetForecast(0, 1, 60, 1.2, 90, 1)
	repairWithColdLoad(f, "a2")
	f.ExpectDead("")
}
