package feeders_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// checkNeverClosed returns an error if the plant has recorded a close of the switch id.
func checkNeverClosed(f *leadertest.Fixture, id string) error {
	if closeCount := f.CountRecords(func(r trace.Record) bool { return r.Switch == id && r.Position == scenario.PositionClosed }); closeCount > 0 {
		return fmt.Errorf("the number of closes of %s is %d, expected 0", id, closeCount)
	}
	return nil
}

func TestCloseByHandKeepsMeasuredLoad(t *testing.T) {
	for loadedBus, parentBus := range map[string]string{"a4": "a1", "b1": "b1"} {
		t.Run(loadedBus, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(3500), leadertest.AddLateral(parentBus, "x"))
			f.MoveByHand("s-x", scenario.PositionOpen)
			f.ScaleLoads(3, loadedBus)
			f.AdvanceTime(leadertest.SettleTime)
			f.PlayFault("a3")
			f.CheckError(checkNeverClosed(f, "ab"))
			f.MoveByHand("s-x", scenario.PositionClosed)
			f.AdvanceTime(leadertest.SettleTime)
			f.CheckError(checkNeverClosed(f, "ab"))
		})
	}
}

func TestRadioOutageKeepsMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(3500))
	f.ScaleLoads(3, "a4")
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio := f.CutRadio("a34")
	f.ScaleLoads(0.8, "a1")
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio()
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.PlayFault("a3")
	f.CheckError(checkNeverClosed(f, "ab"))
}

func TestExcessLoadIsExtrapolatedBehindASilentBreaker(t *testing.T) {
	f := leadertest.StartFixture(t, func(network *grid.Network) { network.Feeders[0].RatingKVA = 5900 })
	expectFirstSegment := func(expectedScale float64, isOverloaded bool) {
		t.Helper()
		f.AdvanceTime(2 * leadertest.SettleTime)
		if scale := f.GetSegment("a1").MeasuredScale; math.Abs(scale-expectedScale) > 0.05 {
			t.Fatalf("the measured scale of a1 is %g, expected %g", scale, expectedScale)
		}
		leadertest.ExpectEqual(t, "whether feeder a has an overload", f.GetTerm().Draft.Feeder(0).Overload != nil,
			isOverloaded)
	}
	f.ScaleLoads(1.2, "a1")
	expectFirstSegment(1.2, false)
	f.CutRadio("a-cb")
	endLoadChange := f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Feeder: "a", Factor: 1.53})
	expectFirstSegment(1.53, true)
	endLoadChange()
	f.ScaleLoads(2, "a4")
	expectFirstSegment(1.2, false)
}

func TestSecondSilentMeterKeepsMeasuredLoad(t *testing.T) {
	f := leadertest.StartFixture(t)
	expectScaleSum := func(expected float64) {
		t.Helper()
		f.AdvanceTime(2 * leadertest.SettleTime)
		if sum := f.GetSegment("a1").MeasuredScale + f.GetSegment("a2").MeasuredScale; math.Abs(sum-expected) > 0.1 {
			t.Fatalf("the sum of the measured scales of a1 and a2 is %g, expected %g", sum, expected)
		}
	}
	restoreSectionalizer := f.CutRadio("a12")
	f.ScaleLoads(1.2, "a4")
	expectScaleSum(0)
	f.ScaleLoads(2, "a1")
	expectScaleSum(3)
	restoreBreaker := f.CutRadio("a-cb")
	expectScaleSum(3)
	restoreSectionalizer()
	expectScaleSum(3)
	restoreBreaker()
	expectScaleSum(2)
}

func TestBranchExcessIsMeasuredAtConstantBreakerCurrent(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.AdvanceTime(leadertest.SettleTime)
	f.ScaleLoads(0.5, "a3")
	f.ScaleLoads(1.5, "a4")
	f.AdvanceTime(leadertest.SettleTime)
	if scale := f.GetSegment("a4").MeasuredScale; math.Abs(scale-1.5) > 0.05 {
		t.Fatalf("the measured scale of a4 is %g, expected 1.5", scale)
	}
}

func TestFailoverKeepsASharedExcessBehindASilentBreaker(t *testing.T) {
	for _, returnDelay := range []time.Duration{0, 2 * leadertest.SettleTime} {
		f := leadertest.StartFixture(t)
		restoreSectionalizer := f.CutRadio("a12")
		f.ScaleLoads(2, "a1")
		f.AdvanceTime(2 * leadertest.SettleTime)
		f.CutRadio("a-cb")
		f.AdvanceTime(2 * leadertest.SettleTime)
		f.RestartReplica()
		f.AdvanceTime(returnDelay)
		restoreSectionalizer()
		f.AdvanceTime(3 * leadertest.SettleTime)
		if sum := f.GetSegment("a1").MeasuredScale + f.GetSegment("a2").MeasuredScale; math.Abs(sum-3) > 0.1 {
			t.Errorf("returnDelay %v: the sum of the measured scales of a1 and a2 is %g, expected 3", returnDelay, sum)
		}
	}
}
