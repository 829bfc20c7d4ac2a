package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestPossibleTripKeepsItsZoneOnADeadFeeder(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"), addFusedLateral("a2", "y"), addLateral("x", "z"), removeController("s-z"))
	f.playFault("z")
	f.openSwitch("a12")
	f.moveByHand("s-z", scenario.PositionOpen)
	f.markPosition("s-z", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.advanceTime(settleTime)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	expectEqual(t, "the condition of x", f.getSegment("x").Condition, statepb.Condition_CONDITION_SUSPECT)
	expectEqual(t, "the condition of z", f.getSegment("z").Condition, statepb.Condition_CONDITION_SUSPECT)
	expectEqual(t, "the condition of a2", f.getSegment("a2").Condition, statepb.Condition_CONDITION_NONE)
}

func TestRepairBehindAPossibleTripCountsUntilTheNextPassage(t *testing.T) {
	// The mark precedes the report of the second passage, its examination, or neither. With 0, there is no second passage.
	for _, markDelay := range []time.Duration{0, time.Second, 3 * time.Second, settleTime} {
		blowsAgain := markDelay > 0
		f := startFixture(t, addFusedLateral("a2", "x"), addFusedLateral("a2", "y"))
		removeFault := f.playFault("x")
		if !blowsAgain {
			removeFault()
		}
		f.expectEffects(&fenmarkv1.ReportRepairRequest{Bus: "x"}, "may be supply in x")
		if blowsAgain {
			f.moveByHand("s-x", scenario.PositionClosed)
			f.advanceTime(markDelay - time.Second)
		}
		f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.advanceTime(settleTime)
		expectEqual(t, "whether x is a suspect", f.getSegment("x").Condition == statepb.Condition_CONDITION_SUSPECT, blowsAgain)
	}
}

func TestModelChangeWaitsForAPossibleTrip(t *testing.T) {
	f := startFixture(t, addFusedLateral("a1", "x"), addFusedLateral("a1", "y"))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.advanceTime(3 * time.Second) // A live switch reports a passage with its next heartbeat.
	addBus := func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "z"})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-z", From: "a1", To: "z", Remote: new(false)})
	}
	f.expectMatch(f.requestModelEdit(addBus), "fault current has just passed")
	f.advanceTime(settleTime)
	f.applyModelEdit(addBus)
	f.expectOutages("x:possible_trip y:possible_trip")
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.expectOutages("x:faulted y:possible_trip")
}

func TestNewLeaderSuspectsNoFurtherFuseAfterAnOpenMark(t *testing.T) {
	f := startFixture(t, addFusedLateral("a2", "x"), addFusedLateral("a2", "y"), addFusedLateral("a3", "z"))
	f.playFault("x")
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.markPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.restartReplica()
	f.advanceTime(compactionTime)
	f.expectOutages("x:faulted")
}

func TestFuseThatIsMarkedOpenBeforeItsPassageIsExaminedIsFaulted(t *testing.T) {
	for _, radioDownTime := range []time.Duration{0, time.Second, compactionTime} {
		f := startFixture(t, addFusedLateral("a2", "x"), addFusedLateral("a2", "y"))
		restoreRadio := f.cutRadio("a-cb", "a12")
		removeFault := f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
		f.advanceTime(100*time.Millisecond + radioDownTime)
		f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		restoreRadio()
		f.advanceTime(settleTime)
		f.expectOutages("x:faulted y:possible_trip")
		removeFault()
		f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "x"}, "")
		f.restartReplica()
		f.advanceTime(compactionTime)
		f.expectOutages("x:held y:possible_trip")
	}
}

func TestClosedMarkOfAPossibleTripKeepsADisconnectedSuspect(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse | true | fault a4, open a3-a4, close a2-a3, wait - 60s")
	p.expectOutages("a4:faulted a3:possible_trip a5:possible_trip")
}

func TestFuseTripSoonAfterATieMarkIsLocated(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:manual a2-a3:remote a3-a4:fuse a3-a5:fuse a4-b1:manual-tie | true | open a1-a2, close a4-b1, fault a3")
	p.checkError(p.checkListedCause("a3", "faulted"))
}

func TestNoSegmentAwaitsTheReportOfAFuse(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:fuse a2-a3:fuse a3-a4:remote a3-a5:manual | true | fault a3, wait - 60s")
	p.expectOutages("a3:position_unknown a4:no_path a5:position_unknown a2:possible_trip")
}
