package request_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
)

func markOpen(f *leadertest.Fixture, id string) {
	f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
}

func isOpenUnproved(f *leadertest.Fixture, id string) bool {
	return f.GetTerm().Draft.IsOpenUnproved(f.Model.SwitchByID[id])
}

// attestAsAdvised has the crew open the marked switch id, and carries out the next action for bus.
func attestAsAdvised(f *leadertest.Fixture, bus, id string) {
	f.T.Helper()
	action := f.GetNextAction(bus)
	leadertest.ExpectEqual(f.T, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_RELEASE_HOLD)
	leadertest.ExpectEqual(f.T, "its switch", action.Switch, id)
	f.MoveByHand(id, scenario.PositionOpen)
	f.ExpectEffects(&fenmarkv1.ReleaseHoldRequest{Bus: action.Bus}, "attests that a crew has seen "+id+" OPEN")
	f.ReleaseHold(action.Bus)
	f.AdvanceTime(leadertest.SettleTime)
}

func TestEarlyOpenMarkExposesNoFault(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveLineTests)
	f.PlayFault("a3")
	f.ReportRepair("a2")
	markOpen(f, "a23")
	f.RestartReplica()
	f.AdvanceTime(2 * leadertest.CompactionTime)
	f.ExpectOutages("a2:open_mark a3:faulted")
	f.CloseSwitch("a12", "the open mark of a23")
	attestAsAdvised(f, "a2", "a23")
	f.ExpectOutages("a3:faulted")
	f.ExpectTripsAndFailedTests(1, 0)
}

// The lateral x draws 1,000 kW, with which feeder b has no room for a4.
func TestLoadBehindAnUnprovedOpenMarkCounts(t *testing.T) {
	for _, parent := range []string{"b1", "a4"} {
		t.Run(parent, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RateBackup(2600), leadertest.AddLateral(parent, "x"),
				leadertest.RemoveController("s-x"),
				func(network *grid.Network) { network.Buses[len(network.Buses)-1].KW = 1000 })
			f.MoveByHand("s-x", scenario.PositionOpen)
			markOpen(f, "s-x")
			f.PlayFault("a3")
			f.AdvanceTime(leadertest.CompactionTime)
			f.ExpectDead("a3 a4 x")
			attestAsAdvised(f, "a4", "s-x")
			f.ExpectDead("a3 x")
		})
	}
}

func TestReadingsProveAnOpenMarkOnlyAfterItsMove(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"))
	markOpen(f, "a23")
	f.AdvanceTime(2 * leadertest.CompactionTime)
	f.CycleByHand("a12", 3)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the open is unproved before the move", isOpenUnproved(f, "a23"), true)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether the open is unproved after the move", isOpenUnproved(f, "a23"), false)
}

func TestOnlyTheCompletionOfAnOrderAttestsItsMarks(t *testing.T) {
	for _, isCompleted := range []bool{false, true} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("a4", "x"), leadertest.RemoveController("s-x"))
		id := f.OpenOrder("open s-x")
		markOpen(f, "s-x")
		if isCompleted {
			f.CompleteOrder(id)
		} else {
			f.SendWrite(&fenmarkv1.CancelOrderRequest{Id: id}, "")
		}
		leadertest.ExpectEqual(t, "whether the open is unproved", isOpenUnproved(f, "s-x"), !isCompleted)
	}
}

func TestOrderCoversTheZoneBehindAnUnprovedOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"))
	markOpen(f, "a23")
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a2"}}, "")
	leadertest.ExpectEqual(t, "the number of covered segments", len(listOrders(f)[0].Segments), 2)
}

func TestUntestedCloseBlocksEachSupplyThatAnOrderAllows(t *testing.T) {
	f := startWithManualTransfer(t, leadertest.AddLateral("a4", "x"), leadertest.AddReclosing("a-cb", "b-cb"),
		leadertest.RemoveLineTests)
	f.OpenSwitch("s-x")
	f.PlayFault("x")
	transferUnderOrder(f)
	f.CloseAndSettle("s-x", "")
	leadertest.ExpectEqual(t, "the number of trips", f.CountCause(trace.CauseProtection), 1)
}

func TestAllowanceCountsTheLoadBehindTheSwitchOfAnOrder(t *testing.T) {
	for source, allowedKW := range map[string]float64{"a": 3500, "": 5500} {
		manual := leadertest.StartFixture(t, leadertest.RemoveController("a34"))
		manual.MoveByHand("a34", scenario.PositionOpen)
		markOpen(manual, "a34")
		remote := leadertest.StartFixture(t)
		remote.OpenSwitch("a34")
		for _, f := range []*leadertest.Fixture{manual, remote} {
			f.OpenSwitch("a23")
			f.SendWrite(&fenmarkv1.SetAllowanceRequest{Source: source, Kw: &allowedKW}, "")
			f.OpenOrder("close a34")
			f.CloseSwitch("a23", "above its allowance")
		}
	}
}

func TestOrderOfATieWithAControllerReservesItsLoadOnceInTheUtility(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	f.OpenSwitch("a23")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(5500.0)}, "")
	f.OpenOrder("close ab")
	f.CloseSwitch("a23", "above its allowance")
	f.CloseSwitch("ab", "")
}

func TestFaultBehindAnEarlyOpenMarkIsASuspect(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * leadertest.CompactionTime} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("a34"), leadertest.RemoveLineTests)
		markOpen(f, "a34")
		f.AdvanceTime(delay)
		f.PlayFault("a4")
		f.MoveByHand("a34", scenario.PositionOpen)
		f.ReleaseHold("a4")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectTripsAndFailedTests(1, 0)
		f.ExpectOutages("a3:faulted a4:faulted")
	}
}

