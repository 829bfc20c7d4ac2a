package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// countDuring returns by how much a counter of the leader rises in duration.
func (f *fixture) countDuring(counter string, duration time.Duration) uint64 {
	before := f.getTerm().Counters[counter]
	f.advanceTime(duration)
	return f.getTerm().Counters[counter] - before
}

// addTiedFeeders adds the feeders x0, x1 and so on, on the source of feeder a. Each has two buses, and a tie to the last.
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
		f := startFixture(t, addTiedFeeders(feederCount))
		for index := range outageCount {
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: fmt.Sprint("x", index, "-1")})
		}
		f.advanceTime(7 * time.Minute)
		readCounts := func() map[string]uint64 {
			leader := f.getTerm()
			counts := map[string]uint64{"estimate": uint64(leader.GetEstimateWork()), "entries": leader.Draft.Version}
			for _, counter := range []string{"area_decided", "planner_run", "segment_judged", "feeder_reviewed"} {
				counts[counter] = leader.Counters[counter]
			}
			return counts
		}
		before := readCounts()
		f.playFault("a2")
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
	f := startFixture(t)
	restoreRadio := f.cutRadio("ab", "ac")
	f.advanceTime(settleTime)
	f.playFault("a2")
	f.advanceTime(5 * time.Minute)
	f.expectDead("a2 a3 a4")
	if count := f.countDuring("area_decided", 2*time.Minute); count > 10 {
		t.Errorf("the outage was planned %d times in 2 minutes, expected at most 10", count)
	}
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectDead("a2")
}

func TestOutageBesideASupplyIsNotPlannedUntilThatChanges(t *testing.T) {
	t.Parallel()
	f := startFixture(t, rateSource("b", 2500), changeSwitch("ac", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	f.playFault("a2")
	f.advanceTime(30 * time.Minute)
	f.expectDead("a2 a3")
	for _, counter := range []string{"area_decided", "feeder_reviewed"} {
		expectEqual(t, "the rise of "+counter+" in 5 minutes", f.countDuring(counter, 5*time.Minute), 0)
	}
	f.cutRadio("b-cb")
	if count := f.countDuring("area_decided", 5*time.Minute); count == 0 || count > 3 {
		t.Errorf("the outage was planned %d times after a change beside it, expected 1 to 3", count)
	}
}

// addTransferChain makes feeder b the only backup of feeder a, and lets it shed b2 and b3 to feeder c, and b3 to m.
func addTransferChain(network *grid.Network) {
	chainFeeders(network)
	changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b1" })(network)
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
	f := startFixture(t, addTransferChain, changeSwitch("bc", func(record *grid.SwitchRecord) { record.Remote = new(false) }))
	tag := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "m1", Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}})
	f.playFault("a3")
	f.advanceTime(10 * time.Minute)
	f.expectDead("a3 a4")
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
	f.advanceTime(30 * time.Second)
	f.expectDead("a3")
}

func TestChangeBesideATransferredSegmentPermitsASecondTransfer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, addTransferChain, changeSwitch("ab", func(record *grid.SwitchRecord) { record.To = "b2" }),
		func(network *grid.Network) { network.Feeders[2].RatingKVA = 3500 })
	tag := f.placeConfirmedTag(&fenmarkv1.PlaceTagRequest{Bus: "m1", Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}})
	f.playFault("b1")
	f.playFault("a3")
	f.advanceTime(10 * time.Minute)
	f.expectDead("a3 a4 b1")
	f.sendWrite(&fenmarkv1.ReleaseTagRequest{Id: tag}, "")
	f.advanceTime(30 * time.Second)
	f.expectDead("a3 b1")
}

func TestFeederWithASilentMeterIsNotPolled(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	restoreRadio := f.cutRadio("a23")
	f.advanceTime(settleTime)
	f.playFault("a4")
	f.advanceTime(2 * time.Minute)
	expectEqual(t, "the number of reviews in 5 minutes", f.countDuring("feeder_reviewed", 5*time.Minute), 0)
	restoreRadio()
	if f.countDuring("feeder_reviewed", settleTime) == 0 {
		t.Error("the feeder was not reviewed after the return of its meter")
	}
}

func TestRetriesOfAStuckSwitchDoNotResetTheReviews(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	freeSwitches := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	f.playFault("a2")
	f.advanceTime(15 * time.Minute)
	count := f.countDuring("area_decided", 160*time.Second)
	if count > 110 {
		t.Errorf("the outage was planned %d times in 10 retry intervals, expected at most 110", count)
	}
	freeSwitches()
	f.advanceTime(2 * settleTime)
	f.expectDead("a2")
}

func TestRecloserIsNotPolledInItsDeadTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, addReclosing("a-cb"),
		changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{15} }))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.advanceTime(3 * time.Second)
	if count := f.countDuring("area_decided", 10*time.Second); count > 15 {
		t.Errorf("the outage was planned %d times in 10 s of a dead time, expected at most 15", count)
	}
	f.waitForLockout()
	f.advanceTime(settleTime)
	f.expectDead("a2")
}

func TestFailedShotEndsOnceARecloseHolds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	countTests := func() int { return len(f.getTerm().Draft.FailedTestsOf(f.model.GetSegmentOfBus("a3"))) }
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.waitUntil(func() bool { return countTests() == 1 })
	f.advanceTime(settleTime)
	f.expectDead("")
	expectEqual(t, "the number of logged tests", countTests(), 0)
}

func TestFailedShotEndsBesideAFuseThatWasJustReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, addLateralOfKindFuse("a3", "x"),
		changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1, 3} }))
	countTests := func() int { return len(f.getTerm().Draft.FailedTestsOf(f.model.GetSegmentOfBus("x"))) }
	f.moveByHand("s-x", scenario.PositionOpen)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.moveByHand("s-x", scenario.PositionClosed)
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3", ClearsAfter: 2})
	f.waitUntil(func() bool { return countTests() == 1 })
	f.advanceTime(time.Minute)
	f.expectDead("")
	expectEqual(t, "the number of logged tests", countTests(), 0)
}
