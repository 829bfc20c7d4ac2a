package request_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func listOrders(f *leadertest.Fixture) []*fenmarkv1.Order {
	f.SendWrite(&fenmarkv1.ListOrdersRequest{}, "")
	return f.Response.Message.(*fenmarkv1.ListOrdersResponse).Orders
}

func countAutomaticMoves(f *leadertest.Fixture, id string) int {
	return f.CountRecords(func(r trace.Record) bool {
		return r.Switch == id && (r.Cause == trace.CauseCommand || r.Cause == trace.CauseGrant)
	})
}

// addDonorFeeder adds the feeder d, whose manual switch d12 supplies 1,000 kW, and the manual tie db to feeder b.
func addDonorFeeder(network *grid.Network) {
	network.Sources = append(network.Sources, grid.SourceRecord{ID: "d", Bus: "d0", KV: 12.47})
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "d", Breaker: "d-cb"})
	network.Buses = append(network.Buses, grid.BusRecord{ID: "d0"}, grid.BusRecord{ID: "d1", KW: 1000},
		grid.BusRecord{ID: "d2", KW: 1000}, grid.BusRecord{ID: "b2", KW: 10})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "d-cb", Kind: "breaker", From: "d0", To: "d1"},
		grid.SwitchRecord{ID: "d12", From: "d1", To: "d2", Remote: new(false)},
		grid.SwitchRecord{ID: "b12", From: "b1", To: "b2"},
		grid.SwitchRecord{ID: "db", From: "d2", To: "b2", NormallyOpen: true, Remote: new(false)})
}

func TestOrdersZoneIsIsolatedAndNotRestored(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a3", "x"), leadertest.RemoveController("s-x"))
	id := f.OpenOrder("open s-x")
	leadertest.ExpectEqual(t, "the segments", fmt.Sprint(listOrders(f)[0].Segments), "[a3 x]")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	f.ExpectOutages("a2:faulted a3:switching_order x:switching_order")
	f.SendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
	leadertest.ExpectEqual(t, "the number of orders", len(listOrders(f)), 0)
}

func TestAutomationOpensTheSwitchOfAStepOnlyToIsolate(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenOrder("open a23")
	f.PlayFault("a2")
	f.ExpectOutages("a2:faulted a3:switching_order")
	leadertest.ExpectEqual(t, "the moves of a23", countAutomaticMoves(f, "a23"), 1)
	leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, false)
}

func TestReturnToNormalInterruptsNoZoneOfAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")()
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a3"}}, "")
	countTieMoves := func() int { return countAutomaticMoves(f, "ab") + countAutomaticMoves(f, "ac") }
	f.RepairAndReturn("a2")
	leadertest.ExpectEqual(t, "the moves of the ties", countTieMoves(), 1)
	f.SendWrite(&fenmarkv1.ListPlansRequest{}, "")
	f.ExpectMatch(fmt.Sprint(f.Response.Message.(*fenmarkv1.ListPlansResponse).PendingReturns), "zone of switching order")
	f.CompleteOrder(listOrders(f)[0].Id)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the moves of the ties", countTieMoves(), 2)
	f.ExpectDead("")
}

func TestNoAutomaticCloseDrawsItsSupplyThroughAnOrderedSwitch(t *testing.T) {
	for step, expectedDead := range map[string]string{"open b-cb": "a3 a4", "open s-x": "a3"} {
		f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.AddLateral("b1", "x"),
			leadertest.RemoveController("s-x"))
		id := f.OpenOrder(step)
		f.PlayFault("a3")
		f.ExpectDead(expectedDead)
		f.CompleteOrder(id)
		leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, false)
	}
}

func TestOrderReservesItsLoadOnTheOtherFeeder(t *testing.T) {
	for name, c := range map[string]struct {
		steps        []string
		expectedDead string
	}{
		"transfer": {[]string{"open d12", "close db"}, "a2 a3"},
		// With d12 closed, the tie could only parallel the feeders.
		"tie alone": {[]string{"close db"}, "a2"},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(3500), addDonorFeeder)
			id := f.OpenOrder(c.steps...)
			f.PlayFault("a2")
			f.ExpectDead(c.expectedDead)
			if c.expectedDead != "a2" {
				f.ExpectOutages("a2:faulted a3:switching_order d2:position_unknown")
				f.CloseSwitch("a34", "reserved for an open switching order")
			}
			f.SendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("a2")
		})
	}
}

