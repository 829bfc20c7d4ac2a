package request_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestForecastBelowADeadSegmentsLoadFreesNoCapacity(t *testing.T) {
	for name, lowerForecast := range map[string]func(*leadertest.Fixture){
		"new forecast": func(f *leadertest.Fixture) { f.SetForecast(0, 0.5) },
		"no load":      func(f *leadertest.Fixture) { f.SetForecast(0, 0) },
		"later step":   func(f *leadertest.Fixture) { f.SetForecast(1, 0.5) },
		"long outage":  func(f *leadertest.Fixture) { f.AdvanceTime(6 * time.Minute); f.SetForecast(0, 0.5) },
		"new leader": func(f *leadertest.Fixture) {
			f.RestartReplica()
			f.WaitUntil(func() bool { return f.Replica.GetActiveLeader() != nil })
			f.SetForecast(0, 0.5)
		},
		"later failover": func(f *leadertest.Fixture) {
			f.SetForecast(0, 0.5)
			f.AdvanceTime(leadertest.SettleTime)
			f.RestartReplica()
		},
		"silent backup": func(f *leadertest.Fixture) {
			f.CutRadio("b-cb")
			f.AdvanceTime(leadertest.SettleTime)
			f.SetForecast(0, 0.5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(1800))
			f.PlayFault("a3")
			lowerForecast(f)
			f.AdvanceTime(2 * leadertest.SettleTime)
			f.ExpectNoPickup()
		})
	}
}

func TestMeasuredFallOfTheLoadAllowsThePickup(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1800))
	f.PlayFault("a3")
	f.SetForecast(0, 0.5)
	f.AdvanceTime(leadertest.SettleTime)
	f.ScaleLoads(0.8, "a1", "a2", "a4", "b1", "c1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	f.ExpectOverload("")
}

func TestDeadSegmentKeepsALoadAboveThatOfTheOtherFeeders(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1400))
	f.ScaleLoads(0.5, "b1")
	f.ScaleLoads(0.5, "c1")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a3")
	f.SetForecast(0, 0.5)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectNoPickup()
}

func TestDryRunShowsTheEffectsOfAForecast(t *testing.T) {
	expectDryRun := func(f *leadertest.Fixture, scale float64, pattern string) {
		t.Helper()
		steps := []*fenmarkv1.SetForecastRequest_Step{{Scale: scale}}
		f.ExpectEffects(
			&fenmarkv1.SetForecastRequest{Options: &fenmarkv1.WriteOptions{DryRun: true}, Profile: steps},
			pattern,
		)
	}
	f := leadertest.StartFixture(t, leadertest.RateBackup(2200))
	f.PlayFault("a3")
	expectDryRun(
		f,
		0.5,
		`checked at 1 times nominal load, and now at 1\. \(true\) The feeders measure 1 times nominal load, above`,
	)
	expectDryRun(f, 1.4, `\(true\) With the load that it has picked up, feeder b would carry 280\d kVA`)
	f.ExpectOverload("")

	f = leadertest.StartFixture(t, leadertest.RateBackup(2200))
	f.SetForecast(0, 1.4)
	f.PlayFault("a3")
	expectDryRun(f, 1.5, `\(false\) A limit keeps .*\(a4\) out of supply, and this forecast does not lower the peak`)
	expectDryRun(f, 1, `\(true\) A limit keeps .*\(a4\) out of supply\. Automation energizes at once`)
	f.ExpectNoPickup()
}

func TestLateOpenMarkKeepsTheMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"), leadertest.RemoveController("ab"),
		leadertest.RemoveController("ac"))
	f.ScaleLoads(1.5, "a3", "a4")
	f.AdvanceTime(leadertest.SettleTime)
	measuredScale := f.GetSegment("a4").MeasuredScale
	f.BeginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"a34"}, Position: "open"})
	f.AdvanceTime(leadertest.SettleTime)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(time.Second)
	if actual := f.GetSegment("a4").MeasuredScale; actual != measuredScale || actual < 1.4 {
		t.Fatalf("the measured scale of a4 is %v, and was %v before the open; expected about 1.5", actual, measuredScale)
	}
}
