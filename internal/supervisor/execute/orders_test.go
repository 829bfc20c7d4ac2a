package execute_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// parseSteps parses steps such as "open a12".
func parseSteps(steps ...string) (positions []*fenmarkv1.SwitchPosition) {
	for _, step := range steps {
		verb, id, _ := strings.Cut(step, " ")
		position := map[string]fenmarkv1.Position{
			"open": fenmarkv1.Position_POSITION_OPEN, "close": fenmarkv1.Position_POSITION_CLOSED,
		}[verb]
		positions = append(positions, &fenmarkv1.SwitchPosition{Switch: id, Position: position})
	}
	return positions
}

func (f *fixture) openOrder(steps ...string) uint64 {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.OpenOrderRequest{Steps: parseSteps(steps...)}, "")
	id := f.response.Message.(*fenmarkv1.WriteResponse).Id
	f.advanceTime(2 * time.Second)
	return id
}

func (f *fixture) completeOrder(id uint64, exceptions ...string) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.CompleteOrderRequest{Id: id, Positions: parseSteps(exceptions...)}, "")
	f.advanceTime(settleTime)
}

func (f *fixture) listOrders() []*fenmarkv1.Order {
	f.sendWrite(&fenmarkv1.ListOrdersRequest{}, "")
	return f.response.Message.(*fenmarkv1.ListOrdersResponse).Orders
}

func (f *fixture) countAutomaticMoves(id string) int {
	return f.countRecords(func(r trace.Record) bool {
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
	f := startFixture(t, addLateral("a3", "x"), removeController("s-x"))
	id := f.openOrder("open s-x")
	expectEqual(t, "the segments", fmt.Sprint(f.listOrders()[0].Segments), "[a3 x]")
	f.restartReplica()
	f.advanceTime(settleTime)
	f.playFault("a2")
	f.expectOutages("a2:faulted a3:switching_order x:switching_order")
	f.sendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
	f.advanceTime(settleTime)
	f.expectDead("a2")
	expectEqual(t, "the number of orders", len(f.listOrders()), 0)
}

func TestAutomationOpensTheSwitchOfAStepOnlyToIsolate(t *testing.T) {
	f := startFixture(t)
	f.openOrder("open a23")
	f.playFault("a2")
	f.expectOutages("a2:faulted a3:switching_order")
	expectEqual(t, "the moves of a23", f.countAutomaticMoves("a23"), 1)
	expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, false)
}

func TestReturnToNormalInterruptsNoZoneOfAnOrder(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")()
	f.sendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a3"}}, "")
	countTieMoves := func() int { return f.countAutomaticMoves("ab") + f.countAutomaticMoves("ac") }
	f.repairAndReturn("a2")
	expectEqual(t, "the moves of the ties", countTieMoves(), 1)
	f.sendWrite(&fenmarkv1.ListPlansRequest{}, "")
	f.expectMatch(fmt.Sprint(f.response.Message.(*fenmarkv1.ListPlansResponse).PendingReturns), "zone of switching order")
	f.completeOrder(f.listOrders()[0].Id)
	f.advanceTime(settleTime)
	expectEqual(t, "the moves of the ties", countTieMoves(), 2)
	f.expectDead("")
}

func TestNoAutomaticCloseDrawsItsSupplyThroughAnOrderedSwitch(t *testing.T) {
	for step, expectedDead := range map[string]string{"open b-cb": "a3 a4", "open s-x": "a3"} {
		f := startFixture(t, removeTieAC, addLateral("b1", "x"), removeController("s-x"))
		id := f.openOrder(step)
		f.playFault("a3")
		f.expectDead(expectedDead)
		f.completeOrder(id)
		expectEqual(t, "whether a4 is dead", f.getSegment("a4").Dead, false)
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
			f := startFixture(t, rateBackup(3500), addDonorFeeder)
			id := f.openOrder(c.steps...)
			f.playFault("a2")
			f.expectDead(c.expectedDead)
			if c.expectedDead != "a2" {
				f.expectOutages("a2:faulted a3:switching_order d2:position_unknown")
				f.closeSwitch("a34", "reserved for an open switching order")
			}
			f.sendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
			f.advanceTime(settleTime)
			f.expectDead("a2")
		})
	}
}

func TestCompletionRecordsTheFinalPositions(t *testing.T) {
	f := startFixture(t, addDonorFeeder)
	id := f.openOrder("open d12", "close db")
	f.moveByHand("d12", scenario.PositionOpen)
	f.moveByHand("db", scenario.PositionClosed)
	f.completeOrder(id)
	expectEqual(t, "whether d12 and db are closed", [2]bool{f.getSwitch("d12").Closed, f.getSwitch("db").Closed},
		[2]bool{false, true})
	f.expectOutages("")

	id = f.openOrder("open db", "close d12")
	f.moveByHand("db", scenario.PositionOpen)
	f.completeOrder(id, "open d12")
	f.expectOutages("d2:held")
}

