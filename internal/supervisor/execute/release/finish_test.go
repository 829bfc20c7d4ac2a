package release_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestFailedPlanBecomesAppliedOnlyByATimelyMoveOfNoOtherPlan(t *testing.T) {
	const applied, failed = statepb.PlanState_PLAN_STATE_APPLIED, statepb.PlanState_PLAN_STATE_FAILED
	for name, c := range map[string]struct {
		act      func(*leadertest.Fixture)
		expected statepb.PlanState
	}{
		"no move":       {func(*leadertest.Fixture) {}, failed},
		"open by hand":  {func(f *leadertest.Fixture) { f.MoveByHand("a34", "open") }, applied},
		"later command": {func(f *leadertest.Fixture) { f.OpenSwitch("a34") }, failed},
		"open by hand with no leader": {func(f *leadertest.Fixture) {
			f.RestartReplica()
			f.MoveByHand("a34", "open")
			f.MoveByHand("a34", "closed")
		}, applied},
		"open by hand after the window": {func(f *leadertest.Fixture) {
			f.AdvanceTime(5 * time.Minute)
			f.MoveByHand("a34", "open")
		}, failed},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.MoveByHand("a34", "open") // An earlier move does not count.
			f.MoveByHand("a34", "closed")
			freeSwitch := f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a34"}})
			f.OpenSwitch("a34")
			f.WaitUntil(func() bool { return len(f.GetTerm().Committed.FinishedPlans(0)) == 1 })
			id := f.GetTerm().Committed.FinishedPlans(0)[0].Id
			freeSwitch()
			c.act(f)
			f.AdvanceTime(leadertest.SettleTime)
			var states []statepb.PlanState
			for _, finished := range f.GetTerm().Committed.FinishedPlans(0) {
				if finished.Id == id {
					states = append(states, finished.State)
				}
			}
			if len(states) != 1 || states[0] != c.expected {
				t.Errorf("plan %d is listed as %v, expected once as %v", id, states, c.expected)
			}
		})
	}
}

func TestTripCompletesAnOperatorsOpenOnlyUntilItsFailureCanBeSeen(t *testing.T) {
	for delay, expected := range map[time.Duration]statepb.PlanState{
		100 * time.Millisecond: statepb.PlanState_PLAN_STATE_APPLIED,
		2 * time.Second:        statepb.PlanState_PLAN_STATE_FAILED,
	} {
		t.Run(delay.String(), func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a-cb"}})
			f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a-cb", Position: fenmarkv1.Position_POSITION_OPEN}, "")
			f.WaitUntil(func() bool { return len(f.GetTerm().Committed.FinishedPlans(0)) == 1 })
			f.AdvanceTime(delay)
			f.PlayFault("a1")
			finished := f.GetTerm().Committed.FinishedPlans(0)
			index := slices.IndexFunc(finished, func(plan *statepb.Plan) bool {
				return plan.Purpose == statepb.Purpose_PURPOSE_OPERATOR
			})
			leadertest.ExpectEqual(t, "the state of the operator's plan", finished[index].State, expected)
			leadertest.ExpectEqual(t, "whether a-cb is held", f.GetSwitch("a-cb").Held,
				expected == statepb.PlanState_PLAN_STATE_APPLIED)
		})
	}
}

func TestRestartAndRenamingAddNoPlanWhileControllersAnswer(t *testing.T) {
	for name, act := range map[string]func(*leadertest.Fixture){
		"restart": (*leadertest.Fixture).RestartReplica,
		"renaming": func(f *leadertest.Fixture) {
			f.ApplyModelEdit(func(network *grid.Network) { network.Feeders[0].ID = "renamed" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.PlayFault("a2")
			f.PlayFault("a4")
			f.AdvanceTime(leadertest.SettleTime)
			planCount := len(f.GetTerm().Committed.FinishedPlans(0))
			act(f)
			f.AdvanceTime(3 * leadertest.SettleTime)
			leadertest.ExpectEqual(t, "the number of finished plans", len(f.GetTerm().Committed.FinishedPlans(0)), planCount)
		})
	}
}
