package execute_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// setForecast takes pairs of at_s and scale.
func (f *fixture) setForecast(values ...float64) {
	f.t.Helper()
	request := &fenmarkv1.SetForecastRequest{}
	for i := 0; i < len(values); i += 2 {
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: values[i], Scale: values[i+1]})
	}
	f.sendWrite(request, "")
}

func (f *fixture) scaleLoads(factor float64, buses ...string) {
	for _, bus := range buses {
		f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: bus, Factor: factor})
	}
}

// expectOverload requires the logged overload of feeder b to start with expected or, if that is empty, no overload.
func (f *fixture) expectOverload(expected string) {
	f.t.Helper()
	text := f.getTerm().Draft.Feeder(f.model.FeederByID["b"]).Overload.GetText()
	if !strings.HasPrefix(text, expected) || (text == "") != (expected == "") {
		f.t.Fatalf("the overload of feeder b is %q, expected %q", text, expected)
	}
}

func (f *fixture) expectReliefCount(expected int) {
	f.t.Helper()
	count := 0
	for _, finished := range f.getTerm().Draft.FinishedPlans(0) {
		if finished.Purpose == statepb.Purpose_PURPOSE_RELIEF {
			count++
		}
	}
	expectEqual(f.t, "the number of relief plans", count, expected)
}

func (f *fixture) expectNoPickup() {
	f.t.Helper()
	f.expectDead("a3 a4")
	expectEqual(f.t, "the number of outages of a4 that have ended", f.getSegment("a4").OutageCount, 0)
}

// rateBackup rates feeder b, and leaves feeder c no room.
func rateBackup(ratingKVA float64) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Feeders[1].RatingKVA, network.Feeders[2].RatingKVA = ratingKVA, 1050
	}
}

func TestScaleInForceLastsUntilTheFirstStep(t *testing.T) {
	f := startFixture(t, rateBackup(1900))
	f.scaleLoads(0.6, "a4", "b1") // No measurement stands in for the forecast.
	f.setForecast(6*3600, 0.7)
	f.playFault("a3")
	f.expectNoPickup()
}

func TestStepThatHasJustBegunOutlastsANewForecast(t *testing.T) {
	f := startFixture(t, rateBackup(2200))
	f.setForecast(120, 1.4)
	f.advanceTime(120 * time.Second)
	f.setForecast(6*3600, 1)
	f.playFault("a3")
	f.expectNoPickup()
}

func TestCorrectedForecastAllowsRestoration(t *testing.T) {
	for _, scale := range []float64{0, 0.01, 100} {
		t.Run(fmt.Sprint(scale), func(t *testing.T) {
			f := startFixture(t, rateBackup(2100), func(network *grid.Network) { network.Sources[1].XOhm = 2 })
			f.setForecast(0, scale)
			f.scaleLoads(0.95, "a4", "b1")
			f.advanceTime(settleTime)
			f.setForecast(0, 1)
			f.playFault("a3")
			f.expectDead("a3")
			f.expectOverload("")
		})
	}
}

func TestMeasuredLoadDoesNotMultiplyAForecast(t *testing.T) {
	f := startFixture(t, rateBackup(2700))
	f.scaleLoads(1.3, "a1", "a2", "a3", "a4", "b1")
	f.advanceTime(settleTime)
	f.setForecast(0, 1.3)
	f.playFault("a3")
	f.expectDead("a3")
}

func TestForecastBelowTheMeasuredLoadFreesNoCapacity(t *testing.T) {
	f := startFixture(t, rateBackup(1400))
	f.playFault("a3")
	f.setForecast(0, 0.6)
	f.advanceTime(settleTime)
	f.expectNoPickup()
}

func TestForecastOverloadIsLoggedAndRelievedOnceMeasured(t *testing.T) {
	f := startFixture(t, rateBackup(2200))
	f.playFault("a3")
	f.setForecast(0, 1, 5, 1.4)
	f.advanceTime(settleTime)
	f.expectOverload("feeder b would carry 280")
	f.expectDead("a3")
	f.scaleLoads(1.4, "a4", "b1")
	f.advanceTime(2 * settleTime)
	f.expectDead("a3 a4")
	f.expectOverload("")
}

func TestForecastOverloadIsRelievedByATransfer(t *testing.T) {
	f := startFixture(t, func(network *grid.Network) { network.Feeders[1].RatingKVA = 2200 })
	endLocalMode := f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
	f.playFault("a3")
	endLocalMode()
	f.setForecast(3600, 1.4)
	f.advanceTime(settleTime)
	f.expectDead("a3")
	expectEqual(t, "whether ac is closed", f.getSwitch("ac").Closed, true)
}

func TestOverloadIsLoggedInEveryMode(t *testing.T) {
	for _, mode := range []fenmarkv1.Mode{fenmarkv1.Mode_MODE_ADVISORY, fenmarkv1.Mode_MODE_SUPPLY_ONLY, fenmarkv1.Mode_MODE_DISABLED} {
		t.Run(mode.String(), func(t *testing.T) {
			f := startFixture(t, rateBackup(2200))
			f.playFault("a3")
			f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: "b", Mode: mode}, "")
			f.scaleLoads(1.4, "b1")
			f.advanceTime(settleTime)
			f.expectDead("a3")
			f.expectOverload("feeder b carries 23")
		})
	}
}

