package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestReturnToNormalOutlivesItsLeader(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")()
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.reportRepair("a2")
	for _, device := range f.model.Switches {
		expectEqual(t, "whether "+device.ID+" is closed", f.getSwitch(device.ID).Closed, !device.NormallyOpen)
	}
	expectEqual(t, "whether the return is still requested", f.getTerm().Draft.Feeder(0).ReturnRequested, false)
}

func TestMeasuredLoadLimitsAPickup(t *testing.T) {
	f := startFixture(t, func(network *grid.Network) { network.Feeders[1].RatingKVA, network.Feeders[2].RatingKVA = 2500, 1500 })
	endLoadChange := f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "b1", Factor: 2})
	f.advanceTime(settleTime)
	f.playFault("a3")
	f.expectDead("a3 a4")
	expectEqual(t, "the number of outages of a4 that have ended", f.getSegment("a4").OutageCount, 0)
	endLoadChange()
	f.advanceTime(settleTime)
	f.expectDead("a3")
}

func TestReliefDropsOnlyLoadThatWasPickedUp(t *testing.T) {
	f := startFixture(t, func(network *grid.Network) { network.Feeders[0].RatingKVA = 5500 })
	f.openSwitch("b-cb")
	f.closeSwitch("ab", "")
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"b-cb", "ac"}})
	f.advanceTime(settleTime)
	f.expectDead("")
	f.beginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a1", Factor: 5})
	f.advanceTime(3 * settleTime)
	f.expectDead("b1")
}
