package restore_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// countDuring returns by how much a counter of the leader rises in duration.
func countDuring(f *leadertest.Fixture, counter string, duration time.Duration) uint64 {
	before := f.GetTerm().Counters[counter]
	f.AdvanceTime(duration)
	return f.GetTerm().Counters[counter] - before
}

// addTiedFeeders adds the feeders x0, x1 and so on, on the source of feeder a. Each has two buses, and a tie to the
// last.
func addTiedFeeders(count int) func(*grid.Network) {
	return func(network *grid.Network) {
		for index := range count {
			id := fmt.Sprint("x", index)
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-1", KW: 10}, grid.BusRecord{ID: id + "-2", KW: 10})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: "a0", To: id + "-1"},
				grid.SwitchRecord{ID: id + "-s", From: id + "-1", To: id + "-2"})
			if index > 0 {
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: id + "-tie", From: id + "-2", To: fmt.Sprint("x", index-1, "-2"), NormallyOpen: true})
			}
		}
	}
}

func TestCostOfAFaultDoesNotGrowWithTheOpenOutages(t *testing.T) {
	t.Parallel()
	const feederCount = 40
	countWork := func(outageCount int) map[string]uint64 {
		f := leadertest.StartFixture(t, addTiedFeeders(feederCount))
		for index := range outageCount {
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: fmt.Sprint("x", index, "-1")})
		}
		f.AdvanceTime(7 * time.Minute)
		readCounts := func() map[string]uint64 {
			leader := f.GetTerm()
			counts := map[string]uint64{"estimate": uint64(leader.GetEstimateWork()), "entries": leader.Draft.Version}
			for _, counter := range []string{"area_decided", "planner_run", "segment_judged", "feeder_reviewed"} {
				counts[counter] = leader.Counters[counter]
			}
			return counts
		}
		before := readCounts()
		f.PlayFault("a2")
		counts := readCounts()
		for name := range counts {
			counts[name] -= before[name]
		}
		return counts
	}
	alone := countWork(0)
	for name, count := range countWork(feederCount) {
		// The radio's draws differ, and with them the grouping of the reports.
		if count > alone[name]*3/2+2 {
			t.Errorf("%s rose by %d beside %d outages, expected about %d", name, count, feederCount, alone[name])
		}
	}
}

func TestUnchangedOutageIsRarelyPlanned(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("ab", "ac")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a2")
	f.AdvanceTime(5 * time.Minute)
	f.ExpectDead("a2 a3 a4")
	if count := countDuring(f, "area_decided", 2*time.Minute); count > 10 {
		t.Errorf("the outage was planned %d times in 2 minutes, expected at most 10", count)
	}
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestOutageBesideASupplyIsNotPlannedUntilThatChanges(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, rateSource("b", 2500),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.PlayFault("a2")
	f.AdvanceTime(30 * time.Minute)
	f.ExpectDead("a2 a3")
	for _, counter := range []string{"area_decided", "feeder_reviewed"} {
		leadertest.ExpectEqual(t, "the rise of "+counter+" in 5 minutes", countDuring(f, counter, 5*time.Minute), 0)
	}
	f.CutRadio("b-cb")
	if count := countDuring(f, "area_decided", 5*time.Minute); count == 0 || count > 3 {
		t.Errorf("the outage was planned %d times after a change beside it, expected 1 to 3", count)
	}
}

// addTransferChain makes feeder b the only backup of feeder a, and lets it shed b2 and b3 to feeder c, and b3 to m.
func addTransferChain(network *grid.Network) {
	leadertest.ChainFeeders(network)
	leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" })(network)
	network.Sources = append(network.Sources, grid.SourceRecord{ID: "m", Bus: "m0", KV: 12.47})
	network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "m", Breaker: "m-cb"})
	network.Buses = append(network.Buses, grid.BusRecord{ID: "m0"}, grid.BusRecord{ID: "m1", KW: 1000},
		grid.BusRecord{ID: "b3", KW: 1000})
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "m-cb", Kind: "breaker", From: "m0", To: "m1"},
		grid.SwitchRecord{ID: "b23", From: "b2", To: "b3"},
		grid.SwitchRecord{ID: "bm", From: "b3", To: "m1", NormallyOpen: true})
	network.Feeders[1].RatingKVA = 3500
}