func TestRatingBelowTheNormalLoadIsLogged(t *testing.T) {
	f := startFixture(t, rateBackup(900))
	f.expectOverload("feeder b carries 1000 kVA, above its limit of 900 kVA")
	f.expectDead("")
}

func TestCloseByHandIsCheckedAgainstRatings(t *testing.T) {
	f := startFixture(t, rateBackup(1500))
	f.playFault("a3")
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	f.moveByHand("ab", "closed")
	f.advanceTime(settleTime)
	f.expectOverload("feeder b carries 20")
}

func TestSourceOverloadIsRelievedOnASiblingFeeder(t *testing.T) {
	f := startFixture(t, changeSwitch("c-cb", func(record *grid.SwitchRecord) { record.From = "b0" }),
		changeSwitch("ac", func(record *grid.SwitchRecord) { record.RatingA = 1 }), func(network *grid.Network) { network.Sources[1].RatingKVA = 3200 })
	f.playFault("a3")
	f.expectDead("a3")
	f.scaleLoads(1.6, "c1")
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
}

func TestReliefDropsAGrownLoadOnce(t *testing.T) {
	f := startFixture(t, rateBackup(2700))
	f.playFault("a3")
	endLoadChange := f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a4", Factor: 2})
	f.advanceTime(4 * settleTime)
	f.expectDead("a3 a4")
	f.expectReliefCount(1)
	endLoadChange()
	discard := &fenmarkv1.SetForecastRequest{
		Profile: []*fenmarkv1.SetForecastRequest_Step{{Scale: 1}}, DiscardMeasuredLoad: true,
	}
	f.sendWrite(discard, "")
	f.advanceTime(5 * time.Minute)
	f.setForecast(0, 1)
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
	f.expectEffects(discard, `\(true\) This discards the measured load of .*a4`)
	f.advanceTime(settleTime)
	f.expectDead("a3")
}

func TestLoadSpikeIsNotCreditedToAnotherSegment(t *testing.T) {
	f := startFixture(t, rateBackup(2200))
	f.playFault("a3")
	endLoadChange := f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "b1", Factor: 5})
	f.advanceTime(settleTime)
	f.expectDead("a3 a4")
	endLoadChange()
	f.advanceTime(settleTime)
	f.expectDead("a3")
}

func TestReliefPassesOverAStuckSwitch(t *testing.T) {
	f := startFixture(t, rateBackup(3200))
	f.playFault("a2")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a34"}})
	f.scaleLoads(1.5, "b1")
	f.advanceTime(3 * settleTime)
	f.expectDead("a2 a3 a4")
	f.expectReliefCount(2)
}

func TestProposedPlanDoesNotPreventRelief(t *testing.T) {
	f := startFixture(t, rateBackup(3200))
	f.playFault("a3")
	f.sendWrite(&fenmarkv1.SetModeRequest{Feeder: "c", Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.openSwitch("c-cb")
	f.sendWrite(&fenmarkv1.PlaceTagRequest{Switch: "c-cb", Options: &fenmarkv1.WriteOptions{Reason: "test"}}, "")
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "c1"}, "")
	f.advanceTime(settleTime)
	expectEqual(t, "whether a plan reserves ac", f.getTerm().Draft.IsReserved(f.model.SwitchByID["ac"]), true)
	f.scaleLoads(2.5, "b1")
	f.advanceTime(2 * settleTime)
	f.expectDead("a3 a4 c1")
}

func TestMeasuredFactorOfAnEarlierFormatBecomesAbsolute(t *testing.T) {
	f := startFixture(t, rateBackup(1100))
	f.playFault("a3")
	f.getTerm().Draft.UpdateSegment(f.model.GetSegmentOfBus("a4"), func(record *statepb.Segment) { record.MeasuredFactor = 1.5 })
	f.setForecast(0, 1.2)
	f.restartReplica()
	f.advanceTime(settleTime)
	if record := f.getSegment("a4"); record.MeasuredFactor != 0 || math.Abs(record.MeasuredScale-1.8) > 1e-9 {
		t.Errorf("measured_factor is %g and measured_scale %g, expected 0 and 1.8", record.MeasuredFactor, record.MeasuredScale)
	}
}

func TestFeederWithNoSolutionDoesNotBlockItsSiblings(t *testing.T) {
	for ratingKVA, expectedDead := range map[float64]string{0: "a4", 25_000: "a4", 20_500: "a1 a2 a3 a4"} {
		t.Run(fmt.Sprint(ratingKVA), func(t *testing.T) {
			f := startFixture(t, changeSwitch("c-cb", func(record *grid.SwitchRecord) { record.From = "a0" }), func(network *grid.Network) {
				network.Sources[0].RatingKVA = ratingKVA
				network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 9000, GenKW: 8500})
				network.Lines = append(network.Lines, grid.LineRecord{ID: "c12", From: "c1", To: "c2", ROhm: 5, XOhm: 5})
			})
			f.playFault("a4")
			f.expectDead(expectedDead)
		})
	}
}
