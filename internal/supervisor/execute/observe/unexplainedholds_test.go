package observe_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startUnexplainedOutage opens the manual switch a23 by hand, while the record of a12 is too short to prove that.
func startUnexplainedOutage(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a23", ""))
	f.ReplaceCabinets("a12")
	f.MoveByHand("a23", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the outage of a3 is unexplained",
		f.GetTerm().Draft.IsOutageUnexplained(f.Model.GetSegmentOfBus("a3")), true)
	return f
}

func TestOpenMarkHoldsUnexplainedOutage(t *testing.T) {
	f := startUnexplainedOutage(t)
	f.ReplaceCabinets("ab")
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a23", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN}, "")
	f.ExpectHeld("a3 a4")
	f.ReleaseHold("a3")
	f.ExpectDead("")
}

func TestLaterTripExplainsNoOutageAfterNewCabinets(t *testing.T) {
	for _, replaced := range [][]string{{"a34"}, {"a34", "ab"}, {"a34", "ab", "ac"}} {
		for _, isReclosed := range []bool{false, true} {
			t.Run(fmt.Sprint(replaced, isReclosed), func(t *testing.T) {
				f := startUnexplainedOutage(t)
				f.PlayFault("a2")
				if isReclosed {
					f.MoveByHand("a23", scenario.PositionClosed)
					f.SendWrite(leadertest.NewClosedMark("a23"), "")
				}
				f.ReplaceCabinets(replaced...)
				f.AdvanceTime(time.Minute)
				f.ExpectDead("a2 a3 a4")
				for _, bus := range []string{"a3", "a4"} {
					leadertest.ExpectEqual(t, "whether "+bus+" needs a release",
						f.GetTerm().Draft.NeedsRelease(f.Model.GetSegmentOfBus(bus)), true)
				}
			})
		}
	}
}

// Promise 8 ends the hold of an operator's open with a person's supply, and a close of a dead tie is none.
func TestUnmarkedTieEndsOperatorHoldOnlyBySupply(t *testing.T) {
	for _, isBackupLive := range []bool{true, false} {
		t.Run(fmt.Sprint(isBackupLive), func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ParseCrewCase("a1-a2:remote a2-a3:remote b1-b2:remote a3-b2:manual-tie | true | ").ReplaceNetwork)
			f.OpenSwitch("a1-a2")
			f.ExpectHeld("a2 a3")
			if isBackupLive {
				f.MoveByHand("a3-b2", scenario.PositionClosed)
				f.AdvanceTime(leadertest.SettleTime)
				f.ExpectDead("")
			}
			if f.PlayFault("b1"); !isBackupLive {
				f.MoveByHand("a3-b2", scenario.PositionClosed)
			}
			f.AdvanceTime(time.Minute)
			leadertest.ExpectEqual(t, "whether a1-a2 is held", f.GetSwitch("a1-a2").Held, !isBackupLive)
			leadertest.ExpectEqual(t, "whether a1-a2 is closed", f.GetSwitch("a1-a2").Closed, isBackupLive)
			f.ExpectTripsAndFailedTests(1, 0)
		})
	}
}

func TestUnmarkedOpenOnABackfeedIsAPersons(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a34", ""))
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.CompactionTime)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a3 is held", f.GetSegment("a3").Held, true)
}

// Both breakers of the source are silent, so a fault on b could explain the first sag, and an open of a12 that loss.
func TestSagAfterARecloseExplainsAnOutageUnderASilentSource(t *testing.T) {
	for name, test := range map[string]struct {
		deadTimes    []float64
		expectedDead string
	}{"one trip": {nil, "a2 a3 a4"}, "a sequence": {[]float64{2, 2}, "a2"}} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.ShareSource, leadertest.RemoveController("a12"),
				leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) {
					record.RecloseS, record.LineTest = test.deadTimes, new(false)
				}))
			f.CutRadio("a-cb", "b-cb")
			f.AdvanceTime(leadertest.SettleTime)
			f.PlayFault("a1")
			f.AdvanceTime(2 * leadertest.SettleTime)
			f.ExpectDead(test.expectedDead)
		})
	}
}