func TestLateMarkOfAnotherSwitchWithdrawsAProofByReadings(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.RemoveController("a34"))
	f.MoveByHand("a34", scenario.PositionOpen)
	markOpen(f, "a23")
	leadertest.ExpectEqual(t, "whether a23 is unproved before the mark of a34", isOpenUnproved(f, "a23"), false)
	markOpen(f, "a34")
	leadertest.ExpectEqual(t, "whether a23 is unproved after it", isOpenUnproved(f, "a23"), true)
}

func TestLateralBehindAnUnprovedOpenMarkIsNotCalledDead(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"))
	getSupply := func() fenmarkv1.Supply {
		return f.NewStateAdvisor().Supply.GetSupply(f.Model.GetSegmentOfBus("x")).Supply
	}
	markOpen(f, "s-x")
	leadertest.ExpectEqual(t, "the supply after the mark", getSupply(), fenmarkv1.Supply_SUPPLY_UNKNOWN)
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.ReleaseHold("a3")
	leadertest.ExpectEqual(t, "the supply after its attestation", getSupply(), fenmarkv1.Supply_SUPPLY_DEAD)
}

// markTransferEarly records that a3 has moved to feeder b, although no switch has. a3 has no sensor.
func markTransferEarly(t *testing.T) *leadertest.CrewPlayer {
	p := leadertest.StartAfterCrewSteps(t,
		"a1-a2:remote a2-a3:manual b1-b2:remote a3-b2:manual-tie a2-b1:tie | false | wait - 1s")
	p.MarkPosition("a3-b2", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	markOpen(p.Fixture, "a2-a3")
	return p
}

func TestReadingThroughAnAgedClosedMarkProvesNoOpen(t *testing.T) {
	p := markTransferEarly(t)
	p.AdvanceTime(2 * leadertest.CompactionTime)
	p.PlaceConfirmedTag(leadertest.BuildLiveLineTag("a3"))
	p.PlayFault("a1")
	leadertest.ExpectEqual(t, "whether the open is unproved", isOpenUnproved(p.Fixture, "a2-a3"), true)
	p.ReleaseHold("a2")
	p.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the moves of a2-b1", countAutomaticMoves(p.Fixture, "a2-b1"), 0)
}

func TestSupplyByAClosedMarkHidesNoFaultBehindAnOpenMark(t *testing.T) {
	p := markTransferEarly(t)
	p.PlayFault("a3")
	p.ReportFinding("a2", leadertest.NothingFound)
	p.AdvanceTime(leadertest.SettleTime)
	p.ExpectTripsAndFailedTests(1, 0)
	p.CloseSwitch("a1-a2", "the open mark of a2-a3")
	attestAsAdvised(p.Fixture, "a2", "a2-a3")
	p.CheckError(p.CheckLoggedLive("a2"))
}

// The fuse s-x is marked open before a fault behind it trips the breaker, and is pulled in the dead time.
func TestOutageOfTheTrunkRestrictsWhatLiesBehindAnEarlyOpenMark(t *testing.T) {
	for name, c := range map[string]struct {
		parent   string
		isSilent bool
	}{"behind another fuse": {"w", false}, "with silent controllers": {"a1", true}} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.AddReclosing("a-cb"),
				leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.FuseSaving = true }),
				leadertest.AddLateralOfKindFuse("a1", "w"), leadertest.AddLateralOfKindFuse(c.parent, "x"))
			markOpen(f, "s-x")
			if c.isSilent {
				f.CutRadio("a-cb")
				f.AdvanceTime(leadertest.SettleTime)
			}
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
			f.WaitUntil(func() bool { return f.CountCause(trace.CauseProtection) > 0 })
			f.MoveByHand("s-x", scenario.PositionOpen)
			f.AdvanceTime(leadertest.CompactionTime)
			f.ExpectDead("x")
			leadertest.ExpectEqual(t, "the verdict of x", f.GetVerdict("x"), estimate.Unproved)
			f.ReportRepair("x")
			leadertest.ExpectEqual(t, "its verdict after a repair report", f.GetVerdict("x"), estimate.Clear)
		})
	}
}

func TestPickupOfLoadThatAnOrderReservesAddsNothingToTheUtility(t *testing.T) {
	for _, change := range []func(*grid.Network){func(*grid.Network) {}, leadertest.RemoveController("ab")} {
		f := leadertest.StartFixture(t, change, leadertest.AddLateral("a4", "x"),
			leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "x" }))
		f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(6000.0)}, "")
		f.OpenOrder("close ab")
		f.PlayFault("a2")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("a2 x")
	}
}

func TestUtilityAllowanceCountsTheLoadBehindTheClosedBreakerOfALostSource(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.OpenSwitch("a34")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(5500.0)}, "")
	f.SetFeederMode("c", fenmarkv1.Mode_MODE_DISABLED)
	f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"c"}})
	f.AdvanceTime(leadertest.SettleTime)
	f.CloseSwitch("a34", "above its allowance")
	f.OpenSwitch("c-cb")
	f.CloseSwitch("a34", "")
}

// The order covers a4. While a23 may still be closed, a close of a12 would reach it.
func TestNoAutomaticCloseReachesAnOrderBehindAnUnprovedOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveController("a23"), leadertest.AddTap("a1"))
	markOpen(f, "a23")
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"a4"}}, "")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"a34"}})
	f.PlayFault("lateral")
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a2 a3 a4 lateral")
	f.MoveByHand("a23", scenario.PositionOpen)
	attestAsAdvised(f, "a2", "a23")
	leadertest.ExpectEqual(t, "whether a2 is dead after the attestation", f.GetSegment("a2").Dead, false)
}
