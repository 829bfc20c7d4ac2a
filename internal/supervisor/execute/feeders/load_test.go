package feeders_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func expectReliefCount(f *leadertest.Fixture, expected int) {
	f.T.Helper()
	count := 0
	for _, finished := range f.GetTerm().Draft.FinishedPlans(0) {
		if finished.Purpose == statepb.Purpose_PURPOSE_RELIEF {
			count++
		}
	}
	leadertest.ExpectEqual(f.T, "the number of relief plans", count, expected)
}

func TestScaleInForceLastsUntilTheFirstStep(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1900))
	f.ScaleLoads(0.6, "a4", "b1") // No measurement stands in for the forecast.
	f.SetForecast(6*3600, 0.7)
	f.PlayFault("a3")
	f.ExpectNoPickup()
}

func TestStepThatHasJustBegunOutlastsANewForecast(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2200))
	f.SetForecast(120, 1.4)
	f.AdvanceTime(120 * time.Second)
	f.SetForecast(6*3600, 1)
	f.PlayFault("a3")
	f.ExpectNoPickup()
}

func TestCorrectedForecastAllowsRestoration(t *testing.T) {
	for _, scale := range []float64{0, 0.01, 100} {
		t.Run(fmt.Sprint(scale), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(2100),
				func(network *grid.Network) { network.Sources[1].XOhm = 2 })
			f.SetForecast(0, scale)
			f.ScaleLoads(0.95, "a4", "b1")
			f.AdvanceTime(leadertest.SettleTime)
			f.SetForecast(0, 1)
			f.PlayFault("a3")
			f.ExpectDead("a3")
			f.ExpectOverload("")
		})
	}
}

func TestMeasuredLoadDoesNotMultiplyAForecast(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2700))
	f.ScaleLoads(1.3, "a1", "a2", "a3", "a4", "b1")
	f.AdvanceTime(leadertest.SettleTime)
	f.SetForecast(0, 1.3)
	f.PlayFault("a3")
	f.ExpectDead("a3")
}

func TestForecastBelowTheMeasuredLoadFreesNoCapacity(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1400))
	f.PlayFault("a3")
	f.SetForecast(0, 0.6)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectNoPickup()
}

func TestForecastOverloadIsLoggedAndRelievedOnceMeasured(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2200))
	f.PlayFault("a3")
	f.SetForecast(0, 1, 5, 1.4)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOverload("feeder b would carry 280")
	f.ExpectDead("a3")
	f.ScaleLoads(1.4, "a4", "b1")
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	f.ExpectOverload("")
}

func TestForecastOverloadIsRelievedByATransfer(t *testing.T) {
	f := leadertest.StartFixture(t, func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	endLocalMode := f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.PlayFault("a3")
	endLocalMode()
	f.SetForecast(3600, 1.4)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	leadertest.ExpectEqual(t, "whether ac is closed", f.GetSwitch("ac").Closed, true)
}

func TestOverloadIsLoggedInEveryMode(t *testing.T) {
	for _, mode := range []fenmarkv1.Mode{fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_SUPPLY_ONLY, fenmarkv1.Mode_MODE_DISABLED} {
		t.Run(mode.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(2200))
			f.PlayFault("a3")
			f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: "b", Mode: mode}, "")
			f.ScaleLoads(1.4, "b1")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("a3")
			f.ExpectOverload("feeder b carries 23")
		})
	}
}

func TestRatingBelowTheNormalLoadIsLogged(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(900))
	f.ExpectOverload("feeder b carries 1000 kVA, above its limit of 900 kVA")
	f.ExpectDead("")
}

func TestCloseByHandIsCheckedAgainstRatings(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1500))
	f.PlayFault("a3")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	f.MoveByHand("ab", "closed")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOverload("feeder b carries 20")
}

func TestSourceOverloadIsRelievedOnASiblingFeeder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("c-cb",
		func(record *grid.SwitchRecord) { record.From = "b0" }),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.RatingA = 1 }),
		func(network *grid.Network) { network.Sources[1].RatingKVA = 3200 })
	f.PlayFault("a3")
	f.ExpectDead("a3")
	f.ScaleLoads(1.6, "c1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
}

func TestReliefDropsAGrownLoadOnce(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2700))
	f.PlayFault("a3")
	endLoadChange := f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a4", Factor: 2})
	f.AdvanceTime(4 * leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	expectReliefCount(f, 1)
	endLoadChange()
	discard := &fenmarkv1.SetForecastRequest{
		Profile: []*fenmarkv1.SetForecastRequest_Step{{Scale: 1}}, DiscardMeasuredLoad: true,
	}
	f.SendWrite(discard, "")
	f.AdvanceTime(5 * time.Minute)
	f.SetForecast(0, 1)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	f.ExpectEffects(discard, `\(true\) This discards the measured load of .*a4`)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

func TestLoadSpikeIsNotCreditedToAnotherSegment(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2200))
	f.PlayFault("a3")
	endLoadChange := f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "b1", Factor: 5})
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	endLoadChange()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

func TestReliefPassesOverAStuckSwitch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(3200))
	f.PlayFault("a2")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a34"}})
	f.ScaleLoads(1.5, "b1")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a2 a3 a4")
	expectReliefCount(f, 2)
}

func TestProposedPlanDoesNotPreventRelief(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(3200))
	f.PlayFault("a3")
	f.SendWrite(&fenmarkv1.SetModeRequest{Feeder: "c", Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.OpenSwitch("c-cb")
	f.SendWrite(&fenmarkv1.PlaceTagRequest{Switch: "c-cb", Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "c1"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a plan reserves ac", f.GetTerm().Draft.IsReserved(f.Model.SwitchByID["ac"]), true)
	f.ScaleLoads(2.5, "b1")
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a3 a4 c1")
}

func TestMeasuredFactorOfAnEarlierFormatBecomesAbsolute(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1100))
	f.PlayFault("a3")
	f.GetTerm().Draft.UpdateSegment(f.Model.GetSegmentOfBus("a4"),
		func(record *statepb.Segment) { record.MeasuredFactor = 1.5 })
	f.SetForecast(0, 1.2)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	if record := f.GetSegment("a4"); record.MeasuredFactor != 0 || math.Abs(record.MeasuredScale-1.8) > 1e-9 {
		t.Errorf("measured_factor is %g and measured_scale %g, expected 0 and 1.8", record.MeasuredFactor, record.MeasuredScale)
	}
}

func TestFeederWithNoSolutionDoesNotBlockItsSiblings(t *testing.T) {
	for ratingKVA, expectedDead := range map[float64]string{0: "a4", 25_000: "a4", 20_500: "a1 a2 a3 a4"} {
		t.Run(fmt.Sprint(ratingKVA), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ChangeSwitch("c-cb",
				func(record *grid.SwitchRecord) { record.From = "a0" }), func(network *grid.Network) {
				network.Sources[0].RatingKVA = ratingKVA
				network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 9000, GenKW: 8500})
				network.Lines = append(network.Lines, grid.LineRecord{ID: "c12", From: "c1", To: "c2", ROhm: 5, XOhm: 5})
			})
			f.PlayFault("a4")
			f.ExpectDead(expectedDead)
		})
	}
}
