package request_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// addStandbyFeeder replaces both ties by the feeder x, whose normally open breaker x-cb joins the source b to bus.
func addStandbyFeeder(bus string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "x", Breaker: "x-cb"})
		network.Switches = append(network.Switches[:len(network.Switches)-2],
			grid.SwitchRecord{ID: "x-cb", Kind: "breaker", From: "b0", To: bus, NormallyOpen: true, Indicator: "none"})
	}
}

func TestModeOfStandbyFeederBindsItsBreaker(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("a4"))
	f.SetFeederMode("x", fenmarkv1.Mode_MODE_DISABLED)
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	leadertest.ExpectEqual(t, "the feeder of the next action", f.GetNextAction("a4").GetFeeder(), "x")
	f.SetFeederMode("x", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

func TestSagAtClosedStandbyBreakerIsExamined(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("a4"), leadertest.AddLateralOfKindFuse("a4", "w"))
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("b1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 b1")
}

func TestClosedBusTieIsNoReturnOfALostSource(t *testing.T) {
	for _, lostBus := range []string{"b", "c"} {
		t.Run(lostBus, func(t *testing.T) {
			f := leadertest.StartFixture(t, addStandbyFeeder("c0"))
			f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{lostBus}})
			f.AdvanceTime(leadertest.SettleTime)
			f.MoveByHand("x-cb", scenario.PositionClosed)
			f.AdvanceTime(leadertest.SettleTime)
			source := f.GetTerm().Model.SourceByID[lostBus]
			leadertest.ExpectEqual(t, "whether the source is lost", f.GetTerm().Draft.IsSourceLost(source), true)
		})
	}
}
