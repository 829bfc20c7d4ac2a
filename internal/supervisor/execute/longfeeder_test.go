package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/plan"
)

func addManyLaterals(bus string, count int) func(*grid.Network) {
	return func(network *grid.Network) {
		for index := range count {
			leadertest.AddLateralOfKindFuse(bus, fmt.Sprint("x", index))(network)
			network.Buses[len(network.Buses)-1].KW = 1000 / float64(count)
		}
	}
}

func TestWorkOfAFailedTestIsLinearInItsLaterals(t *testing.T) {
	t.Parallel()
	countWork := func(lateralCount int) int {
		f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"), addManyLaterals("a1", lateralCount),
			leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.LineTest = new(true) }))
		before := f.GetTerm().GetEstimateWork()
		f.PlayFault("a3")
		f.AdvanceTime(time.Minute)
		f.ExpectDead("a3")
		if f.CountRecords(leadertest.IsFailedTest) == 0 {
			t.Fatal("no line test has failed, expected that of a reclose")
		}
		return f.GetTerm().GetEstimateWork() - before
	}
	if few, many := countWork(25), countWork(200); many > 12*few {
		t.Errorf("the work is %d with 25 laterals and %d with 200, expected at most 12 times as much", few, many)
	}
}

type countingAdmission struct {
	advice.Admission
	count int
}

func (c *countingAdmission) CheckManualClose(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex) error {
	c.count++
	return c.Admission.CheckManualClose(sw, assumedClosed, assumedOpen)
}

func TestAdviceOnAManualTieAdmitsFewClosesForManyLaterals(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, addManyLaterals("a3", 100), leadertest.RemoveController("ab"),
		leadertest.RemoveController("a34"), leadertest.RateBackup(2600))
	f.PlayFault("a2")
	advisor, admission := f.NewStateAdvisor(), &countingAdmission{Admission: f.Replica.GetActiveLeader().Handler}
	advisor.Admission = admission
	for _, segment := range f.GetTerm().Committed.DeadSegments() {
		reason := advisor.ExplainSegment(segment)
		if reason.Cause != "" {
			continue
		}
		action := advisor.CompleteReason(segment, reason, plan.Reason{Cause: plan.CauseLimit}).NextAction
		if action.Kind != fenmarkv1.NextAction_KIND_MARK_OPEN || action.Switch != "a34" {
			t.Fatalf("the next action is %v, expected the open of a34", action)
		}
	}
	if admission.count == 0 || admission.count > 20 {
		t.Errorf("%d closes were admitted, expected 1 to 20", admission.count)
	}
}

// addFeederChain adds the feeders x0, x1 and so on, on source a. Each has a reclosing breaker, and a tie to the last.
func addFeederChain(count int) func(*grid.Network) {
	return func(network *grid.Network) {
		for index := range count {
			id := fmt.Sprint("x", index)
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: id, Breaker: id + "-cb"})
			network.Buses = append(network.Buses, grid.BusRecord{ID: id + "-head"}, grid.BusRecord{ID: id, KW: 10})
			network.Switches = append(network.Switches,
				grid.SwitchRecord{ID: id + "-cb", Kind: "breaker", From: "a0", To: id + "-head", RecloseS: []float64{2}},
				grid.SwitchRecord{ID: id + "-s", From: id + "-head", To: id})
			if index > 0 {
				network.Switches = append(network.Switches,
					grid.SwitchRecord{ID: id + "-tie", From: id, To: fmt.Sprint("x", index-1), NormallyOpen: true})
			}
		}
	}
}

// restoreBesideSilentFeeders restores a backup while a chain of feeders is dead. Its ties and every other breaker are
// silent.
func restoreBesideSilentFeeders(t *testing.T, feederCount int) *leadertest.Fixture {
	f := leadertest.StartFixture(t, addFeederChain(feederCount))
	backup := f.TakeBackup()
	f.SetClosingStopped(true)
	endLoss := f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: []string{"a"}})
	f.AdvanceTime(20 * time.Second)
	endLoss()
	for index := 1; index < feederCount; index++ {
		if f.CutRadio(fmt.Sprintf("x%d-tie", index)); index%2 == 1 {
			f.CutRadio(fmt.Sprintf("x%d-cb", index))
		}
	}
	f.RestoreBackup(backup)
	f.AdvanceTime(time.Minute)
	return f
}

func TestAssumedTestsAfterARestoreAreLinearInTheSilentFeeders(t *testing.T) {
	t.Parallel()
	countMembers := func(feederCount int) (count int) {
		draft := restoreBesideSilentFeeders(t, feederCount).GetTerm().Draft
		for _, segment := range draft.DeadSegments() {
			count += len(draft.FailedTestsOf(segment))
		}
		return count
	}
	if few, many := countMembers(4), countMembers(12); many > 5*few {
		t.Errorf("the tests have %d members with 4 feeders and %d with 12, expected at most 5 times as many", few, many)
	}
}

func TestSegmentsBeyondALimitedTestNeedALineTestUntilItsLastShot(t *testing.T) {
	t.Parallel()
	f := restoreBesideSilentFeeders(t, 12)
	tests := f.GetTerm().Draft.FailedTestsOf(f.Model.GetSegmentOfBus("x11"))
	leadertest.ExpectEqual(t, "the number of tests of x11", len(tests), 1)
	for index := range 11 {
		if record := f.GetSegment(fmt.Sprint("x", index)); !record.Dead || record.LostTestBeforeMs < tests[0].SettledMs {
			t.Errorf("x%d has Dead %t and LostTestBeforeMs %d, expected true and at least %d",
				index, record.Dead, record.LostTestBeforeMs, tests[0].SettledMs)
		}
	}
}

func TestOrderThatJoinsTooManyFeedersIsRefused(t *testing.T) {
	t.Parallel()
	f := leadertest.StartFixture(t, addFeederChain(33))
	for index := 1; index < 32; index++ {
		f.OpenOrder(fmt.Sprintf("close x%d-tie", index))
	}
	f.SendWrite(&fenmarkv1.OpenOrderRequest{Steps: leadertest.ParseSteps("close x32-tie"),
		Options: &fenmarkv1.WriteOptions{Reason: "crew 1"}}, "could join 33 feeders")
	f.OpenOrder("close ab")
}
