package observe_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestCompactionKeepsOnlyTheEventsOfOpenFaults(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the number of events of a34", len(f.ListEvents("a34")), 1)
	f.RestartReplica()
	f.AdvanceTime(leadertest.CompactionTime)
	f.CloseSwitch("a12", "place a fault")
	f.PlayFault("a3")
	f.ExpectDead("a2 a3")
	f.ExpectTripsAndFailedTests(2, 0)
}

func TestCompactionBoundsTheEventsBesideALastingOutage(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.CycleByHand("a-cb", 40)
	f.AdvanceTime(leadertest.CompactionTime)
	if count := len(f.ListEvents("a12")); count > 20 {
		t.Errorf("a12 has %d events, expected at most 20", count)
	}
	f.CloseSwitch("a12", "place a fault")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestFaultOutlivesTheCabinetsThatShowedIt(t *testing.T) {
	f := leadertest.StartFixture(t)
	removeFault := f.PlayFault("a2")
	f.ReplaceCabinets("a12", "a23")
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the number of restarted records", f.GetTerm().Counters["record_restarted"], 2)
	f.CloseSwitch("a12", "place a fault")
	removeFault()
	f.ReportRepair("a2")
	f.ExpectDead("")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestFailedTestOutlivesTheCabinetsThatShowedIt(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a23")
	f.PlayFault("a3")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ReplaceCabinets("a23", "a34", "ab", "ac")
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("ac", "has failed")
	f.OpenSwitch("a34")
	f.CloseSwitch("ac", "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
	f.ExpectTripsAndFailedTests(0, 1)
}

// The new cabinet of a23 numbers its outages without the one that only its silent neighbours have recorded.
func TestMisalignedRecordIsRestarted(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreNeighbours, restoreOwn := f.CutRadio("a12", "a34"), f.CutRadio("a23")
	f.CycleByHand("a-cb", 1)
	f.ReplaceCabinets("a23")
	restoreOwn()
	f.AdvanceTime(leadertest.SettleTime)
	restoreNeighbours()
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the outage numbers of a23", f.ListEvents("a23")[0].LossCounts, [2]uint32{1, 1})
	f.PlayFault("a3")
	f.ExpectDead("a3")
	f.ExpectTripsAndFailedTests(1, 0)
}

// The passage into a4 is overwritten while a34 is silent.
func TestOverflowDoesNotClearAShownFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddRecloser)
	restoreRadio := f.CutRadio("a34")
	f.PlayFault("a4")
	f.CycleByHand("a23", 20)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "the number of gaps", f.GetTerm().Counters["event_gap"], 1)
	f.CloseSwitch("ab", "fault")
	f.ExpectTripsAndFailedTests(1, 0)
}

func TestUnansweredTestCountsAsFailedUntilItsEventsArrive(t *testing.T) {
	for name, loseEvents := range map[string]func(*leadertest.Fixture){
		"new cabinet": func(f *leadertest.Fixture) { f.ReplaceCabinets("ab") },
		"overflow":    func(f *leadertest.Fixture) { f.CycleByHand("b-cb", 20) },
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.OpenSwitch("a34")
			f.PlayFault("a4")
			f.CloseSwitch("ab", "")
			f.AdvanceTime(300 * time.Millisecond)
			restoreRadio := f.CutRadio("ab")
			f.AdvanceTime(leadertest.SettleTime)
			f.CloseSwitch("ac", "may have failed")
			loseEvents(f)
			restoreRadio()
			f.AdvanceTime(leadertest.SettleTime)
			f.CloseSwitch("ac", "may have failed")
			f.ExpectTripsAndFailedTests(0, 1)
		})
	}
}

func TestUndeliveredCloseIsNoFailedTest(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	restoreRadio := f.CutRadio("ab")
	f.CloseSwitch("ab", "")
	f.AdvanceTime(leadertest.SettleTime)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("ac", "")
}

// The fuse blows together with the breaker, so only heartbeats show that a4 stays dead when a3 is restored.
func TestOutageBehindBlownFuseStaysLogged(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a34",
		func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }))
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	removeLateralFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.PlayFault("a3")()
	removeLateralFault()
	restoreRadio := f.CutRadio("ab", "ac")
	f.ReportRepair("a3", "a4")
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a4")
	leadertest.ExpectEqual(t, "the switch to inspect", f.GetNextAction("a4").Switch, "a34")
}

func TestSilentTripIsInferredFromThePassage(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddRecloser)
	f.CutRadio("a34", "ab", "ac")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a4")
	f.ExpectDead("a4")
	leadertest.ExpectEqual(t, "whether a34 has tripped", f.GetSwitch("a34").Tripped, true)
	leadertest.ExpectEqual(t, "the condition of a4", f.GetSegment("a4").Condition, statepb.Condition_CONDITION_SUSPECT)
}

func TestColdLoadFollowsTheMeasuredOutage(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(119 * time.Second)
	f.ExpectDead("a4")
	f.MoveByHand("a34", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	if scale := f.GetTerm().NewLoadView(f.Now).LoadScale(f.Model.GetSegmentOfBus("a4")); scale < 1.05 || scale > 1.051 {
		t.Errorf("the load scale of a4 is %v, expected 1.05 to 1.051", scale)
	}
}
