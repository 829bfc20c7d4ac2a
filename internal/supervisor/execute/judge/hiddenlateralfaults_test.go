package judge_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkKeepsAFaultBesideASilentSensor(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | false | wait - 1s")
	p.CutRadio("a3-b1")
	p.CheckError(p.PlaySteps("fault a3", "open a2-a3", "repair a2", "release a2"))
	p.AdvanceTime(3 * time.Second)
	p.ExpectOutages("a3:faulted")
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.AdvanceTime(3 * time.Second)
	p.CheckError(p.CheckLoggedDead("a3"))
}

func TestLaterTripKeepsTheZoneOfAPossibleTrip(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 60s")
	p.CheckError(p.CheckListedCause("a4", "possible_trip"))
	p.PlayFault("a2")
	p.MoveByHand("a3-a4", scenario.PositionOpen)
	p.MarkPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.ReleaseHold("a4")
	p.AdvanceTime(leadertest.SettleTime)
	if action := p.FindAdvice("a4"); action.GetKind() == fenmarkv1.NextAction_KIND_MARK_CLOSED {
		t.Errorf("the next action for the faulted a4 is %q, expected no close", action.Text)
	}
}

func TestSecondFuseTripKeepsTheFirstListed(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a3-b1:tie | true | wait - 1s")
	p.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	p.AdvanceTime(time.Second)
	p.PlayFault("a3")
	p.AdvanceTime(time.Minute)
	p.CheckError(p.CheckListedCause("a3", "faulted"))
	if !p.GetTerm().Draft.MayHaveTripped(p.Model.SwitchByID["a2-a4"]) {
		p.CheckError(p.CheckLoggedDead("a4"))
	}
}

func TestOpenMarkAfterATieMarkReinstatesAFault(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:manual-tie | false | fault a3")
	p.MoveByHand("a2-a3", scenario.PositionOpen)
	p.MoveByHand("a1-a2", scenario.PositionClosed)
	p.AdvanceTime(leadertest.SettleTime)
	p.MarkPosition("a3-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.AdvanceTime(leadertest.SettleTime)
	p.CheckError(p.CheckLoggedDead("a3"))
}

func TestLateOpenMarkReinstatesAPossibleTrip(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse | true | fault a4")
	p.CheckError(p.CheckListedCause("a4", "possible_trip"))
	p.MoveByHand("a3-a4", scenario.PositionOpen)
	p.MoveByHand("a2-a3", scenario.PositionClosed)
	p.MarkPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.MarkPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.AdvanceTime(leadertest.SettleTime)
	p.CheckError(p.CheckListedCause("a4", "faulted"))
}

func TestRenameOfAPossibleTripAndItsLateralIsRefused(t *testing.T) {
	p := leadertest.StartAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse | true | fault a4, wait - 60s")
	p.CheckError(p.CheckListedCause("a4", "possible_trip"))
	refusal := p.RequestModelEdit(func(network *grid.Network) {
		leadertest.ChangeSwitch("a2-a4", func(record *grid.SwitchRecord) { record.ID, record.To = "a2-a9", "a9" })(network)
		network.Buses[len(network.Buses)-1].ID = "a9"
	})
	p.ExpectMatch(refusal, `segment "a4" may hold a fault`)
}
