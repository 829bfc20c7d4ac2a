package restore_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
)

func setAllowance(f *leadertest.Fixture, source string, kw float64) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Source: source, Kw: &kw}, "")
	f.AdvanceTime(pickupTime)
}

// cycleSources takes the sources with ids until their breakers are open. They return with closing stopped.
func cycleSources(f *leadertest.Fixture, ids ...string) {
	f.SetClosingStopped(true)
	var returns []func()
	for _, id := range ids {
		returns = append(returns, loseSource(f, id))
	}
	f.AdvanceTime(pickupTime)
	for _, returnSource := range returns {
		returnSource()
	}
	f.AdvanceTime(time.Second)
}

func TestSourceAllowanceStagesAReturn(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies)
	setAllowance(f, "a", 2100)
	cycleSources(f, "a")
	f.SetClosingStopped(false)
	f.AdvanceTime(pickupTime)
	f.ExpectOutages("a3:allowance a4:allowance")
	f.ExpectMatch(f.GetNextAction("a3").Text, "fenmark allowance")
	f.CloseSwitch("a23", "above its allowance of 2100 kW")
	setAllowance(f, "a", 3100)
	f.ExpectDead("a4")
	f.ExpectEffects(&fenmarkv1.SetAllowanceRequest{Source: "a", Clear: true}, `clears .* \(true\) Dead segments`)
	f.AdvanceTime(pickupTime)
	f.ExpectDead("")
}

func TestPickupDividesItsLoadBetweenTheAllowancesOfItsBackups(t *testing.T) {
	f := leadertest.StartFixture(t)
	setAllowance(f, "b", 1500)
	setAllowance(f, "c", 3500)
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectOffNormal("a-cb a23 ac")
}

func TestUtilityAllowanceGoesToTheHighestPriority(t *testing.T) {
	for _, urgent := range []string{"a", "b", "c"} {
		f := leadertest.StartFixture(t, removeTies, changeBus(urgent+"1",
			func(bus *grid.BusRecord) { bus.Priority = new(5.0) }))
		cycleSources(f, "a", "b", "c")
		setAllowance(f, "", 1500)
		f.SetClosingStopped(false)
		f.AdvanceTime(pickupTime)
		leadertest.ExpectEqual(t, "the number of dead segments", f.GetTerm().Draft.CountDeadSegments(), 5)
		leadertest.ExpectEqual(t, "whether "+urgent+"1 is dead", f.GetSegment(urgent+"1").Dead, false)
		setAllowance(f, "", 4500)
		leadertest.ExpectEqual(t, "the number of dead segments", f.GetTerm().Draft.CountDeadSegments(), 2)
		leadertest.ExpectEqual(t, "the number of refused closes", f.GetTerm().Counters["close_blocked"], 0)
	}
}

func TestOperatorsClosesOfOneEntryShareTheUtilityAllowance(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies)
	cycleSources(f, "b", "c")
	setAllowance(f, "", 5500)
	f.CloseSwitch("b-cb", "")
	f.CloseSwitch("c-cb", "the utility would supply")
}

func TestAllowanceBelowTheLoadShedsNothing(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.ExpectEffects(&fenmarkv1.SetAllowanceRequest{Kw: new(5000.0)}, `above 5000 kW .* \(true\) More than that`)
	f.AdvanceTime(pickupTime)
	f.ExpectOffNormal("")
}

func TestAllowanceAndLossOutlastARestartAndAModelChange(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies)
	setAllowance(f, "a", 2100)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ApplyModelEdit(func(network *grid.Network) {
		network.Sources[0], network.Sources[2] = network.Sources[2], network.Sources[0]
	})
	draft := f.GetTerm().Draft
	leadertest.ExpectEqual(t, "whether a is lost", draft.IsSourceLost(draft.Model.SourceByID["a"]), true)
	f.ExpectMatch(f.RequestModelEdit(func(network *grid.Network) {
		for index := range network.Sources {
			network.Sources[index].ID += "-renamed"
		}
	}), "clear the allowance first")
	returnSource()
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "the number of dead segments", f.GetTerm().Draft.CountDeadSegments(), 2)
}

