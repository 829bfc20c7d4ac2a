package feeders_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestReturnToNormalOutlivesItsLeader(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")()
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Feeder: "a"}, "")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ReportRepair("a2")
	for _, device := range f.Model.Switches {
		leadertest.ExpectEqual(t, "whether "+device.ID+" is closed", f.GetSwitch(device.ID).Closed, !device.NormallyOpen)
	}
	leadertest.ExpectEqual(t, "whether the return is still requested", f.GetTerm().Draft.Feeder(0).ReturnRequested, false)
}

func TestMeasuredLoadLimitsAPickup(t *testing.T) {
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		network.Feeders[1].RatingKVA, network.Feeders[2].RatingKVA = 2500, 1500
	})
	endLoadChange := f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "b1", Factor: 2})
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a3")
	f.ExpectDead("a3 a4")
	leadertest.ExpectEqual(t, "the number of outages of a4 that have ended", f.GetSegment("a4").OutageCount, 0)
	endLoadChange()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

func TestReliefDropsOnlyLoadThatWasPickedUp(t *testing.T) {
	f := leadertest.StartFixture(t, func(network *grid.Network) { network.Feeders[0].RatingKVA = 5500 })
	f.OpenSwitch("b-cb")
	f.CloseSwitch("ab", "")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"b-cb", "ac"}})
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	f.BeginEvent(scenario.Event{Type: scenario.LoadChange, Bus: "a1", Factor: 5})
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("b1")
}
