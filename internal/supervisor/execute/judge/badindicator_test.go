package judge_test

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// startBadIndicatorFixture has no line tests, and a lateral x of a1 whose indicator misses and is marked bad.
func startBadIndicatorFixture(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a1", "x"), leadertest.RemoveLineTests)
	f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"s-x"}, Mode: scenario.ModeMiss})
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "s-x", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.AdvanceTime(leadertest.SettleTime)
	return f
}

func TestLateralWithBadIndicatorIsRestoredIfCurrentLeftItsZone(t *testing.T) {
	f := startBadIndicatorFixture(t)
	f.PlayFault("a2")
	f.ExpectDead("a2")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestLateralWithBadIndicatorStaysDeadIfCurrentEndedInItsZone(t *testing.T) {
	f := startBadIndicatorFixture(t)
	f.PlayFault("x")
	f.ReportRepair("a1")
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectDead("x")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestFalseFlagOfABadIndicatorClearsNothing(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a12"}, Mode: scenario.ModeFalse})
	f.SendWrite(&fenmarkv1.MarkSwitchRequest{Switch: "a12", Mark: fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a1")
	f.ExpectDead("a1 a2")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestLateFalseFlagClearsNothingAfterAGoodMark(t *testing.T) {
	for _, silentIDs := range [][]string{{"a23"}, {"a-cb", "a12", "a23", "a34", "ab", "ac"}} {
		for _, hasRestart := range []bool{false, true} {
			t.Run(fmt.Sprint(silentIDs, hasRestart), func(t *testing.T) {
				f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
				f.BeginEvent(scenario.Event{
					Type: scenario.IndicatorFail, Switches: []string{"a23"}, Mode: scenario.ModeFalse,
				})
				f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
				f.AdvanceTime(leadertest.SettleTime)
				restoreRadio := f.CutRadio(silentIDs...)
				f.PlayFault("a2")
				f.AdvanceTime(leadertest.SettleTime)
				if f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD); hasRestart {
					f.RestartReplica()
				}
				f.AdvanceTime(leadertest.SettleTime)
				restoreRadio()
				f.AdvanceTime(leadertest.CompactionTime)
				f.ExpectTripsAndFailedTests(1, 0)
				f.CheckError(f.CheckLoggedDead("a2"))
			})
		}
	}
}

func TestIndicatorIsTrustedForAFaultAfterItsGoodMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_GOOD)
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a3")
	f.ExpectDead("a3")
	f.ExpectTripsAndFailedTests(1, 0)
}