func TestAllowanceOutlastsARestoreOfABackup(t *testing.T) {
	f := leadertest.StartFixture(t)
	setAllowance(f, "b", 2100)
	f.RestoreBackup(f.TakeBackup())
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.GetSettingsRequest{}, "")
	allowance := f.Response.Message.(*fenmarkv1.GetSettingsResponse).Allowances[0]
	leadertest.ExpectEqual(t, "the source", allowance.Source, "b")
	leadertest.ExpectEqual(t, "the load", allowance.Kw, 2100)
}

func TestBadAllowanceIsRefused(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{}, "exactly one of kw and clear")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(1.0), Clear: true}, "exactly one of kw and clear")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(-1.0)}, "kw is -1")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(math.NaN())}, "kw is NaN")
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(1.0), Source: "z"}, `"z"`)
}

func TestAllowanceOfASourcePlansNoOutageElsewhere(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies)
	f.PlayFault("a2")
	f.AdvanceTime(10 * time.Minute)
	before := f.GetTerm().Counters["area_decided"]
	setAllowance(f, "b", 1500)
	leadertest.ExpectEqual(t, "the number of decisions", f.GetTerm().Counters["area_decided"]-before, 0)
}

func TestAdvisedClosesShareTheUtilityAllowance(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("b1", "x"), leadertest.AddLateral("c1", "y"),
		leadertest.RemoveController("s-x"), leadertest.RemoveController("s-y"))
	for _, bus := range []string{"x", "y"} {
		f.MoveByHand("s-"+bus, "open")
		f.MarkPosition("s-"+bus, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.ReleaseHold(bus)
	}
	setAllowance(f, "", 6180)
	f.ExpectMatch(f.GetNextAction("x").Text, "^Closing s-x passes")
	f.ExpectMatch(f.GetNextAction("y").Text, "^Do NOT close s-y .*the utility would supply")
	setAllowance(f, "", 6400)
	f.ExpectMatch(f.GetNextAction("y").Text, "^Closing s-y passes")
}

func TestRefusedClosesTakeNoTurnAtTheUtilityAllowance(t *testing.T) {
	const refusedCount = 64
	buses := []string{}
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		for index := range refusedCount + 1 {
			bus, parent := fmt.Sprint("x", index), "b1"
			if index == refusedCount {
				parent = "a1"
			}
			leadertest.AddLateral(parent, bus)(network)
			leadertest.RemoveController("s-" + bus)(network)
			buses = append(buses, bus)
		}
	})
	for _, bus := range buses {
		f.MoveByHand("s-"+bus, "open")
		f.MarkPosition("s-"+bus, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: bus}, "")
	}
	setAllowance(f, "b", 1010)
	setAllowance(f, "", 1e6)
	f.ExpectMatch(f.GetNextAction(buses[refusedCount]).Text, "^Closing s-x64 passes")
}

func TestUtilityAllowanceServesSegmentsOfAllAreasByPriority(t *testing.T) {
	setLoad := func(id string, kw, priority float64) func(*grid.Network) {
		return changeBus(id, func(bus *grid.BusRecord) { bus.KW, bus.Priority = kw, &priority })
	}
	f := leadertest.StartFixture(t, removeTies, setLoad("a1", 100, 10), setLoad("a2", 900, 1), setLoad("b1", 800, 9))
	cycleSources(f, "a", "b", "c")
	setAllowance(f, "", 1100)
	f.SetClosingStopped(false)
	f.AdvanceTime(pickupTime)
	f.ExpectDead("a2 a3 a4 c1")
}