func TestCompletionRecordsTheFinalPositions(t *testing.T) {
	f := leadertest.StartFixture(t, addDonorFeeder)
	id := f.OpenOrder("open d12", "close db")
	f.MoveByHand("d12", scenario.PositionOpen)
	f.MoveByHand("db", scenario.PositionClosed)
	f.CompleteOrder(id)
	leadertest.ExpectEqual(t, "whether d12 and db are closed",
		[2]bool{f.GetSwitch("d12").Closed, f.GetSwitch("db").Closed},
		[2]bool{false, true})
	f.ExpectOutages("")

	id = f.OpenOrder("open db", "close d12")
	f.MoveByHand("db", scenario.PositionOpen)
	f.CompleteOrder(id, "open d12")
	f.ExpectOutages("d2:held")
}

func TestOperatorsCloseAllowsForEitherPositionOfAnOrderedSwitch(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	f.OpenSwitch("a23")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4", OpenFuses: []string{"a34"}})
	id := f.OpenOrder("close a34")
	f.CloseSwitch("a23", "may be closed: segment a4: it carries a do-not-energize tag")
	f.CompleteOrder(id, "open a34")
	f.CloseSwitch("a23", "")
}

func TestMarkSettlesAStep(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	id := f.OpenOrder("open a34", "close ab")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("ab", "join two supplies")
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	leadertest.ExpectEqual(t, "whether the first step is marked", listOrders(f)[0].Steps[0].Marked, true)
	f.CloseSwitch("ab", "")
	f.CompleteOrder(id)
	f.ExpectOutages("")
}

func TestCompletionMustNameASwitchWhoseMarkContradictsItsStep(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	id := f.OpenOrder("close a34")
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: id}, "contradicts its last step")
	leadertest.ExpectEqual(t, "the count of open orders", len(listOrders(f)), 1)
	f.CompleteOrder(id, "close a34")
	f.ExpectOutages("")
}

func TestOrderSurvivesAModelChange(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
	f.OpenOrder("open a34")
	f.ApplyModelEdit(func(network *grid.Network) {
		leadertest.AddLateral("a4", "x")(network)
		leadertest.RemoveController("s-x")(network)
	})
	order := listOrders(f)[0]
	leadertest.ExpectEqual(t, "the order", fmt.Sprint(order.Segments, order.Steps[0].Switch), "[a3 a4 x]a34")
	f.ExpectMatch(f.RequestModelEdit(leadertest.ChangeSwitch("a34",
		func(record *grid.SwitchRecord) { record.From = "a2" })),
		"complete or cancel the order first")
}

func TestOrderWarnsOfAnUnsafeStep(t *testing.T) {
	for ratingKVA, expectedCount := range map[float64]int{1500: 1, 3500: 0} {
		f := leadertest.StartFixture(t, leadertest.RateBackup(ratingKVA), addDonorFeeder)
		f.SendWrite(&fenmarkv1.OpenOrderRequest{
			Options: &fenmarkv1.WriteOptions{DryRun: true}, Steps: leadertest.ParseSteps("open d12", "close db"),
		}, "")
		effects := fmt.Sprint(f.Response.Message.(*fenmarkv1.WriteResponse).Effects)
		leadertest.ExpectEqual(t, "the warnings in "+effects, strings.Count(effects, "Step 2 (close db) is UNSAFE"),
			expectedCount)
		leadertest.ExpectEqual(t, "the number of orders", len(listOrders(f)), 0)
	}
}

func TestOrderIsRefusedWhileACloseIsUnderWay(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Pending.GetClose() || f.GetSwitch("ac").Pending.GetClose() })
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a3"}}, "try again in a few seconds")
}

func TestBadOrderIsRefused(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a34"), leadertest.RemoveController("ab"))
	id := f.OpenOrder("open a34", "open a23")
	for refusal, request := range map[string]*fenmarkv1.OpenOrderRequest{
		"expected a step or a bus": {},
		"already has a step":       {Steps: leadertest.ParseSteps("close a34")},
		"steps[0].position":        {Steps: leadertest.ParseSteps("move a12")},
		`"a99"`:                    {Steps: leadertest.ParseSteps("open a99")},
		"belongs to a source":      {Buses: []string{"a0"}},
		"duration_s is -1":         {Buses: []string{"a1"}, DurationS: -1},
	} {
		f.SendWrite(request, refusal)
	}
	for refusal, request := range map[string]*fenmarkv1.CompleteOrderRequest{
		"no open order":      {Id: id + 1},
		"has no step":        {Id: id, Positions: leadertest.ParseSteps("open ab")},
		"has a controller":   {Id: id, Positions: leadertest.ParseSteps("open a23")},
		"twice":              {Id: id, Positions: leadertest.ParseSteps("open a34", "close a34")},
		"a time in the past": {Id: id, OccurredUnixMs: (f.Now + time.Hour).Milliseconds()},
	} {
		f.SendWrite(request, refusal)
	}
	leadertest.ExpectEqual(t, "the number of orders", len(listOrders(f)), 1)
}
