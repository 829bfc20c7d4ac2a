package execute_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// compactionTime is enough for the leader to drop every event that it no longer needs.
const compactionTime = time.Minute

var addRecloser = changeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" })

// cycleByHand interrupts the supply through a switch count times.
func (f *fixture) cycleByHand(id string, count int) {
	for range count {
		f.moveByHand(id, scenario.PositionOpen)
		f.moveByHand(id, scenario.PositionClosed)
	}
}

func TestCompactionKeepsOnlyTheEventsOfOpenFaults(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.advanceTime(compactionTime)
	expectEqual(t, "the number of events of a34", len(f.listEvents("a34")), 1)
	f.restartReplica()
	f.advanceTime(compactionTime)
	f.closeSwitch("a12", "place a fault")
	f.playFault("a3")
	f.expectDead("a2 a3")
	f.expectTripsAndFailedTests(2, 0)
}

func TestCompactionBoundsTheEventsBesideALastingOutage(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.cycleByHand("a-cb", 40)
	f.advanceTime(compactionTime)
	if count := len(f.listEvents("a12")); count > 20 {
		t.Errorf("a12 has %d events, expected at most 20", count)
	}
	f.closeSwitch("a12", "place a fault")
	f.expectTripsAndFailedTests(1, 0)
}

func TestFaultOutlivesTheCabinetsThatShowedIt(t *testing.T) {
	f := startFixture(t)
	removeFault := f.playFault("a2")
	f.replaceCabinets("a12", "a23")
	f.advanceTime(compactionTime)
	expectEqual(t, "the number of restarted records", f.getTerm().Counters["record_restarted"], 2)
	f.closeSwitch("a12", "place a fault")
	removeFault()
	f.reportRepair("a2")
	f.expectDead("")
	f.expectTripsAndFailedTests(1, 0)
}

func TestFailedTestOutlivesTheCabinetsThatShowedIt(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a23")
	f.playFault("a3")
	f.closeSwitch("ab", "")
	f.advanceTime(settleTime)
	f.replaceCabinets("a23", "a34", "ab", "ac")
	f.advanceTime(settleTime)
	f.closeSwitch("ac", "has failed")
	f.openSwitch("a34")
	f.closeSwitch("ac", "")
	f.advanceTime(settleTime)
	f.expectDead("a3")
	f.expectTripsAndFailedTests(0, 1)
}

// The new cabinet of a23 numbers its outages without the one that only its silent neighbours have recorded.
func TestMisalignedRecordIsRestarted(t *testing.T) {
	f := startFixture(t)
	restoreNeighbours, restoreOwn := f.cutRadio("a12", "a34"), f.cutRadio("a23")
	f.cycleByHand("a-cb", 1)
	f.replaceCabinets("a23")
	restoreOwn()
	f.advanceTime(settleTime)
	restoreNeighbours()
	f.advanceTime(compactionTime)
	expectEqual(t, "the outage numbers of a23", f.listEvents("a23")[0].LossCounts, [2]uint32{1, 1})
	f.playFault("a3")
	f.expectDead("a3")
	f.expectTripsAndFailedTests(1, 0)
}

// The passage into a4 is overwritten while a34 is silent.
func TestOverflowDoesNotClearAShownFault(t *testing.T) {
	f := startFixture(t, removeLineTests, addRecloser)
	restoreRadio := f.cutRadio("a34")
	f.playFault("a4")
	f.cycleByHand("a23", 20)
	restoreRadio()
	f.advanceTime(compactionTime)
	expectEqual(t, "the number of gaps", f.getTerm().Counters["event_gap"], 1)
	f.closeSwitch("ab", "fault")
	f.expectTripsAndFailedTests(1, 0)
}

func TestUnansweredTestCountsAsFailedUntilItsEventsArrive(t *testing.T) {
	for name, loseEvents := range map[string]func(*fixture){
		"new cabinet": func(f *fixture) { f.replaceCabinets("ab") },
		"overflow":    func(f *fixture) { f.cycleByHand("b-cb", 20) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.openSwitch("a34")
			f.playFault("a4")
			f.closeSwitch("ab", "")
			f.advanceTime(300 * time.Millisecond)
			restoreRadio := f.cutRadio("ab")
			f.advanceTime(settleTime)
			f.closeSwitch("ac", "may have failed")
			loseEvents(f)
			restoreRadio()
			f.advanceTime(settleTime)
			f.closeSwitch("ac", "may have failed")
			f.expectTripsAndFailedTests(0, 1)
		})
	}
}

func TestUndeliveredCloseIsNoFailedTest(t *testing.T) {
	f := startFixture(t)
	f.openSwitch("a34")
	restoreRadio := f.cutRadio("ab")
	f.closeSwitch("ab", "")
	f.advanceTime(settleTime)
	restoreRadio()
	f.advanceTime(settleTime)
	f.closeSwitch("ac", "")
}

// The fuse blows together with the breaker, so only heartbeats show that a4 stays dead when a3 is restored.
func TestOutageBehindBlownFuseStaysLogged(t *testing.T) {
	f := startFixture(t, changeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }))
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	removeLateralFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.playFault("a3")()
	removeLateralFault()
	restoreRadio := f.cutRadio("ab", "ac")
	f.reportRepair("a3", "a4")
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectDead("a4")
	expectEqual(t, "the switch to inspect", f.getNextAction("a4").Switch, "a34")
}

func TestSilentTripIsInferredFromThePassage(t *testing.T) {
	f := startFixture(t, addRecloser)
	f.cutRadio("a34", "ab", "ac")
	f.advanceTime(settleTime)
	f.playFault("a4")
	f.expectDead("a4")
	expectEqual(t, "whether a34 has tripped", f.getSwitch("a34").Tripped, true)
	expectEqual(t, "the condition of a4", f.getSegment("a4").Condition, statepb.Condition_CONDITION_SUSPECT)
}

func TestColdLoadFollowsTheMeasuredOutage(t *testing.T) {
	f := startFixture(t)
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(119 * time.Second)
	f.expectDead("a4")
	f.moveByHand("a34", scenario.PositionClosed)
	f.advanceTime(settleTime)
	if scale := f.getTerm().NewLoadView(f.now).LoadScale(f.model.GetSegmentOfBus("a4")); scale < 1.05 || scale > 1.051 {
		t.Errorf("the load scale of a4 is %v, expected 1.05 to 1.051", scale)
	}
}
