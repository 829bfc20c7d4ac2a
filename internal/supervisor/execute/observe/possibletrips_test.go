package observe_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestPossibleTripKeepsItsZoneOnADeadFeeder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "y"),
		leadertest.AddLateral("x", "z"), leadertest.RemoveController("s-z"))
	f.PlayFault("z")
	f.OpenSwitch("a12")
	f.MoveByHand("s-z", scenario.PositionOpen)
	f.MarkPosition("s-z", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	leadertest.ExpectEqual(t, "the condition of x", f.GetSegment("x").Condition, statepb.Condition_CONDITION_SUSPECT)
	leadertest.ExpectEqual(t, "the condition of z", f.GetSegment("z").Condition, statepb.Condition_CONDITION_SUSPECT)
	leadertest.ExpectEqual(t, "the condition of a2", f.GetSegment("a2").Condition, statepb.Condition_CONDITION_NONE)
}

func TestRepairBehindAPossibleTripCountsUntilTheNextPassage(t *testing.T) {
	// The mark precedes the report of the second passage, its examination, or neither. With 0, there is no second passage.
	for _, markDelay := range []time.Duration{0, time.Second, 3 * time.Second, leadertest.SettleTime} {
		blowsAgain := markDelay > 0
		f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "y"))
		removeFault := f.PlayFault("x")
		if !blowsAgain {
			removeFault()
		}
		f.ExpectEffects(&fenmarkv1.ReportRepairRequest{Bus: "x"}, "may be supply in x")
		if blowsAgain {
			f.MoveByHand("s-x", scenario.PositionClosed)
			f.AdvanceTime(markDelay - time.Second)
		}
		f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether x is a suspect",
			f.GetSegment("x").Condition == statepb.Condition_CONDITION_SUSPECT, blowsAgain)
	}
}

func TestModelChangeWaitsForAPossibleTrip(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a1", "x"), leadertest.AddFusedLateral("a1", "y"))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
	f.AdvanceTime(3 * time.Second) // A live switch reports a passage with its next heartbeat.
	addBus := func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "z"})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "s-z", From: "a1", To: "z", Remote: new(false)})
	}
	f.ExpectMatch(f.RequestModelEdit(addBus), "fault current has just passed")
	f.AdvanceTime(leadertest.SettleTime)
	f.ApplyModelEdit(addBus)
	f.ExpectOutages("x:possible_trip y:possible_trip")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.ExpectOutages("x:faulted y:possible_trip")
}

func TestNewLeaderSuspectsNoFurtherFuseAfterAnOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "y"),
		leadertest.AddFusedLateral("a3", "z"))
	f.PlayFault("x")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.MarkPosition("s-y", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.RestartReplica()
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("x:faulted")
}

func TestFuseThatIsMarkedOpenBeforeItsPassageIsExaminedIsFaulted(t *testing.T) {
	for _, radioDownTime := range []time.Duration{0, time.Second, leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "y"))
		restoreRadio := f.CutRadio("a-cb", "a12")
		removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
		f.AdvanceTime(100*time.Millisecond + radioDownTime)
		f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages("x:faulted y:possible_trip")
		removeFault()
		f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "x"}, "")
		f.RestartReplica()
		f.AdvanceTime(leadertest.CompactionTime)
		f.ExpectOutages("x:held y:possible_trip")
	}
}

func TestClosedMarkOfAPossibleTripKeepsADisconnectedSuspect(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse | true | fault a4, open a3-a4, close a2-a3, wait - 60s")
	p.ExpectOutages("a4:faulted a3:possible_trip a5:possible_trip")
}

func TestFuseTripSoonAfterATieMarkIsLocated(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:manual a2-a3:remote a3-a4:fuse a3-a5:fuse a4-b1:manual-tie | true | open a1-a2, close a4-b1, fault a3")
	p.CheckError(p.CheckListedCause("a3", "faulted"))
}

func TestNoSegmentAwaitsTheReportOfAFuse(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:fuse a2-a3:fuse a3-a4:remote a3-a5:manual | true | fault a3, wait - 60s")
	p.ExpectOutages("a3:position_unknown a4:no_path a5:position_unknown a2:possible_trip")
}
