package request_test

import (
	"testing"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// The fault lies in a2, behind the open a23. Its controller is silent while a crew closes it under an order.
func TestCompletedOrderPutsItsSilentSwitchInDoubt(t *testing.T) {
	for name, isClosed := range map[string]bool{"closed": true, "left open": false} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveLineTests)
			f.SetClosingStopped(true)
			f.PlayFault("a2")
			restoreRadio := f.CutRadio("a23")
			f.AdvanceTime(leadertest.CompactionTime)
			id := f.OpenOrder("close a23")
			if isClosed {
				f.MoveByHand("a23", scenario.PositionClosed)
			}
			f.CompleteOrder(id)
			f.RestartReplica()
			f.AdvanceTime(leadertest.SettleTime)
			f.SetClosingStopped(false)
			f.AdvanceTime(leadertest.CompactionTime)
			f.ExpectTripsAndFailedTests(1, 0)
			f.ExpectDead("a2 a3")
			restoreRadio()
			f.AdvanceTime(leadertest.CompactionTime)
			f.ExpectTripsAndFailedTests(1, 0)
			f.ExpectDead("a2")
		})
	}
}

// No command can close a switch between two live sides, but a person can.
func TestLiveSidesDoNotProveOpenASilentTieThatAnOrderHasClosed(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("ab")
	f.AdvanceTime(leadertest.CompactionTime)
	f.CompleteOrder(f.OpenOrder("close ab"))
	f.AdvanceTime(leadertest.CompactionTime)
	mayConduct := func() bool { return f.GetTerm().Draft.MayConduct(f.Model.SwitchByID["ab"]) }
	leadertest.ExpectEqual(t, "whether ab may conduct", mayConduct(), true)
	restoreRadio()
	f.AdvanceTime(leadertest.CompactionTime)
	leadertest.ExpectEqual(t, "whether ab may conduct after its report", mayConduct(), false)
}