func TestReleaseOfATagBesideABackupPermitsATransfer(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, addTransferChain,
		leadertest.ChangeSwitch("bc", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	tag := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "m1", Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}})
	f.PlayFault("a3")
	f.AdvanceTime(10 * time.Minute)
	f.ExpectDead("a3 a4")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a3")
}

func TestChangeBesideATransferredSegmentPermitsASecondTransfer(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, addTransferChain,
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" }),
		func(network *grid.Network) { network.Feeders[2].RatingKVA = 3500 })
	tag := f.PlaceConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "m1", Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}})
	f.PlayFault("b1")
	f.PlayFault("a3")
	f.AdvanceTime(10 * time.Minute)
	f.ExpectDead("a3 a4 b1")
	f.SendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a3 b1")
}

func TestFeederWithASilentMeterIsNotPolled(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a23")
	f.AdvanceTime(leadertest.SettleTime)
	f.PlayFault("a4")
	f.AdvanceTime(2 * time.Minute)
	leadertest.ExpectEqual(t, "the number of reviews in 5 minutes", countDuring(f, "feeder_reviewed", 5*time.Minute), 0)
	restoreRadio()
	if countDuring(f, "feeder_reviewed", leadertest.SettleTime) == 0 {
		t.Error("the feeder was not reviewed after the return of its meter")
	}
}

func TestRetriesOfAStuckSwitchDoNotResetTheReviews(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t)
	freeSwitches := f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	f.PlayFault("a2")
	f.AdvanceTime(15 * time.Minute)
	count := countDuring(f, "area_decided", 160*time.Second)
	if count > 110 {
		t.Errorf("the outage was planned %d times in 10 retry intervals, expected at most 110", count)
	}
	freeSwitches()
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestRecloserIsNotPolledInItsDeadTime(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{15} }))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.AdvanceTime(3 * time.Second)
	if count := countDuring(f, "area_decided", 10*time.Second); count > 15 {
		t.Errorf("the outage was planned %d times in 10 s of a dead time, expected at most 15", count)
	}
	f.WaitForLockout()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestFailedShotEndsOnceARecloseHolds(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a-cb",
		func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	countTests := func() int { return len(f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus("a3"))) }
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.WaitUntil(func() bool { return countTests() == 1 })
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "the number of logged tests", countTests(), 0)
}

func TestFailedShotEndsBesideAFuseThatWasJustReplaced(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a3", "x"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	countTests := func() int { return len(f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus("x"))) }
	f.MoveByHand("s-x", scenario.PositionOpen)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.MoveByHand("s-x", scenario.PositionClosed)
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.WaitUntil(func() bool { return countTests() == 1 })
	f.AdvanceTime(time.Minute)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "the number of logged tests", countTests(), 0)
}

func TestChangeDuringThePauseOfASearchPermitsATransfer(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, addTransferChain, leadertest.RemoveController("bc"))
	openOrder := func(bus string) uint64 {
		f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{bus}}, "")
		return f.Response.Message.(*fenmarkv1.WriteResponse).Id
	}
	blocking, unrelated := openOrder("b3"), openOrder("c1")
	f.PlayFault("a3")
	f.AdvanceTime(10 * time.Minute)
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: unrelated}, "")
	f.AdvanceTime(2 * time.Second)
	f.ExpectDead("a3 a4")
	f.SendWrite(&fenmarkv1.CompleteOrderRequest{Id: blocking}, "")
	f.AdvanceTime(30 * time.Second)
	f.ExpectDead("a3")
}

func TestTransferStartsSoonAfterManyFailedSearches(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{45 * time.Second, 85 * time.Second, 165 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t, addTransferChain, leadertest.RemoveController("bc"))
			f.SetFeederMode("m", fenmarkv1.Mode_MODE_DISABLED)
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
			f.AdvanceTime(delay)
			f.ExpectDead("a3 a4")
			f.SetFeederMode("m", fenmarkv1.Mode_MODE_AUTOMATIC)
			f.AdvanceTime(15 * time.Second)
			f.ExpectDead("a3")
		})
	}
}