func TestOperatorsCloseAllowsForEitherPositionOfAnOrderedSwitch(t *testing.T) {
	f := startFixture(t, removeController("a34"))
	f.openSwitch("a23")
	f.moveByHand("a34", scenario.PositionOpen)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "a4", OpenFuses: []string{"a34"}})
	id := f.openOrder("close a34")
	f.closeSwitch("a23", "may be closed: segment a4: it carries a do-not-energize tag")
	f.completeOrder(id, "open a34")
	f.closeSwitch("a23", "")
}

func TestMarkSettlesAStep(t *testing.T) {
	f := startFixture(t, removeController("a34"))
	id := f.openOrder("open a34", "close ab")
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(settleTime)
	f.closeSwitch("ab", "join two supplies")
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	expectEqual(t, "whether the first step is marked", f.listOrders()[0].Steps[0].Marked, true)
	f.closeSwitch("ab", "")
	f.completeOrder(id)
	f.expectOutages("")
}

func TestCompletionMustNameASwitchWhoseMarkContradictsItsStep(t *testing.T) {
	f := startFixture(t, removeController("a34"))
	id := f.openOrder("close a34")
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(&fenmarkv1.CompleteOrderRequest{Id: id}, "contradicts its last step")
	expectEqual(t, "the count of open orders", len(f.listOrders()), 1)
	f.completeOrder(id, "close a34")
	f.expectOutages("")
}

func TestOrderSurvivesAModelChange(t *testing.T) {
	f := startFixture(t, removeController("a34"))
	f.openOrder("open a34")
	f.applyModelEdit(func(network *grid.Network) {
		addLateral("a4", "x")(network)
		removeController("s-x")(network)
	})
	order := f.listOrders()[0]
	expectEqual(t, "the order", fmt.Sprint(order.Segments, order.Steps[0].Switch), "[a3 a4 x]a34")
	f.expectMatch(f.requestModelEdit(changeSwitch("a34", func(record *grid.SwitchRecord) { record.From = "a2" })),
		"complete or cancel the order first")
}

func TestOrderWarnsOfAnUnsafeStep(t *testing.T) {
	for ratingKVA, expectedCount := range map[float64]int{1500: 1, 3500: 0} {
		f := startFixture(t, rateBackup(ratingKVA), addDonorFeeder)
		f.sendWrite(&fenmarkv1.OpenOrderRequest{
			Options: &fenmarkv1.WriteOptions{DryRun: true}, Steps: parseSteps("open d12", "close db"),
		}, "")
		effects := fmt.Sprint(f.response.Message.(*fenmarkv1.WriteResponse).Effects)
		expectEqual(t, "the warnings in "+effects, strings.Count(effects, "Step 2 (close db) is UNSAFE"), expectedCount)
		expectEqual(t, "the number of orders", len(f.listOrders()), 0)
	}
}

func TestOrderIsRefusedWhileACloseIsUnderWay(t *testing.T) {
	f := startFixture(t)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.waitUntil(func() bool { return f.getSwitch("ab").Pending.GetClose() || f.getSwitch("ac").Pending.GetClose() })
	f.sendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a3"}}, "try again in a few seconds")
}

func TestBadOrderIsRefused(t *testing.T) {
	f := startFixture(t, removeController("a34"), removeController("ab"))
	id := f.openOrder("open a34", "open a23")
	for refusal, request := range map[string]*fenmarkv1.OpenOrderRequest{
		"expected a step or a bus": {},
		"already has a step":       {Steps: parseSteps("close a34")},
		"steps[0].position":        {Steps: parseSteps("move a12")},
		`"a99"`:                    {Steps: parseSteps("open a99")},
		"belongs to a source":      {Buses: []string{"a0"}},
		"duration_s is -1":         {Buses: []string{"a1"}, DurationS: -1},
	} {
		f.sendWrite(request, refusal)
	}
	for refusal, request := range map[string]*fenmarkv1.CompleteOrderRequest{
		"no open order":      {Id: id + 1},
		"has no step":        {Id: id, Positions: parseSteps("open ab")},
		"has a controller":   {Id: id, Positions: parseSteps("open a23")},
		"twice":              {Id: id, Positions: parseSteps("open a34", "close a34")},
		"a time in the past": {Id: id, OccurredUnixMs: (f.now + time.Hour).Milliseconds()},
	} {
		f.sendWrite(request, refusal)
	}
	expectEqual(t, "the number of orders", len(f.listOrders()), 1)
}
