package blocking_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

// startWithMarkedTie returns a fixture whose only backup of feeder a is b1. The manual tie bc, from b1 to c2 behind the
// recloser c12, has always been open, and is marked open. The radio of silentID is down.
func startWithMarkedTie(t *testing.T, silentID string) *leadertest.Fixture {
	addTie := func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 1000})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "c12", From: "c1", To: "c2"},
			grid.SwitchRecord{ID: "bc", From: "b1", To: "c2", NormallyOpen: true})
	}
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, addTie, leadertest.RemoveLineTests,
		leadertest.AddReclosing("c-cb", "c12"), leadertest.RemoveController("bc"))
	f.ExpectEffects(&fenmarkv1.MarkSwitchRequest{Switch: "bc", Mark: fenmarkv1.MarkSwitchRequest_MARK_OPEN},
		"either position until .*release-hold b1")
	f.MarkPosition("bc", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.CutRadio(silentID)
	f.AdvanceTime(leadertest.CompactionTime)
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	return f
}

func TestSilentBackupBeyondAnOpenMarkDelaysNoPickup(t *testing.T) {
	startWithMarkedTie(t, "c-cb").ExpectOutages("a3:faulted")
}

func TestSilentRecloserBeyondAnOpenMarkAsksForTheAttestation(t *testing.T) {
	f := startWithMarkedTie(t, "c12")
	f.ExpectOutages("a3:faulted a4:open_mark c2:unobserved")
	action := f.GetNextAction("a4")
	leadertest.ExpectEqual(t, "the switch of the next action", action.Switch, "bc")
	f.ReleaseHold(action.Bus)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a3:faulted c2:unobserved")
}