func TestOrderPlansNoOutageElsewhere(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, removeTies)
	f.PlayFault("a2")
	f.AdvanceTime(10 * time.Minute)
	before := f.GetTerm().Counters["area_decided"]
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Buses: []string{"b1"}}, "")
	f.AdvanceTime(time.Minute)
	leadertest.ExpectEqual(t, "the number of decisions", f.GetTerm().Counters["area_decided"]-before, 0)
}

func TestReplanningFindsAChangeThatWokeNoArea(t *testing.T) {
	t.Parallel()
	for ratingKVA, isMissed := range map[float64]bool{1500: false, 5000: true} {
		f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.LimitBackup)
		f.PlayFault("a2")
		f.AdvanceTime(10 * time.Minute)
		f.GetTerm().Model.Feeders[1].RatingKVA = ratingKVA
		err := f.Replica.GetActiveLeader().ReplanIdleAreas()
		leadertest.ExpectEqual(t, fmt.Sprintf("whether the error %v is set", err), err != nil, isMissed)
	}
}

// addLimitedFeeders adds feeders whose second segment, with laterals of backlog size, fits no backup.
func addLimitedFeeders(count int) func(*grid.Network) {
	return func(network *grid.Network) {
		for index := range count {
			id := fmt.Sprint("x", index)
			network.Sources = append(network.Sources, grid.SourceRecord{ID: id, Bus: id + "-0", KV: 12.47})
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"},
				grid.FeederRecord{ID: id + "y", Breaker: id + "y-cb", RatingKVA: 2000})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-0"}, grid.BusRecord{ID: id + "-1"},
				grid.BusRecord{ID: id + "-2", KW: 100}, grid.BusRecord{ID: id + "y-1"})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: id + "-0", To: id + "-1"},
				grid.SwitchRecord{ID: id + "y-cb", Kind: "breaker", From: id + "-0", To: id + "y-1"},
				grid.SwitchRecord{ID: id + "-s", From: id + "-1", To: id + "-2"},
				grid.SwitchRecord{ID: id + "-tie", From: id + "-2", To: id + "y-1", NormallyOpen: true})
			for lateral := range 300 {
				leadertest.AddLateralOfKindFuse(id+"-2", fmt.Sprint(id, "-l", lateral))(network)
				network.Buses[len(network.Buses)-1].KW = 10
			}
		}
	}
}

func TestDeferredSearchesDoNotSustainAnOverload(t *testing.T) {
	t.Parallel()
	const feederCount = 40
	f := leadertest.StartFixture(t, addTransferChain, addLimitedFeeders(feederCount))
	f.Replica.SetInputDelay(200 * time.Millisecond) // A storm's reports begin the overload.
	for index := range feederCount {
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: fmt.Sprint("x", index, "-1")})
		f.AdvanceTime(600 * time.Millisecond)
	}
	f.AdvanceTime(30 * time.Second)
	f.Replica.SetInputDelay(0)
	f.AdvanceTime(30 * time.Second)
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a4 is dead", f.GetSegment("a4").Dead, false)
}

func TestFreedCapacityOfAnAdvisoryBackupIsProposedAtOnce(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, leadertest.ChainFeeders, leadertest.RateBackup(2700),
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" }))
	f.SetFeederMode("b", fenmarkv1.Mode_MODE_ADVISORY)
	f.PlayFault("a3")
	f.AdvanceTime(5 * time.Minute)
	f.ExpectDead("a3 a4")
	a4 := f.Model.GetSegmentOfBus("a4")
	leadertest.ExpectEqual(t, "the plans for a4", len(f.GetTerm().Draft.PlansServing(a4)), 0)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "b12", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	f.AdvanceTime(2 * time.Second)
	leadertest.ExpectEqual(t, "the plans for a4", len(f.GetTerm().Draft.PlansServing(a4)), 1)
}
