package execute_test

import (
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
