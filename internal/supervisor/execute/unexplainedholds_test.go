package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startUnexplainedOutage opens the manual switch a23 by hand, while the record of a12 is too short to prove that.
func startUnexplainedOutage(t *testing.T) *fixture {
	f := startFixture(t, makeManual("a23", ""))
	f.replaceCabinets("a12")
	f.moveByHand("a23", scenario.PositionOpen)
	f.advanceTime(settleTime)
	expectEqual(t, "whether the outage of a3 is unexplained", f.getTerm().Draft.IsOutageUnexplained(f.model.GetSegmentOfBus("a3")), true)
	return f
}

func TestOpenMarkHoldsUnexplainedOutage(t *testing.T) {
	f := startUnexplainedOutage(t)
	f.replaceCabinets("ab")
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a23", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.expectHeld("a3 a4")
	f.releaseHold("a3")
	f.expectDead("")
}

func TestLaterTripExplainsNoOutageAfterNewCabinets(t *testing.T) {
	for _, replaced := range [][]string{{"a34"}, {"a34", "ab"}, {"a34", "ab", "ac"}} {
		for _, isReclosed := range []bool{false, true} {
			t.Run(fmt.Sprint(replaced, isReclosed), func(t *testing.T) {
				f := startUnexplainedOutage(t)
				f.playFault("a2")
				if isReclosed {
					f.moveByHand("a23", scenario.PositionClosed)
					f.sendWrite(newClosedMark("a23"), "")
				}
				f.replaceCabinets(replaced...)
				f.advanceTime(time.Minute)
				f.expectDead("a2 a3 a4")
				for _, bus := range []string{"a3", "a4"} {
					expectEqual(t, "whether "+bus+" needs a release", f.getTerm().Draft.NeedsRelease(f.model.GetSegmentOfBus(bus)), true)
				}
			})
		}
	}
}

// Promise 8 ends the hold of an operator's open with a person's supply, and a close of a dead tie is none.
func TestUnmarkedTieEndsOperatorHoldOnlyBySupply(t *testing.T) {
	for _, isBackupLive := range []bool{true, false} {
		t.Run(fmt.Sprint(isBackupLive), func(t *testing.T) {
			f := startFixture(t, parseCrewCase("a1-a2:remote a2-a3:remote b1-b2:remote a3-b2:manual-tie | true | ").replaceNetwork)
			f.openSwitch("a1-a2")
			f.expectHeld("a2 a3")
			if isBackupLive {
				f.moveByHand("a3-b2", scenario.PositionClosed)
				f.advanceTime(settleTime)
				f.expectDead("")
			}
			if f.playFault("b1"); !isBackupLive {
				f.moveByHand("a3-b2", scenario.PositionClosed)
			}
			f.advanceTime(time.Minute)
			expectEqual(t, "whether a1-a2 is held", f.getSwitch("a1-a2").Held, !isBackupLive)
			expectEqual(t, "whether a1-a2 is closed", f.getSwitch("a1-a2").Closed, isBackupLive)
			f.expectTripsAndFailedTests(1, 0)
		})
	}
}

func TestUnmarkedOpenOnABackfeedIsAPersons(t *testing.T) {
	f := startFixture(t, makeManual("a34", ""))
	f.playFault("a1")
	f.advanceTime(compactionTime)
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(settleTime)
	expectEqual(t, "whether a3 is held", f.getSegment("a3").Held, true)
}

// Both breakers of the source are silent, so a fault on b could explain the first sag, and an open of a12 that loss.
func TestSagAfterARecloseExplainsAnOutageUnderASilentSource(t *testing.T) {
	for name, test := range map[string]struct {
		deadTimes    []float64
		expectedDead string
	}{"one trip": {nil, "a2 a3 a4"}, "a sequence": {[]float64{2, 2}, "a2"}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shareSource, removeController("a12"), changeSwitch("a-cb", func(record *grid.SwitchRecord) {
				record.RecloseS, record.LineTest = test.deadTimes, new(false)
			}))
			f.cutRadio("a-cb", "b-cb")
			f.advanceTime(settleTime)
			f.playFault("a1")
			f.advanceTime(2 * settleTime)
			f.expectDead(test.expectedDead)
		})
	}
}
