package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestForecastBelowADeadSegmentsLoadFreesNoCapacity(t *testing.T) {
	for name, lowerForecast := range map[string]func(*fixture){
		"new forecast": func(f *fixture) { f.setForecast(0, 0.5) },
		"no load":      func(f *fixture) { f.setForecast(0, 0) },
		"later step":   func(f *fixture) { f.setForecast(1, 0.5) },
		"long outage":  func(f *fixture) { f.advanceTime(6 * time.Minute); f.setForecast(0, 0.5) },
		"new leader": func(f *fixture) {
			f.restartReplica()
			f.waitUntil(func() bool { return f.replica.GetActiveLeader() != nil })
			f.setForecast(0, 0.5)
		},
		"later failover": func(f *fixture) { f.setForecast(0, 0.5); f.advanceTime(settleTime); f.restartReplica() },
		"silent backup":  func(f *fixture) { f.cutRadio("b-cb"); f.advanceTime(settleTime); f.setForecast(0, 0.5) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, rateBackup(1800))
			f.playFault("a3")
			lowerForecast(f)
			f.advanceTime(2 * settleTime)
			f.expectNoPickup()
		})
	}
}

func TestMeasuredFallOfTheLoadAllowsThePickup(t *testing.T) {
	f := startFixture(t, rateBackup(1800))
	f.playFault("a3")
	f.setForecast(0, 0.5)
	f.advanceTime(settleTime)
	f.scaleLoads(0.8, "a1", "a2", "a4", "b1", "c1")
	f.advanceTime(settleTime)
	f.expectDead("a3")
	f.expectOverload("")
}

func TestDeadSegmentKeepsALoadAboveThatOfTheOtherFeeders(t *testing.T) {
	f := startFixture(t, rateBackup(1400))
	f.scaleLoads(0.5, "b1")
	f.scaleLoads(0.5, "c1")
	f.advanceTime(settleTime)
	f.playFault("a3")
	f.setForecast(0, 0.5)
	f.advanceTime(settleTime)
	f.expectNoPickup()
}

func TestDryRunShowsTheEffectsOfAForecast(t *testing.T) {
	expectDryRun := func(f *fixture, scale float64, pattern string) {
		t.Helper()
		steps := []*fenmarkv1.SetForecastRequest_Step{{Scale: scale}}
		f.expectEffects(
			&fenmarkv1.SetForecastRequest{Options: &fenmarkv1.WriteOptions{DryRun: true}, Profile: steps},
			pattern,
		)
	}
	f := startFixture(t, rateBackup(2200))
	f.playFault("a3")
	expectDryRun(
		f,
		0.5,
		`checked at 1 times nominal load, and now at 1\. \(true\) The feeders measure 1 times nominal load, above`,
	)
	expectDryRun(f, 1.4, `\(true\) With the load that it has picked up, feeder b would carry 280\d kVA`)
	f.expectOverload("")

	f = startFixture(t, rateBackup(2200))
	f.setForecast(0, 1.4)
	f.playFault("a3")
	expectDryRun(f, 1.5, `\(false\) A limit keeps .*\(a4\) out of supply, and this forecast does not lower the peak`)
	expectDryRun(f, 1, `\(true\) A limit keeps .*\(a4\) out of supply\. Automation energizes at once`)
	f.expectNoPickup()
}

func TestLateOpenMarkKeepsTheMeasuredLoad(t *testing.T) {
	f := startFixture(t, removeController("a34"), removeController("ab"), removeController("ac"))
	f.scaleLoads(1.5, "a3", "a4")
	f.advanceTime(settleTime)
	measuredScale := f.getSegment("a4").MeasuredScale
	f.beginEvent(scenario.Event{Type: scenario.ManualSwitch, Switches: []string{"a34"}, Position: "open"})
	f.advanceTime(settleTime)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(time.Second)
	if actual := f.getSegment("a4").MeasuredScale; actual != measuredScale || actual < 1.4 {
		t.Fatalf("the measured scale of a4 is %v, and was %v before the open; expected about 1.5", actual, measuredScale)
	}
}
