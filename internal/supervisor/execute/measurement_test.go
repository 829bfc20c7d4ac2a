package execute_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// checkNeverClosed returns an error if the plant has recorded a close of the switch id.
func (f *fixture) checkNeverClosed(id string) error {
	if closeCount := f.countRecords(func(r trace.Record) bool { return r.Switch == id && r.Position == scenario.PositionClosed }); closeCount > 0 {
		return fmt.Errorf("the number of closes of %s is %d, expected 0", id, closeCount)
	}
	return nil
}

func TestCloseByHandKeepsMeasuredLoad(t *testing.T) {
	for loadedBus, parentBus := range map[string]string{"a4": "a1", "b1": "b1"} {
		t.Run(loadedBus, func(t *testing.T) {
			f := startFixture(t, rateBackup(3500), addLateral(parentBus, "x"))
			f.moveByHand("s-x", scenario.PositionOpen)
			f.scaleLoads(3, loadedBus)
			f.advanceTime(settleTime)
			f.playFault("a3")
			f.checkError(f.checkNeverClosed("ab"))
			f.moveByHand("s-x", scenario.PositionClosed)
			f.advanceTime(settleTime)
			f.checkError(f.checkNeverClosed("ab"))
		})
	}
}

func TestRadioOutageKeepsMeasuredLoad(t *testing.T) {
	f := startFixture(t, rateBackup(3500))
	f.scaleLoads(3, "a4")
	f.advanceTime(settleTime)
	restoreRadio := f.cutRadio("a34")
	f.scaleLoads(0.8, "a1")
	f.advanceTime(settleTime)
	restoreRadio()
	f.advanceTime(2 * settleTime)
	f.playFault("a3")
	f.checkError(f.checkNeverClosed("ab"))
}

func TestExcessLoadIsExtrapolatedBehindASilentBreaker(t *testing.T) {
	f := startFixture(t, func(network *grid.Network) { network.Feeders[0].RatingKVA = 5900 })
	expectFirstSegment := func(expectedScale float64, isOverloaded bool) {
		t.Helper()
		f.advanceTime(2 * settleTime)
		if scale := f.getSegment("a1").MeasuredScale; math.Abs(scale-expectedScale) > 0.05 {
			t.Fatalf("the measured scale of a1 is %g, expected %g", scale, expectedScale)
		}
		expectEqual(t, "whether feeder a has an overload", f.getTerm().Draft.Feeder(0).Overload != nil, isOverloaded)
	}
	f.scaleLoads(1.2, "a1")
	expectFirstSegment(1.2, false)
	f.cutRadio("a-cb")
	endLoadChange := f.beginEvent(scenario.Event{Type: scenario.LoadChange, Feeder: "a", Factor: 1.53})
	expectFirstSegment(1.53, true)
	endLoadChange()
	f.scaleLoads(2, "a4")
	expectFirstSegment(1.2, false)
}

func TestSecondSilentMeterKeepsMeasuredLoad(t *testing.T) {
	f := startFixture(t)
	expectScaleSum := func(expected float64) {
		t.Helper()
		f.advanceTime(2 * settleTime)
		if sum := f.getSegment("a1").MeasuredScale + f.getSegment("a2").MeasuredScale; math.Abs(sum-expected) > 0.1 {
			t.Fatalf("the sum of the measured scales of a1 and a2 is %g, expected %g", sum, expected)
		}
	}
	restoreSectionalizer := f.cutRadio("a12")
	f.scaleLoads(1.2, "a4")
	expectScaleSum(0)
	f.scaleLoads(2, "a1")
	expectScaleSum(3)
	restoreBreaker := f.cutRadio("a-cb")
	expectScaleSum(3)
	restoreSectionalizer()
	expectScaleSum(3)
	restoreBreaker()
	expectScaleSum(2)
}

func TestBranchExcessIsMeasuredAtConstantBreakerCurrent(t *testing.T) {
	f := startFixture(t)
	f.advanceTime(settleTime)
	f.scaleLoads(0.5, "a3")
	f.scaleLoads(1.5, "a4")
	f.advanceTime(settleTime)
	if scale := f.getSegment("a4").MeasuredScale; math.Abs(scale-1.5) > 0.05 {
		t.Fatalf("the measured scale of a4 is %g, expected 1.5", scale)
	}
}

func TestFailoverKeepsASharedExcessBehindASilentBreaker(t *testing.T) {
	for _, returnDelay := range []time.Duration{0, 2 * settleTime} {
		f := startFixture(t)
		restoreSectionalizer := f.cutRadio("a12")
		f.scaleLoads(2, "a1")
		f.advanceTime(2 * settleTime)
		f.cutRadio("a-cb")
		f.advanceTime(2 * settleTime)
		f.restartReplica()
		f.advanceTime(returnDelay)
		restoreSectionalizer()
		f.advanceTime(3 * settleTime)
		if sum := f.getSegment("a1").MeasuredScale + f.getSegment("a2").MeasuredScale; math.Abs(sum-3) > 0.1 {
			t.Errorf("returnDelay %v: the sum of the measured scales of a1 and a2 is %g, expected 3", returnDelay, sum)
		}
	}
}
