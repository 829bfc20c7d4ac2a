package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestClosedMarkKeepsAFaultBesideASilentSensor(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:tie | false | wait - 1s")
	p.cutRadio("a3-b1")
	p.checkError(p.playSteps("fault a3", "open a2-a3", "repair a2"))
	p.advanceTime(3 * time.Second)
	p.expectOutages("a3:faulted")
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.advanceTime(3 * time.Second)
	p.checkError(p.checkLoggedDead("a3"))
}

func TestLaterTripKeepsTheZoneOfAPossibleTrip(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse a4-b1:manual-tie | false | fault a4, wait - 60s")
	p.checkError(p.checkListedCause("a4", "possible_trip"))
	p.playFault("a2")
	p.moveByHand("a3-a4", scenario.PositionOpen)
	p.markPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.releaseHold("a4")
	p.advanceTime(settleTime)
	if action := p.findAdvice("a4"); action.GetKind() == fenmarkv1.NextAction_KIND_MARK_CLOSED {
		t.Errorf("the next action for the faulted a4 is %q, expected no close", action.Text)
	}
}

func TestSecondFuseTripKeepsTheFirstListed(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse a3-b1:tie | true | wait - 1s")
	p.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	p.advanceTime(time.Second)
	p.playFault("a3")
	p.advanceTime(time.Minute)
	p.checkError(p.checkListedCause("a3", "faulted"))
	if !p.getTerm().Draft.MayHaveTripped(p.model.SwitchByID["a2-a4"]) {
		p.checkError(p.checkLoggedDead("a4"))
	}
}

func TestOpenMarkAfterATieMarkReinstatesAFault(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a3-b1:manual-tie | false | fault a3")
	p.moveByHand("a2-a3", scenario.PositionOpen)
	p.moveByHand("a1-a2", scenario.PositionClosed)
	p.advanceTime(settleTime)
	p.markPosition("a3-b1", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.advanceTime(settleTime)
	p.checkError(p.checkLoggedDead("a3"))
}

func TestLateOpenMarkReinstatesAPossibleTrip(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a3-a4:manual a2-a5:fuse | true | fault a4")
	p.checkError(p.checkListedCause("a4", "possible_trip"))
	p.moveByHand("a3-a4", scenario.PositionOpen)
	p.moveByHand("a2-a3", scenario.PositionClosed)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	p.markPosition("a3-a4", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	p.advanceTime(settleTime)
	p.checkError(p.checkListedCause("a4", "faulted"))
}

func TestRenameOfAPossibleTripAndItsLateralIsRefused(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:fuse a2-a4:fuse | true | fault a4, wait - 60s")
	p.checkError(p.checkListedCause("a4", "possible_trip"))
	refusal := p.requestModelEdit(func(network *grid.Network) {
		changeSwitch("a2-a4", func(record *grid.SwitchRecord) { record.ID, record.To = "a2-a9", "a9" })(network)
		network.Buses[len(network.Buses)-1].ID = "a9"
	})
	p.expectMatch(refusal, `segment "a4" may hold a fault`)
}
