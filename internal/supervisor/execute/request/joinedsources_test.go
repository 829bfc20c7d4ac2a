package request_test

import (
	"errors"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

// rateSourceB leaves source b room for one of c1 and a4, and makes ab the only tie of a4.
func rateSourceB(network *grid.Network) {
	network.Sources[1].RatingKVA = 2700
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ab", From: "a4", To: "b1", NormallyOpen: true})
}

// supplyLostSourceC loses source c, and then closes x-cb by hand.
func supplyLostSourceC(f *leadertest.Fixture) {
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_DISABLED)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}})
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
}

// expectRefusedPickup plays a fault on a3, and expects that a4 stays dead with a reason that matches pattern.
func expectRefusedPickup(t *testing.T, f *leadertest.Fixture, pattern string) {
	t.Helper()
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 a4")
	reason := f.Replica.GetActiveLeader().Explain(f.Model.Buses[f.Model.BusByID["a4"]].Segment)
	leadertest.ExpectEqual(t, "the cause of a4", reason.Cause, "close_refused")
	f.ExpectMatch(reason.Detail, pattern)
}

// Source b carries 1,000 kW of its own and 1,000 kW through the bus tie, so the 1,000 kW of a4 exceed its rating.
func TestNoCloseDrawsOnASourceWithAClosedBusTie(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c0"), rateSourceB)
	supplyLostSourceC(f)
	expectRefusedPickup(t, f, "bus tie x-cb may be closed; open it")
	f.CloseSwitch("ab", "bus tie x-cb")
	f.MoveByHand("x-cb", scenario.PositionOpen)
	f.AdvanceTime(2 * leadertest.SettleTime) // The next review of the area finds the open.
	f.ExpectDead("a3 c1")
}

// No reading shows the loss of a source whose bus another one supplies, so either may carry both.
func TestPickupAvoidsBothSourcesOfAClosedBusTie(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c0"), func(network *grid.Network) {
		network.Switches = append(network.Switches,
			grid.SwitchRecord{ID: "ac", From: "a4", To: "c1", NormallyOpen: true})
	})
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	expectRefusedPickup(t, f, "source c is unknown while the bus tie x-cb")
}

func TestOpenMarkOfABusTieNeedsAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c0"), rateSourceB, leadertest.RemoveController("x-cb"))
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.MarkPosition("x-cb", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.MarkPosition("x-cb", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	expectRefusedPickup(t, f, "complete a switching order that opens it")
	order := f.OpenOrder("open x-cb")
	f.MoveByHand("x-cb", scenario.PositionOpen)
	f.CompleteOrder(order)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3")
}

// addFeederD gives source c a second feeder, and source b room for b1, c1 and a4.
func addFeederD(network *grid.Network) {
	network.Sources[1].RatingKVA = 3700
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "d", Breaker: "d-cb"})
	network.Buses = append(network.Buses, grid.BusRecord{ID: "d1", KW: 1000})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "d-cb", Kind: "breaker", From: "c0", To: "d1"})
}

// Source b supplies c1, the bus of the lost source c, and through that the 1,000 kW of feeder d.
func TestNoCloseDrawsOnASourceThatBackfeedsALostBus(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c1"), rateSourceB, addFeederD)
	f.SetFeederMode("d", fenmarkv1.Mode_MODE_DISABLED)
	supplyLostSourceC(f)
	expectRefusedPickup(t, f, "joined to the bus of source c through c-cb")
	f.MoveByHand("c-cb", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a3 d1")
}

// The loop hides the loss of source c, after which source b supplies d1 too.
func TestNoCloseDrawsOnASourceInALoopWithAnotherBus(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c1"), rateSourceB, addFeederD)
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}})
	f.AdvanceTime(leadertest.SettleTime)
	expectRefusedPickup(t, f, "joined to the bus of source c through c-cb")
	f.MoveByHand("c-cb", scenario.PositionOpen)
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a3 d1")
}

// Source c has no rating, but after its hidden loss a pickup on feeder d would pass through the loop.
func TestNoCloseDrawsOnABusThatALoopMaySupply(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c1"), addFeederD, func(network *grid.Network) {
		network.Switches = append(network.Switches,
			grid.SwitchRecord{ID: "ad", From: "a4", To: "d1", NormallyOpen: true})
	})
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}})
	f.AdvanceTime(leadertest.SettleTime)
	expectRefusedPickup(t, f, "joined to the bus of source b through x-cb")
}

func TestReleaseAtTheBusOfASourceEndsOnlyTheHoldOfItsBusTie(t *testing.T) {
	f := leadertest.StartFixture(t, addStandbyFeeder("c0"))
	f.MoveByHand("x-cb", scenario.PositionClosed)
	f.OpenSwitch("x-cb")
	f.OpenSwitch("b-cb")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether x-cb is held", f.GetSwitch("x-cb").Held, true)
	f.ReleaseHold("b0")
	leadertest.ExpectEqual(t, "whether x-cb is held after the release", f.GetSwitch("x-cb").Held, false)
	leadertest.ExpectEqual(t, "whether b-cb is held", f.GetSwitch("b-cb").Held, true)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("b1")
	leadertest.ExpectEqual(t, "the number of moves of x-cb", f.CountMovesOf("x-cb"), 2)
}

func TestBackfeedUnderAnOrderIsNoReturnOfALostSource(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ac"))
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_DISABLED)
	restoreSource := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}})
	f.AdvanceTime(leadertest.SettleTime)
	order, source := f.OpenOrder("close ac", "open ac"), f.Model.SourceByID["c"]
	f.MoveByHand("ac", scenario.PositionClosed)
	f.AdvanceTime(leadertest.SettleTime)
	knownbug.ExpectFailure(t, "backfeed-under-order-ends-source-loss", func() error {
		if !f.GetTerm().Draft.IsSourceLost(source) {
			return errors.New("source c counts as returned, although only the tie supplies its bus")
		}
		return nil
	})
	f.MoveByHand("ac", scenario.PositionOpen)
	restoreSource()
	f.CompleteOrder(order)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether source c is lost after its return", f.GetTerm().Draft.IsSourceLost(source), false)
}

func TestSourceReturnsFromADipUnderAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("ac"))
	f.OpenOrder("close ac", "open ac")
	restoreSource, source := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}}), f.Model.SourceByID["c"]
	f.WaitUntil(func() bool { return f.GetTerm().Draft.IsSourceLost(source) })
	restoreSource()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether source c is lost after its return", f.GetTerm().Draft.IsSourceLost(source), false)
}