func TestAllowanceOfASourceServesSegmentsOfAllAreasByPriority(t *testing.T) {
	const feederCount = 60 // Their segments are too many to be planned jointly.
	f := leadertest.StartFixture(t, removeTies, addRankedFeeders(feederCount, "b0"))
	cycleSources(f, "b")
	setAllowance(f, "b", 20*feederCount)
	f.SetClosingStopped(false)
	f.AdvanceTime(pickupTime)
	expectCriticalLoadLive(f, feederCount)
}

func TestUtilityAllowanceServesSmallCriticalLoadsOfLaterRounds(t *testing.T) {
	const feederCount = 60
	f := leadertest.StartFixture(t, removeTies, addRankedFeeders(feederCount, "b0"), func(network *grid.Network) {
		for index := range 9000 { // These fill the first round.
			leadertest.AddLateralOfKindFuse("c1", fmt.Sprint("l", index))(network)
			network.Buses[len(network.Buses)-1].KW = 0.001
		}
	}, changeBus("c1", func(bus *grid.BusRecord) { bus.KW = 10 * feederCount }))
	cycleSources(f, "a", "b", "c")
	setAllowance(f, "", 17*feederCount)
	f.SetClosingStopped(false)
	f.AdvanceTime(pickupTime)
	expectCriticalLoadLive(f, feederCount)
}

func TestEndOfAColdLoadFreesTheUtilityAllowanceForTheHighestPriority(t *testing.T) {
	for _, urgent := range []string{"b1", "c1"} {
		f := leadertest.StartFixture(t, removeTies,
			changeBus("a1", func(bus *grid.BusRecord) { bus.KW, bus.Priority = 4000, new(10.0) }),
			changeBus("a2", func(bus *grid.BusRecord) { bus.KW = 10_000 }),
			changeBus(urgent, func(bus *grid.BusRecord) { bus.Priority = new(5.0) }))
		cycleSources(f, "a", "b", "c")
		f.AdvanceTime(20 * time.Minute)
		setAllowance(f, "", 6100)
		f.SetClosingStopped(false)
		f.AdvanceTime(pickupTime)
		f.ExpectDead("a2 a3 a4 b1 c1")
		f.AdvanceTime(16 * time.Minute)
		leadertest.ExpectEqual(t, "the number of dead segments", f.GetTerm().Draft.CountDeadSegments(), 4)
		leadertest.ExpectEqual(t, "whether "+urgent+" is dead", f.GetSegment(urgent).Dead, false)
	}
}

func TestOutageIsNotPlannedWhileTheUtilityAllowanceStaysFull(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies)
	cycleSources(f, "b")
	setAllowance(f, "", 5500)
	f.SetClosingStopped(false)
	f.AdvanceTime(10 * time.Minute)
	leadertest.ExpectEqual(t, "the number of decisions", countDuring(f, "area_decided", 2*time.Minute), 0)
	f.PlayFault("a3")
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a3 a4")
}

// addRankedFeeders adds feeders on sourceBus whose first segment has 10 kW of a high priority, and whose four others
// have 100 kW of priority 1.
func addRankedFeeders(count int, sourceBus string) func(*grid.Network) {
	return func(network *grid.Network) {
		for index := range count {
			id := fmt.Sprint("x", index)
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-0", KW: 10, Priority: new(5 + float64(index%5))})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: sourceBus, To: id + "-0"})
			for position := range 4 {
				bus := fmt.Sprint(id, "-", position+1)
				network.Buses = append(network.Buses, grid.BusRecord{ID: bus, KW: 100})
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: "s" + bus, From: fmt.Sprint(id, "-", position), To: bus})
			}
		}
	}
}

func expectCriticalLoadLive(f *leadertest.Fixture, feederCount int) {
	f.T.Helper()
	deadCount := 0
	for index := range feederCount {
		if f.GetSegment(fmt.Sprint("x", index, "-0")).Dead {
			deadCount++
		}
	}
	leadertest.ExpectEqual(f.T, "the number of dead segments of a high priority", deadCount, 0)
}
